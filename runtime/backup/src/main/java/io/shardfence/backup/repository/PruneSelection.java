package io.shardfence.backup.repository;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BlobReference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which expired backups of one history must stay. A backup is deleted only if the next newer one that stays is intact whenever it
 * is. So the newest intact backup always stays, and a retained backup that is not intact has an intact substitute.
 */
final class PruneSelection {
    private final Catalog catalog;
    private final LayerChecks checks;
    private final NavigableMap<String, BackupManifest> keptById = new TreeMap<>();
    /** The retained backups whose manifest is unreadable, which {@link #keptById} lacks. */
    private final NavigableMap<String, String> manifestDamageById = new TreeMap<>();

    private final List<String> warnings = new ArrayList<>();

    /** {@code retainedIds} is ascending, and ends with the newest backup of the history. Throws an {@link AdminException} if that one lacks a file or a readable manifest. */
    PruneSelection(Catalog catalog, LayerChecks checks, List<String> retainedIds) throws IOException {
        this.catalog = catalog;
        this.checks = checks;
        for (String id : retainedIds) {
            try {
                keptById.put(id, catalog.readManifest(id));
            } catch (AdminException e) {
                String damage = catalog.findManifestDamage(id).orElseThrow(() -> e);
                if (id.equals(retainedIds.get(retainedIds.size() - 1))) {
                    throw createRefusal(Repositories.formatNewestDamage(id), damage);
                }
                manifestDamageById.put(id, damage);
                warnings.add("warning: keeping the files of all backups up to " + id + ", because " + damage
                        + "; put back a good copy of that file, or add --delete " + id);
            }
        }
        if (!keptById.isEmpty()) {
            try {
                keptById.lastEntry().getValue().getLayersList().forEach(checks::requireFiles);
            } catch (AdminException e) {
                throw createNewestRefusal(e.getOutcome().getReason());
            }
        }
    }

    /**
     * Throws {@code rejected} if a read has found a file of the newest backup corrupt. {@link #addSubstitutes} ignores a file that the
     * expired backups share, so the prune would otherwise succeed although no backup may be restorable.
     */
    void requireUndamagedNewest() {
        Optional<String> damage = findNewestDamage();
        if (damage.isPresent()) {
            throw createNewestRefusal(damage.get());
        }
    }

    private Optional<String> findNewestDamage() {
        return keptById.isEmpty()
                ? Optional.empty()
                : checks.findKnownDamage(keptById.lastEntry().getValue().getLayersList());
    }

    /** Returns the retained backups and their substitutes, ascending. */
    List<String> listKeptIds() {
        return Stream.concat(keptById.keySet().stream(), manifestDamageById.keySet().stream())
                .sorted()
                .toList();
    }

    List<String> listWarnings() {
        return warnings;
    }

    /** {@code expiredIds} is ascending. Throws {@code rejected} if one of them may be intact, and all newer backups to keep are damaged. */
    void addSubstitutes(List<String> expiredIds) throws IOException {
        for (int index = expiredIds.size() - 1; index >= 0; index--) {
            String id = expiredIds.get(index);
            Optional<BackupManifest> expired = findReadableManifest(id);
            Collection<BackupManifest> newer =
                    keptById.tailMap(id, false).descendingMap().values();
            if (expired.isEmpty()) {
                requireReplacement(BackupManifest.getDefaultInstance(), newer);
                continue;
            }
            Map.Entry<String, BackupManifest> successor = Objects.requireNonNull(keptById.higherEntry(id));
            Optional<String> manifestDamage = manifestDamageById.subMap(id, successor.getKey()).values().stream()
                    .findFirst();
            Optional<String> problem = findNewDefect(successor.getValue(), expired.get());
            if (problem.isEmpty()) {
                problem =
                        manifestDamage.or(() -> findNewDamage(successor.getValue(), expired.get(), checks::findDamage));
                // The expired backup stays in any case, so this reads no rows.
                problem.ifPresent(unused -> requireUndamaged(expired.get(), newer, checks::findKnownDamage));
            }
            if (problem.isPresent()) {
                keptById.put(id, expired.get());
                warnings.add("warning: keeping backup " + id + ", because the next one to keep is not intact: "
                        + problem.get());
            }
        }
    }

    /** Throws {@code rejected} unless some backup to keep is intact whenever the backup {@code id} is. */
    void requireReplacement(String id) throws IOException {
        requireReplacement(
                findReadableManifest(id).orElse(BackupManifest.getDefaultInstance()),
                keptById.descendingMap().values());
    }

    /** One failed read does not prove damage, so the callers take an empty result for an intact backup that shares no layer. */
    private Optional<BackupManifest> findReadableManifest(String id) throws IOException {
        try {
            return catalog.findManifest(id);
        } catch (AdminException e) {
            return Optional.empty();
        }
    }

    private void requireReplacement(BackupManifest deleted, Collection<BackupManifest> candidates) {
        List<BackupManifest> complete = candidates.stream()
                .filter(candidate -> findNewDefect(candidate, deleted).isEmpty())
                .toList();
        if (complete.isEmpty()) {
            throw createRefusal(candidates.stream()
                    .flatMap(candidate -> findNewDefect(candidate, deleted).stream())
                    .limit(1)
                    .toList());
        }
        requireUndamaged(deleted, complete, checks::findDamage);
    }

    private void requireUndamaged(
            BackupManifest deleted,
            Collection<BackupManifest> candidates,
            Function<List<BlobReference>, Optional<String>> damageFinder) {
        Set<String> damages = new TreeSet<>();
        for (BackupManifest candidate : candidates) {
            Optional<String> damage = findNewDamage(candidate, deleted, damageFinder);
            if (damage.isEmpty()) {
                return;
            }
            damages.add(damage.get());
        }
        throw createRefusal(damages);
    }

    private static Optional<String> findNewDefect(BackupManifest kept, BackupManifest deleted) {
        return Catalog.findDefect(deleted).isPresent() ? Optional.empty() : Catalog.findDefect(kept);
    }

    /**
     * Damage in a layer that both backups have has ruined {@code deleted} too, so only the other layers count. The copy of a layer that a
     * split has caused shares the rows, but is a file of its own.
     */
    private Optional<String> findNewDamage(
            BackupManifest kept, BackupManifest deleted, Function<List<BlobReference>, Optional<String>> damageFinder) {
        Set<String> sharedDirectories = FileCheck.listDirectories(deleted.getLayersList());
        Map<Boolean, List<BlobReference>> layersByIsCopy = kept.getLayersList().stream()
                .filter(layer -> !deleted.getLayersList().contains(layer))
                .collect(Collectors.partitioningBy(layer -> sharedDirectories.contains(FileCheck.getDirectory(layer))));
        return checks.findKnownDamage(layersByIsCopy.getOrDefault(true, List.of()))
                .or(() -> damageFinder.apply(layersByIsCopy.getOrDefault(false, List.of())));
    }

    private AdminException createRefusal(Collection<String> problems) {
        return createRefusal(
                Repositories.NO_INTACT_BACKUP
                        + findNewestDamage()
                                .map(unused -> ", and " + Repositories.formatNewestDamage(keptById.lastKey()))
                                .orElse(""),
                String.join("; ", problems));
    }

    private AdminException createNewestRefusal(String damage) {
        return createRefusal(Repositories.formatNewestDamage(keptById.lastKey()), damage);
    }

    private static AdminException createRefusal(String summary, String details) {
        return Failures.createRejected(
                summary + ", so nothing was deleted: " + details + "; run `shardfence backup --full`");
    }
}
