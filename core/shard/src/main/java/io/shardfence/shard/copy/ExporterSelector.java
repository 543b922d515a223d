package io.shardfence.shard.copy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Selects the replica that would deliver one more table file soonest, judging by how long its recent files took. */
final class ExporterSelector {
    /** After this long a node's speed is forgotten, so that it is tried again. */
    static final long RETRY_INTERVAL_MS = 30_000;

    private final int leaderNode;
    private final LongSupplier clockMs;
    private final ReaderCosts costs;
    private final Map<Integer, Long> avoidedUntilMs = new TreeMap<>();

    ExporterSelector(int leaderNode, LongSupplier clockMs) {
        this.leaderNode = leaderNode;
        this.clockMs = clockMs;
        costs = new ReaderCosts(leaderNode, clockMs);
    }

    /** Returns the leader or one of {@code usableNodes}, and counts a file as open there until {@link #recordEnd}. */
    int selectNode(List<Integer> usableNodes) {
        int bestNode = leaderNode;
        for (int node : usableNodes) {
            if (clockMs.getAsLong() >= avoidedUntilMs.getOrDefault(node, Long.MIN_VALUE)
                    && costs.getCost(node) < costs.getCost(bestNode)) {
                bestNode = node;
            }
        }
        costs.recordStart(bestNode);
        return bestNode;
    }

    void recordEnd(int node, long durationMs) {
        costs.recordEnd(node, durationMs);
    }

    void avoidNode(int node, long durationMs) {
        avoidedUntilMs.put(node, clockMs.getAsLong() + durationMs);
    }
}
