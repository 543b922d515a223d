package io.shardfence.coordinator.recovery;

import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.BeginRecovery;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Derives the first topology of the child history: the servers and shards of the survey, and the coordinators that recover. */
final class RecoveredTopology {
    /** Silent servers, shard logs and routers may know later versions than any that answers. */
    static final long VERSION_GAP = 1_000_000;

    private RecoveredTopology() {}

    /** {@code own} is the topology of the coordinators' state, or else of the cluster file. */
    static Progress<BeginRecovery.Builder> planRecovery(
            Survey.Result survey, ClusterSpec clusterFile, Topology own, RandomGenerator random) {
        List<NodeInfo> coordinators =
                listNodes(own, NodeRole.NODE_ROLE_COORDINATOR).toList();
        // No job outlives the recovery, and a lost abort may have ended a removal or a drain.
        List<NodeInfo> servers = listNodes(survey.topology(), NodeRole.NODE_ROLE_SERVER)
                .map(server -> server.toBuilder().clearLeaving().build())
                .toList();
        for (NodeInfo coordinator : coordinators) {
            for (NodeInfo server : servers) {
                if (server.getId() == coordinator.getId() || server.getName().equals(coordinator.getName())) {
                    return new Progress.Refused<>("coordinator " + coordinator.getName() + " (id " + coordinator.getId()
                            + ") has the name or id of server " + server.getName() + " (id " + server.getId()
                            + "); correct the cluster file, and empty the coordinators");
                }
            }
        }
        Topology.Builder topology = survey.topology().toBuilder();
        while (topology.getChunkCount() < survey.chunkCount()) {
            Topologies.splitChunks(topology);
        }
        topology.getShardsBuilderList().stream()
                .filter(shard -> shard.getStatus() == ShardStatus.SHARD_STATUS_DRAINING)
                .forEach(shard -> shard.setStatus(ShardStatus.SHARD_STATUS_ACTIVE));
        ClusterHistory child = ClusterHistory.newBuilder()
                .setId(Histories.drawId(random))
                .setParentId(survey.historyId())
                .build();
        topology.setVersion(Math.max(topology.getVersion(), own.getVersion()) + VERSION_GAP)
                .setHistoryId(child.getId())
                .setHistoryNumber(Math.max(survey.historyNumber(), own.getHistoryNumber()) + 1)
                .setClusterVersion(Math.max(survey.clusterVersion(), own.getClusterVersion()))
                .setLeadershipId(child.getId())
                .clearLegacyPlacement()
                .clearUnstartedCoordinators()
                .clearNodes()
                .addAllNodes(Stream.concat(coordinators.stream(), servers.stream())
                        .sorted(Comparator.comparingInt(NodeInfo::getId))
                        .toList());
        // A lost founder that was removed is named only in lost_nodes, and a new node with its id would be refused.
        int lastNodeId = Stream.concat(
                        Stream.of(survey.topology(), clusterFile.getTopology()).map(Topologies::getMaxNodeId),
                        survey.topology().getLostNodesList().stream())
                .reduce(0, Math::max);
        return new Progress.Done<>(BeginRecovery.newBuilder()
                .setHistory(child)
                .setSpec(clusterFile.toBuilder().setTopology(topology))
                .setLastNodeId(lastNodeId));
    }

    private static Stream<NodeInfo> listNodes(Topology topology, NodeRole role) {
        return topology.getNodesList().stream().filter(node -> node.getRole() == role);
    }
}
