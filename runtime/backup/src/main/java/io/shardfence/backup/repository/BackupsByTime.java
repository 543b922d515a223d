package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.protocol.wire.BackupManifest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;

/** Selects a backup by {@code --as-of}. */
public final class BackupsByTime {
    /** Between clocks that count as right. */
    private static final Duration MAX_CLOCK_OFFSET = Duration.ofMinutes(1);

    private BackupsByTime() {}

    /**
     * Returns the newest backup whose cut is not after {@code time}. A manifest's time follows its cut by at most a round trip and
     * {@code --max-pause}. Throws {@code rejected} if there is none, if the manifest of a possible choice is damaged, if the choice may
     * lack rows, if it depends on a time that is provably wrong, or if another history or a restore may have begun by {@code time}.
     */
    public static BackupManifest selectBackup(Catalog catalog, Instant time) throws IOException {
        Catalog.Listing listing = catalog.listContents();
        List<String> ids = listing.backupIds();
        for (int index = ids.size() - 1; index >= 0; index--) {
            if (!Catalog.getBeginTime(ids.get(index)).isAfter(time)) {
                BackupManifest manifest = catalog.readManifest(ids.get(index));
                if (!Instant.EPOCH.plus(manifest.getTimeUs(), ChronoUnit.MICROS).isAfter(time)) {
                    requirePlausibleTimes(ids, index, time);
                    requireKnownHistory(listing, index, time);
                    requireNoRestore(catalog, manifest, ids.subList(index + 1, ids.size()), time);
                    if (index == ids.size() - 1) {
                        requireNoLaterRestore(catalog, manifest.getBackupId());
                    }
                    Catalog.requireNoDefect(manifest);
                    return manifest;
                }
            }
        }
        throw Failures.createRejected(
                "no backup was taken at or before " + time + "; `shardfence backup list` shows their times");
    }

    /** Returns whether {@code time} may have selected the backup {@code deletedId}, of whose cut only the id's time is left. */
    public static boolean maySelectDeletedBackup(Catalog catalog, String deletedId, Instant time) throws IOException {
        return !Catalog.getBeginTime(deletedId).isAfter(time)
                && catalog.listBackupIds().stream()
                        .filter(id -> id.compareTo(deletedId) > 0)
                        .allMatch(id -> Catalog.getBeginTime(id).isAfter(time));
    }

    /**
     * Throws {@code rejected} if the backup that a time has selected is of another history or restore than {@code baseId}. Their difference would
     * then have rows that the cluster of {@code baseId} never had.
     */
    public static void requireSameHistory(Catalog catalog, String selectedId, String baseId) throws IOException {
        Catalog.Listing listing = catalog.listContents();
        if (BackupHistories.areSeparated(listing, selectedId, baseId)
                || BackupHistories.areSeparated(listing, baseId, selectedId)
                || catalog.readManifest(selectedId).getRestoreId()
                        != catalog.readManifest(baseId).getRestoreId()) {
            throw Failures.createRejected("--as-of selects backup " + selectedId + ", but the cluster was recreated,"
                    + " restored or rolled back between that and --since-backup " + baseId
                    + "; to compare backups of two histories, name both, with --backup and --since-backup");
        }
    }

    /**
     * Records that the repository's own cluster restores {@code restoredId}, which discards the newest backup unless that is the same. It
     * also discards a pending backup, which may be published later with the rows from before the restore.
     */
    public static void recordRestore(Repository repository, String restoredId) throws IOException {
        Catalog catalog = new Catalog(repository);
        // A backup has a manifest before it ceases to be pending, so this order of the listings misses none.
        Set<String> discardedIds = new TreeSet<>(catalog.listPendingIds());
        catalog.listBackupIds().stream().max(String::compareTo).ifPresent(discardedIds::add);
        discardedIds.remove(restoredId);
        for (String id : discardedIds) {
            repository.store.writeFile(getDiscardFile(id), ByteString.copyFromUtf8(restoredId));
        }
    }

    /** Until the first backup after a restore, only the file of {@link #recordRestore} shows it. */
    private static void requireNoLaterRestore(Catalog catalog, String newestId) throws IOException {
        if (catalog.repository.store.readRange(getDiscardFile(newestId), 0, 1) != null) {
            throw Failures.createRejected(
                    "an earlier backup may have been restored into the cluster after the newest one,"
                            + " so the cluster may not have had its rows at that time; choose --backup " + newestId
                            + ", or the backup that was restored");
        }
    }

    /** A prune deletes the file with that backup's data. */
    private static String getDiscardFile(String backupId) {
        return Catalog.getDataDirectory(backupId) + "/discarded";
    }

    /** A repository learns of a new history only by its first backup, so the history may have begun at any time after the previous one. */
    private static void requireKnownHistory(Catalog.Listing listing, int selectedIndex, Instant time) {
        List<String> ids = listing.backupIds();
        String selectedId = ids.get(selectedIndex);
        if (selectedIndex + 1 < ids.size()
                && BackupHistories.areSeparated(listing, selectedId, ids.get(selectedIndex + 1))) {
            throw Failures.createRejected(
                    "the cluster was recreated, restored or rolled back after the last backup before "
                            + time + ", so it may not have had the rows of that backup then; choose --backup "
                            + selectedId
                            + ", the last of its history, or --backup " + ids.get(selectedIndex + 1)
                            + ", the first of the next, or the backup that was restored");
        }
    }

    /** A restore into the same, emptied cluster begins no history, so only the next readable manifest of {@code laterIds} shows it. */
    private static void requireNoRestore(Catalog catalog, BackupManifest selected, List<String> laterIds, Instant time)
            throws IOException {
        for (String laterId : laterIds) {
            BackupManifest later;
            try {
                later = catalog.readManifest(laterId);
            } catch (AdminException e) {
                // A damaged or pruned manifest must not make an earlier, intact backup unusable.
                continue;
            }
            if (later.getRestoreId() != selected.getRestoreId()) {
                throw Failures.createRejected("the cluster may have been restored after the last backup before " + time
                        + ", so it may not have had the rows of that backup then; choose --backup "
                        + selected.getBackupId() + ", --backup " + laterId + ", or the backup that was restored");
            }
            return;
        }
    }

    /** The ids are in the order of the cuts, so a time is wrong if it lies in the future, or after that of a later backup. */
    private static void requirePlausibleTimes(List<String> ids, int selectedIndex, Instant time) {
        Instant now = Instant.now();
        List<String> laterIds = ids.subList(selectedIndex + 1, ids.size());
        Instant maxNextTime = laterIds.stream()
                .map(Catalog::getBeginTime)
                .reduce(now, BinaryOperator.minBy(Comparator.naturalOrder()));
        if (!laterIds.isEmpty() && isClearlyAfter(laterIds.get(0), maxNextTime)) {
            throw createRefusal(laterIds.get(0), time);
        }
        // The selected backup may be dated too early, unless it is the earlier one's time that is wrong for certain.
        for (String id : ids.subList(0, selectedIndex)) {
            if (isClearlyAfter(id, time) && !isClearlyAfter(id, now)) {
                throw createRefusal(id, time);
            }
        }
    }

    private static boolean isClearlyAfter(String backupId, Instant time) {
        return Catalog.getBeginTime(backupId).minus(MAX_CLOCK_OFFSET).isAfter(time);
    }

    private static AdminException createRefusal(String backupId, Instant time) {
        return Failures.createRejected("backup " + backupId + " is dated after a later backup, or in the future."
                + " So a clock was wrong, and the last backup before " + time
                + " is unknown; choose one with --backup, from `shardfence backup list`");
    }
}
