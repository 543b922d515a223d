package io.shardfence.config;

import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.ReplicaPlacement;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Creates the file of a new cluster: draws its id, names and numbers its nodes, and places its replicas. */
public final class ClusterFileBuilder {
    private static final int DEFAULT_CHUNKS_PER_SHARD = 128;
    private static final int MAX_REPLICA_COUNT = 9;

    private final Path path;
    private final List<NodeEntry> nodes = new ArrayList<>();
    private final int[] nodeCountsByRole = new int[NodeEntry.Role.values().length];
    private int shardCount = 9;
    private int replicaCount = 3;
    private int maxConcurrentMoves = Defaults.MAX_CONCURRENT_MOVES;
    private boolean stopped;
    private String dataRoot = "data";
    private @Nullable Integer chunkCount;
    private @Nullable Integer initialShardCount;
    private @Nullable List<? extends Number> initialWeights;
    private @Nullable String credentialsDirectory;
    private @Nullable String listenHost;

    public ClusterFileBuilder(Path path) {
        this.path = path;
    }

    /** Sets the parent of the data directories of the nodes that are added after this call. */
    public ClusterFileBuilder setDataRoot(String dataRoot) {
        this.dataRoot = dataRoot;
        return this;
    }

    /** Sets the address that the nodes added after this call bind. With null each binds its own host. */
    public ClusterFileBuilder setListenHost(@Nullable String listenHost) {
        this.listenHost = listenHost;
        return this;
    }

    /** Adds a node named like {@code server-1}. A coordinator ignores {@code respPort}; {@code zone} may be empty. */
    public ClusterFileBuilder addNode(
            NodeEntry.Role role, String host, String zone, int peerPort, int httpPort, int respPort) {
        @SuppressWarnings("EnumOrdinal")
        String name = role + "-" + ++nodeCountsByRole[role.ordinal()];
        nodes.add(new NodeEntry(
                nodes.size() + 1,
                name,
                role,
                host,
                listenHost == null ? host : listenHost,
                peerPort,
                httpPort,
                role == NodeEntry.Role.SERVER ? respPort : 0,
                zone,
                dataRoot + "/" + name));
        return this;
    }

    public ClusterFileBuilder setShardCount(int shardCount) {
        this.shardCount = shardCount;
        return this;
    }

    public ClusterFileBuilder setReplicaCount(int replicaCount) {
        this.replicaCount = replicaCount;
        return this;
    }

    /** Null selects the default, which is 128 chunks for each shard. */
    public ClusterFileBuilder setChunkCount(@Nullable Integer chunkCount) {
        this.chunkCount = chunkCount;
        return this;
    }

    /** Divides the chunks evenly among the first {@code initialShardCount} shards. Null selects all shards. */
    public ClusterFileBuilder setInitialShardCount(@Nullable Integer initialShardCount) {
        this.initialShardCount = initialShardCount;
        return this;
    }

    /** Divides the chunks in proportion to one weight for each shard. Null selects equal weights. */
    public ClusterFileBuilder setInitialWeights(@Nullable List<? extends Number> initialWeights) {
        this.initialWeights = initialWeights;
        return this;
    }

    public ClusterFileBuilder setMaxConcurrentMoves(int maxConcurrentMoves) {
        this.maxConcurrentMoves = maxConcurrentMoves;
        return this;
    }

    public ClusterFileBuilder setStopped(boolean stopped) {
        this.stopped = stopped;
        return this;
    }

    public ClusterFileBuilder setCredentialsDirectory(@Nullable String credentialsDirectory) {
        this.credentialsDirectory = credentialsDirectory;
        return this;
    }

    /** Validates the options and returns the file, which is not saved yet. */
    public ClusterFile build() {
        List<NodeEntry> servers = nodes.stream()
                .filter(node -> node.role() == NodeEntry.Role.SERVER)
                .toList();
        validateCounts(servers.size());
        ReplicaPlacement placement =
                new ReplicaPlacement(servers.stream().map(NodeEntry::toNodeInfo).toList(), List.of());
        List<Integer> serverIds = servers.stream().map(NodeEntry::id).toList();
        List<List<Integer>> placements = placement.placeShards(shardCount, replicaCount, serverIds);
        List<InitialShard> shards = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            List<String> replicas = placements.get(shard).stream()
                    .map(id -> nodes.get(id - 1).name())
                    .toList();
            shards.add(new InitialShard(replicas, getWeight(shard)));
        }
        return new ClusterFile(
                path,
                UUID.randomUUID().toString(),
                chunkCount == null ? shardCount * DEFAULT_CHUNKS_PER_SHARD : chunkCount,
                maxConcurrentMoves,
                stopped,
                credentialsDirectory,
                nodes,
                List.of(),
                shards,
                null);
    }

    private void validateCounts(int serverCount) {
        Checks.checkRange("the shard count", shardCount, 1, Limits.MAX_SHARD_COUNT);
        Checks.checkRange("the replica count", replicaCount, 1, MAX_REPLICA_COUNT);
        if (replicaCount > serverCount) {
            throw new ConfigException("the replica count (" + replicaCount + ") exceeds the server count ("
                    + serverCount + "); a server hosts at most one replica of a shard");
        }
        if (initialShardCount != null && initialWeights != null) {
            throw new ConfigException("give either an initial shard count or initial weights, not both");
        }
        if (initialShardCount != null) {
            Checks.checkRange("the initial shard count", initialShardCount, 1, shardCount);
        }
        if (initialWeights != null && initialWeights.size() != shardCount) {
            throw new ConfigException("expected one initial weight for each of " + shardCount + " shards, but got "
                    + initialWeights.size());
        }
    }

    private double getWeight(int shard) {
        if (initialWeights != null) {
            return initialWeights.get(shard).doubleValue();
        }
        return initialShardCount == null || shard < initialShardCount ? 1 : 0;
    }
}
