package io.shardfence.transfer;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.TokenBucket;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps either the bulk reads or the bulk writes of a disk below the rate at which a queue stands in front of it. One slow
 * operation proves nothing, because disks and threads stall by themselves. A saturated disk delays some operation in
 * every interval, and stops doing so below its capacity. A delay that a cut does not end has another cause, so it is tolerated
 * and the cut is undone. See journal/decisions/move-bottlenecks.md.
 */
final class DiskRateController {
    private static final int SATURATED_INTERVAL_COUNT = 2;

    /** Throughput is averaged over this many intervals, which outlast the burst that a throttled disk admits. */
    private static final int AVERAGED_INTERVAL_COUNT = 10;

    private static final int HISTORY_INTERVAL_COUNT = 300;

    /** The share of a saturated disk's throughput that bulk I/O keeps. */
    private static final double CUT_FACTOR = 0.85;

    /** The rate doubles within this time after a cut: slowly at first, where the limit was, and then ever faster. */
    private static final double DOUBLING_TIME_MS = 20_000;

    /**
     * The doubling takes at most this many times as long as the work had run before the cut. Work that has just begun has not shown what
     * the disk can do, and a cut would keep it from showing that.
     */
    private static final int MAX_DOUBLING_TIME_RATIO = 4;

    /** Delay at a lower throughput has another cause. */
    private static final double MIN_BYTES_PER_SECOND = 16 << 20;

    /** A delay that lasts this long has outlasted cuts to less than half of the throughput at which it began. */
    private static final int MAX_CUT_INTERVAL_COUNT = 40;

    /** Less than the stalls of a throttled disk that is offered twice its quota. */
    private static final long MAX_TOLERATED_DELAY_US = 35_000;

    /** The tolerated delay halves in 30 s. */
    private static final double TOLERATED_DELAY_DECAY = 0.9977;

    final TokenBucket bucket;
    private final Scheduler clock;
    private final RecentMinimum recentDurationsUs = new RecentMinimum();

    /** The ends of the recent intervals, oldest first. */
    private final List<Sample> history = new ArrayList<>();

    private long minDurationUs = Long.MAX_VALUE;
    private long maxDurationUs;
    private int delayedIntervalCount;

    /** The longest delay of the last second of the {@link #delayedIntervalCount} intervals. */
    private long recentDelayUs;

    /** Whether those intervals began at a rate that an earlier cut had reduced to less than the disk's capacity. */
    private boolean isDelayedBelowCapacity;

    private double toleratedDelayUs;
    private double cutBytesPerSecond = Double.POSITIVE_INFINITY;
    private long cutTimeMs;
    private double doublingTimeMs = DOUBLING_TIME_MS;
    private long lastIdleMs;
    private long cutCount;

    private record Sample(long timeMs, long byteCount) {}

    DiskRateController(Scheduler clock) {
        this.clock = clock;
        bucket = new TokenBucket(clock);
        lastIdleMs = clock.getNowMs();
        history.add(new Sample(clock.getNowMs(), 0));
    }

    /** Any thread may call it. */
    synchronized void recordDuration(long durationUs) {
        minDurationUs = Math.min(minDurationUs, durationUs);
        maxDurationUs = Math.max(maxDurationUs, durationUs);
    }

    boolean isActive() {
        return computeThroughput(history.size() - 1, AVERAGED_INTERVAL_COUNT) >= MIN_BYTES_PER_SECOND / 16;
    }

    long getCutCount() {
        return cutCount;
    }

    /** Ends an interval. Waits for a processor explain a delay of {@code schedulingDelayUs}. */
    void adjustRate(long budgetUs, long schedulingDelayUs) {
        long nowMs = clock.getNowMs();
        history.add(new Sample(nowMs, bucket.getChargedByteCount()));
        if (!isActive()) {
            lastIdleMs = nowMs;
        }
        recordDelay(takeLongestDelayUs(nowMs) - schedulingDelayUs, budgetUs);
        // A delay that outlasts the cuts shows that the disk has become slower than its history says.
        int keptCount =
                delayedIntervalCount >= AVERAGED_INTERVAL_COUNT ? AVERAGED_INTERVAL_COUNT : HISTORY_INTERVAL_COUNT;
        history.subList(0, Math.max(0, history.size() - 1 - keptCount)).clear();
        if (delayedIntervalCount >= SATURATED_INTERVAL_COUNT) {
            cutRate(CUT_FACTOR * estimateCapacity(), nowMs);
        }
        double growth = Math.pow(2, Math.pow((nowMs - cutTimeMs) / doublingTimeMs, 2));
        bucket.setRate(budgetUs == Pacer.UNLIMITED_BUDGET_US ? Double.POSITIVE_INFINITY : cutBytesPerSecond * growth);
    }

    private void recordDelay(long delayUs, long budgetUs) {
        toleratedDelayUs *= TOLERATED_DELAY_DECAY;
        // The operations behind a stall wait for half of it on average.
        if ((delayUs - toleratedDelayUs) / 2 <= (double) budgetUs) {
            // Within its first second a delay causes no further cut below the capacity, so it has ended by itself.
            if (isDelayedBelowCapacity
                    && delayedIntervalCount >= SATURATED_INTERVAL_COUNT
                    && delayedIntervalCount < AVERAGED_INTERVAL_COUNT) {
                undoCut();
            }
            delayedIntervalCount = 0;
            return;
        }
        if (delayedIntervalCount == 0) {
            isDelayedBelowCapacity = bucket.getRate() < cutBytesPerSecond / CUT_FACTOR;
        }
        recentDelayUs =
                delayedIntervalCount % AVERAGED_INTERVAL_COUNT == 0 ? delayUs : Math.max(recentDelayUs, delayUs);
        if (++delayedIntervalCount == MAX_CUT_INTERVAL_COUNT) {
            undoCut();
            delayedIntervalCount = 0;
        }
    }

    private void undoCut() {
        toleratedDelayUs = (double) Math.min(MAX_TOLERATED_DELAY_US, recentDelayUs);
        cutBytesPerSecond = Double.POSITIVE_INFINITY;
    }

    /** The best recent throughput counts, so that stalls with another cause cannot cut the rate again and again. */
    private double estimateCapacity() {
        double capacity = computeThroughput(history.size() - 1, SATURATED_INTERVAL_COUNT);
        for (int index = AVERAGED_INTERVAL_COUNT; index < history.size(); index++) {
            capacity = Math.max(capacity, computeThroughput(index, AVERAGED_INTERVAL_COUNT));
        }
        return capacity;
    }

    private double computeThroughput(int endIndex, int intervalCount) {
        Sample start = history.get(Math.max(0, endIndex - intervalCount));
        Sample end = history.get(endIndex);
        return (end.byteCount - start.byteCount) * 1000.0 / Math.max(1, end.timeMs - start.timeMs);
    }

    private void cutRate(double bytesPerSecond, long nowMs) {
        if (bytesPerSecond >= MIN_BYTES_PER_SECOND) {
            cutBytesPerSecond = bytesPerSecond;
            cutTimeMs = nowMs;
            doublingTimeMs =
                    Math.min(DOUBLING_TIME_MS, (double) MAX_DOUBLING_TIME_RATIO * Math.max(1, nowMs - lastIdleMs));
            cutCount++;
        }
    }

    /** A delay is what an operation takes beyond the fastest recent one. */
    private synchronized long takeLongestDelayUs(long nowMs) {
        long delayUs = Math.max(0, maxDurationUs - recentDurationsUs.addValue(minDurationUs, nowMs));
        minDurationUs = Long.MAX_VALUE;
        maxDurationUs = 0;
        return delayUs;
    }
}
