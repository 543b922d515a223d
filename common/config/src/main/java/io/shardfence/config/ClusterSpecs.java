package io.shardfence.config;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.ReplicaPlacement;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Converts a cluster file to its wire form. */
final class ClusterSpecs {
    private ClusterSpecs() {}

    static ClusterSpec createSpec(ClusterFile file) {
        Topology.Builder topology = Topology.newBuilder().setChunkCount(file.chunkCount());
        Map<String, Integer> nodeIds = new HashMap<>();
        for (NodeEntry node : file.nodes()) {
            topology.addNodes(node.toNodeInfo());
            nodeIds.put(node.name(), node.id());
        }
        int[] boundaries = computeChunkBoundaries(file);
        for (int id = 0; id < file.shards().size(); id++) {
            List<Integer> replicas =
                    file.shards().get(id).replicas().stream().map(nodeIds::get).toList();
            topology.addShards(Topologies.createFormingShard(id, replicas)
                    .setInitialChunks(ChunkSpace.createRange(boundaries[id], boundaries[id + 1])));
        }
        return ClusterSpec.newBuilder()
                .setClusterId(file.clusterId())
                .setTopology(topology)
                .setMaxConcurrentMoves(file.maxConcurrentMoves())
                .setStopped(file.stopped())
                .build();
    }

    /**
     * Returns the initial shards of {@code file} with replicas only on {@code newNodes}, so that a cluster that is created
     * from the file again keeps its replica count.
     */
    static List<InitialShard> reassignReplicas(ClusterFile file, List<NodeEntry> newNodes) {
        if (Set.copyOf(newNodes).containsAll(file.nodes())) {
            return file.shards();
        }
        Map<Integer, NodeEntry> nodesById = new LinkedHashMap<>();
        Stream.concat(file.nodes().stream(), newNodes.stream()).forEach(node -> nodesById.put(node.id(), node));
        Set<String> newNames = newNodes.stream().map(NodeEntry::name).collect(Collectors.toSet());
        List<Integer> candidates = newNodes.stream()
                .filter(node -> node.role() == NodeEntry.Role.SERVER
                        && !file.leavingNames().contains(node.name()))
                .map(NodeEntry::id)
                .toList();
        Map<String, Integer> oldIds = file.nodes().stream().collect(Collectors.toMap(NodeEntry::name, NodeEntry::id));
        List<ShardInfo> shards = IntStream.range(0, file.shards().size())
                .mapToObj(id -> Topologies.createFormingShard(
                                id,
                                file.shards().get(id).replicas().stream()
                                        .map(oldIds::get)
                                        .toList())
                        .build())
                .toList();
        ReplicaPlacement placement = new ReplicaPlacement(
                nodesById.values().stream().map(NodeEntry::toNodeInfo).toList(),
                shards.stream().filter(shard -> shard.getReplicasCount() > 0).toList());
        IntFunction<String> getName =
                id -> Objects.requireNonNull(nodesById.get(id)).name();
        List<InitialShard> result = new ArrayList<>();
        for (ShardInfo shard : shards) {
            List<Integer> replicas = shard.getReplicasList();
            for (int node : shard.getReplicasList()) {
                Optional<Integer> successor = newNames.contains(getName.apply(node))
                        ? Optional.empty()
                        : placement.chooseReplacement(replicas, node, candidates);
                if (successor.isPresent()) {
                    replicas = placement.recountReplicas(
                            replicas, Topologies.substituteReplica(replicas, node, successor.orElseThrow()));
                }
            }
            result.add(new InitialShard(
                    replicas.stream()
                            .map(getName::apply)
                            .filter(newNames::contains)
                            .toList(),
                    file.shards().get(shard.getId()).weight()));
        }
        return result;
    }

    /** The last running sum equals the total exactly, so the last boundary is the chunk count despite rounding. */
    private static int[] computeChunkBoundaries(ClusterFile file) {
        int shardCount = file.shards().size();
        double[] runningSums = new double[shardCount + 1];
        for (int i = 0; i < shardCount; i++) {
            runningSums[i + 1] = runningSums[i] + file.shards().get(i).weight();
        }
        int[] boundaries = new int[shardCount + 1];
        for (int i = 0; i <= shardCount; i++) {
            boundaries[i] = (int) Math.round(runningSums[i] / runningSums[shardCount] * file.chunkCount());
        }
        return boundaries;
    }
}
