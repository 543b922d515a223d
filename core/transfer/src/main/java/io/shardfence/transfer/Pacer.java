package io.shardfence.transfer;

import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.TokenBucket;
import java.util.function.LongConsumer;

/**
 * A node's limits on background work: the operator's rate for its links, the rate that its disk can spare, and the latency
 * budget, from which that rate and each {@link PeerWindow} follow. See journal/decisions/pacer.md.
 */
public final class Pacer {
    public static final long UNLIMITED_BUDGET_US = Long.MAX_VALUE;

    /** A throttled virtual disk admits its quota once in this interval. */
    private static final long TICK_MS = 100;

    /** How long a job's budget, or the sign of users that a log sync gives, stays in force. */
    private static final long LEASE_MS = 1_000;

    final TokenBucket inbound;
    final TokenBucket outbound;
    final DiskController disk;

    private final Scheduler scheduler;
    private long clusterBudgetUs = Defaults.LATENCY_BUDGET_US;
    private long leasedBudgetUs;
    private long leaseEndMs = Long.MIN_VALUE;
    private volatile long budgetUs = clusterBudgetUs;
    private volatile long usersUntilMs = Long.MIN_VALUE;

    public Pacer(Scheduler scheduler) {
        this.scheduler = scheduler;
        inbound = new TokenBucket(scheduler);
        outbound = new TokenBucket(scheduler);
        disk = new DiskController(scheduler);
    }

    /**
     * {@code storeRateListener} receives the rate for the state store, which adds what its own deadlines need: 0 while there
     * are users to protect, and otherwise Long.MAX_VALUE.
     */
    public void start(LongConsumer storeRateListener) {
        scheduler.repeat(TICK_MS, () -> {
            long nowMs = scheduler.getNowMs();
            budgetUs = nowMs < leaseEndMs ? leasedBudgetUs : clusterBudgetUs;
            disk.adjustRate(budgetUs);
            storeRateListener.accept(nowMs < usersUntilMs && budgetUs != UNLIMITED_BUDGET_US ? 0 : Long.MAX_VALUE);
        });
    }

    /**
     * Runs {@code onGranted} when the earlier bytes of {@code direction} are paid for, never within the call, and charges
     * {@code byteCount}.
     */
    public Scheduler.Cancellable acquire(Direction direction, long byteCount, Runnable onGranted) {
        return Grant.request(scheduler, getBucket(direction), byteCount, onGranted);
    }

    /** Accounts for work that cannot wait, by delaying later grants. */
    public void charge(Direction direction, long byteCount) {
        getBucket(direction).charge(byteCount);
    }

    /** Caps the bytes into this node, and those out of it. 0 removes the cap. */
    public void setRateLimit(long bytesPerSecond) {
        double rate = bytesPerSecond > 0 ? (double) bytesPerSecond : Double.POSITIVE_INFINITY;
        inbound.setRate(rate);
        outbound.setRate(rate);
    }

    /** Returns the cap in bytes per second, or Long.MAX_VALUE. */
    public long getRateLimit() {
        return (long) inbound.getRate();
    }

    public boolean hasRateLimit() {
        return Double.isFinite(inbound.getRate());
    }

    /** Sets the latency that background work may add to a write, unless that work has a budget of its own. */
    public void setClusterBudgetUs(long newBudgetUs) {
        clusterBudgetUs = newBudgetUs;
    }

    /**
     * Puts the budget of running work in force for a second. All work shares the node's queues, so the largest such budget
     * counts.
     */
    public void leaseBudgetUs(long workBudgetUs) {
        if (workBudgetUs >= leasedBudgetUs || scheduler.getNowMs() >= leaseEndMs) {
            leasedBudgetUs = workBudgetUs;
            leaseEndMs = scheduler.getNowMs() + LEASE_MS;
        }
    }

    /** Returns the budget in force. Any thread may call it. */
    public long getBudgetUs() {
        return budgetUs;
    }

    /** Records how long the disk took to write and sync the log. Any thread may call it. */
    public void recordLogSync(long durationUs) {
        disk.writes.recordDuration(durationUs);
        usersUntilMs = scheduler.getNowMs() + LEASE_MS;
    }

    /** Returns how often a saturated disk has cut the rate of bulk reads or writes. */
    public long getDiskCutCount() {
        return disk.getCutCount();
    }

    public TokenBucket getBucket(Direction direction) {
        return switch (direction) {
            case INBOUND -> inbound;
            case OUTBOUND -> outbound;
            case LOCAL -> disk.reads.bucket;
        };
    }
}
