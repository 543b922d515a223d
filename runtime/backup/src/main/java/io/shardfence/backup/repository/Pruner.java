package io.shardfence.backup.repository;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.protocol.wire.AbandonedMerge;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.LayerFindings;
import io.shardfence.protocol.wire.PinSummary;
import io.shardfence.protocol.wire.PrunePlan;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.PruneSummary;
import io.shardfence.protocol.wire.TaskResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Deletes backups and files, but only what a complete view of the repository proves to be unneeded. */
public final class Pruner {
    private final Repository repository;
    private final Catalog catalog;

    public Pruner(Repository repository, Catalog catalog) {
        this.repository = repository;
        this.catalog = catalog;
    }

    /**
     * Selects for deletion the backups that are neither pinned nor retained in their history, and those in {@code spec.delete} with their
     * pins. It writes only verification records, and fails if the newest backup is damaged, or as {@link PruneSelection} does. This process
     * runs the checks.
     */
    public PrunePlan planPrune(PruneSpec spec, Consumer<String> notices) throws IOException, InterruptedException {
        TaskResult.Builder result = tryPlan(spec, LayerFindings.getDefaultInstance());
        while (result.hasRequiredCheck()) {
            // A record that cannot be written only makes a later prune read its part again.
            result = tryPlan(
                    spec,
                    LayerChecks.checkLocally(
                            repository, result.getRequiredCheck(), result.getFindings(), notice -> {}));
        }
        result.getNoticesList().forEach(notices);
        return result.getPrunePlan();
    }

    PrunePlan planPrune(PruneSpec spec) throws IOException, InterruptedException {
        return planPrune(spec, notice -> {});
    }

    /** As {@link #planPrune}, but checks no layer. Returns the plan if {@code findings} prove it, and otherwise the check that it requires. */
    public TaskResult.Builder tryPlan(PruneSpec spec, LayerFindings findings) throws IOException {
        spec.getDeleteList().forEach(Catalog::checkId);
        Catalog.Listing listing = catalog.listContents();
        String maxBackupId = findings.hasMaxBackupId()
                ? findings.getMaxBackupId()
                : listing.backupIds().stream().max(String::compareTo).orElse("");
        // A deletion cannot be undone, so it rests only on what was read since the newest backup began.
        LayerChecks checks = new LayerChecks(
                findings,
                maxBackupId.isEmpty()
                        ? 0
                        : TimeUnit.SECONDS.toMicros(
                                Catalog.getBeginTime(maxBackupId).getEpochSecond()));
        List<String> warnings = new ArrayList<>();
        PrunePlan plan = draftPlan(spec, listing.excludeBackupsAfter(maxBackupId), checks, warnings);
        return checks.findRequiredCheck()
                .map(check -> TaskResult.newBuilder()
                        .setRequiredCheck(check)
                        .setFindings(findings.toBuilder().setMaxBackupId(maxBackupId)))
                .orElseGet(() -> TaskResult.newBuilder().setPrunePlan(plan).addAllNotices(warnings));
    }

    private PrunePlan draftPlan(PruneSpec spec, Catalog.Listing before, LayerChecks checks, List<String> warnings)
            throws IOException {
        List<String> forcedIds = spec.getDeleteList();
        for (String id : forcedIds) {
            // No error, because the repetition of a prune whose outcome was unknown finds the same.
            if (!before.backupIds().contains(id)
                    && before.pins().stream().noneMatch(pin -> pin.backupId().equals(id))) {
                warnings.add(
                        "warning: --delete names backup " + id
                                + ", which does not exist; unless an earlier prune has deleted it, check the id with `shardfence backup list`");
            }
        }
        List<RestorePin> pins = before.pins().stream()
                .filter(pin -> !forcedIds.contains(pin.backupId()))
                .toList();
        List<String> pinnedIds = pins.stream().map(RestorePin::backupId).toList();
        List<String> newestIds = new ArrayList<>();
        List<String> earlierHistoryIds = new ArrayList<>();
        List<List<String>> histories = BackupHistories.groupBackups(before);
        for (int index = 0; index < histories.size(); index++) {
            List<String> ids = histories.get(index);
            if (index < histories.size() - 1) {
                earlierHistoryIds.addAll(selectEarlierBackups(excludeIds(ids, forcedIds), spec, pinnedIds, checks));
            } else {
                PruneSelection selection = selectCurrentBackups(ids, spec, pinnedIds, checks);
                for (String id : forcedIds) {
                    if (before.backupIds().contains(id)) {
                        selection.requireReplacement(id);
                    }
                }
                selection.requireUndamagedNewest();
                newestIds.addAll(selection.listKeptIds());
                warnings.addAll(selection.listWarnings());
            }
        }
        newestIds.addAll(earlierHistoryIds);
        List<String> prunedIds = excludeIds(excludeIds(before.backupIds(), newestIds), pinnedIds);
        List<String> keptIds = excludeIds(before.backupIds(), prunedIds);
        Set<String> neededIds = listNeeds(
                before.pendingIds(),
                excludeIds(keptIds, earlierHistoryIds),
                excludePins(pins, earlierHistoryIds),
                before.dataIds());
        neededIds.addAll(listProtectedNeeds(earlierHistoryIds, before.dataIds()));
        return PrunePlan.newBuilder()
                .addAllDeletedIds(prunedIds)
                .addAllKeptIds(keptIds)
                .addAllUnpinnedIds(forcedIds)
                .addAllSelectedIds(newestIds)
                .addAllEarlierHistoryIds(earlierHistoryIds)
                .addAllNeededDataIds(new TreeSet<>(neededIds))
                .build();
    }

