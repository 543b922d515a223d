package io.shardfence.shard.node;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.WitnessRanking;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Ranks the servers that may be a shard's commit witnesses. Its leader takes the first two that reply. */
final class WitnessCandidates implements WitnessRanking {
    /** Five replicas recover beside a dead one without witnesses, and fewer than three tolerate no wrong disk. */
    private static final int REPLICA_COUNT = 3;

    private static final int MAX_CANDIDATE_COUNT = 8;

    private final Topology topology;
    private final Map<Placement, List<Integer>> candidatesByPlacement = new LinkedHashMap<>();

    private record Placement(int shard, List<Integer> replicas) {}

    /** Every server ranks all others for each shard that it leads, after each change of the topology, so the counts are kept. */
    private static final class RankedServer implements Comparable<RankedServer> {
        final NodeInfo node;
        final long hash;
        int zoneMemberCount;
        int hostMemberCount;

        RankedServer(NodeInfo node, long seed) {
            this.node = node;
            hash = HashCommon.murmurHash3(seed + node.getId());
        }

        void countMember(NodeInfo member) {
            zoneMemberCount += member.getZone().equals(node.getZone()) ? 1 : 0;
            hostMemberCount += member.getHost().equals(node.getHost()) ? 1 : 0;
        }

        @Override
        public int compareTo(RankedServer other) {
            int order = Boolean.compare(node.hasMaintenanceEndTimeUs(), other.node.hasMaintenanceEndTimeUs());
            order = order != 0 ? order : Integer.compare(zoneMemberCount, other.zoneMemberCount);
            order = order != 0 ? order : Integer.compare(hostMemberCount, other.hostMemberCount);
            return order != 0 ? order : Long.compare(hash, other.hash);
        }
    }

    WitnessCandidates(Topology topology) {
        this.topology = topology;
    }

    @Override
    public List<Integer> getCandidates(int shard) {
        return shard < topology.getShardsCount()
                ? getTemporaryCandidates(shard, topology.getShards(shard).getReplicasList())
                : List.of();
    }

    @Override
    public List<Integer> getTemporaryCandidates(int shard, List<Integer> voters) {
        return shard < topology.getShardsCount()
                ? candidatesByPlacement.computeIfAbsent(
                        new Placement(shard, voters), unused -> rankCandidates(topology.getShards(shard), voters))
                : List.of();
    }

    private List<Integer> rankCandidates(ShardInfo shard, List<Integer> replicaIds) {
        if (shard.getTargetReplicasCount() != REPLICA_COUNT) {
            return List.of();
        }
        List<NodeInfo> replicas = topology.getNodesList().stream()
                .filter(node -> replicaIds.contains(node.getId()))
                .toList();
        // The shards of the same three servers get the same witnesses, so that their messages and syncs share batches.
        long seed = shard.getTargetReplicasList().stream()
                .mapToLong(node -> HashCommon.murmurHash3((long) node))
                .sum();
        List<RankedServer> servers = new ArrayList<>();
        for (NodeInfo node : topology.getNodesList()) {
            if (node.getRole() == NodeRole.NODE_ROLE_SERVER
                    && !node.getLeaving()
                    && !replicaIds.contains(node.getId())) {
                RankedServer server = new RankedServer(node, seed);
                replicas.forEach(server::countMember);
                servers.add(server);
            }
        }
        List<Integer> candidates = new ArrayList<>();
        while (!servers.isEmpty() && candidates.size() < MAX_CANDIDATE_COUNT) {
            NodeInfo best = Collections.min(servers).node;
            candidates.add(best.getId());
            boolean excludesZone = isCriticalForTwoWitnesses(replicas, best, NodeInfo::getZone);
            boolean excludesHost = isCriticalForTwoWitnesses(replicas, best, NodeInfo::getHost);
            servers.removeIf(server -> server.node.getId() == best.getId()
                    || (excludesZone && server.node.getZone().equals(best.getZone()))
                    || (excludesHost && server.node.getHost().equals(best.getHost())));
            servers.forEach(server -> server.countMember(best));
        }
        return List.copyOf(candidates);
    }

    /**
     * A shard stops without one replica and both witnesses, so they must not share a domain whose loss it survives otherwise. During
     * a move {@code replicas} has old and new members, any three of which may be the voters, so those outside the domain are counted.
     */
    private static boolean isCriticalForTwoWitnesses(
            List<NodeInfo> replicas, NodeInfo witness, Function<NodeInfo, String> getDomain) {
        long insideCount = countInDomain(replicas, witness, getDomain);
        return insideCount > 0 && replicas.size() - insideCount >= Groups.getQuorumSize(REPLICA_COUNT);
    }

    private static long countInDomain(List<NodeInfo> nodes, NodeInfo node, Function<NodeInfo, String> getDomain) {
        return nodes.stream()
                .filter(other -> getDomain.apply(other).equals(getDomain.apply(node)))
                .count();
    }
}
