package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreState;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/**
 * Loads a backup into an empty cluster with any number of shards and chunks. From its first row until its last, the
 * shards serve nobody else, also if this process dies. Any machine can resume it.
 */
public final class Restore {
    private static final int MAX_SOURCE_LENGTH = 1_024;

    private final AdminClient admin;
    private final RestoreSource backup;
    private final String id = "restore-" + UUID.randomUUID();

    /** What a successful restore had to do. */
    public enum Result {
        RESTORED,
        RESUMED,
        /** An earlier restore had finished, and the cluster still holds exactly the backup's rows. */
        ALREADY_RESTORED
    }

    private Restore(AdminClient admin, RestoreSource backup) {
        this.admin = admin;
        this.backup = backup;
    }

    /**
     * Blocks until the cluster holds exactly the rows of {@code backup}. It changes no row that users wrote.
     *
     * @throws AdminException {@code rejected} if the cluster holds other rows or the unfinished restore of another
     *     backup; after {@code retryable}, call it again
     */
    public static Result restoreBackup(AdminClient admin, ShardfenceClient client, RestoreSource backup)
            throws IOException, InterruptedException {
        return new Restore(admin, backup).runRestore(client);
    }

    /** Ends the unfinished restore, so that the cluster serves the rows that it has. Rejected if there is none. */
    public static CommandReply abandonRestore(AdminClient admin, String id) {
        Command.Builder abandon = Command.newBuilder().setId(id);
        abandon.getAbandonRestoreBuilder()
                .setVersion(admin.getStatus().getRestore().getVersion());
        return admin.executeCommand(abandon.build());
    }

    private Result runRestore(ShardfenceClient client) throws IOException, InterruptedException {
        StatusReply status = admin.getStatus();
        RestoreRecord latest = status.getRestore();
        // Version 0.2.0 marked an unfinished restore by a hold.
        List<String> markerStopIds = status.getHoldsList().stream()
                .map(Hold::getStopId)
                .filter(stopId -> stopId.startsWith("restore-" + backup.getDigest()))
                .toList();
        boolean resuming = Restores.isUnfinished(latest) || !markerStopIds.isEmpty();
        if (!resuming && KeyCounter.hasMoreKeysThan(client, 0)) {
            if (latest.getState() != RestoreState.RESTORE_STATE_FINISHED
                    || !latest.getBackup().equals(backup.getDigest())) {
                throw createNotEmptyFailure();
            }
            backup.compareRows(client);
            KeyCounter.requireNoOtherRows(client, backup.getRowCount());
            return Result.ALREADY_RESTORED;
        }
        long token = beginRestore(latest.getVersion());
        markerStopIds.forEach(stopId -> admin.releaseStop(stopId + "-end", stopId));
        try (ShardfenceClient loader = client.connectForRestore(token)) {
            loadRows(loader, token, resuming);
        }
        Command.Builder finish = Command.newBuilder().setId(id + "-finish");
        finish.getFinishRestoreBuilder().setVersion(token);
        requireSuccess(finish);
        return resuming ? Result.RESUMED : Result.RESTORED;
    }

    /** Returns the restore token, once every shard requires it. */
    private long beginRestore(long expectedVersion) {
        String source = backup.getLocation();
        Command.Builder begin = Command.newBuilder().setId(id);
        begin.getBeginRestoreBuilder()
                .setBackup(backup.getDigest())
                .setSource(source.substring(Math.max(0, source.length() - MAX_SOURCE_LENGTH)))
                .setExpectedVersion(expectedVersion);
        requireSuccess(begin);
        return expectedVersion + 1;
    }

    private void loadRows(ShardfenceClient loader, long token, boolean resuming)
            throws IOException, InterruptedException {
        if (!resuming && KeyCounter.hasMoreKeysThan(loader, 0)) {
            // A client wrote between the first check and the fence. Nothing was loaded, so the cluster is whole.
            Command.Builder abandon = Command.newBuilder().setId(id + "-abandon");
            abandon.getAbandonRestoreBuilder().setVersion(token);
            requireSuccess(abandon);
            throw createNotEmptyFailure();
        }
        backup.loadRows(loader, token, resuming);
    }

    private void requireSuccess(Command.Builder command) {
        Failures.requireOk(admin.executeCommand(command.build()).getOutcome());
    }

    private static AdminException createNotEmptyFailure() {
        return Failures.createRejected("the cluster is not empty; restore only into a cluster without rows");
    }
}
