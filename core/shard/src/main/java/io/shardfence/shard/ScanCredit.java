package io.shardfence.shard;

import io.shardfence.shard.state.Copy;

/**
 * Keeps inserts from outrunning a throttled scan, which reads the present rows. While the scan sends steadily, its chunks
 * may double, and beyond that grow by a fraction of what it sends.
 */
final class ScanCredit {
    private static final long MIN_INITIAL_BYTES = 1 << 20;
    /** A throttled copy sends twice a second. One that is paused or queued neither delays writes nor runs up a debt. */
    private static final long MAX_BATCH_INTERVAL_MS = 2_000;

    private final Copy copy;
    private long maxGrowthBytes;
    private long expiryMs = Long.MIN_VALUE;

    ScanCredit(Copy copy) {
        this.copy = copy;
    }

    void onBatchAccepted(long rowByteCount, long nowMs) {
        if (nowMs >= expiryMs) {
            maxGrowthBytes = copy.getGrowthBytes() + Math.max(MIN_INITIAL_BYTES, copy.getByteCount());
        }
        maxGrowthBytes += (long) (WriteCredit.WRITE_FRACTION * rowByteCount);
        expiryMs = nowMs + MAX_BATCH_INTERVAL_MS;
    }

    boolean isExhausted(long nowMs) {
        return nowMs < expiryMs && copy.getGrowthBytes() > maxGrowthBytes;
    }
}
