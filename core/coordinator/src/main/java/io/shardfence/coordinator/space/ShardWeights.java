package io.shardfence.coordinator.space;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Finds the relative shard sizes that fill all servers' disks equally, as far as the replicas' placement allows. They
 * depend on the topology alone, so no chunk move changes them. See journal/decisions/capacity.md.
 */
public final class ShardWeights {
    /** A server this close to the mean changes no weight, so shards stay equal wherever that is good enough. */
    private static final double TOLERANCE = 1.02;

    /** One replica more or less among 30 is within this. Chunk moves would write several replicas' bytes to even that out. */
    private static final double SMALL_REPLICA_TOLERANCE = 1.035;

    private static final int MIN_SMALL_REPLICAS_PER_SERVER = 25;

    /** Where no weights fit, the iteration would empty some shards for almost no gain. */
    private static final double MIN_WEIGHT = 0.2;

    private static final int MAX_ITERATION_COUNT = 200;

    private ShardWeights() {}

    /** A forming shard has a share, so that the first shards to form do not take it. */
    public static boolean sharesLoad(ShardInfo shard) {
        return shard.getStatus() == ShardStatus.SHARD_STATUS_ACTIVE
                || shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING;
    }

    /** Returns the weight of each shard. Those that share the load have a mean of 1, and the others have 1. A shard for which {@code getReplicas} omits a replica gets at most the mean, since growing would only make that replica harder to place. */
    public static double[] computeWeights(Topology topology, Function<ShardInfo, List<Integer>> getReplicas) {
        List<ShardInfo> shards = topology.getShardsList().stream()
                .filter(ShardWeights::sharesLoad)
                .toList();
        Int2IntLinkedOpenHashMap indexByServer = new Int2IntLinkedOpenHashMap();
        int[][] replicas = shards.stream()
                .map(shard -> getReplicas.apply(shard).stream()
                        .mapToInt(server -> indexByServer.computeIfAbsent((int) server, added -> indexByServer.size()))
                        .toArray())
                .toArray(int[][]::new);
        IntToDoubleFunction diskWeights = Topologies.getDiskWeights(topology);
        double[] disks =
                indexByServer.keySet().intStream().mapToDouble(diskWeights).toArray();
        double[] weights = new double[shards.size()];
        Arrays.fill(weights, 1);
        int[] incomplete = IntStream.range(0, shards.size())
                .filter(index -> replicas[index].length < shards.get(index).getTargetReplicasCount())
                .toArray();
        double tolerance =
                Arrays.stream(replicas).mapToInt(servers -> servers.length).sum()
                                >= MIN_SMALL_REPLICAS_PER_SERVER * disks.length
                        ? SMALL_REPLICA_TOLERANCE
                        : TOLERANCE;
        boolean changed = true;
        for (int iteration = 0; iteration < MAX_ITERATION_COUNT && changed; iteration++) {
            changed = scaleWeights(weights, replicas, disks, tolerance);
            double maxWeight = incomplete.length == 0
                    ? 0
                    : Arrays.stream(weights).average().orElseThrow();
            for (int index : incomplete) {
                weights[index] = Math.min(weights[index], maxWeight);
            }
        }
        double meanWeight = Arrays.stream(weights).average().orElse(1);
        double[] weightsByShard = new double[topology.getShardsCount()];
        Arrays.fill(weightsByShard, 1);
        for (int index = 0; index < weights.length; index++) {
            weightsByShard[shards.get(index).getId()] = weights[index] / meanWeight;
        }
        return weightsByShard;
    }

    /** One step of iterative proportional fitting. Returns whether a server was outside the tolerance. */
    private static boolean scaleWeights(double[] weights, int[][] replicas, double[] disks, double tolerance) {
        double[] errors = new double[disks.length];
        for (int shard = 0; shard < weights.length; shard++) {
            for (int server : replicas[shard]) {
                errors[server] += weights[shard];
            }
        }
        double meanFullness = Arrays.stream(errors).sum() / Arrays.stream(disks).sum();
        for (int server = 0; server < disks.length; server++) {
            double fullness = errors[server] / disks[server] / meanFullness;
            errors[server] = fullness > tolerance ? fullness / tolerance : Math.min(1, fullness * tolerance);
        }
        double minWeight = MIN_WEIGHT * Arrays.stream(weights).average().orElse(1);
        for (int shard = 0; shard < weights.length; shard++) {
            double errorSum = 0;
            for (int server : replicas[shard]) {
                errorSum += errors[server];
            }
            // An arithmetic mean lets one overfull disk outweigh any number of empty ones.
            weights[shard] = Math.max(minWeight, weights[shard] * replicas[shard].length / errorSum);
        }
        return Arrays.stream(errors).anyMatch(error -> error != 1);
    }
}
