package io.shardfence.transfer;

import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * A latency as it is without background work. Its p99 is the median over the last periods of observation, so that one
 * stall does not raise it, and a lasting change does within a few periods. Stalls are counted apart, over a longer time.
 */
final class LatencyBaseline {
    private static final int MAX_LATENCY_MS = 2_047;
    private static final int PERIOD_COUNT = 7;
    private static final int PERIOD_SAMPLE_COUNT = 100;
    private static final long PERIOD_MS = 200;
    /** Fewer samples underestimate the p99, so they end only the first period, and one that has become long. */
    private static final int SPARSE_PERIOD_SAMPLE_COUNT = 10;

    private static final long SPARSE_PERIOD_MS = 30_000;
    private static final int SLOW_FRACTION_PERIOD_COUNT = 64;
    /** One period's share is capped, because an outage says nothing about the time after it. */
    private static final double MAX_PERIOD_SLOW_FRACTION = 0.4;

    private final int[] histogram = new int[MAX_LATENCY_MS + 1];
    private final ArrayDeque<Integer> periodP99sMs = new ArrayDeque<>();
    private int sampleCount;
    private long periodStartMs;
    private long finishedPeriodCount;
    private int p99Ms = MAX_LATENCY_MS;
    private double slowFraction;

    boolean isKnown() {
        return finishedPeriodCount > 0;
    }

    int getP99Ms() {
        return p99Ms;
    }

    /** Returns the share of the samples that exceed the p99 by more than the delay budget. */
    double getSlowFraction() {
        return slowFraction;
    }

    void addSample(long latencyMs, long nowMs) {
        if (sampleCount++ == 0) {
            periodStartMs = nowMs;
        }
        histogram[(int) Math.min(latencyMs, MAX_LATENCY_MS)]++;
    }

    void onTick(long nowMs, int delayBudgetMs) {
        long ageMs = nowMs - periodStartMs;
        if ((sampleCount < PERIOD_SAMPLE_COUNT || ageMs < PERIOD_MS)
                && (sampleCount < SPARSE_PERIOD_SAMPLE_COUNT || ageMs < (isKnown() ? SPARSE_PERIOD_MS : PERIOD_MS))) {
            return;
        }
        if (periodP99sMs.size() == PERIOD_COUNT) {
            periodP99sMs.remove();
        }
        periodP99sMs.add(computePeriodP99Ms());
        p99Ms = periodP99sMs.stream().sorted().toList().get((periodP99sMs.size() - 1) / 2);
        double slowCount =
                Arrays.stream(histogram).skip(p99Ms + delayBudgetMs + 1L).sum();
        slowFraction += (Math.min(MAX_PERIOD_SLOW_FRACTION, slowCount / sampleCount) - slowFraction)
                / (double) Math.min(++finishedPeriodCount, SLOW_FRACTION_PERIOD_COUNT);
        Arrays.fill(histogram, 0);
        sampleCount = 0;
    }

    private int computePeriodP99Ms() {
        int latencyMs = 0;
        for (int count = histogram[0];
                count < Math.min(sampleCount, 0.99 * (sampleCount + 1));
                count += histogram[latencyMs]) {
            latencyMs++;
        }
        return latencyMs;
    }
}
