package io.shardfence.protocol;

import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyDelta;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Computes and applies the difference between two topologies. See journal/decisions/large-clusters.md. */
public final class TopologyDeltas {
    private TopologyDeltas() {}

    /** Returns nothing if {@code base} has no leadership id to identify it, or if no delta reproduces {@code next} exactly. */
    public static Optional<TopologyDelta> createDelta(Topology base, Topology next) {
        if (base.getLeadershipId() == 0) {
            return Optional.empty();
        }
        TopologyDelta.Builder delta = TopologyDelta.newBuilder()
                .setBaseVersion(base.getVersion())
                .setBaseLeadershipId(base.getLeadershipId())
                .setKeepsUserTable(next.hasUserTable() && next.getUserTable().equals(base.getUserTable()))
                .setKeepsRepositoryIds(next.getRepositoryIdsCount() > 0
                        && next.getRepositoryIdsMap().equals(base.getRepositoryIdsMap()))
                .setKeepsDiskSizes(next.getDiskSizesList().equals(base.getDiskSizesList()));
        Topology.Builder changes = next.toBuilder().clearNodes().clearShards();
        if (delta.getKeepsDiskSizes()) {
            changes.clearDiskSizes();
        }
        if (delta.getKeepsUserTable()) {
            changes.clearUserTable();
        }
        if (delta.getKeepsRepositoryIds()) {
            changes.clearRepositoryIds();
        }
        base.getJoinIdsMap().keySet().forEach(changes::removeJoinIds);
        Map<Integer, NodeInfo> baseNodes = indexNodes(base);
        for (NodeInfo node : next.getNodesList()) {
            if (!node.equals(baseNodes.remove(node.getId()))) {
                changes.addNodes(node);
            }
        }
        for (ShardInfo shard : next.getShardsList()) {
            if (shard.getId() >= base.getShardsCount() || !shard.equals(base.getShards(shard.getId()))) {
                changes.addShards(shard);
            }
        }
        return Optional.of(delta.addAllRemovedNodes(baseNodes.keySet())
                        .setChanges(changes)
                        .build())
                .filter(candidate -> applyDelta(base, candidate).equals(next));
    }

    /** Applies those of the consecutive {@code deltas} that follow {@code known}, and returns {@code known} if none does. */
    public static Topology applyDeltas(Topology known, List<TopologyDelta> deltas) {
        Topology topology = known;
        for (TopologyDelta delta : deltas) {
            if (isBasedOn(delta, topology.getVersion(), topology.getLeadershipId())) {
                topology = applyDelta(topology, delta);
            }
        }
        return topology;
    }

    /** A version alone repeats after a rollback of the coordinators. */
    public static boolean isBasedOn(TopologyDelta delta, long version, long leadershipId) {
        return delta.getBaseVersion() == version && delta.getBaseLeadershipId() == leadershipId;
    }

    /** Returns whether {@code heartbeat} has a whole topology or deltas. */
    public static boolean carriesTopology(CoordinatorHeartbeat heartbeat) {
        return heartbeat.hasTopology() || heartbeat.hasTopologyDeltas();
    }

    /** Returns {@code heartbeat} with the whole topology that its deltas make of {@code known}, if it has deltas. */
    public static CoordinatorHeartbeat expandDeltas(CoordinatorHeartbeat heartbeat, Topology known) {
        return heartbeat.hasTopologyDeltas()
                ? heartbeat.toBuilder()
                        .setTopology(
                                applyDeltas(known, heartbeat.getTopologyDeltas().getDeltasList()))
                        .build()
                : heartbeat;
    }

    private static Topology applyDelta(Topology base, TopologyDelta delta) {
        Topology changes = delta.getChanges();
        Map<Integer, NodeInfo> nodes = indexNodes(base);
        delta.getRemovedNodesList().forEach(nodes::remove);
        nodes.putAll(indexNodes(changes));
        Topology.Builder next = changes.toBuilder()
                .clearNodes()
                .addAllNodes(nodes.values())
                .clearShards()
                .addAllShards(base.getShardsList())
                .clearJoinIds()
                .putAllJoinIds(base.getJoinIdsMap())
                .putAllJoinIds(changes.getJoinIdsMap());
        for (ShardInfo shard : changes.getShardsList()) {
            if (shard.getId() < next.getShardsCount()) {
                next.setShards(shard.getId(), shard);
            } else {
                next.addShards(shard);
            }
        }
        if (delta.getKeepsDiskSizes()) {
            next.addAllDiskSizes(base.getDiskSizesList());
        }
        if (delta.getKeepsUserTable()) {
            next.setUserTable(base.getUserTable());
        }
        if (delta.getKeepsRepositoryIds()) {
            next.putAllRepositoryIds(base.getRepositoryIdsMap());
        }
        return next.build();
    }

    private static Map<Integer, NodeInfo> indexNodes(Topology topology) {
        Map<Integer, NodeInfo> nodes = new LinkedHashMap<>();
        topology.getNodesList().forEach(node -> nodes.put(node.getId(), node));
        return nodes;
    }
}
