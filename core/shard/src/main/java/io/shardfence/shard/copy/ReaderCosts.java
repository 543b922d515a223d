package io.shardfence.shard.copy;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Estimates how long each replica of a donor would need for one more table file, from how long its recent ones took. */
final class ReaderCosts {
    /** The leader also serves users. */
    private static final double LEADER_COST_FACTOR = 2.5;

    private final int leaderNode;
    private final LongSupplier clockMs;
    private final Map<Integer, Reader> readers = new TreeMap<>();

    /** Over all nodes. It stands for a node without a recent file. */
    private double meanDurationMs = 1;

    ReaderCosts(int leaderNode, LongSupplier clockMs) {
        this.leaderNode = leaderNode;
        this.clockMs = clockMs;
    }

    double getCost(int node) {
        Reader reader = getReader(node);
        return (reader.openCount + 1) * estimateDurationMs(reader) * (node == leaderNode ? LEADER_COST_FACTOR : 1);
    }

    void recordStart(int node) {
        getReader(node).openCount++;
    }

    void recordEnd(int node, long durationMs) {
        Reader reader = getReader(node);
        reader.openCount--;
        reader.durationMs = (estimateDurationMs(reader) + durationMs + 1) / 2;
        reader.durationExpiryMs = clockMs.getAsLong() + ExporterSelector.RETRY_INTERVAL_MS;
        meanDurationMs += (durationMs + 1 - meanDurationMs) / 4;
    }

    private double estimateDurationMs(Reader reader) {
        return clockMs.getAsLong() < reader.durationExpiryMs ? reader.durationMs : meanDurationMs;
    }

    private Reader getReader(int node) {
        return readers.computeIfAbsent(node, unused -> new Reader());
    }

    private static final class Reader {
        int openCount;
        double durationMs;
        long durationExpiryMs = Long.MIN_VALUE;
    }
}
