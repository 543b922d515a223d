package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminException;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.PendingBackup;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.routing.ClusterCut;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The newest finished backup at the start of another.
 *
 * @param backupId empty if the repository had no backup
 * @param cuts empty if its manifest is damaged, or of a release that recorded none
 */
record Predecessor(String backupId, List<ShardEntryId> cuts) {
    /** {@code pending} has the layers and the cuts of the new backup's base, if it has one. */
    static Predecessor findPredecessor(Catalog catalog, BackupManifest pending) throws IOException {
        if (pending.getLayersCount() > 0) {
            return new Predecessor(Catalog.getBackupId(pending.getLayers(0)), pending.getCutsList());
        }
        String id = catalog.listBackupIds().stream().max(String::compareTo).orElse("");
        try {
            return new Predecessor(
                    id, id.isEmpty() ? List.of() : catalog.readManifest(id).getCutsList());
        } catch (AdminException e) {
            return new Predecessor(id, List.of());
        }
    }

    /**
     * Returns whether the backup {@code newId} is proved to descend from this one, and no other was cut in between. The
     * coordinator's record of a backup or of its restore is no proof, because it outlasts a rollback of a shard.
     *
     * @param isAbandoned tells whether a pending backup will never be published
     */
    boolean isContinuedBy(String newId, List<ShardCut> newCuts, Catalog catalog, Predicate<String> isAbandoned)
            throws IOException {
        return listLaterCutIds(catalog, isAbandoned).stream().noneMatch(id -> id.compareTo(newId) < 0)
                && (backupId.isEmpty() || ClusterCut.continuesBase(newCuts, cuts));
    }

    /** Returns the backups after this one that are finished, or may still be. */
    private List<String> listLaterCutIds(Catalog catalog, Predicate<String> isAbandoned) throws IOException {
        List<String> ids = new ArrayList<>();
        for (String id : catalog.listPendingIds()) {
            try {
                if (catalog.findPending(id).map(PendingBackup::getCutsCount).orElse(0) > 0) {
                    ids.add(id);
                }
            } catch (AdminException e) {
                ids.add(id);
            }
        }
        ids.removeIf(isAbandoned);
        ids.addAll(catalog.listBackupIds());
        ids.removeIf(id -> id.compareTo(backupId) <= 0);
        return ids;
    }
}
