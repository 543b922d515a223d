package io.shardfence.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;

/** A workload file. workloads/defaults.yaml lists every setting. */
record Workload(ClusterShape cluster, DataShape data, List<Phase> phases) {
    static final int MAX_KEY_COUNT = 100_000_000;

    Workload {
        if (phases.isEmpty()) {
            throw new IllegalArgumentException("a workload needs at least one phase");
        }
        if (phases.stream().map(Phase::name).distinct().count() < phases.size()) {
            throw new IllegalArgumentException("phase names must be unique");
        }
    }

    /** Whether the run needs only RESP and HTTP, and so works with any version of the peer protocol. */
    boolean avoidsJavaClient() {
        return phases.stream()
                .allMatch(phase -> phase.protocol() == Phase.Protocol.RESP && phase.backups() + phase.cuts() == 0);
    }

    /**
     * The local cluster to start. It is ignored on an existing cluster.
     *
     * @param initialWeights if not empty, it replaces {@code initialShards}
     */
    record ClusterShape(
            int coordinators,
            int servers,
            int shards,
            int chunks,
            int initialShards,
            List<Double> initialWeights,
            int maxConcurrentMoves) {}

    record DataShape(
            int keys,
            int rowsMib,
            int verifyPercent,
            int valueBytes,
            ValueFormat valueFormat,
            boolean preloadKeys,
            List<LargeChunks> largeChunks) {
        DataShape {
            checkRange("keys", keys, 1, MAX_KEY_COUNT);
            checkRange("rows_mib", rowsMib, 0, Integer.MAX_VALUE);
            checkRange("verify_percent", verifyPercent, 0, 100);
            checkRange(
                    "value_bytes", valueBytes, valueFormat == ValueFormat.JSON ? JsonValues.MIN_BYTES : 16, 512 << 10);
        }
    }

    enum ValueFormat {
        @JsonProperty("random")
        RANDOM,
        @JsonProperty("json")
        JSON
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
