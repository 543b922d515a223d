package io.shardfence.shard.copy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Selects the replica that would deliver one more table file soonest, judging by how long its recent files took. */
final class ExporterSelector {
    /** After this long a node's speed is forgotten, so that it is tried again. */
    static final long RETRY_INTERVAL_MS = 30_000;

    /** The leader also serves users. */
    private static final double LEADER_COST_FACTOR = 2.5;

    private final int leaderNode;
    private final LongSupplier clockMs;
    private final Map<Integer, Exporter> exporters = new TreeMap<>();

    /** Over all nodes. It stands for a node without a recent file. */
    private double meanDurationMs = 1;

    ExporterSelector(int leaderNode, LongSupplier clockMs) {
        this.leaderNode = leaderNode;
        this.clockMs = clockMs;
    }

    /** Returns the leader or one of {@code usableNodes}, and counts a file as open there until {@link #recordEnd}. */
    int selectNode(List<Integer> usableNodes) {
        int bestNode = leaderNode;
        for (int node : usableNodes) {
            if (clockMs.getAsLong() >= getExporter(node).avoidedUntilMs && getCost(node) < getCost(bestNode)) {
                bestNode = node;
            }
        }
        getExporter(bestNode).openCount++;
        return bestNode;
    }

    void recordEnd(int node, long durationMs) {
        Exporter exporter = getExporter(node);
        exporter.openCount--;
        exporter.durationMs = (estimateDurationMs(exporter) + durationMs + 1) / 2;
        exporter.durationExpiryMs = clockMs.getAsLong() + RETRY_INTERVAL_MS;
        meanDurationMs += (durationMs + 1 - meanDurationMs) / 4;
    }

    void avoidNode(int node, long durationMs) {
        getExporter(node).avoidedUntilMs = clockMs.getAsLong() + durationMs;
    }

    private double getCost(int node) {
        Exporter exporter = getExporter(node);
        return (exporter.openCount + 1) * estimateDurationMs(exporter) * (node == leaderNode ? LEADER_COST_FACTOR : 1);
    }

    private double estimateDurationMs(Exporter exporter) {
        return clockMs.getAsLong() < exporter.durationExpiryMs ? exporter.durationMs : meanDurationMs;
    }

    private Exporter getExporter(int node) {
        return exporters.computeIfAbsent(node, unused -> new Exporter());
    }

    private static final class Exporter {
        int openCount;
        double durationMs;
        long durationExpiryMs = Long.MIN_VALUE;
        long avoidedUntilMs = Long.MIN_VALUE;
    }
}
