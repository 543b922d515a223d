package io.shardfence.cli.support;

import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.protocol.Defaults;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a new cluster that {@code init} and {@code local up} share. */
public final class LayoutOptions {
    @Option(names = "--replicas", paramLabel = "N", description = "Replicas of each shard (default: ${DEFAULT-VALUE}).")
    private int replicaCount = 3;

    @Option(
            names = "--chunks",
            paramLabel = "N",
            description = "Initial chunk count, which splits double (default: 128 for each shard).")
    private @Nullable Integer chunkCount;

    @Option(names = "--initial-shards", paramLabel = "K", description = "Begin with all chunks on the first K shards.")
    private @Nullable Integer initialShardCount;

    @Option(
            names = "--initial-weights",
            split = ",",
            paramLabel = "W",
            description = "Divide the chunks in proportion to one weight for each shard.")
    private @Nullable List<Double> initialWeights;

    @Option(
            names = "--max-concurrent-moves",
            paramLabel = "N",
            description = "Chunks being copied at once (default: ${DEFAULT-VALUE}).")
    private int maxConcurrentMoves = Defaults.MAX_CONCURRENT_MOVES;

    @Option(names = "--stopped", description = "Begin under the default hold.")
    private boolean stopped;

    public int getReplicaCount() {
        return replicaCount;
    }

    public void applyTo(ClusterFileBuilder builder) {
        builder.setReplicaCount(replicaCount)
                .setChunkCount(chunkCount)
                .setInitialShardCount(initialShardCount)
                .setInitialWeights(initialWeights)
                .setMaxConcurrentMoves(maxConcurrentMoves)
                .setStopped(stopped);
    }
}
