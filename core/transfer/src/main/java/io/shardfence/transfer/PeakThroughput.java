package io.shardfence.transfer;

/** The highest recent throughput from one peer. */
final class PeakThroughput {
    /** Pieces that waited for a thread arrive together, so a shorter sample would overestimate the link. */
    private static final long MIN_SAMPLE_MS = 50;

    private static final long PERIOD_MS = 10_000;

    private final RecentMinimum negatedSamples = new RecentMinimum(PERIOD_MS);
    private long sampleEndMs = Long.MIN_VALUE;
    private long sampleMs = MIN_SAMPLE_MS;
    private long sampleByteCount;

    /** A sample begins with the arrival of a piece, whose bytes travelled before it. */
    void addBytes(int byteCount, long roundTripMs, long nowMs) {
        if (nowMs < sampleEndMs) {
            sampleByteCount += byteCount;
            return;
        }
        negatedSamples.addValue(-sampleByteCount / sampleMs, nowMs);
        sampleMs = Math.max(MIN_SAMPLE_MS, roundTripMs);
        sampleEndMs = nowMs + sampleMs;
        sampleByteCount = 0;
    }

    long getBytesPerMs(long nowMs) {
        return Math.max(0, -negatedSamples.getMinimum(nowMs));
    }
}
