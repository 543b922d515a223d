package io.shardfence.coordinator.placement;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/**
 * Finds exchanges of two replicas that let the shards' shares fill the disks more evenly, as when servers with unequal disks host
 * the same shards. An exchange keeps the replica counts and the spread, and lowers a sum that no chunk move changes, so nothing
 * reverses it. See journal/decisions/final-placement.md.
 */
final class ReplicaSwaps {
    /** The balancer's own tolerance adds to this. */
    private static final double MAX_DEVIATION = 0.03;

    /** The shares fit no closer than this. */
    private static final double IGNORED_DEVIATION = 0.021;

    /** An exchange copies two replicas, so it must gain this much, and this share of its server's deviation. */
    private static final double MIN_GAIN = 0.008;

    private static final double MIN_GAIN_SHARE = 0.5;

    /** The forecasts of one plan, times the shard count. */
    private static final int TRIAL_BUDGET = 32_768;

    private static final int MAX_TRIAL_COUNT = 512;
    private static final int MAX_TRIALS_PER_SERVER = 48;

    private final FullnessForecast forecast;
    private final List<Integer> servers;
    private final MoveFilter filter;
    private final Set<Integer> examinedServers;
    private int remainingTrialCount;

    interface MoveFilter {
        boolean canMove(ShardInfo shard, int source, int destination);
    }

    /** {@code shard} moves from {@code server} to {@code otherServer}, and {@code otherShard} the other way. */
    record Swap(ShardInfo shard, int server, ShardInfo otherShard, int otherServer) {
        List<Integer> getTargets() {
            return Topologies.substituteReplica(shard.getTargetReplicasList(), server, otherServer);
        }

        Swap getReverse() {
            return new Swap(otherShard, otherServer, shard, server);
        }
    }

    /** Skips {@code examinedServers}, and adds the one on which it spends its last trials in vain, so that the next plan continues the search. */
    ReplicaSwaps(
            FullnessForecast forecast,
            List<Integer> servers,
            Set<Integer> examinedServers,
            int shardCount,
            MoveFilter filter) {
        this.forecast = forecast;
        this.servers = servers;
        this.filter = filter;
        this.examinedServers = examinedServers;
        remainingTrialCount = Math.min(MAX_TRIAL_COUNT, TRIAL_BUDGET / Math.max(1, shardCount));
    }

    Optional<Swap> findSwap(List<ShardInfo> shards) {
        Map<Integer, Double> deviations = forecast.computeDeviations(servers);
        ToDoubleFunction<Integer> getDeviation = server -> deviations.getOrDefault(server, 0.0);
        Map<Integer, List<ShardInfo>> shardsByServer = new LinkedHashMap<>();
        shards.forEach(shard -> shard.getTargetReplicasList()
                .forEach(server -> shardsByServer
                        .computeIfAbsent(server, added -> new ArrayList<>())
                        .add(shard)));
        double presentCost = computeNorm(deviations);
        for (int server : sortServers(candidate -> -Math.abs(getDeviation.applyAsDouble(candidate)))) {
            double deviation = getDeviation.applyAsDouble(server);
            if (Math.abs(deviation) <= MAX_DEVIATION || remainingTrialCount <= 0) {
                break;
            }
            if (examinedServers.contains(server)) {
                continue;
            }
            for (Swap swap : listSwaps(
                    server, sortServers(other -> deviation * getDeviation.applyAsDouble(other)), shardsByServer)) {
                remainingTrialCount--;
                if (computeCost(swap)
                        < presentCost
                                - Math.max(MIN_GAIN, MIN_GAIN_SHARE * (Math.abs(deviation) - IGNORED_DEVIATION))) {
                    return Optional.of(swap);
                }
            }
            if (remainingTrialCount <= 0) {
                examinedServers.add(server);
            }
        }
        return Optional.empty();
    }

    private List<Integer> sortServers(ToDoubleFunction<Integer> getKey) {
        return servers.stream().sorted(Comparator.comparingDouble(getKey)).toList();
    }

    private List<Swap> listSwaps(int server, List<Integer> otherServers, Map<Integer, List<ShardInfo>> shardsByServer) {
        List<Swap> swaps = new ArrayList<>();
        for (int index = 0; index < otherServers.size() && swaps.size() < MAX_TRIALS_PER_SERVER; index++) {
            int otherServer = otherServers.get(index);
            List<ShardInfo> otherShards = listMovable(shardsByServer, otherServer, server);
            listMovable(shardsByServer, server, otherServer)
                    .forEach(shard -> otherShards.forEach(
                            otherShard -> swaps.add(new Swap(shard, server, otherShard, otherServer))));
        }
        return swaps.subList(0, Math.min(swaps.size(), MAX_TRIALS_PER_SERVER));
    }

    /** Shards on the same servers are equivalent, so only one of them is listed. */
    private List<ShardInfo> listMovable(Map<Integer, List<ShardInfo>> shardsByServer, int source, int destination) {
        Map<Set<Integer>, ShardInfo> shardsByReplicas = new LinkedHashMap<>();
        shardsByServer.getOrDefault(source, List.of()).stream()
                .filter(shard -> !shard.getTargetReplicasList().contains(destination)
                        && filter.canMove(shard, source, destination))
                .forEach(shard -> shardsByReplicas.putIfAbsent(new TreeSet<>(shard.getTargetReplicasList()), shard));
        return List.copyOf(shardsByReplicas.values());
    }

    private double computeCost(Swap swap) {
        List<Swap> moves = List.of(swap, swap.getReverse());
        moves.forEach(move -> forecast.setReplicas(move.shard().getId(), move.getTargets()));
        double cost = computeNorm(forecast.computeDeviations(servers));
        moves.forEach(
                move -> forecast.setReplicas(move.shard().getId(), move.shard().getTargetReplicasList()));
        return cost;
    }

    /** The Euclidean norm, so that dividing one large deviation among several servers is a gain. */
    private static double computeNorm(Map<Integer, Double> deviations) {
        return Math.sqrt(deviations.values().stream()
                .mapToDouble(deviation -> Math.pow(Math.max(0, Math.abs(deviation) - IGNORED_DEVIATION), 2))
                .sum());
    }
}
