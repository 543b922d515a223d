package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that a plan of replicas reads. It shares no mutable state with the leader, so the plan is computed on another thread.
 *
 * @param space belongs to the plan, which reserves room in it
 * @param forcedServers may leave even if that puts a shard's majority in one zone or host
 * @param successorsByServer has the server that {@code node replace} has added for a leaving one
 * @param receivingServers has a server once for each new replica that counts against its limit of concurrent rebuilds
 */
record PlacementSnapshot(
        Topology topology,
        ServerStates servers,
        DiskSpace space,
        Set<Integer> forcedServers,
        Map<Integer, Integer> successorsByServer,
        List<Integer> receivingServers,
        long totalRowBytes) {
    static PlacementSnapshot takeSnapshot(
            LeaderContext context,
            Topology topology,
            ServerStates servers,
            DiskSpace space,
            Predicate<NodeInfo> isForced) {
        Map<Integer, Integer> successorsByServer = new TreeMap<>();
        topology.getNodesList().stream()
                .filter(NodeInfo::getLeaving)
                .forEach(node -> context.state().jobs.listRemovals(node.getName()).stream()
                        .filter(job -> job.getSuccessorNode() != 0)
                        .forEach(job -> successorsByServer.put(node.getId(), job.getSuccessorNode())));
        return new PlacementSnapshot(
                topology,
                servers,
                space,
                topology.getNodesList().stream()
                        .filter(NodeInfo::getLeaving)
                        .filter(isForced)
                        .map(NodeInfo::getId)
                        .collect(Collectors.toCollection(TreeSet::new)),
                successorsByServer,
                topology.getShardsList().stream()
                        .filter(shard -> Topologies.isChangingReplicas(shard)
                                && context.reports().getLeaderNode(shard.getId()) != 0
                                && !shard.getChangePaused())
                        .flatMap(shard -> listReceivingServers(context, shard, servers))
                        .toList(),
                context.reports().getTotalByteCount(topology.getShardsCount()));
    }

    /** A change with a lost or dead target may never end, so its new replicas count only until they are usable. */
    private static Stream<Integer> listReceivingServers(LeaderContext context, ShardInfo shard, ServerStates servers) {
        boolean hasAbsentTarget = shard.getTargetReplicasList().stream()
                .anyMatch(server ->
                        servers.lost().contains(server) || !context.liveness().isWorking(server));
        return shard.getReplicasList().stream()
                .skip(shard.getTargetReplicasCount())
                .filter(server -> !hasAbsentTarget
                        || context.liveness()
                                        .getMemberHealth(shard.getId(), server)
                                        .getState()
                                != ReplicaState.REPLICA_STATE_USABLE);
    }
}
