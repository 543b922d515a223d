package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.space.ShardWeights;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardInfo;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/** Predicts how full the servers will be once the balancer has given each shard its share of a placement. */
final class FullnessForecast {
    private final PlacementSnapshot snapshot;
    private final List<List<Integer>> replicasByShard = new ArrayList<>();
    private final Int2DoubleLinkedOpenHashMap bytesByServer = new Int2DoubleLinkedOpenHashMap();
    private final double[] bytesByShard;
    private final double meanShardBytes;

    FullnessForecast(PlacementSnapshot snapshot) {
        this.snapshot = snapshot;
        List<ShardInfo> shards = snapshot.topology().getShardsList();
        shards.forEach(
                shard -> replicasByShard.add(snapshot.servers().listRemaining(Topologies.getPlannedReplicas(shard))));
        bytesByShard = new double[shards.size()];
        meanShardBytes = snapshot.space().getRatios().getMedianRatio()
                * (double) snapshot.totalRowBytes()
                / (double) Math.max(
                        1, shards.stream().filter(ShardWeights::sharesLoad).count());
    }

    /** Replaces the shard's planned replicas. It keeps its share until {@link #fitShares}. */
    void setReplicas(int shard, List<Integer> replicas) {
        countShard(shard, -bytesByShard[shard]);
        replicasByShard.set(shard, snapshot.servers().listRemaining(replicas));
        countShard(shard, bytesByShard[shard]);
    }

    /** Gives each shard its share of the present placement, which costs many passes over the shards. Returns their weights. */
    double[] fitShares() {
        double[] weights =
                ShardWeights.computeWeights(snapshot.topology(), shard -> replicasByShard.get(shard.getId()));
        bytesByServer.clear();
        for (int shard = 0; shard < weights.length; shard++) {
            bytesByShard[shard] =
                    ShardWeights.sharesLoad(snapshot.topology().getShards(shard)) ? weights[shard] * meanShardBytes : 0;
            countShard(shard, bytesByShard[shard]);
        }
        return weights;
    }

    /** Fits the shares, and returns a lasting function from a server's id to the share of its usable space that will be full. */
    IntToDoubleFunction computeFullness() {
        fitShares();
        Int2DoubleLinkedOpenHashMap fittedBytes = bytesByServer.clone();
        return server -> snapshot.space().toFullness(server, fittedBytes.get(server));
    }

    /** Fits the shares, and returns by what fraction each of {@code servers} is then fuller than their mean, by the recorded disk sizes. */
    Map<Integer, Double> computeDeviations(List<Integer> servers) {
        fitShares();
        IntToDoubleFunction disks = Topologies.getDiskWeights(snapshot.topology());
        double meanFullness = servers.stream()
                        .mapToDouble(server -> bytesByServer.get((int) server))
                        .sum()
                / servers.stream().mapToDouble(disks::applyAsDouble).sum();
        Map<Integer, Double> deviations = new LinkedHashMap<>();
        servers.forEach(server -> deviations.put(
                server,
                meanFullness > 0
                        ? bytesByServer.get((int) server) / disks.applyAsDouble(server) / meanFullness - 1
                        : 0));
        return deviations;
    }

    /** Returns the size on disk of a replica that has the shard's share. */
    double getShareBytes(int shard) {
        return bytesByShard[shard];
    }

    double getMeanShareBytes() {
        return meanShardBytes;
    }

    /** Returns the fullness of {@code server} with a further replica of {@code shard}. */
    double getFullnessWith(int server, int shard) {
        return snapshot.space().toFullness(server, bytesByServer.get(server) + bytesByShard[shard]);
    }

    private void countShard(int shard, double byteCount) {
        replicasByShard.get(shard).forEach(server -> bytesByServer.addTo(server, byteCount));
    }
}
