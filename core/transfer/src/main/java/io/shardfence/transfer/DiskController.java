package io.shardfence.transfer;

import io.shardfence.protocol.env.DiskPacer;
import io.shardfence.protocol.env.Scheduler;

/** The controls of a disk's bulk I/O. Each direction follows its own delays: slower reads cure no stall of writes. */
final class DiskController {
    /** The longest wait for a processor is remembered for about two seconds. */
    private static final double SCHEDULING_DELAY_DECAY = 0.95;

    final DiskPacer pacer;
    final DiskRateController reads;
    final DiskRateController writes;
    private final QueueDepthController queueDepth;
    private long schedulingDelayUs;
    private volatile boolean hasBulkWork;

    DiskController(Scheduler clock) {
        reads = new DiskRateController(clock);
        writes = new DiskRateController(clock);
        queueDepth = new QueueDepthController(clock);
        pacer = new DiskPacer(
                new DiskPacer.Rate(reads.bucket, reads::recordDuration),
                new DiskPacer.Rate(writes.bucket, writes::recordDuration),
                queueDepth);
    }

    /** Records how long a thread waited for a processor. Any thread may call it. */
    synchronized void recordSchedulingDelay(long delayUs) {
        schedulingDelayUs = Math.max(schedulingDelayUs, delayUs);
    }

    boolean hasBulkWork() {
        return hasBulkWork;
    }

    long getCutCount() {
        return reads.getCutCount() + writes.getCutCount();
    }

    /** Ends an interval. */
    void adjustRate(long budgetUs) {
        long delayUs = takeSchedulingDelayUs();
        reads.adjustRate(budgetUs, delayUs);
        writes.adjustRate(budgetUs, delayUs);
        hasBulkWork = reads.isActive() || writes.isActive();
        queueDepth.budgetUs = budgetUs;
    }

    private synchronized long takeSchedulingDelayUs() {
        long delayUs = schedulingDelayUs;
        schedulingDelayUs = (long) (SCHEDULING_DELAY_DECAY * delayUs);
        return delayUs;
    }
}
