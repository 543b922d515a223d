package io.shardfence.shard;

/**
 * Spaces the starts of a server's copies in proportion to its user traffic. A small move costs a dozen log entries and a
 * freeze whatever its size, so the window of bytes does not limit it. See journal/copy-window.md.
 */
final class CopyAdmission {
    /** Copies that start together share their directives, reports and log entries. */
    static final int MAX_BURST_COUNT = 16;
    /** Traffic below this rate leaves the server idle enough for any number of moves. */
    static final int FREE_OPERATIONS_PER_SECOND = 1_000;
    /** Guarantees progress at any traffic. */
    static final double MAX_INTERVAL_MS = 8;

    private static final double INTERVAL_MS_PER_OPERATION_RATE = 0.002;
    private static final long SAMPLE_INTERVAL_MS = 500;

    private long sampleStartMs;
    private long operationCount;
    private double intervalMs;
    private double nextBurstMs = Double.NEGATIVE_INFINITY;

    CopyAdmission(long nowMs) {
        sampleStartMs = nowMs;
    }

    void recordOperations(int count) {
        operationCount += count;
    }

    /** Returns how many of {@code waitingCount} copies may start now, and charges them. */
    int admitCopies(int waitingCount, long nowMs) {
        if (nowMs - sampleStartMs >= SAMPLE_INTERVAL_MS) {
            double excessPerSecond = operationCount * 1000.0 / (nowMs - sampleStartMs) - FREE_OPERATIONS_PER_SECOND;
            intervalMs = Math.min(MAX_INTERVAL_MS, Math.max(0, excessPerSecond) * INTERVAL_MS_PER_OPERATION_RATE);
            sampleStartMs = nowMs;
            operationCount = 0;
        }
        if (intervalMs == 0 || waitingCount == 0) {
            return waitingCount;
        }
        if (nowMs < nextBurstMs) {
            return 0;
        }
        int count = Math.min(waitingCount, MAX_BURST_COUNT);
        nextBurstMs = nowMs + count * intervalMs;
        return count;
    }
}
