package io.shardfence.protocol;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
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
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Chooses servers for replicas. It spreads a shard over zones first and hosts second, and then evens out the replicas
 * per byte of disk and the preferred leaders per server. A placement is a list of node ids whose first is the preferred leader. Every
 * placement returned is counted, so successive calls build on each other.
 */
public final class ReplicaPlacement {
    /** Exceeds any count of replicas on one host, so that sharing a zone always costs more. */
    private static final int SHARED_ZONE_COST = 1 << 10;

    /**
     * A server's first replicas are not scattered. With so few, scattering would add at most one source to a repair, and
     * would triple the pairs of servers whose failure halts a shard. See journal/decisions/scattered-shards.md.
     */
    private static final int UNSCATTERED_REPLICA_COUNT = 3;

    private final Map<Integer, NodeInfo> nodes = new LinkedHashMap<>();
    private final Int2IntLinkedOpenHashMap replicaCounts = new Int2IntLinkedOpenHashMap();
    private final Int2IntLinkedOpenHashMap leaderCounts = new Int2IntLinkedOpenHashMap();

    private final Long2IntLinkedOpenHashMap sharedShardCounts = new Long2IntLinkedOpenHashMap();
    private final IntToDoubleFunction diskWeights;

    /** The servers that may receive replicas, with the totals that let most shards be ruled out in constant time. */
    public record Candidates(
            List<Integer> servers, long zoneCount, long hostCount, double minMoveCost, double replicasPerWeight) {}

    /** {@code nodes} must include every node that the shards' target replicas or later arguments name. */
    public ReplicaPlacement(List<NodeInfo> nodes, List<ShardInfo> shards) {
        this(Topology.newBuilder().addAllNodes(nodes).addAllShards(shards).build());
    }

