package io.shardfence.protocol;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses servers for replicas. It spreads a shard over zones first and hosts second, and then evens out the replicas
 * and preferred leaders per server. A placement is a list of node ids whose first is the preferred leader. Every
 * placement returned is counted, so successive calls build on each other.
 */
public final class ReplicaPlacement {
    /** Exceeds any count of replicas on one host, so that sharing a zone always costs more. */
    private static final int SHARED_ZONE_COST = 1 << 10;

    private final Map<Integer, NodeInfo> nodes = new LinkedHashMap<>();
    private final Int2IntLinkedOpenHashMap replicaCounts = new Int2IntLinkedOpenHashMap();
    private final Int2IntLinkedOpenHashMap leaderCounts = new Int2IntLinkedOpenHashMap();

    /** The servers that may receive replicas, with the totals that let most shards be ruled out in constant time. */
    public record Candidates(List<Integer> servers, long zoneCount, int minReplicaCount) {}

    /** {@code nodes} must include every node that the shards' target replicas or later arguments name. */
    public ReplicaPlacement(List<NodeInfo> nodes, List<ShardInfo> shards) {
        nodes.forEach(node -> this.nodes.put(node.getId(), node));
        shards.forEach(shard -> countPlacement(shard.getTargetReplicasList(), 1));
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

    /** Moves the replica on {@code node} to the best of the {@code candidates}, if one does not host the shard yet. */
    public Optional<List<Integer>> replaceReplica(List<Integer> replicas, int node, Collection<Integer> candidates) {
        return chooseReplacement(replicas, node, candidates).map(server -> substituteReplica(replicas, node, server));
    }

    public Candidates selectCandidates(Collection<Integer> servers) {
        return new Candidates(
                List.copyOf(servers),
                countZones(servers),
                servers.stream()
                        .mapToInt(id -> replicaCounts.get((int) id))
                        .min()
                        .orElse(0));
    }

    /**
     * Moves one replica if that spreads the shard over more zones, or evens out the replica counts without reducing its
     * spread over zones and hosts.
     */
    public Optional<List<Integer>> rebalanceReplicas(List<Integer> replicas, Candidates candidates) {
        boolean lacksZone = countZones(replicas) < Math.min(replicas.size(), candidates.zoneCount());
        List<Integer> busiestFirst = new ArrayList<>(replicas);
        busiestFirst.sort(Comparator.comparingInt(node -> -replicaCounts.get((int) node)));
        for (int node : busiestFirst) {
            int maxCount = lacksZone ? Integer.MAX_VALUE : replicaCounts.get(node) - 2;
            if (candidates.minReplicaCount() > maxCount) {
                break;
            }
            List<Integer> others = removeReplica(replicas, node);
            int maxCost = getSharingCost(others, node) - (lacksZone ? SHARED_ZONE_COST / 2 : 0);
            List<Integer> lessLoadedServers = candidates.servers().stream()
                    .filter(server -> replicaCounts.get((int) server) <= maxCount)
                    .toList();
            Optional<Integer> server = chooseReplacement(replicas, node, lessLoadedServers)
                    .filter(chosen -> getSharingCost(others, chosen) <= maxCost);
            if (server.isPresent()) {
                return Optional.of(substituteReplica(replicas, node, server.get()));
            }
        }
        return Optional.empty();
    }

    /** Prefers another replica as leader if that evens out the leader counts. */
    public Optional<List<Integer>> rebalanceLeader(List<Integer> replicas) {
        int leader = replicas.get(0);
        int successor = Collections.min(replicas, Comparator.comparingInt(id -> leaderCounts.get((int) id)));
        if (leaderCounts.get(leader) - leaderCounts.get(successor) < 2) {
            return Optional.empty();
        }
        List<Integer> reordered = new ArrayList<>(replicas);
        Collections.swap(reordered, 0, reordered.indexOf(successor));
        return Optional.of(recountReplicas(replicas, reordered));
    }

    private Optional<Integer> chooseReplacement(List<Integer> replicas, int node, Collection<Integer> candidates) {
        return chooseServer(
                removeReplica(replicas, node),
                candidates.stream().filter(server -> server != node).toList());
    }

    private Optional<Integer> chooseServer(List<Integer> replicas, Collection<Integer> candidates) {
        return candidates.stream()
                .filter(server -> !replicas.contains(server))
                .min(Comparator.<Integer>comparingInt(server -> getSharingCost(replicas, server))
                        .thenComparingInt(id -> replicaCounts.get((int) id)));
    }

    private int getSharingCost(List<Integer> replicas, int server) {
        NodeInfo candidate = getNode(server);
        int cost = 0;
        for (int replica : replicas) {
            NodeInfo node = getNode(replica);
            cost += node.getZone().equals(candidate.getZone()) ? SHARED_ZONE_COST : 0;
            cost += node.getHost().equals(candidate.getHost()) ? 1 : 0;
        }
        return cost;
    }

    private long countZones(Collection<Integer> servers) {
        return servers.stream()
                .map(server -> getNode(server).getZone())
                .distinct()
                .count();
    }

    private NodeInfo getNode(int id) {
        NodeInfo node = nodes.get(id);
        if (node == null) {
            throw new IllegalArgumentException("node id " + id + " is unknown");
        }
        return node;
    }

    /** The new server comes last, because it cannot lead until it has caught up. */
    private List<Integer> substituteReplica(List<Integer> replicas, int node, int server) {
        List<Integer> result = new ArrayList<>(removeReplica(replicas, node));
        result.add(server);
        return recountReplicas(replicas, result);
    }

    private List<Integer> recountReplicas(List<Integer> previous, List<Integer> next) {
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
