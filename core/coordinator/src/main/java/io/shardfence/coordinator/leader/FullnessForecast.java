package io.shardfence.coordinator.leader;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/** Predicts how full the servers will be once the balancer has given each shard its share of a placement. */
final class FullnessForecast {
    private final Topology topology;
    private final DiskSpace space;
    private final ServerStates servers;
    private final Map<Integer, List<Integer>> replicasByShard = new LinkedHashMap<>();
    private final double meanShardBytes;

    FullnessForecast(LeaderContext context, Topology topology, DiskSpace space, ServerStates servers) {
        this.topology = topology;
        this.space = space;
        this.servers = servers;
        long rowBytes = topology.getShardsList().stream()
                .mapToLong(shard -> context.reports().getReport(shard.getId()).getByteCount())
                .sum();
        long sharingCount = topology.getShardsList().stream()
                .filter(ShardWeights::sharesLoad)
                .count();
        meanShardBytes = space.getRatios().getMedianRatio() * (double) rowBytes / (double) Math.max(1, sharingCount);
    }

    /** Replaces the shard's planned replicas in all later forecasts. */
    void setReplicas(int shard, List<Integer> replicas) {
        replicasByShard.put(shard, replicas);
    }

    /** Returns a function from a server's id to the share of its usable space that will be full. */
    IntToDoubleFunction computeFullness() {
        List<List<Integer>> placements = topology.getShardsList().stream()
                .map(this::listRemainingReplicas)
                .toList();
        double[] weights = ShardWeights.computeWeights(topology, shard -> placements.get(shard.getId()));
        Int2DoubleLinkedOpenHashMap weightsByServer = new Int2DoubleLinkedOpenHashMap();
        topology.getShardsList().stream()
                .filter(ShardWeights::sharesLoad)
                .forEach(shard -> placements
                        .get(shard.getId())
                        .forEach(server -> weightsByServer.addTo(server, weights[shard.getId()])));
        return server -> space.toFullness(server, weightsByServer.get(server) * meanShardBytes);
    }

    private List<Integer> listRemainingReplicas(ShardInfo shard) {
        return servers.listRemaining(replicasByShard.getOrDefault(shard.getId(), Topologies.getPlannedReplicas(shard)));
    }
}
