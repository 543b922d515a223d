package io.shardfence.shard.copy;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.TokenBucket;
import java.util.function.LongSupplier;

/**
 * Limits the time that moves take on a server's event loop while it applies users' writes. Small moves cost time and not
 * bytes, so no byte rate bounds them. See journal/decisions/small-moves.md.
 */
public final class EventLoopShare {
    /** The latency budget at which applying moves may take the whole loop. Their messages cost about three times as much again. */
    private static final double FULL_SHARE_BUDGET_US = 50_000;
    /** Unused time is credited for this long, so that a burst of moves is not split. */
    private static final long MAX_CREDIT_US = 50_000;

    private static final long WRITE_IDLE_TIMEOUT_US = 1_000_000;

    /**
     * Stops and changes of the leader cause directives that no delay prevents, and on an overloaded machine those alone exceed the
     * share. So after this wait the deficit is dropped, and copies may send for the share of this time.
     */
    private static final long MAX_WAIT_US = 1_000_000;

    private final Scheduler scheduler;
    private final LongSupplier latencyBudgetUs;
    /** Counts microseconds in place of bytes. */
    private final TokenBucket bucket;

    private long limitedUntilUs = Long.MIN_VALUE;
    /** When the present wait of the copies ends at the latest, or {@code Long.MAX_VALUE} if none waits. */
    private long waitDeadlineUs = Long.MAX_VALUE;

    private long exemptUntilUs = Long.MIN_VALUE;
    private boolean delayedCopies;

    EventLoopShare(Scheduler scheduler, LongSupplier latencyBudgetUs) {
        this.scheduler = scheduler;
        this.latencyBudgetUs = latencyBudgetUs;
        bucket = new TokenBucket(scheduler, MAX_CREDIT_US);
    }

    public void recordUserWrite(long nowUs) {
        limitedUntilUs = nowUs + WRITE_IDLE_TIMEOUT_US;
    }

    /** Charges the time since {@code startUs}, up to the budget. Anything longer was a pause of the process. */
    public void recordMoveWork(long startUs) {
        long nowUs = scheduler.getNowUs();
        long budgetUs = latencyBudgetUs.getAsLong();
        boolean isLimited = nowUs < limitedUntilUs && (double) budgetUs < FULL_SHARE_BUDGET_US;
        bucket.setRate(isLimited ? 1e6 * (double) budgetUs / FULL_SHARE_BUDGET_US : Double.POSITIVE_INFINITY);
        bucket.charge(Math.min(budgetUs, nowUs - startUs));
    }

    /** Returns how long a waiting copy must still wait, or 0. */
    long requestDelayMs() {
        long nowUs = scheduler.getNowUs();
        if (nowUs >= waitDeadlineUs) {
            exemptUntilUs = nowUs
                    + (long) (MAX_WAIT_US * Math.min(1, (double) latencyBudgetUs.getAsLong() / FULL_SHARE_BUDGET_US));
            // The next charge sets the rate again.
            bucket.setRate(Double.POSITIVE_INFINITY);
        }
        long delayUs = nowUs < exemptUntilUs ? 0 : bucket.getDelayUs(bucket.getChargedByteCount());
        waitDeadlineUs = delayUs == 0 ? Long.MAX_VALUE : Math.min(waitDeadlineUs, nowUs + MAX_WAIT_US);
        delayedCopies |= delayUs > 0;
        return (delayUs + 999) / 1000;
    }

    /** Returns whether a copy was delayed since the last call. */
    public boolean takeDelayedCopies() {
        boolean delayed = delayedCopies;
        delayedCopies = false;
        return delayed;
    }
}
