package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.wire.Forecast;
import java.util.ArrayDeque;

/** Measures the recent progress of one job or of the balancer, and extrapolates it. */
public final class ProgressMeter {
    private static final long WINDOW_MS = 10_000;
    /** Table files arrive whole, so slow work needs a window that holds several of them. */
    private static final int MIN_SAMPLE_COUNT = 4;

    private static final long MAX_WINDOW_MS = 300_000;
    private static final int STALL_INTERVAL_COUNT = 3;
    private static final long SAMPLE_INTERVAL_MS = 250;
    /** A clock step or a trickle must not overflow the finish time. */
    private static final double MAX_REMAINING_US = 1e16;

    private final LeaderContext context;
    /** The totals at the times of recent progress. The first is the beginning of the window. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private long byteCount;
    private long moveCount;

    private record Sample(long timeMs, long byteCount, long moveCount) {}

    public ProgressMeter(LeaderContext context) {
        this.context = context;
        restart();
    }

    /** Forgets the past. The time for which there was no work, or no permission to do it, is no part of the rate. */
    public void restart() {
        samples.clear();
        samples.add(new Sample(context.getNowMs(), byteCount, moveCount));
    }

    /** A reshard counts copies as moves. All other work counts chunks, because its moves cover varying numbers of them. */
    public void recordProgress(long addedBytes, int finishedMoveCount) {
        if (addedBytes == 0 && finishedMoveCount == 0) {
            return;
        }
        long nowMs = context.getNowMs();
        byteCount += addedBytes;
        moveCount += finishedMoveCount;
        if (nowMs - samples.getLast().timeMs() >= SAMPLE_INTERVAL_MS) {
            samples.add(new Sample(nowMs, byteCount, moveCount));
            discardOldSamples(nowMs);
        }
    }

    public Forecast createForecast(long remainingBytes, long remainingMoveCount) {
        discardOldSamples(context.getNowMs());
        if (isStalled()) {
            return Forecast.newBuilder().setBytesRemaining(remainingBytes).build();
        }
        Sample first = samples.getFirst();
        long elapsedMs = Math.max(SAMPLE_INTERVAL_MS, context.getNowMs() - first.timeMs());
        long recentBytes = byteCount - first.byteCount();
        Forecast.Builder forecast = Forecast.newBuilder()
                .setBytesRemaining(remainingBytes)
                .setBytesPerSecond(recentBytes * 1000 / elapsedMs);
        long recentLoad = recentBytes + ShardLoads.CHUNK_COST_BYTES * (moveCount - first.moveCount());
        if (recentLoad > 0) {
            double remainingLoad = (double) (remainingBytes + ShardLoads.CHUNK_COST_BYTES * remainingMoveCount);
            forecast.setFinishTimeUs(context.getNowUs()
                    + (long) Math.min(
                            MAX_REMAINING_US, remainingLoad / (double) recentLoad * 1000.0 * (double) elapsedMs));
        }
        return forecast.build();
    }

    /** Returns whether there was no progress for a window, and for much longer than is usual for this work. */
    private boolean isStalled() {
        long lastTimeMs = samples.getLast().timeMs();
        long meanIntervalMs = (lastTimeMs - samples.getFirst().timeMs()) / Math.max(1, samples.size() - 1);
        return context.getNowMs() - lastTimeMs > Math.max(WINDOW_MS, STALL_INTERVAL_COUNT * meanIntervalMs);
    }

    private void discardOldSamples(long nowMs) {
        while (samples.size() > 1
                && nowMs - samples.getFirst().timeMs()
                        > (samples.size() > MIN_SAMPLE_COUNT ? WINDOW_MS : MAX_WINDOW_MS)) {
            samples.removeFirst();
        }
    }
}
