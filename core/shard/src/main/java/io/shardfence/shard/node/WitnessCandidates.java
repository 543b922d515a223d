package io.shardfence.shard.node;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Ranks the servers that may be a shard's commit witnesses. Its leader takes the first two that reply. */
final class WitnessCandidates {
    /** Five replicas recover beside a dead one without witnesses, and fewer than three tolerate no wrong disk. */
    private static final int REPLICA_COUNT = 3;

    private static final int MAX_CANDIDATE_COUNT = 8;

    private final Topology topology;
    private final Map<Integer, List<Integer>> candidatesByShard = new TreeMap<>();

    WitnessCandidates(Topology topology) {
        this.topology = topology;
    }

    List<Integer> getCandidates(int shard) {
        return shard < topology.getShardsCount()
                ? candidatesByShard.computeIfAbsent(shard, id -> rankCandidates(topology.getShards(id)))
                : List.of();
    }

    private List<Integer> rankCandidates(ShardInfo shard) {
        if (shard.getTargetReplicasCount() != REPLICA_COUNT) {
            return List.of();
        }
        List<NodeInfo> replicas = topology.getNodesList().stream()
                .filter(node -> shard.getReplicasList().contains(node.getId()))
                .toList();
        List<NodeInfo> servers = new ArrayList<>(topology.getNodesList());
        servers.removeIf(node -> node.getRole() != NodeRole.NODE_ROLE_SERVER
                || node.getLeaving()
                || shard.getReplicasList().contains(node.getId()));
        // The shards of the same three servers get the same witnesses, so that their messages and syncs share batches.
        long seed = shard.getTargetReplicasList().stream()
                .mapToLong(node -> HashCommon.murmurHash3((long) node))
                .sum();
        List<NodeInfo> members = new ArrayList<>(replicas);
        List<Integer> candidates = new ArrayList<>();
        while (!servers.isEmpty() && candidates.size() < MAX_CANDIDATE_COUNT) {
            NodeInfo best = servers.stream()
                    .min(Comparator.comparing(NodeInfo::hasMaintenanceEndTimeUs)
                            .thenComparingLong(node -> countInDomain(members, node, NodeInfo::getZone))
                            .thenComparingLong(node -> countInDomain(members, node, NodeInfo::getHost))
                            .thenComparingLong(node -> HashCommon.murmurHash3(seed + node.getId())))
                    .orElseThrow();
            candidates.add(best.getId());
            members.add(best);
            servers.removeIf(node -> node.getId() == best.getId()
                    || createsCriticalDomain(replicas, best, node, NodeInfo::getZone)
                    || createsCriticalDomain(replicas, best, node, NodeInfo::getHost));
        }
        return List.copyOf(candidates);
    }

    /**
     * A shard stops without one replica and both witnesses, so they must not share a domain whose loss it survives otherwise. During
     * a move {@code replicas} has old and new members, any three of which may be the voters, so those outside the domain are counted.
     */
    private static boolean createsCriticalDomain(
            List<NodeInfo> replicas, NodeInfo first, NodeInfo second, Function<NodeInfo, String> getDomain) {
        if (!getDomain.apply(first).equals(getDomain.apply(second))) {
            return false;
        }
        long insideCount = countInDomain(replicas, first, getDomain);
        return insideCount > 0 && replicas.size() - insideCount >= Groups.getQuorumSize(REPLICA_COUNT);
    }

    private static long countInDomain(List<NodeInfo> nodes, NodeInfo node, Function<NodeInfo, String> getDomain) {
        return nodes.stream()
                .filter(other -> getDomain.apply(other).equals(getDomain.apply(node)))
                .count();
    }
}
