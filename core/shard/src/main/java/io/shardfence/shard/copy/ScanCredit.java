package io.shardfence.shard.copy;

import io.shardfence.shard.state.Copy;

/**
 * Keeps inserts from outrunning a scan, which reads the present rows: once its chunks have doubled, users may write only a
 * fraction of what it sends. The credit of a batch is released gradually, so that writes need not wait for the next large file.
 */
final class ScanCredit {
    private static final long MIN_GROWTH_BYTES = 1 << 20;
    /** A scan that exceeds twice its interval between batches by this much is paused or queued, and delays no write. */
    private static final long IDLE_TIMEOUT_MS = 2_000;

    private static final long MAX_BATCH_INTERVAL_MS = 15_000;
    /** Pipelined batches are accepted in bursts, so the interval follows the longest recent one. */
    private static final double INTERVAL_DECAY = 0.9;

    /** At least what a batch counts for a row beyond its key and value. */
    static final int ROW_OVERHEAD_BYTES = 40;

    private final Copy copy;
    private final WriteCredit credit = new WriteCredit(0);
    private long unreleasedBytes;
    private long batchIntervalMs;
    private long lastBatchMs;
    private long lastReleaseMs;

    ScanCredit(Copy copy, long nowMs) {
        this.copy = copy;
        lastBatchMs = nowMs;
    }

    boolean hasDoubled() {
        return copy.getGrowthBytes() > Math.max(MIN_GROWTH_BYTES, copy.getByteCount());
    }

    boolean isIdle(long nowMs) {
        return nowMs - lastBatchMs >= IDLE_TIMEOUT_MS + 2 * batchIntervalMs;
    }

    void onBatchAccepted(long rowByteCount, long nowMs) {
        releaseCredit(nowMs);
        unreleasedBytes += (long) (WriteCredit.WRITE_FRACTION * rowByteCount);
        batchIntervalMs = Math.min(MAX_BATCH_INTERVAL_MS, Math.max(nowMs - lastBatchMs, (long)
                (INTERVAL_DECAY * (double) batchIntervalMs)));
        lastBatchMs = nowMs;
    }

    /** Returns the credit, with all that is due by {@code nowMs}. */
    WriteCredit releaseCredit(long nowMs) {
        long endMs = lastBatchMs + batchIntervalMs;
        long byteCount =
                nowMs >= endMs ? unreleasedBytes : unreleasedBytes * (nowMs - lastReleaseMs) / (endMs - lastReleaseMs);
        credit.addCredit(byteCount);
        unreleasedBytes -= byteCount;
        lastReleaseMs = nowMs;
        return credit;
    }
}
