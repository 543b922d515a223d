package io.shardfence.transfer;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/**
 * The quantiles of a latency without background work. Each is the median over the last periods of observation, so that
 * one stall does not raise it, and a lasting change does within a few periods.
 */
final class LatencyBaseline {
    private static final int MAX_LATENCY_MS = 2_047;
    private static final int PERIOD_COUNT = 7;
    private static final int PERIOD_SAMPLE_COUNT = 100;
    private static final long PERIOD_MS = 200;
    /** Where requests are rare, a period ends with fewer samples. */
    private static final int SPARSE_PERIOD_SAMPLE_COUNT = 10;

    private static final long SPARSE_PERIOD_MS = 2_000;

    private final int[] histogram = new int[MAX_LATENCY_MS + 1];
    private final ArrayDeque<Quantiles> periods = new ArrayDeque<>();
    private int sampleCount;
    private long periodStartMs;
    private Quantiles quantiles = new Quantiles(MAX_LATENCY_MS, MAX_LATENCY_MS);

    record Quantiles(int p90Ms, int p99Ms) {}

    boolean isKnown() {
        return !periods.isEmpty();
    }

    Quantiles getQuantiles() {
        return quantiles;
    }

    void addSample(long latencyMs, long nowMs) {
        if (sampleCount++ == 0) {
            periodStartMs = nowMs;
        }
        histogram[(int) Math.min(latencyMs, MAX_LATENCY_MS)]++;
    }

    void onTick(long nowMs) {
        long ageMs = nowMs - periodStartMs;
        if ((sampleCount < PERIOD_SAMPLE_COUNT || ageMs < PERIOD_MS)
                && (sampleCount < SPARSE_PERIOD_SAMPLE_COUNT || ageMs < SPARSE_PERIOD_MS)) {
            return;
        }
        if (periods.size() == PERIOD_COUNT) {
            periods.remove();
        }
        periods.add(new Quantiles(computeQuantileMs(0.9), computeQuantileMs(0.99)));
        quantiles = new Quantiles(computeMedian(Quantiles::p90Ms), computeMedian(Quantiles::p99Ms));
        Arrays.fill(histogram, 0);
        sampleCount = 0;
    }

    private int computeQuantileMs(double fraction) {
        int latencyMs = 0;
        for (int count = histogram[0]; count < fraction * sampleCount; count += histogram[latencyMs]) {
            latencyMs++;
        }
        return latencyMs;
    }

    private int computeMedian(ToIntFunction<Quantiles> field) {
        return periods.stream().mapToInt(field).sorted().toArray()[periods.size() / 2];
    }
}
