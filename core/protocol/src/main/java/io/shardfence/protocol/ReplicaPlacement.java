package io.shardfence.protocol;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/**
 * Chooses servers for replicas. It spreads a shard over zones first and hosts second, and then evens out the replicas
 * per byte of disk and the preferred leaders per server. A placement is a list of node ids whose first is the preferred leader. Every
 * placement returned is counted, so successive calls build on each other.
 */
public final class ReplicaPlacement {
    /** Exceeds any count of replicas on one host, so that sharing a zone always costs more. */
    private static final int SHARED_ZONE_COST = 1 << 10;

    private final Map<Integer, NodeInfo> nodes = new LinkedHashMap<>();
    private final Int2IntLinkedOpenHashMap replicaCounts = new Int2IntLinkedOpenHashMap();
    private final Int2IntLinkedOpenHashMap leaderCounts = new Int2IntLinkedOpenHashMap();

    private final IntToDoubleFunction diskWeights;

    /** The servers that may receive replicas, with the totals that let most shards be ruled out in constant time. */
    public record Candidates(List<Integer> servers, long zoneCount, long hostCount, double minMoveCost) {}

    /** {@code nodes} must include every node that the shards' target replicas or later arguments name. */
    public ReplicaPlacement(List<NodeInfo> nodes, List<ShardInfo> shards) {
        this(Topology.newBuilder().addAllNodes(nodes).addAllShards(shards).build());
    }

