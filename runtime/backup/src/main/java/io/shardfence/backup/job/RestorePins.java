package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.backup.repository.BackupsByTime;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.backup.repository.RestoreEndRecords;
import io.shardfence.backup.repository.RestorePin;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pins that one cluster has in one repository. See journal/bugs/nights-4.md. */
public final class RestorePins {
    private final AdminClient admin;
    private final Repository repository;
    private final Consumer<String> warnings;
    private final long historyId;
    private final String clusterId;
    /** {@code historyId}, and those of this cluster before recoveries of its coordinators. The original of a clone is not among them. */
    private final List<Long> ownHistoryIds;

    /** The pin that this process has tried to write. Its restore may never have begun. */
    private @Nullable RestorePin writtenPin;

    public RestorePins(AdminClient admin, Repository repository, Consumer<String> warnings) {
        this.admin = admin;
        this.repository = repository;
        this.warnings = warnings;
        StatusReply status = admin.getBriefStatus();
        historyId = Histories.parseId(status.getHistoryId());
        clusterId = status.getClusterId();
        ownHistoryIds = Stream.concat(Stream.of(status.getHistoryId()), status.getRecoveredHistoryIdsList().stream())
                .map(Histories::parseId)
                .toList();
    }

    /** Throws {@code rejected} if a prune may delete the backup, unless the pin cannot be written and {@code acceptsUnpinned} is true. */
    void pinBackup(BackupManifest manifest, long restoreId, boolean resuming, boolean acceptsUnpinned) {
        RestorePin pin = new RestorePin(manifest.getBackupId(), historyId, clusterId, restoreId);
        writtenPin = pin;
        try {
            // A repository that has become full or read-only still has the pin of an earlier run.
            if (resuming && new Catalog(repository).listPins().contains(pin)) {
                return;
            }
            if (!pin.writeFile(repository, manifest) && !resuming) {
                throw Failures.createRejected("a prune has just deleted backup " + pin.backupId());
            }
            if (clusterId.equals(repository.getClusterId())) {
                BackupsByTime.recordRestore(repository, pin.backupId());
            }
        } catch (IOException e) {
            String problem = "cannot pin backup " + pin.backupId() + ": " + e.getMessage();
            if (!acceptsUnpinned) {
                throw Failures.createRejected(
                        problem
                                + "; a prune could delete it during the restore, so make the repository writable, or suspend `backup prune` and pass --unpinned");
            }
            warnings.accept("warning: " + problem + "; suspend `backup prune` until the restore has ended");
        }
    }

    /** Deletes the pin of the cluster's latest restore and that of this process, except one whose restore is unfinished. */
    public void deleteUnneededPins() {
        try {
            RestoreRecord latest = admin.getStatus().getRestore();
            for (RestorePin pin : new Catalog(repository).listPins()) {
                // A restore that release 0.6.2 began has a pin without an id, and gets its id when it is resumed.
                boolean isOfLatest = pin.backupId().equals(latest.getBackup())
                        && pin.clusterId().equals(clusterId)
                        && ownHistoryIds.contains(pin.historyId())
                        && (pin.restoreId() == latest.getRestoreId() || pin.restoreId() == 0);
                if (isOfLatest ? !Restores.isUnfinished(latest) : pin.equals(writtenPin)) {
                    pin.deleteFile(repository);
                }
            }
            RestoreEndRecords.deleteRecord(repository, latest.getBackup(), latest.getRestoreId());
        } catch (IOException | AdminException e) {
            warnings.accept(
                    "warning: the backup may still be pinned, which `backup prune` will report: " + e.getMessage());
        }
    }
}
