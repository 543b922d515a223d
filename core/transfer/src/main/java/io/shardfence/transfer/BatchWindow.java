package io.shardfence.transfer;

/** The bytes of rows that a server may have on their way into recipients' logs, where users' writes queue behind them. */
public final class BatchWindow {
    private static final int MIN_BYTES = 16 << 10;
    private static final int MAX_BYTES = 1 << 20;

    /** A batch that takes longer shows a link too slow for the window, on which requests would soon time out. */
    private static final long MAX_DURATION_MS = 400;

    private final RecentMinimum recentDurationsMs = new RecentMinimum();
    private int byteCount = 4 * MIN_BYTES;

    public int getByteCount() {
        return byteCount;
    }

    /**
     * Adapts the window to a batch that was answered, or timed out, after {@code durationMs}. It is late if it took
     * {@code budgetUs} more than twice the fastest recent one. The window grows only while it is the limit, or it would admit
     * a burst later.
     */
    public void recordBatch(int batchBytes, long durationMs, long budgetUs, boolean hasWaitingBatch, long nowMs) {
        long allowedMs = Math.min(MAX_DURATION_MS, 2 * recentDurationsMs.addValue(durationMs, nowMs) + budgetUs / 1000);
        if (durationMs > allowedMs) {
            byteCount = Math.max(MIN_BYTES, byteCount - batchBytes / 2);
        } else if (hasWaitingBatch || batchBytes >= byteCount / 4) {
            byteCount = Math.min(MAX_BYTES, byteCount + batchBytes);
        }
    }
}