    /** Deletes the backups of {@code plan}, and then the files that nothing needs. It can be interrupted and repeated. */
    public PruneSummary executePlan(PrunePlan plan) throws IOException {
        List<String> prunedIds = plan.getDeletedIdsList();
        List<String> keptIds = plan.getKeptIdsList();
        List<String> earlierHistoryIds = plan.getEarlierHistoryIdsList();
        Set<String> neededIds = new HashSet<>(plan.getNeededDataIdsList());
        Catalog.Listing before = catalog.listContents();
        // The plan's proof holds only while the backups that it keeps exist.
        if (!before.backupIds().containsAll(keptIds)) {
            throw createConcurrentPruneFailure(keptIds, before);
        }
        for (AbandonedMerge merge : plan.getAbandonedMergesList()) {
            new MergeSteps(repository).discardMerge(merge.getPlan());
        }
        for (RestorePin pin : before.pins()) {
            if (plan.getUnpinnedIdsList().contains(pin.backupId())) {
                pin.deleteFile(repository);
            }
        }
        for (String id : prunedIds) {
            catalog.deleteManifest(id);
        }
        // A backup may have begun to build on one of those, or a restore to read it.
        Catalog.Listing after = catalog.listContents();
        if (!after.backupIds().containsAll(keptIds)
                || after.backupIds().stream().anyMatch(prunedIds::contains)) {
            throw createConcurrentPruneFailure(keptIds, after);
        }
        neededIds.addAll(listNeeds(
                after.pendingIds(),
                excludeIds(after.backupIds(), earlierHistoryIds),
                excludePins(after.pins(), earlierHistoryIds),
                after.dataIds()));
        for (String id : after.dataIds()) {
            if (!neededIds.contains(id)) {
                catalog.deleteData(id);
            }
        }
        new BackupHistories(repository).deleteUnneededStarts(after);
        return PruneSummary.newBuilder()
                .addAllDeleted(prunedIds)
                .addAllKept(after.backupIds())
                .addAllEarlierHistoryBackups(earlierHistoryIds)
                .addAllRestorePins(excludePins(after.pins(), plan.getSelectedIdsList()).stream()
                        .map(pin -> PinSummary.newBuilder()
                                .setBackup(pin.backupId())
                                .setClusterId(pin.clusterId())
                                .build())
                        .toList())
                .build();
    }

    private static AdminException createConcurrentPruneFailure(List<String> keptIds, Catalog.Listing listing) {
        return Failures.createRetryable("the backups should now be " + keptIds + ", but are " + listing.backupIds()
                + "; is another prune running?");
    }

    /** Returns the backups to keep of the newest history, {@code ids}, once they are proved to replace the others. */
    private PruneSelection selectCurrentBackups(
            List<String> ids, PruneSpec spec, List<String> pinnedIds, LayerChecks checks) throws IOException {
        List<String> forcedIds = spec.getDeleteList();
        List<String> retainableIds = new ArrayList<>(ids);
        for (String id : forcedIds) {
            // An unreadable manifest keeps all older files, so it need not expire first.
            if (ids.indexOf(id) < ids.size() - 1
                    && catalog.findManifestDamage(id).isPresent()) {
                retainableIds.remove(id);
            }
        }
        List<String> keptIds = Retention.selectBackups(retainableIds, spec);
        if (keptIds.stream().anyMatch(forcedIds::contains)) {
            throw new IllegalArgumentException(
                    "--delete must name none of the backups that the --keep options keep: " + keptIds);
        }
        PruneSelection selection = new PruneSelection(catalog, checks, keptIds);
        selection.addSubstitutes(excludeIds(excludeIds(excludeIds(ids, keptIds), pinnedIds), forcedIds));
        return selection;
    }

