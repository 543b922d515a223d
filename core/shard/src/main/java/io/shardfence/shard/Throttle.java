package io.shardfence.shard;

/** Spaces transfers so that they average a rate that may change at any time. */
final class Throttle {
    private static final double MAX_BURST_SECONDS = 0.05;

    private double balanceBytes;
    private long lastRefillMs;

    /** Returns whether a transfer may begin. A {@code bytesPerSecond} of 0 means no limit. */
    boolean isOpen(long bytesPerSecond, long nowMs) {
        double refilled = balanceBytes + (nowMs - lastRefillMs) / 1000.0 * bytesPerSecond;
        balanceBytes = bytesPerSecond == 0 ? 0 : Math.min(refilled, bytesPerSecond * MAX_BURST_SECONDS);
        lastRefillMs = nowMs;
        return balanceBytes >= 0;
    }

    void consumeBytes(long byteCount) {
        balanceBytes -= byteCount;
    }
}
