package io.shardfence.transfer;

import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.env.DiskPacer;
import io.shardfence.protocol.env.Scheduler;

/**
 * Decides how many bulk operations may be in flight. A disk that serves them in parallel needs several for its throughput.
 * On one that serves them in turn, each further one only delays the log's syncs. See journal/decisions/first-move.md.
 */
final class QueueDepthController implements DiskPacer.QueueDepthControl {
    static final int ROUND_BLOCK_COUNT = 32;

    /** A slow write waits for several syncs, each of two operations, so it is late by about this many mean delays. */
    private static final int DELAYS_PER_BUDGET = 10;

    volatile long budgetUs = Defaults.LATENCY_BUDGET_US;

    private final Scheduler clock;
    private final RecentMinimum readDurationsUs = new RecentMinimum();
    private final RecentMinimum writeDurationsUs = new RecentMinimum();
    private int depth = 1;
    private int blockCount;
    private long totalDelayUs;

    QueueDepthController(Scheduler clock) {
        this.clock = clock;
    }

    /** A block's delay is what it takes beyond the fastest recent one of its kind. */
    @Override
    public synchronized int recordBlock(boolean isWrite, long durationUs) {
        RecentMinimum durationsUs = isWrite ? writeDurationsUs : readDurationsUs;
        totalDelayUs += durationUs - durationsUs.addValue(durationUs, clock.getNowMs());
        if (++blockCount == ROUND_BLOCK_COUNT) {
            long addedLatencyUs = DELAYS_PER_BUDGET * totalDelayUs / blockCount;
            if (addedLatencyUs > budgetUs) {
                depth = Math.max(1, depth - 1);
            } else if (addedLatencyUs < budgetUs / 2) {
                depth = Math.min(DiskPacer.MAX_QUEUE_DEPTH, depth + 1);
            }
            blockCount = 0;
            totalDelayUs = 0;
        }
        return depth;
    }
}
