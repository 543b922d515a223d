package io.shardfence.server.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.shardfence.protocol.LatencyBuckets;
import io.shardfence.protocol.wire.LatencyCounts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** The values of one scrape. Every name gets the prefix {@code shardfence_}. */
public final class MetricSet {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String PREFIX = "shardfence_";

    private final Map<String, GaugeSnapshot.Builder> gauges = new LinkedHashMap<>();
    private final Map<String, CounterSnapshot.Builder> counters = new LinkedHashMap<>();
    private final Map<String, HistogramSnapshot.Builder> histograms = new LinkedHashMap<>();

    /** {@code labels} alternates names and values. */
    void addGauge(String name, String help, double value, String... labels) {
        gauges.computeIfAbsent(
                        name, key -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value(value)
                        .labels(Labels.of(labels))
                        .build());
    }

    /** The exposed name ends in {@code _total}. */
    void addCounter(String name, String help, double value, String... labels) {
        counters.computeIfAbsent(
                        name,
                        key -> CounterSnapshot.builder().name(PREFIX + name).help(help))
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .value(value)
                        .labels(Labels.of(labels))
                        .build());
    }

    /** Exposes one bucket for each doubling. */
    void addHistogram(String name, String help, LatencyCounts counts, String... labels) {
        ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
        for (int bucket = 0; bucket < LatencyBuckets.COUNT - 1; bucket += 2) {
            buckets.bucket(
                    (double) LatencyBuckets.getUpperBoundUs(bucket) / 1e6,
                    LatencyBuckets.getCount(counts, bucket)
                            + (bucket == 0 ? 0 : LatencyBuckets.getCount(counts, bucket - 1)));
        }
        buckets.bucket(Double.POSITIVE_INFINITY, LatencyBuckets.getCount(counts, LatencyBuckets.COUNT - 1));
        histograms
                .computeIfAbsent(
                        name,
                        key -> HistogramSnapshot.builder().name(PREFIX + name).help(help))
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(buckets.build())
                        .sum((double) counts.getTotalUs() / 1e6)
                        .labels(Labels.of(labels))
                        .build());
    }

    public byte[] formatText() {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
        counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
        histograms.values().forEach(histogram -> snapshots.metricSnapshot(histogram.build()));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, snapshots.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }
}
