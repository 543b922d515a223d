package io.shardfence.simulator.cluster;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.ReplicaPlacement;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.RaftLimits;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ShardRules;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The size and limits of a simulated cluster. Coordinators have the node ids from 1, and servers those after them.
 *
 * @param initialShardCount the chunks begin as equal ranges on this many shards
 * @param maxPageBytes the size of a copy batch and of a snapshot page
 */
public record ClusterShape(
        int coordinatorCount,
        int serverCount,
        int shardCount,
        int replicaCount,
        int chunkCount,
        int initialShardCount,
        int maxConcurrentMoves,
        boolean stopped,
        int maxPageBytes,
        int maxSessionCount,
        RaftOptions raftOptions) {

    /** Returns 3 coordinators and 3 replicas a shard with production limits, which begin under the default hold. */
    public static ClusterShape createStopped(
            int serverCount, int shardCount, int chunkCount, int initialShardCount, int maxConcurrentMoves) {
        return new ClusterShape(
                3,
                serverCount,
                shardCount,
                3,
                chunkCount,
                initialShardCount,
                maxConcurrentMoves,
                true,
                ShardRules.DEFAULT.getMaxPageBytes(),
                ShardRules.DEFAULT.getMaxSessionCount(),
                RaftOptions.DEFAULT);
    }

    public static ClusterShape drawShape(RandomGenerator random, int maxChunkCount) {
        int replicaCount = Draws.pickInt(random, 1, 3, 3, 3, 3, 3, 3, 3, 3, 5);
        int shardCount = random.nextInt(2, 6);
        RaftLimits limits = Draws.drawChance(random, 0.7) ? RaftLimits.TINY : RaftLimits.DEFAULT;
        return new ClusterShape(
                Draws.pickInt(random, 1, 3, 3, 3, 3, 3, 3, 3, 5, 5),
                replicaCount + random.nextInt(3),
                shardCount,
                replicaCount,
                (int) Draws.drawLogUniform(random, 6, maxChunkCount),
                random.nextInt(1, shardCount + 1),
                Draws.pickInt(random, 1, 2, 4, 8, 250),
                Draws.drawChance(random, 0.2),
                Draws.pickInt(random, 32, 256, ShardRules.DEFAULT.getMaxPageBytes()),
                Draws.pickInt(random, 1, 2, 4096, 4096),
                RaftOptions.DEFAULT.withLimits(limits));
    }

    public ClusterSpec createSpec() {
        List<NodeInfo> nodes = IntStream.rangeClosed(1, coordinatorCount + serverCount)
                .mapToObj(id -> createNode(
                        id, id <= coordinatorCount ? NodeRole.NODE_ROLE_COORDINATOR : NodeRole.NODE_ROLE_SERVER))
                .toList();
        List<Integer> servers =
                nodes.stream().skip(coordinatorCount).map(NodeInfo::getId).toList();
        ReplicaPlacement placement = new ReplicaPlacement(nodes, List.of());
        Topology.Builder topology =
                Topology.newBuilder().setChunkCount(chunkCount).addAllNodes(nodes);
        for (List<Integer> replicas : placement.placeAddedShards(shardCount, replicaCount, servers, true)) {
            int shard = topology.getShardsCount();
            topology.addShards(Topologies.createFormingShard(shard, replicas)
                    .setInitialChunks(ChunkSpace.createRange(getFirstChunk(shard), getFirstChunk(shard + 1))));
        }
        return ClusterSpec.newBuilder()
                .setClusterId("simulation")
                .setTopology(topology)
                .setMaxConcurrentMoves(maxConcurrentMoves)
                .setStopped(stopped)
                .build();
    }

    /** Returns a node whose name and address are unique for each {@code number}. */
    public static NodeInfo createNode(int number, NodeRole role) {
        boolean isServer = role == NodeRole.NODE_ROLE_SERVER;
        return NodeInfo.newBuilder()
                .setId(number)
                .setName((isServer ? "server-" : "coordinator-") + number)
                .setRole(role)
                .setHost("host-" + number + ".invalid")
                .setPeerPort(7000)
                .setHttpPort(7001)
                .setRespPort(isServer ? 7002 : 0)
                .build();
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%d coordinators, %d servers, %d shards of %d replicas, %d chunks on %d shards, %d concurrent moves, %s",
                coordinatorCount,
                serverCount,
                shardCount,
                replicaCount,
                chunkCount,
                initialShardCount,
                maxConcurrentMoves,
                raftOptions.limits());
    }

    private int getFirstChunk(int shard) {
        return (int) ((long) Math.min(shard, initialShardCount) * chunkCount / initialShardCount);
    }
}
