package io.shardfence.routing;

/** The smoothed latency and deviation of RFC 6298. */
final class LatencyEstimator {
    private static final long MAX_TIMEOUT_MS = 5_000;

    private final long minTimeoutMs;
    private double meanMs = -1;
    private double deviationMs;

    LatencyEstimator(long minTimeoutMs) {
        this.minTimeoutMs = minTimeoutMs;
    }

    void addSample(long latencyMs) {
        if (meanMs < 0) {
            meanMs = (double) latencyMs;
            deviationMs = latencyMs / 2.0;
        } else {
            deviationMs += (Math.abs((double) latencyMs - meanMs) - deviationMs) / 4;
            meanMs += ((double) latencyMs - meanMs) / 8;
        }
    }

    /** The mean counts twice because the results of one batch have equal latencies, which hides the deviation. */
    long getTimeoutMs() {
        return Math.min(MAX_TIMEOUT_MS, minTimeoutMs + (long) Math.max(0, 2 * meanMs + 4 * deviationMs));
    }
}
