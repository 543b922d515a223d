package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.JobCall;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps the cuts pinned that the log does not list as uploaded. It needs only the log, so it also serves a backup that is paused or whose
 * driver is blocked. Each leader begins with a round, because a leadership can be shorter than the interval.
 */
final class CutRetainer {
    /** A replica on a nearly full disk unpins after 30 s. */
    private static final long INTERVAL_MS = 10_000;
    /** Bounds the time of one tick, for each backup. */
    private static final int MAX_SHARDS_PER_TICK = 512;

    private final LeaderContext context;
    private final ServerCalls calls;
    private Map<String, Round> roundsByBackup = new LinkedHashMap<>();

    private static final class Round {
        final long startMs;
        final boolean isPaused;
        /** Random, so that leaderships which are too short for a whole round do not all miss the same shards. */
        final int firstShard;

        int visitedCount;

        Round(long startMs, boolean isPaused, int firstShard) {
            this.startMs = startMs;
            this.isPaused = isPaused;
            this.firstShard = firstShard;
        }
    }

    CutRetainer(LeaderContext context, ServerCalls calls) {
        this.context = context;
        this.calls = calls;
    }

    void onTick() {
        Map<String, Round> currentRounds = new LinkedHashMap<>();
        for (ActiveJob job : context.state().jobs.listRepositoryJobs()) {
            BackupState backup = job.getRepositoryJob().getState().getBackup();
            int shardCount = backup.getCutIndexes().size() / Long.BYTES;
            if (shardCount > 0) {
                Round round = roundsByBackup.get(backup.getBackupId());
                if (round == null
                        || round.isPaused != job.isPaused()
                        || context.getNowMs() - round.startMs >= INTERVAL_MS) {
                    round = new Round(
                            context.getNowMs(),
                            job.isPaused(),
                            context.env().random().nextInt(shardCount));
                }
                currentRounds.put(backup.getBackupId(), round);
                continueRound(job, round, shardCount);
            }
        }
        roundsByBackup = currentRounds;
    }

    private void continueRound(ActiveJob job, Round round, int shardCount) {
        BitSet finished =
                BitSet.valueOf(job.getRepositoryJob().getFinishedItems().asReadOnlyByteBuffer());
        BackupQuery.Builder query = BackupQuery.newBuilder()
                .setBackupId(job.getRepositoryJob().getState().getBackup().getBackupId())
                .setAction(CutAction.CUT_ACTION_RETAIN)
                .setSuspendsUpload(round.isPaused);
        int endCount = Math.min(shardCount, round.visitedCount + MAX_SHARDS_PER_TICK);
        for (; round.visitedCount < endCount; round.visitedCount++) {
            int shard = (round.firstShard + round.visitedCount) % shardCount;
            if (!finished.get(shard)) {
                JobCall.Builder call = CallScope.createCall(shard, query);
                Topologies.listReplicas(context.state().getTopology(), shard).stream()
                        .filter(context.liveness()::isAlive)
                        .forEach(server -> calls.queueCall(server, call));
            }
        }
    }
}
