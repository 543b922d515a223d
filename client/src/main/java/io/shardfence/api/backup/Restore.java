package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StopCommand;
import java.io.IOException;

/**
 * Loads a backup into an empty cluster with any number of shards and chunks.
 *
 * <p>A restore runs between a stop and a start whose ids derive from the backup's contents. The coordinator records
 * command ids for good, so a stop without its start marks an interrupted restore, which any machine can resume.
 */
public final class Restore {
    public static final String HOLD_NAME = "restore";

    private final AdminClient admin;
    private final ShardfenceClient client;
    private final BackupSet backup;

    /** What a successful restore had to do. */
    public enum Result {
        RESTORED,
        RESUMED,
        /** An earlier restore had finished, and the cluster still holds exactly the backup's rows. */
        ALREADY_RESTORED
    }

    private Restore(AdminClient admin, ShardfenceClient client, BackupSet backup) {
        this.admin = admin;
        this.client = client;
        this.backup = backup;
    }

    /**
     * Blocks until the cluster holds exactly the rows of {@code backup}. It never overwrites or deletes a row.
     *
     * @throws AdminException {@code rejected} if the cluster holds other rows; after {@code retryable}, call it again
     */
    public static Result restoreBackup(AdminClient admin, ShardfenceClient client, BackupSet backup)
            throws IOException, InterruptedException {
        return new Restore(admin, client, backup).runRestore();
    }

    private Result runRestore() throws IOException, InterruptedException {
        // The same backup may have been restored before, into this cluster, which was then emptied.
        int generation = 0;
        while (isRecorded(getStartId(generation))) {
            generation++;
        }
        boolean resuming = isRecorded(getStopId(generation));
        if (resuming || !KeyCounter.hasMoreKeysThan(client, 0)) {
            loadRows(generation, resuming);
            return resuming ? Result.RESUMED : Result.RESTORED;
        } else if (generation == 0) {
            throw Failures.createRejected("the cluster is not empty; restore only into a cluster without rows");
        }
        RowLoader.compareRows(client, backup);
        requireNoOtherRows();
        return Result.ALREADY_RESTORED;
    }

    private void loadRows(int generation, boolean resuming) throws IOException, InterruptedException {
        StopCommand stop = StopCommand.newBuilder()
                .setHold(HOLD_NAME)
                .setReason("a restore is running, or was interrupted and must be run again")
                .build();
        Failures.requireOk(admin.stop(getStopId(generation), stop).getOutcome());
        StatusReply status = admin.getStatus();
        RowLoader.writeMissingRows(
                client,
                backup,
                ShardBoundaries.readBoundaries(client, status.getShardCount(), new ChunkSpace(status.getChunkCount())));
        if (resuming) {
            requireNoOtherRows();
        }
        Outcome release =
                admin.releaseStop(getStartId(generation), getStopId(generation)).getOutcome();
        // The hold only spares the load from moves, so it does not matter if an operator released it first.
        if (release.getStatus() != OutcomeStatus.OUTCOME_STATUS_REJECTED) {
            Failures.requireOk(release);
        }
    }

    private void requireNoOtherRows() throws IOException, InterruptedException {
        if (KeyCounter.hasMoreKeysThan(client, backup.getRowCount())) {
            throw Failures.createRejected("the cluster is not empty: it holds rows besides those of the backup");
        }
    }

    private boolean isRecorded(String commandId) {
        try {
            Outcome outcome = admin.getOutcome(commandId).getOutcome();
            return outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_NOT_FOUND;
        } catch (AdminException e) {
            if (e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_NOT_FOUND) {
                return false;
            }
            throw e;
        }
    }

    private String getStopId(int generation) {
        return "restore-" + backup.getDigest() + "-" + generation;
    }

    private String getStartId(int generation) {
        return getStopId(generation) + "-end";
    }
}
