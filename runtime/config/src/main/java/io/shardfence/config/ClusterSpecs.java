package io.shardfence.config;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
