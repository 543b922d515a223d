package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.AbandonMode;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;

/** The ways to give up a restore. None makes a row of the backup read as not found, unless the operator accepts that. See journal/bugs/abandoned-restore.md. */
public final class UnfinishedRestore {
    private UnfinishedRestore() {}

    /**
     * Stops the load. The cluster then serves reads of the loaded rows, and refuses all other requests. With {@code acceptsDataLoss}
     * it serves every request, as if the other rows did not exist. Rejected if no restore is unfinished.
     */
    public static CommandReply abandonRestore(AdminClient admin, String id, boolean acceptsDataLoss) {
        return endRestore(
                admin,
                id,
                admin.getStatus().getRestore().getVersion(),
                acceptsDataLoss
                        ? AbandonMode.ABANDON_MODE_ACCEPT_DATA_LOSS
                        : AbandonMode.ABANDON_MODE_SERVE_LOADED_ROWS);
    }

    /**
     * Has every shard delete the loaded rows under the fence, and then ends the restore. If it is interrupted, the restore stays unfinished, and
     * can be discarded or resumed. Rejected if no restore is unfinished.
     */
    public static CommandReply discardRestore(AdminClient admin, String id) {
        // The record is read first, so that an end after the lookup of the id makes the new fence fail.
        RestoreRecord latest = admin.getStatus().getRestore();
        long version = latest.getVersion();
        if (Restores.isUnfinished(latest) && !Restore.isIdRecorded(admin, id)) {
            if (latest.getStage() == RestoreStage.RESTORE_STAGE_UNSPECIFIED) {
                throw Failures.createRejected(
                        "release 0.5.0 or an earlier one began this restore, so the cluster may also hold rows of users; resume it, or run `shardfence restore --abandon --accept-data-loss`");
            }
            // At the stage CHECKING no row is loaded, and any row is a user's.
            version = FencedWrites.replaceToken(
                    admin,
                    latest,
                    version,
                    latest.getStage() == RestoreStage.RESTORE_STAGE_CHECKING
                            ? RestoreStage.RESTORE_STAGE_CHECKING
                            : RestoreStage.RESTORE_STAGE_DISCARDING);
        }
        return endRestore(admin, id, version, AbandonMode.ABANDON_MODE_DISCARDED);
    }

    private static CommandReply endRestore(AdminClient admin, String id, long version, AbandonMode mode) {
        Command.Builder abandon = Command.newBuilder().setId(id);
        abandon.getAbandonRestoreBuilder().setVersion(version).setMode(mode);
        return admin.executeCommand(abandon.build());
    }
}
