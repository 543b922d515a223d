package io.shardfence.api.local;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.ConfigException;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Limits;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a new local cluster.
 *
 * @param basePort the first of consecutive ports, two for each coordinator and three for each server; null selects a
 *     free range
 * @param layout sets the shards, chunks and other options that differ from the builder's defaults
 */
public record LocalClusterOptions(
        int coordinatorCount, int serverCount, @Nullable Integer basePort, Consumer<ClusterFileBuilder> layout) {
    public static final LocalClusterOptions DEFAULT = new LocalClusterOptions(3, 3, null, builder -> {});

    private static final int MAX_SERVER_COUNT = 1_000;

    public LocalClusterOptions {
        checkCount("coordinator", coordinatorCount, Limits.MAX_COORDINATOR_COUNT);
        checkCount("server", serverCount, MAX_SERVER_COUNT);
    }

    public LocalClusterOptions withLayout(Consumer<ClusterFileBuilder> newLayout) {
        return new LocalClusterOptions(coordinatorCount, serverCount, basePort, newLayout);
    }

    ClusterFile createClusterFile(Path path) {
        int port = basePort == null ? Ports.findFreeRange(2 * coordinatorCount + 3 * serverCount) : basePort;
        ClusterFileBuilder builder = new ClusterFileBuilder(path).setDataRoot(LocalCluster.DATA_DIRECTORY);
        layout.accept(builder);
        for (int index = 0; index < coordinatorCount; index++, port += 2) {
            builder.addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", port + 1, port, 0);
        }
        for (int index = 0; index < serverCount; index++, port += 3) {
            builder.addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, "", port + 1, port, port + 2);
        }
        return builder.build();
    }

    private static void checkCount(String role, int count, int maximum) {
        if (count < 1 || count > maximum) {
            throw new ConfigException("the " + role + " count must be from 1 to " + maximum + ", but is " + count);
        }
    }
}
