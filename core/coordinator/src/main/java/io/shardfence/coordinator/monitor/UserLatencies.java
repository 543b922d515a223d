package io.shardfence.coordinator.monitor;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.LatencyBuckets;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.LatencyCounts;
import io.shardfence.protocol.wire.LatencySource;
import io.shardfence.protocol.wire.LatencySummary;
import io.shardfence.protocol.wire.UserLatency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Sums the latency histograms of the servers' heartbeats over the last 10 s, and over the last minute without background work.
 * Followers do so too, so that a failover keeps the baseline.
 */
public final class UserLatencies {
    private static final long PERIOD_MS = 2_000;
    private static final int CURRENT_PERIOD_COUNT = 5;
    private static final int BASELINE_PERIOD_COUNT = 30;

    private final ArrayDeque<Period> currentPeriods = new ArrayDeque<>();
    private final ArrayDeque<Period> baselinePeriods = new ArrayDeque<>();
    private Period openPeriod;

    private record Series(LatencySource source, boolean isWrite) {}

    private static final class Histogram {
        final long[] bucketCounts = new long[LatencyBuckets.COUNT];
        long failureCount;
    }

    private static final class Period {
        final Map<Series, Histogram> histograms = new LinkedHashMap<>();
        final long startMs;
        long durationMs;
        boolean hasBackgroundWork;

        Period(long startMs) {
            this.startMs = startMs;
        }
    }

    UserLatencies(long nowMs) {
        openPeriod = new Period(nowMs);
    }

    /** Returns whether a job, a chunk move or a replica move runs. */
    public static boolean hasBackgroundWork(ClusterState state) {
        return state.copies.hasBalancerCopy()
                || state.jobs.getAllActive().stream()
                        .anyMatch(job -> job.isRepositoryJob() || state.canOpenMoves(job.getId()))
                || state.getTopology().getShardsList().stream()
                        .anyMatch(shard -> Topologies.isChangingReplicas(shard) && !shard.getChangePaused());
    }

    void addCounts(LatencyCounts counts) {
        Histogram histogram = openPeriod.histograms.computeIfAbsent(
                new Series(counts.getSource(), counts.getWrite()), unused -> new Histogram());
        for (int bucket = 0; bucket < LatencyBuckets.COUNT; bucket++) {
            histogram.bucketCounts[bucket] += LatencyBuckets.getCount(counts, bucket);
        }
        histogram.failureCount += counts.getFailureCount();
    }

    public void advanceTime(long nowMs, boolean hasBackgroundWork) {
        openPeriod.hasBackgroundWork |= hasBackgroundWork;
        openPeriod.durationMs = nowMs - openPeriod.startMs;
        if (openPeriod.durationMs >= PERIOD_MS) {
            appendPeriod(currentPeriods, CURRENT_PERIOD_COUNT);
            if (!openPeriod.hasBackgroundWork) {
                appendPeriod(baselinePeriods, BASELINE_PERIOD_COUNT);
            }
            openPeriod = new Period(nowMs);
        }
    }

    public List<UserLatency> describeLatencies() {
        boolean hasBackgroundWork = currentPeriods.stream().anyMatch(period -> period.hasBackgroundWork);
        List<UserLatency> latencies = new ArrayList<>();
        for (LatencySource source : List.of(LatencySource.LATENCY_SOURCE_ROUTER, LatencySource.LATENCY_SOURCE_SERVER)) {
            for (boolean isWrite : List.of(true, false)) {
                Series series = new Series(source, isWrite);
                UserLatency.Builder latency =
                        UserLatency.newBuilder().setSource(source).setWrite(isWrite);
                summarizePeriods(currentPeriods, series).ifPresent(latency::setCurrent);
                if (hasBackgroundWork) {
                    summarizePeriods(baselinePeriods, series).ifPresent(latency::setBaseline);
                }
                if (latency.hasCurrent() || latency.hasBaseline()) {
                    latencies.add(latency.build());
                }
            }
        }
        return latencies;
    }

    private void appendPeriod(ArrayDeque<Period> periods, int maxCount) {
        periods.add(openPeriod);
        if (periods.size() > maxCount) {
            periods.remove();
        }
    }

    private static Optional<LatencySummary> summarizePeriods(Collection<Period> periods, Series series) {
        long[] bucketCounts = new long[LatencyBuckets.COUNT];
        long failureCount = 0;
        long durationMs = 0;
        for (Period period : periods) {
            Histogram histogram = period.histograms.get(series);
            durationMs += period.durationMs;
            if (histogram != null) {
                Arrays.setAll(bucketCounts, bucket -> bucketCounts[bucket] + histogram.bucketCounts[bucket]);
                failureCount += histogram.failureCount;
            }
        }
        long operationCount = Arrays.stream(bucketCounts).sum();
        return operationCount == 0
                ? Optional.empty()
                : Optional.of(LatencySummary.newBuilder()
                        .setOperationCount(operationCount)
                        .setOperationsPerSecond(operationCount * 1000 / durationMs)
                        .setFailureCount(failureCount)
                        .setMedianUs(LatencyBuckets.estimateQuantileUs(bucketCounts, 0.5))
                        .setP99Us(LatencyBuckets.estimateQuantileUs(bucketCounts, 0.99))
                        .build());
    }
}