    public ReplicaPlacement(Topology topology) {
        diskWeights = Topologies.getDiskWeights(topology);
        topology.getNodesList().forEach(node -> this.nodes.put(node.getId(), node));
        topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_RETIRED)
                .forEach(shard -> countPlacement(Topologies.getPlannedReplicas(shard), 1));
    }

    /** Places a new shard on {@code replicaCount} of the {@code candidates}. */
    public List<Integer> placeShard(int replicaCount, Collection<Integer> candidates) {
        List<Integer> replicas = new ArrayList<>();
        while (replicas.size() < replicaCount) {
            replicas.add(chooseServer(replicas, candidates)
                    .orElseThrow(() -> new IllegalArgumentException(
                            replicaCount + " replicas need as many servers, but there are " + candidates.size())));
        }
        replicas.sort(Comparator.comparingInt(id -> leaderCounts.get((int) id)));
        countPlacement(replicas, 1);
        return List.copyOf(replicas);
    }

    public Candidates selectCandidates(Collection<Integer> servers) {
        return new Candidates(
                List.copyOf(servers),
                countDistinct(servers, NodeInfo::getZone),
                countDistinct(servers, NodeInfo::getHost),
                servers.stream().mapToDouble(this::getMoveCost).min().orElse(0));
    }

    /**
     * Moves one replica to a server that passes {@code hasRoom}, if that spreads the shard better over zones or hosts, or
     * evens out the replicas without spreading it worse.
     */
    public Optional<List<Integer>> rebalanceReplicas(
            List<Integer> replicas, Candidates candidates, IntPredicate hasRoom) {
        List<Integer> busiestFirst = new ArrayList<>(replicas);
        busiestFirst.sort(Comparator.comparingDouble(node -> -getRemovedCost(node)));
        if (mayLackSpread(replicas, candidates)) {
            for (int node : busiestFirst) {
                Optional<List<Integer>> spread = moveReplica(replicas, node, candidates, hasRoom, 1);
                if (spread.isPresent()) {
                    return spread;
                }
            }
        }
        for (int node : busiestFirst) {
            double savedCost = getRemovedCost(node);
            if (candidates.minMoveCost() >= savedCost) {
                break;
            }
            Optional<List<Integer>> evened = moveReplica(
                    replicas, node, candidates, server -> getMoveCost(server) < savedCost && hasRoom.test(server), 0);
            if (evened.isPresent()) {
                return evened;
            }
        }
        return Optional.empty();
    }

    /** Returns whether some candidate, however full, would spread the shard better over zones or hosts. */
    public boolean canSpread(List<Integer> replicas, Candidates candidates) {
        return mayLackSpread(replicas, candidates)
                && replicas.stream()
                        .anyMatch(node -> findSuccessor(replicas, node, candidates, server -> true, 1)
                                .isPresent());
    }

    /** Prefers another replica as leader if that evens out the leader counts. */
    public Optional<List<Integer>> rebalanceLeader(List<Integer> replicas) {
        int leaderCount = leaderCounts.get((int) replicas.get(0));
        return replaceLeader(replicas, server -> leaderCounts.get(server) + 1 < leaderCount);
    }

    /** Prefers as leader the replica that leads the fewest shards, among those that pass {@code canLead}. */
    public Optional<List<Integer>> replaceLeader(List<Integer> replicas, IntPredicate canLead) {
        return replicas.stream()
                .filter(canLead::test)
                .min(Comparator.comparingInt(id -> leaderCounts.get((int) id)))
                .map(successor -> {
                    List<Integer> reordered = new ArrayList<>(replicas);
                    Collections.swap(reordered, 0, reordered.indexOf(successor));
                    return recountReplicas(replicas, reordered);
                });
    }

    private Optional<List<Integer>> moveReplica(
            List<Integer> replicas, int node, Candidates candidates, IntPredicate filter, int minSpreadGain) {
        return findSuccessor(replicas, node, candidates, filter, minSpreadGain)
                .map(server -> recountReplicas(replicas, Topologies.substituteReplica(replicas, node, server)));
    }

    private Optional<Integer> findSuccessor(
            List<Integer> replicas, int node, Candidates candidates, IntPredicate filter, int minSpreadGain) {
        List<Integer> others = removeReplica(replicas, node);
        int maxCost = getSharingCost(others, node) - minSpreadGain;
        if (maxCost < 0) {
            return Optional.empty();
        }
        return chooseReplacement(
                        replicas,
                        node,
                        candidates.servers().stream().filter(filter::test).toList())
                .filter(chosen -> getSharingCost(others, chosen) <= maxCost);
    }

    /** Returns the best of the {@code candidates} for the replica on {@code node}, and counts nothing. Ties go to the first. */
    public Optional<Integer> chooseReplacement(List<Integer> replicas, int node, Collection<Integer> candidates) {
        return chooseServer(
                removeReplica(replicas, node),
                candidates.stream().filter(server -> server != node).toList());
    }

    private Optional<Integer> chooseServer(List<Integer> replicas, Collection<Integer> candidates) {
        return candidates.stream()
                .filter(server -> !replicas.contains(server))
                .min(Comparator.<Integer>comparingInt(server -> getSharingCost(replicas, server))
                        .thenComparingDouble(this::getAddedCost));
    }

    /** A server costs its replica count squared, over its disk's weight. Every move for evenness lowers the total. */
    private double getAddedCost(int server) {
        return (2 * replicaCounts.get(server) + 1) / diskWeights.applyAsDouble(server);
    }

    /** A move copies a whole replica, so it must gain at least half of the least gain between equal disks. */
    private double getMoveCost(int server) {
        return getAddedCost(server) + 1 / diskWeights.applyAsDouble(server);
    }

    private double getRemovedCost(int server) {
        return (2 * replicaCounts.get(server) - 1) / diskWeights.applyAsDouble(server);
    }

    private boolean mayLackSpread(List<Integer> replicas, Candidates candidates) {
        return isUneven(replicas, NodeInfo::getZone, candidates.zoneCount())
                || isUneven(replicas, NodeInfo::getHost, candidates.hostCount());
    }

    /** Returns whether one zone or host has at least two replicas more than another of the {@code domainCount}. */
    private boolean isUneven(List<Integer> replicas, Function<NodeInfo, String> getDomain, long domainCount) {
        List<String> domains =
                replicas.stream().map(this::getNode).map(getDomain).toList();
        IntSummaryStatistics counts = domains.stream()
                .distinct()
                .mapToInt(domain -> Collections.frequency(domains, domain))
                .summaryStatistics();
        return counts.getMax() - (counts.getCount() < domainCount ? 0 : counts.getMin()) >= 2;
    }

    /** Returns a cost that grows with the {@code replicas} that share a zone or a host with {@code server}. */
    public int getSharingCost(List<Integer> replicas, int server) {
        NodeInfo candidate = getNode(server);
        int cost = 0;
        for (int replica : replicas) {
            NodeInfo node = getNode(replica);
            cost += node.getZone().equals(candidate.getZone()) ? SHARED_ZONE_COST : 0;
            cost += node.getHost().equals(candidate.getHost()) ? 1 : 0;
        }
        return cost;
    }

    private long countDistinct(Collection<Integer> servers, Function<NodeInfo, String> getDomain) {
        return servers.stream().map(this::getNode).map(getDomain).distinct().count();
    }

    private NodeInfo getNode(int id) {
        NodeInfo node = nodes.get(id);
        if (node == null) {
            throw new IllegalArgumentException("node id " + id + " is unknown");
        }
        return node;
    }

    /** Counts {@code next} instead of {@code previous}, and returns it. */
    public List<Integer> recountReplicas(List<Integer> previous, List<Integer> next) {
        countPlacement(previous, -1);
        countPlacement(next, 1);
        return List.copyOf(next);
    }

    private void countPlacement(List<Integer> replicas, int increment) {
        replicas.forEach(node -> replicaCounts.addTo(node, increment));
        leaderCounts.addTo(replicas.get(0), increment);
    }

    private static List<Integer> removeReplica(List<Integer> replicas, int node) {
        return replicas.stream().filter(replica -> replica != node).toList();
    }
}
