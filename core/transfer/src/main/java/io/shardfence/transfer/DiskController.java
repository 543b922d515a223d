package io.shardfence.transfer;

import io.shardfence.protocol.env.DiskPacer;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.TokenBucket;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the bulk I/O of a disk below the rate at which a queue stands in front of it. One slow operation proves nothing,
 * because disks and threads stall by themselves. A saturated disk delays some operation in every interval.
 */
final class DiskController {
    private static final int SATURATED_INTERVAL_COUNT = 2;

    private static final int HISTORY_INTERVAL_COUNT = 30;

    /** The longest wait for a processor is remembered for about two seconds. */
    private static final double SCHEDULING_DELAY_DECAY = 0.95;

    /** The share of a saturated disk's throughput that bulk I/O keeps. */
    private static final double CUT_FACTOR = 0.8;

    /** The rate doubles within this time after a cut: slowly at first, where the limit was, and then ever faster. */
    private static final double DOUBLING_TIME_MS = 20_000;

    /** Delay at a lower throughput has another cause. */
    private static final double MIN_BYTES_PER_SECOND = 16 << 20;

    final DiskPacer pacer;

    private final Scheduler clock;
    private final QueueDepthController queueDepth;
    private final RecentMinimum recentDurationsUs = new RecentMinimum();
    /** The counters at the ends of the recent intervals, oldest first. */
    private final List<Counters> history = new ArrayList<>();

    private long minDurationUs = Long.MAX_VALUE;
    private long maxDurationUs;
    private long schedulingDelayUs;
    private volatile boolean hasBulkWork;
    private int delayedIntervalCount;

    private double cutBytesPerSecond = Double.POSITIVE_INFINITY;
    private long cutTimeMs;
    private long cutCount;

    DiskController(Scheduler clock) {
        this.clock = clock;
        queueDepth = new QueueDepthController(clock);
        pacer = new DiskPacer(new TokenBucket(clock), new TokenBucket(clock), this::recordDuration, queueDepth);
        history.add(readCounters());
    }

    /** Records a bulk operation or a commit of the log. Any thread may call it. */
    synchronized void recordDuration(long durationUs) {
        minDurationUs = Math.min(minDurationUs, durationUs);
        maxDurationUs = Math.max(maxDurationUs, durationUs);
    }

    /** Records how long a thread waited for a processor. Any thread may call it. */
    synchronized void recordSchedulingDelay(long delayUs) {
        schedulingDelayUs = Math.max(schedulingDelayUs, delayUs);
    }

    boolean hasBulkWork() {
        return hasBulkWork;
    }

    long getCutCount() {
        return cutCount;
    }

    /** Ends an interval. */
    void adjustRate(long budgetUs) {
        Counters now = readCounters();
        hasBulkWork = now.computeThroughputSince(history.get(0)) >= MIN_BYTES_PER_SECOND / 16;
        long delayUs = takeLongestDelayUs(now.timeMs);
        // The operations behind a stall wait for half of it on average.
        delayedIntervalCount = delayUs / 2 > budgetUs ? delayedIntervalCount + 1 : 0;
        if (delayedIntervalCount >= SATURATED_INTERVAL_COUNT) {
            cutRate(CUT_FACTOR * estimateCapacity(now), now.timeMs);
            delayedIntervalCount = 0;
            history.clear();
        }
        history.add(now);
        if (history.size() > HISTORY_INTERVAL_COUNT) {
            history.remove(0);
        }
        double growth = Math.pow(2, Math.pow((now.timeMs - cutTimeMs) / DOUBLING_TIME_MS, 2));
        double rate = budgetUs == Pacer.UNLIMITED_BUDGET_US ? Double.POSITIVE_INFINITY : cutBytesPerSecond * growth;
        pacer.reads().setRate(rate);
        pacer.writes().setRate(rate);
        queueDepth.budgetUs = budgetUs;
    }

    /** A stall lowers the throughput of its own intervals, so a longer period since the last cut counts if it shows more. */
    private double estimateCapacity(Counters now) {
        return history.subList(0, history.size() - SATURATED_INTERVAL_COUNT + 1).stream()
                .mapToDouble(now::computeThroughputSince)
                .max()
                .orElseThrow();
    }

    private void cutRate(double bytesPerSecond, long nowMs) {
        if (bytesPerSecond >= MIN_BYTES_PER_SECOND) {
            cutBytesPerSecond = bytesPerSecond;
            cutTimeMs = nowMs;
            cutCount++;
        }
    }

    /** A delay is what an operation takes beyond the fastest recent one, unless a wait for a processor explains it. */
    private synchronized long takeLongestDelayUs(long nowMs) {
        long delayUs =
                Math.max(0, maxDurationUs - recentDurationsUs.addValue(minDurationUs, nowMs)) - schedulingDelayUs;
        schedulingDelayUs = (long) (SCHEDULING_DELAY_DECAY * schedulingDelayUs);
        minDurationUs = Long.MAX_VALUE;
        maxDurationUs = 0;
        return delayUs;
    }

    private Counters readCounters() {
        return new Counters(
                clock.getNowMs(),
                pacer.reads().getChargedByteCount(),
                pacer.writes().getChargedByteCount());
    }

    private record Counters(long timeMs, long readByteCount, long writtenByteCount) {
        double computeThroughputSince(Counters start) {
            long byteCount = Math.max(readByteCount - start.readByteCount, writtenByteCount - start.writtenByteCount);
            return byteCount * 1000.0 / (timeMs - start.timeMs);
        }
    }
}