    /** As {@link #selectCurrentBackups}, for an earlier history. Its files are checked only if it loses a backup. */
    private List<String> selectEarlierBackups(
            List<String> ids, PruneSpec spec, List<String> pinnedIds, LayerChecks checks) throws IOException {
        List<String> keptIds = Retention.selectBackups(ids, spec);
        List<String> prunedIds = excludeIds(excludeIds(ids, keptIds), pinnedIds);
        if (prunedIds.isEmpty()) {
            return keptIds;
        }
        try {
            PruneSelection selection = new PruneSelection(catalog, checks, keptIds);
            selection.addSubstitutes(prunedIds);
            return selection.listKeptIds();
        } catch (AdminException e) {
            // No new backup can repair this history, so a refusal would block every later prune.
            return ids;
        }
    }

    private static List<String> excludeIds(List<String> ids, List<String> excludedIds) {
        Set<String> excluded = new HashSet<>(excludedIds);
        return ids.stream().filter(id -> !excluded.contains(id)).toList();
    }

    private static List<RestorePin> excludePins(List<RestorePin> pins, List<String> backupIds) {
        return pins.stream().filter(pin -> !backupIds.contains(pin.backupId())).toList();
    }

    /** Deletes the files of the pending backup {@code backupId}, unless it has a manifest or another backup builds on it. */
    void deleteDataIfUnneeded(String backupId) throws IOException {
        Catalog.Listing listing = catalog.listContents();
        List<String> otherPendingIds = new ArrayList<>(listing.pendingIds());
        otherPendingIds.remove(backupId);
        try {
            if (listNeeds(otherPendingIds, listing.backupIds(), listing.pins(), listing.dataIds())
                    .contains(backupId)) {
                return;
            }
        } catch (AdminException e) {
            // The needs of a damaged record are unknown. A prune deletes the files once that record is gone.
            return;
        }
        catalog.deleteData(backupId);
    }

    /** Returns the ids whose directories in {@code data} those backups and pins need. {@code dataIds} lists that directory. */
    private Set<String> listNeeds(
            List<String> pendingIds, List<String> backupIds, List<RestorePin> pins, List<String> dataIds)
            throws IOException {
        Set<String> neededIds = listPendingNeeds(pendingIds);
        List<String> unpinnedIds =
                excludeIds(backupIds, pins.stream().map(RestorePin::backupId).toList());
        for (String id : unpinnedIds) {
            neededIds.addAll(listBackupNeeds(id, dataIds));
        }
        neededIds.addAll(listProtectedNeeds(excludeIds(backupIds, unpinnedIds), dataIds));
        for (RestorePin pin : excludePins(pins, backupIds)) {
            try {
                pin.findManifest(repository).ifPresent(manifest -> neededIds.addAll(listDataIds(manifest)));
            } catch (AdminException e) {
                neededIds.addAll(listPossibleNeeds(pin.backupId(), dataIds));
            }
        }
        return neededIds;
    }

    /** No new backup supersedes one that is pinned or of an earlier history, so its damage must not block a prune. */
    private Set<String> listProtectedNeeds(List<String> backupIds, List<String> dataIds) throws IOException {
        Set<String> neededIds = new HashSet<>();
        for (String id : backupIds) {
            try {
                neededIds.addAll(listDataIds(catalog.readManifest(id)));
            } catch (AdminException e) {
                neededIds.addAll(listPossibleNeeds(id, dataIds));
            }
        }
        return neededIds;
    }

    /** A backup whose manifest is unreadable may build on any backup before it. */
    private static List<String> listPossibleNeeds(String backupId, List<String> dataIds) {
        return dataIds.stream().filter(id -> id.compareTo(backupId) <= 0).toList();
    }

    private Set<String> listPendingNeeds(List<String> pendingIds) throws IOException {
        Set<String> neededIds = new HashSet<>(pendingIds);
        for (String id : pendingIds) {
            try {
                Optional<BackupManifest> manifest = catalog.findPending(id).map(pending -> pending.getManifest());
                // It may have finished since the listing.
                (manifest.isPresent() ? manifest : catalog.findManifest(id))
                        .ifPresent(found -> neededIds.addAll(listDataIds(found)));
            } catch (AdminException e) {
                throw Failures.createRejected(
                        e.getOutcome().getReason() + "; the next `shardfence backup` discards that unfinished backup");
            }
        }
        return neededIds;
    }

    /** Fails if another prune has deleted the backup, because its successor may be too new to be listed. */
    private Collection<String> listBackupNeeds(String backupId, List<String> dataIds) throws IOException {
        try {
            return listDataIds(catalog.readManifest(backupId));
        } catch (AdminException e) {
            if (catalog.findManifestDamage(backupId).isEmpty()) {
                throw e;
            }
            return listPossibleNeeds(backupId, dataIds);
        }
    }

    private static Set<String> listDataIds(BackupManifest manifest) {
        return Set.copyOf(
                manifest.getLayersList().stream().map(Catalog::getBackupId).toList());
    }
}
