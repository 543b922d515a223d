package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.AbandonMode;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeQuery;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.protocol.wire.RestoreState;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loads a backup into an empty cluster with any number of shards and chunks. From its first row until its last, the
 * shards serve nobody else, also if this process dies. Any machine can resume it.
 */
public final class Restore {
    private static final int MAX_SOURCE_LENGTH = 1_024;

    private final AdminClient admin;
    private final RestoreSource backup;
    /** The id of the finish command, which all runs of one restore share. */
    private final String id;
    /** The prefix of the ids of this run's other commands. */
    private final String runId = "restore-" + UUID.randomUUID();
    /** Makes this run's tokens differ from those of any run in an earlier creation of the cluster. */
    private final int skippedVersionCount = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    private long restoreId;
    private long tableByteCount;

    /** What a successful restore had to do. */
    public enum Result {
        RESTORED,
        RESUMED,
        /** An earlier restore had finished, and the cluster still holds exactly the backup's rows. */
        ALREADY_RESTORED,
        /** A restore with the same id had finished. No row was read or written. */
        REPLAYED
    }

    private Restore(AdminClient admin, RestoreSource backup, String id) {
        this.id = id;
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
        return restoreBackup(admin, client, backup, "restore-" + UUID.randomUUID());
    }

    /** As above. A success is recorded under {@code id}, and a later call with that id changes nothing. */
    public static Result restoreBackup(AdminClient admin, ShardfenceClient client, RestoreSource backup, String id)
            throws IOException, InterruptedException {
        return new Restore(admin, backup, id).runRestore(client);
    }

    private Result runRestore(ShardfenceClient client) throws IOException, InterruptedException {
        // The version is read first, so that a finish after the lookup of the id makes the begin fail.
        RestoreRecord latest = admin.getStatus().getRestore();
        if (isIdRecorded(admin, id)) {
            Failures.requireOk(finishRestore(latest.getVersion()));
            return Result.REPLAYED;
        }
        boolean resuming = Restores.isUnfinished(latest);
        if (!resuming && KeyCounter.hasMoreKeysThan(client, 0)) {
            if (latest.getState() != RestoreState.RESTORE_STATE_FINISHED
                    || !latest.getBackup().equals(backup.getDigest())) {
                throw createNotEmptyFailure();
            }
            RowLoader.compareRows(client, backup::readRows);
            KeyCounter.requireNoOtherRows(client, backup.getRowCount());
            requireLaterStep(finishRestore(latest.getVersion()));
            return Result.ALREADY_RESTORED;
        }
        RestoreStage stage = resuming ? latest.getStage() : RestoreStage.RESTORE_STAGE_CHECKING;
        boolean resumesBackup = resuming && latest.getBackup().equals(backup.getDigest());
        // The shards key their progress by this id, which the restores of release 0.6.2 lack.
        restoreId = resumesBackup && latest.hasRestoreId()
                ? latest.getRestoreId()
                : ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        if (stage != RestoreStage.RESTORE_STAGE_UNSPECIFIED && (!resuming || resumesBackup)) {
            tableByteCount = backup.prepareLoad();
        }
        backup.pinBackup(restoreId, resumesBackup);
        Outcome begin = beginRestore(latest.getVersion(), stage);
        // The job of an earlier run goes on without its command, and may have committed since the lookup of the id.
        if (begin.getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED && isIdRecorded(admin, id)) {
            Failures.requireOk(finishRestore(latest.getVersion()));
            return Result.REPLAYED;
        }
        Failures.requireOk(begin);
        long token = getNextToken(latest.getVersion());
        if (stage == RestoreStage.RESTORE_STAGE_CHECKING) {
            requireEmptyCluster(client, token);
        }
        // Every shard has now finished an interrupted discard, or was found empty.
        if (stage == RestoreStage.RESTORE_STAGE_CHECKING || stage == RestoreStage.RESTORE_STAGE_DISCARDING) {
            requireLaterStep(beginRestore(token, RestoreStage.RESTORE_STAGE_LOADING));
            token = getNextToken(token);
        }
        if (stage == RestoreStage.RESTORE_STAGE_UNSPECIFIED) {
            requireLaterStep(finishRestore(writeMissingRows(client, token)));
        } else {
            backup.loadRows(
                    client,
                    LoadSpec.newBuilder()
                            .setLoadId(restoreId)
                            .setRestoreVersion(token)
                            .setFinishId(id)
                            .setTableByteCount(tableByteCount));
        }
        return resuming ? Result.RESUMED : Result.RESTORED;
    }