    public ReplicaPlacement(Topology topology) {
        diskWeights = Topologies.getDiskWeights(topology);
        topology.getNodesList().forEach(node -> this.nodes.put(node.getId(), node));
        topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_RETIRED)
                .forEach(shard -> {
                    countPlacement(Topologies.getPlannedReplicas(shard), 1);
                    leaderCounts.addTo(Topologies.getPreferredLeader(shard), shard.getExtraLeaderWeight());
                });
    }

    /** Places a new shard on {@code replicaCount} of the {@code candidates}, and prefers servers that share few shards. */
    public List<Integer> placeShard(int replicaCount, Collection<Integer> candidates) {
        return placeShard(replicaCount, candidates, UNSCATTERED_REPLICA_COUNT);
    }

    private List<Integer> placeShard(int replicaCount, Collection<Integer> candidates, int unscatteredCount) {
        List<Integer> replicas = new ArrayList<>();
        while (replicas.size() < replicaCount) {
            replicas.add(chooseServer(
                            replicas,
                            candidates,
                            server -> isScattered(server, candidates.size(), unscatteredCount)
                                    ? countSharedShards(replicas, server)
                                    : 0)
                    .orElseThrow(() -> new IllegalArgumentException(
                            replicaCount + " replicas need as many servers, but there are " + candidates.size())));
        }
        replicas.sort(Comparator.comparingInt(id -> leaderCounts.get((int) id)));
        countPlacement(replicas, 1);
        return List.copyOf(replicas);
    }

    /** Places the shards of a new cluster, whose leaders then need no rebalancing. */
    public List<List<Integer>> placeShards(int shardCount, int replicaCount, Collection<Integer> candidates) {
        // The last shards are the scattered ones, because the first may hold all chunks at first.
        int unscatteredCount = Math.max(
                UNSCATTERED_REPLICA_COUNT,
                shardCount * replicaCount / Math.max(1, candidates.size()) - candidates.size() / 2);
        List<List<Integer>> placements = IntStream.range(0, shardCount)
                .mapToObj(shard -> placeShard(replicaCount, candidates, unscatteredCount))
                .toList();
        List<List<Integer>> previous = List.of();
        while (!placements.equals(previous)) {
            previous = placements;
            placements = previous.stream()
                    .map(replicas -> rebalanceLeader(replicas, 0).orElse(replicas))
                    .toList();
        }
        return placements;
    }

    public Candidates selectCandidates(Collection<Integer> servers) {
        return new Candidates(
                List.copyOf(servers),
                countDistinct(servers, NodeInfo::getZone),
                countDistinct(servers, NodeInfo::getHost),
                servers.stream().mapToDouble(this::getMoveCost).min().orElse(0),
                servers.stream()
                                .mapToInt(server -> replicaCounts.get((int) server))
                                .sum()
                        / servers.stream()
                                .mapToDouble(diskWeights::applyAsDouble)
                                .sum());
    }

    /**
     * Moves one replica to a server that passes {@code hasRoom}, if that spreads the shard better over zones or hosts, or
     * evens out the replicas without spreading it worse. With {@code surplusOnly}, only a server above its share gives one up for evenness.
     */
    public Optional<List<Integer>> rebalanceReplicas(
            List<Integer> replicas, Candidates candidates, IntPredicate hasRoom, boolean surplusOnly) {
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
            if (surplusOnly
                    && replicaCounts.get(node) <= candidates.replicasPerWeight() * diskWeights.applyAsDouble(node)) {
                continue;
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

    /** Prefers another replica as leader if that evens out the leader counts, in which the shard counts {@code extraWeight} further times. */
    public Optional<List<Integer>> rebalanceLeader(List<Integer> replicas, int extraWeight) {
        int leaderCount = leaderCounts.get((int) replicas.get(0));
        // A busy shard needs a gain in proportion to its weight, because its handover delays many operations.
        int requiredDifference = 1 + extraWeight + extraWeight / 4;
        return replaceLeader(
                replicas, extraWeight, server -> leaderCounts.get(server) + requiredDifference < leaderCount);
    }

    /** Prefers as leader the replica that leads the fewest shards, among those that pass {@code canLead}. */
    public Optional<List<Integer>> replaceLeader(List<Integer> replicas, int extraWeight, IntPredicate canLead) {
        return replicas.stream()
                .filter(canLead::test)
                .min(Comparator.comparingInt(id -> leaderCounts.get((int) id)))
                .map(successor -> {
                    List<Integer> reordered = new ArrayList<>(replicas);
                    Collections.swap(reordered, 0, reordered.indexOf(successor));
                    leaderCounts.addTo(replicas.get(0), -extraWeight);
                    leaderCounts.addTo(successor, extraWeight);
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
                candidates.stream().filter(server -> server != node).toList(),
                server -> 0);
    }

    private Optional<Integer> chooseServer(
            List<Integer> replicas, Collection<Integer> candidates, ToIntFunction<Integer> getTieBreaker) {
        return candidates.stream()
                .filter(server -> !replicas.contains(server))
                .min(Comparator.<Integer>comparingInt(server -> getSharingCost(replicas, server))
                        .thenComparingDouble(this::getAddedCost)
                        .thenComparingInt(getTieBreaker));
    }

    /**
     * Each scattered replica brings two new peers, until all servers are peers. Further replicas share the first ones' peers
     * again, because an event loop sends one message to each busy peer in each turn.
     */
    private boolean isScattered(int server, int serverCount, int unscatteredCount) {
        int scatteredCount = replicaCounts.get(server) - unscatteredCount;
        return scatteredCount >= 0 && scatteredCount < serverCount / 2;
    }

    private int countSharedShards(List<Integer> replicas, int server) {
        return replicas.stream()
                .mapToInt(replica -> sharedShardCounts.get(getPairKey(replica, server)))
                .sum();
    }

    private static long getPairKey(int server, int otherServer) {
        return ((long) server << Integer.SIZE) | otherServer;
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

    /** Returns whether a zone or host has at least two more of the {@code replicas} than another of the candidates'. */
    public boolean mayLackSpread(List<Integer> replicas, Candidates candidates) {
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
        for (int node : replicas) {
            replicaCounts.addTo(node, increment);
            replicas.forEach(peer -> sharedShardCounts.addTo(getPairKey(node, peer), increment));
        }
        leaderCounts.addTo(replicas.get(0), increment);
    }

    private static List<Integer> removeReplica(List<Integer> replicas, int node) {
        return replicas.stream().filter(replica -> replica != node).toList();
    }
}
