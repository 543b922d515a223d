package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.MoveStage;
import java.util.EnumMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs how long each step of a reshard's cutover took under this leader. Users of its range wait for all three. */
final class CutoverTimes {
    private static final Logger LOG = LoggerFactory.getLogger(CutoverTimes.class);

    private final LeaderContext context;
    /** When the first move of the present attempt reached each stage. */
    private final EnumMap<MoveStage, Long> startTimesMs = new EnumMap<>(MoveStage.class);

    CutoverTimes(LeaderContext context) {
        this.context = context;
    }

    void recordStage(MoveStage stage) {
        if (stage == MoveStage.NO_MOVE) {
            startTimesMs.clear();
        } else {
            startTimesMs.putIfAbsent(stage, context.getNowMs());
        }
    }

    /** The last move of {@code job} has closed. */
    void logDurations(String job, int shardCount) {
        long nowMs = context.getNowMs();
        long commitMs = startTimesMs.getOrDefault(MoveStage.COMMITTED, nowMs);
        long proposalMs = startTimesMs.getOrDefault(MoveStage.DECIDING, commitMs);
        LOG.info(
                "cutover ended: term={} job={} shard_count={} prepare_ms={} commit_ms={} apply_ms={}",
                context.term(),
                job,
                shardCount,
                proposalMs - startTimesMs.getOrDefault(MoveStage.FREEZING, proposalMs),
                commitMs - proposalMs,
                nowMs - commitMs);
    }
}