    /** The cluster may also hold rows of users, which no table file may replace. Returns the token for the finish command. */
    private long writeMissingRows(ShardfenceClient client, long token) throws IOException, InterruptedException {
        return FencedWrites.writeAndConfirm(admin, client, token, loader -> {
            RowLoader.writeMissingRows(loader, backup::readRows);
            KeyCounter.requireNoOtherRows(loader, backup.getRowCount());
        });
    }

    /** Returns the end of {@code source}, which fits into a command. */
    public static String truncateSource(String source) {
        return source.substring(Math.max(0, source.length() - MAX_SOURCE_LENGTH));
    }

    public static boolean isIdRecorded(AdminClient admin, String id) {
        AdminReply reply = admin.sendRequest(AdminRequest.newBuilder()
                .setOutcome(OutcomeQuery.newBuilder().setId(id))
                .build());
        if (reply.hasError() && reply.getError().getStatus() != OutcomeStatus.OUTCOME_STATUS_NOT_FOUND) {
            throw new AdminException(reply.getError());
        }
        return !reply.hasError();
    }

    private long getNextToken(long expectedVersion) {
        return expectedVersion + 1 + skippedVersionCount;
    }

    /** After an OK, every shard requires the token of {@link #getNextToken}. */
    private Outcome beginRestore(long expectedVersion, RestoreStage stage) {
        Command.Builder begin = Command.newBuilder().setId(runId + "-begin-" + expectedVersion);
        begin.getBeginRestoreBuilder()
                .setBackup(backup.getDigest())
                .setSource(truncateSource(backup.getLocation()))
                .setTableByteCount(tableByteCount)
                .setExpectedVersion(expectedVersion)
                .setSkippedVersionCount(skippedVersionCount)
                .setRestoreId(restoreId)
                .setRepository(backup.getKnownRepository());
        if (stage != RestoreStage.RESTORE_STAGE_UNSPECIFIED) {
            begin.getBeginRestoreBuilder().setStage(stage);
        }
        return admin.executeCommand(begin.build()).getOutcome();
    }

    /** Abandons the restore if a client wrote before the fence. No run has loaded a row, so the cluster is whole. */
    private void requireEmptyCluster(ShardfenceClient client, long token) throws IOException, InterruptedException {
        try (ShardfenceClient scanner = client.connectForRestore(token)) {
            if (KeyCounter.hasMoreKeysThan(scanner, 0)) {
                Command.Builder abandon = Command.newBuilder().setId(runId + "-abandon");
                abandon.getAbandonRestoreBuilder()
                        .setVersion(token)
                        .setMode(AbandonMode.ABANDON_MODE_SERVE_LOADED_ROWS);
                requireLaterStep(admin.executeCommand(abandon.build()).getOutcome());
                throw createNotEmptyFailure();
            }
        }
    }

    /** Returns whether {@code id} is that of a successful restore of the backup of {@code latest}, which need not exist any longer. */
    public static boolean hasRestored(AdminClient admin, String id, RestoreRecord latest) {
        if (!isIdRecorded(admin, id)) {
            return false;
        }
        Outcome replay = finishRestore(admin, id, latest.getBackup(), latest.getVersion());
        if (replay.getStatus() == OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT) {
            return false;
        }
        Failures.requireOk(replay);
        return true;
    }

    private Outcome finishRestore(long version) {
        return finishRestore(admin, id, backup.getDigest(), version);
    }

    private static Outcome finishRestore(AdminClient admin, String id, String digest, long version) {
        Command.Builder finish = Command.newBuilder().setId(id);
        finish.getFinishRestoreBuilder().setVersion(version).setBackup(digest);
        return admin.executeCommand(finish.build()).getOutcome();
    }

    private static void requireLaterStep(Outcome outcome) {
        if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            throw Failures.createRestoreInterruption(outcome);
        }
    }

    private static AdminException createNotEmptyFailure() {
        return Failures.createRejected("the cluster is not empty; restore only into a cluster without rows");
    }
}
