package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CopyBottleneck;
import io.shardfence.protocol.wire.CopyRate;
import org.jspecify.annotations.Nullable;

/** Logs the rate of the busiest server over each period of unlimited copying, for the dry runs of any later leader. */
public final class CopyRateRecorder {
    private static final long MIN_PERIOD_MS = 250;
    private static final long MAX_PERIOD_MS = 300_000;
    private static final long LOG_INTERVAL_MS = 2_000;
    /** A period replaces the logged one if it is at least this long, or as long as that one. */
    private static final long REPRESENTATIVE_PERIOD_MS = 10_000;
    /** Less than this measures round trips, not a rate. */
    private static final long MIN_LOAD = 4 << 20;

    private final LeaderContext context;
    private final Proposer proposer;
    private @Nullable ServerTraffic traffic;
    private long moveCount;
    private long beginMs;
    private long lastProgressMs;
    private long loggedMs;

    public CopyRateRecorder(LeaderContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    public void recordCommit(Copy copy) {
        moveCount++;
        recordLoad(copy, ShardLoads.CHUNK_COST_BYTES);
    }

    public void recordLoad(Copy copy, long load) {
        if (traffic != null) {
            traffic.addCopy(copy.getDonor(), copy.getRecipient(), load);
            lastProgressMs = context.getNowMs();
        }
    }

    public void onTick(boolean isCopying) {
        long nowMs = context.getNowMs();
        boolean isMeasurable = isCopying
                && context.state().getSettings().getServerBytesPerSecond() == 0
                && context.state().jobs.getActive().stream()
                        .allMatch(job -> job.getDescription().getBytesPerSecond() == 0
                                && job.findLatencyBudgetUs().isEmpty());
        if (traffic == null) {
            traffic = isMeasurable ? new ServerTraffic(context) : null;
            moveCount = 0;
            beginMs = nowMs;
            loggedMs = nowMs;
            return;
        }
        boolean endsPeriod = !isMeasurable || nowMs - beginMs >= MAX_PERIOD_MS;
        if (lastProgressMs > loggedMs && (endsPeriod || nowMs - loggedMs >= LOG_INTERVAL_MS)) {
            loggedMs = nowMs;
            logRate(traffic.findBottleneck(moveCount), traffic.getMaxLoad(), lastProgressMs - beginMs);
        }
        if (endsPeriod) {
            traffic = null;
        }
    }

    private void logRate(CopyBottleneck bottleneck, long load, long durationMs) {
        long minDurationMs = Math.min(
                REPRESENTATIVE_PERIOD_MS,
                context.state().getCopyRate(bottleneck).getDurationMs());
        if (load >= MIN_LOAD && durationMs >= Math.max(MIN_PERIOD_MS, minDurationMs)) {
            proposer.submitAction(CoordinatorAction.newBuilder()
                    .setRecordCopyRate(CopyRate.newBuilder()
                            .setBottleneck(bottleneck)
                            .setBytesPerSecond(load * 1000 / durationMs)
                            .setDurationMs(durationMs)));
        }
    }
}
