package io.shardfence.bench;

import java.util.List;
import java.util.Locale;

/** A workload file. workloads/defaults.yaml lists every setting. */
record Workload(ClusterShape cluster, DataShape data, List<Phase> phases) {
    Workload {
        if (phases.isEmpty()) {
            throw new IllegalArgumentException("a workload needs at least one phase");
        }
        if (phases.stream().map(Phase::name).distinct().count() < phases.size()) {
            throw new IllegalArgumentException("phase names must be unique");
        }
    }

    /** The local cluster to start. It is ignored on an existing cluster. */
    record ClusterShape(
            int coordinators, int servers, int shards, int chunks, int initialShards, int maxConcurrentMoves) {}

    record DataShape(int keys, int valueBytes, boolean preloadKeys, List<LargeChunks> largeChunks) {
        DataShape {
            checkRange("keys", keys, 1, 100_000_000);
            checkRange("value_bytes", valueBytes, 16, 512 << 10);
        }
    }

    record LargeChunks(int count, int sizeMib) {
        LargeChunks {
            checkRange("count", count, 0, 100_000);
            checkRange("size_mib", sizeMib, 1, 4_096);
        }
    }

    static void checkRange(String name, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "%s must be from %.0f to %.0f, but is %s", name, min, max, value));
        }
    }
}
