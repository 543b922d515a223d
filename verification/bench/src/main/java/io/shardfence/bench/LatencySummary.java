package io.shardfence.bench;

import java.util.Locale;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Percentiles in milliseconds. */
record LatencySummary(long count, double p50Ms, double p99Ms, double maxMs) {
    static final int SIGNIFICANT_DIGITS = 3;

    static LatencySummary summarizeLatencies(Histogram latenciesUs) {
        return new LatencySummary(
                latenciesUs.getTotalCount(),
                latenciesUs.getValueAtPercentile(50) / 1e3,
                latenciesUs.getValueAtPercentile(99) / 1e3,
                latenciesUs.getMaxValue() / 1e3);
    }

    static LatencySummary summarizeLatencies(Stream<Long> durationsNs) {
        Histogram latenciesUs = new Histogram(SIGNIFICANT_DIGITS);
        durationsNs.forEach(durationNs -> latenciesUs.recordValue(durationNs / 1_000));
        return summarizeLatencies(latenciesUs);
    }

    String formatText() {
        return String.format(Locale.ROOT, "%.1f/%.1f/%.1f ms n=%d", p50Ms, p99Ms, maxMs, count);
    }
}
