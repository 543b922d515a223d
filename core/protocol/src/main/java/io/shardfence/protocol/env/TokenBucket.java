package io.shardfence.protocol.env;

import java.util.function.LongSupplier;

/**
 * Admits work in order, at a rate that may change at any time. Work begins once the bytes before it are paid for, so the
 * total exceeds the rate by at most one request. Any thread may call it.
 */
public final class TokenBucket {
    /** Unused time is credited up to this much, so that a late timer costs no throughput. */
    private static final long DEFAULT_MAX_CREDIT_US = 4_000;

    /** A waiting caller asks again after this long, because the rate may have changed. */
    private static final long MAX_DELAY_US = 50_000;

    private final LongSupplier clockUs;
    private final long maxCreditUs;
    private double bytesPerUs = Double.POSITIVE_INFINITY;
    private long chargedByteCount;
    private double paidByteCount;
    private long paymentTimeUs;

    public TokenBucket(Scheduler clock) {
        this(clock, DEFAULT_MAX_CREDIT_US);
    }

    public TokenBucket(Scheduler clock, long maxCreditUs) {
        this(clock::getNowUs, maxCreditUs);
    }

    public TokenBucket(LongSupplier clockUs, long maxCreditUs) {
        this.clockUs = clockUs;
        this.maxCreditUs = maxCreditUs;
    }

    /** {@code bytesPerSecond} may be infinite, which is the initial rate. */
    public synchronized void setRate(double bytesPerSecond) {
        payBytes();
        bytesPerUs = bytesPerSecond / 1e6;
    }

    public synchronized double getRate() {
        return bytesPerUs * 1e6;
    }

    /** Accounts for {@code byteCount} bytes, and returns their ticket. */
    public synchronized long charge(long byteCount) {
        payBytes();
        chargedByteCount += byteCount;
        return chargedByteCount - byteCount;
    }

    /** Returns how long the holder of {@code ticket} must wait before it asks again, or 0 if it may begin. */
    public synchronized long getDelayUs(long ticket) {
        payBytes();
        return (long) Math.min(MAX_DELAY_US, Math.ceil(Math.max(0, ticket - paidByteCount) / bytesPerUs));
    }

    /** Returns whether new work would have to wait. */
    public synchronized boolean isDelaying() {
        return getDelayUs(chargedByteCount) > 0;
    }

    public synchronized long getChargedByteCount() {
        return chargedByteCount;
    }

    private void payBytes() {
        long nowUs = clockUs.getAsLong();
        paidByteCount = Double.isInfinite(bytesPerUs)
                ? (double) chargedByteCount
                : Math.min(
                        paidByteCount + (nowUs - paymentTimeUs) * bytesPerUs,
                        chargedByteCount + maxCreditUs * bytesPerUs);
        paymentTimeUs = nowUs;
    }
}
