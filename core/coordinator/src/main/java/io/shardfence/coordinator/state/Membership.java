package io.shardfence.coordinator.state;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.NodeAddresses;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.ReplicaPlacement;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.LegacyPlacement;
import io.shardfence.protocol.wire.NodeAddress;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.UpdateTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes, the shards and the placement of their replicas. */
public final class Membership {

    private final List<Long> placementVersions;
    private final Int2ObjectLinkedOpenHashMap<NodeInfo> nodesById = new Int2ObjectLinkedOpenHashMap<>();
    private final RecentTopologies recentTopologies = new RecentTopologies();
    private Topology topology;
    private IntList activeShards = IntList.of();
    private IntList loadSharingShards = IntList.of();
    private List<ShardInfo> transitionalShards = List.of();
    private LegacyPlacement legacyPlacement = LegacyPlacement.getDefaultInstance();
    private long legacyPlacementVersion;
    private int lastNodeId;
    private long membershipVersion;

    Membership(CoordinatorCheckpoint checkpoint) {
        topology = checkpoint.getTopology();
        placementVersions = new ArrayList<>(checkpoint.getPlacementVersionsList());
        lastNodeId = checkpoint.getLastNodeId();
        membershipVersion = checkpoint.getMembershipVersion();
        indexTopology();
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint
                .setTopology(topology)
                .addAllPlacementVersions(placementVersions)
                .setMembershipVersion(membershipVersion)
                .setLastNodeId(lastNodeId);
    }

    public Topology getTopology() {
        return topology;
    }

    public RecentTopologies getRecentTopologies() {
        return recentTopologies;
    }

    /** Returns whether {@code id} is or was that of a node. Ids ascend, and are never reused. */
    public boolean wasAssigned(int id) {
        return id <= lastNodeId;
    }

    /** Every heartbeat asks, and a topology of data directory 5 or earlier must be hashed for it, so the result is cached. */
    public boolean isLostPlacement(LegacyPlacement placement) {
        if (legacyPlacementVersion != topology.getVersion()) {
            legacyPlacementVersion = topology.getVersion();
            legacyPlacement = Topologies.getLegacyPlacement(topology);
        }
        return Topologies.isLostPlacement(placement, legacyPlacement);
    }

    public ShardStatus getStatus(int shard) {
        return topology.getShards(shard).getStatus();
    }

    public IntList getActiveShards() {
        return activeShards;
    }

    /** Returns the shards that are active or forming. */
    public IntList getLoadSharingShards() {
        return loadSharingShards;
    }

    /** Returns the shards that are forming, or have a planned or begun change of replicas. Periodic work visits only these. */
    public List<ShardInfo> getTransitionalShards() {
        return transitionalShards;
    }

    /** Returns the topology version at which the set of the shard's target replicas last changed, or its change was paused. */
    public long getPlacementVersion(int shard) {
        return placementVersions.get(shard);
    }

    /** See {@code StatusReply.membership_version}. */
    public long getMembershipVersion() {
        return membershipVersion;
    }

    public @Nullable NodeInfo findNode(int id) {
        return nodesById.get(id);
    }

    /** {@code id} must be that of a present node. */
    public NodeInfo getNode(int id) {
        return Objects.requireNonNull(nodesById.get(id));
    }

    public @Nullable NodeInfo findNode(String name) {
        return topology.getNodesList().stream()
                .filter(node -> node.getName().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns the ids of the nodes of {@code role} that are not leaving. */
    public static List<Integer> getMembers(Topology topology, NodeRole role) {
        return topology.getNodesList().stream()
                .filter(node -> node.getRole() == role && !node.getLeaving())
                .map(NodeInfo::getId)
                .toList();
    }

    public static String getNodeName(Topology topology, int id) {
        return topology.getNodesList().stream()
                .filter(node -> node.getId() == id)
                .map(NodeInfo::getName)
                .findFirst()
                .orElse("node " + id);
    }

    void setStatus(int shard, ShardStatus status) {
        publishTopology(topology.toBuilder()
                .setShards(shard, topology.getShards(shard).toBuilder().setStatus(status)));
    }

    void splitChunks() {
        Topology.Builder next = topology.toBuilder();
        Topologies.splitChunks(next);
        publishTopology(next);
    }

    boolean updateTopology(UpdateTopology update) {
        if (update.getExpectedVersion() != topology.getVersion()) {
            return false;
        }
        Topology.Builder next = topology.toBuilder().clearNodes();
        topology.getNodesList().stream()
                .filter(node -> !update.getRemovedNodesList().contains(node.getId()))
                .forEach(next::addNodes);
        for (NodeAddress address : update.getNodeAddressesList()) {
            next.getNodesBuilderList().stream()
                    .filter(node -> node.getId() == address.getNode())
                    .forEach(node -> NodeAddresses.applyAddress(node, address));
        }
        next.clearUnstartedCoordinators();
        topology.getUnstartedCoordinatorsList().stream()
                .filter(node -> !update.getStartedCoordinatorsList().contains(node)
                        && !update.getRemovedNodesList().contains(node))
                .forEach(next::addUnstartedCoordinators);
        if (update.getDiskSizesCount() > 0) {
            next.clearDiskSizes().addAllDiskSizes(update.getDiskSizesList());
        }
        for (ShardInfo shard : update.getShardsList()) {
            ShardInfo previous = topology.getShards(shard.getId());
            if (!shard.getTargetReplicasList().containsAll(previous.getTargetReplicasList())
                    || (shard.getChangePaused() && !previous.getChangePaused())) {
                placementVersions.set(shard.getId(), topology.getVersion() + 1);
            }
            boolean replacesFounder =
                    shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING && Topologies.isChangingReplicas(shard);
            next.setShards(
                    shard.getId(),
                    replacesFounder ? shard.toBuilder().setReplacedFounder(true).build() : shard);
        }
        publishTopology(next, update.getLostVersion());
        return true;
    }

    Outcome addShards(int count, List<Integer> silentServers, boolean sharesCopysets) {
        int firstShard = topology.getShardsCount();
        if (firstShard + count > Limits.MAX_SHARD_COUNT) {
            return Outcomes.createRejected("the cluster would have " + (firstShard + count)
                    + " shards, and the limit is " + Limits.MAX_SHARD_COUNT);
        }
        ReplicaPlacement placement = new ReplicaPlacement(topology);
        List<Integer> servers = new ArrayList<>(getMembers(topology, NodeRole.NODE_ROLE_SERVER));
        servers.removeAll(silentServers);
        int replicaCount = getReplicaCount();
        if (servers.size() < replicaCount) {
            return Outcomes.createRetryable("a new shard needs " + replicaCount
                    + " live servers outside maintenance, but there are " + servers.size());
        }
        Topology.Builder next = topology.toBuilder();
        Outcome.Builder outcome = Outcomes.createOk();
        for (List<Integer> replicas : placement.placeAddedShards(count, replicaCount, servers, sharesCopysets)) {
            int shard = next.getShardsCount();
            next.addShards(Topologies.createFormingShard(shard, replicas));
            outcome.addShards(shard);
        }
        publishTopology(next);
        return outcome.build();
    }

    void updateNode(NodeInfo.Builder node) {
        publishTopology(topology.toBuilder().setNodes(topology.getNodesList().indexOf(findNode(node.getId())), node));
    }

    /** Applies {@code change} to {@code next}, which must hold the present topology, and changes nothing else. */
    Outcome planNodeChange(ChangeNodeCommand change, Topology.Builder next) {
        Outcome.Builder outcome = Outcomes.createOk();
        for (String name : NodeChanges.listRemovedNames(change)) {
            Outcome refusal = NodeChanges.markLeaving(next, change, name);
            if (refusal != null) {
                return refusal;
            }
        }
        int nodeId = lastNodeId;
        for (NodeInfo node : NodeChanges.listAddedNodes(change)) {
            if (change.getMoreNodesCount() > 0 && node.getRole() != NodeRole.NODE_ROLE_SERVER) {
                return Outcomes.createRejected("node " + node.getName() + " is a coordinator; add it by itself");
            }
            Outcome refusal = NodeChanges.findConflict(next.getNodesList(), node);
            if (refusal != null) {
                return refusal;
            }
            next.addNodes(node.toBuilder().setId(++nodeId).setLeaving(false).clearMaintenanceEndTimeUs());
            outcome.setNodeId(lastNodeId + 1);
            if (node.getRole() == NodeRole.NODE_ROLE_COORDINATOR
                    && Topologies.listStartedCoordinators(topology).size() == 1
                    && Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9) {
                next.addUnstartedCoordinators(nodeId);
            }
        }
        Outcome refusal = NodeChanges.checkNodeCounts(next.build(), getReplicaCount());
        return refusal != null ? refusal : outcome.build();
    }

    public int getReplicaCount() {
        return topology.getShardsList().stream()
                .mapToInt(ShardInfo::getTargetReplicasCount)
                .max()
                .orElseThrow();
    }

    /** Completes the version that the present action has published. */
    void setLeadershipId(long leadershipId, Topology previous) {
        Topology.Builder next = topology.toBuilder().setLeadershipId(leadershipId);
        if (topology.getVersion() == 1) {
            // Data directories 6 and 7 logged no id, and took that of the first leadership.
            next.setHistoryId(topology.getHistoryId() == 0 ? leadershipId : topology.getHistoryId());
        } else if (leadershipId != 0 && previous.getLeadershipId() == 0) {
            next.setLegacyPlacement(Topologies.getLegacyPlacement(previous));
        }
        topology = next.build();
    }

    /** As {@link #setLeadershipId}. */
    void setPlacementDecision(Decision decision) {
        topology = topology.toBuilder().setPlacementDecision(decision).build();
    }

    void publishTopology(Topology.Builder next) {
        publishTopology(next, 0);
    }

    private void publishTopology(Topology.Builder next, long lostVersion) {
        Topology previous = topology;
        topology = next.setVersion(Math.max(topology.getVersion(), lostVersion) + 1)
                .build();
        indexTopology();
        if (!hasSameMembers(previous, topology)) {
            membershipVersion = topology.getVersion();
        }
    }

    private static boolean hasSameMembers(Topology first, Topology second) {
        return first.getShardsCount() == second.getShardsCount()
                && first.getNodesCount() == second.getNodesCount()
                && IntStream.range(0, first.getNodesCount())
                        .allMatch(index -> hasSameMembership(first.getNodes(index), second.getNodes(index)))
                && IntStream.range(0, first.getShardsCount())
                        .allMatch(shard -> hasSameMembers(first.getShards(shard), second.getShards(shard)));
    }

    /** A leaving server is a member until its replicas have moved, but a leaving coordinator's group changes at once. */
    private static boolean hasSameMembership(NodeInfo first, NodeInfo second) {
        return first.getId() == second.getId()
                && (first.getRole() == NodeRole.NODE_ROLE_SERVER || first.getLeaving() == second.getLeaving());
    }

    private static boolean hasSameMembers(ShardInfo first, ShardInfo second) {
        return first.getChangePaused() == second.getChangePaused()
                && first.getReplicasCount() == second.getReplicasCount()
                && first.getReplicasList().containsAll(second.getReplicasList())
                && first.getTargetReplicasList().containsAll(second.getTargetReplicasList());
    }

    private void indexTopology() {
        nodesById.clear();
        for (NodeInfo node : topology.getNodesList()) {
            nodesById.put(node.getId(), node);
            lastNodeId = Math.max(lastNodeId, node.getId());
        }
        while (placementVersions.size() < topology.getShardsCount()) {
            placementVersions.add(topology.getVersion());
        }
        IntList active = new IntArrayList();
        IntList loadSharing = new IntArrayList();
        List<ShardInfo> transitional = new ArrayList<>();
        for (ShardInfo shard : topology.getShardsList()) {
            boolean isActive = shard.getStatus() == ShardStatus.SHARD_STATUS_ACTIVE;
            if (isActive) {
                active.add(shard.getId());
            }
            if (isActive || shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING) {
                loadSharing.add(shard.getId());
            }
            if (isTransitional(shard)) {
                transitional.add(shard);
            }
        }
        activeShards = IntLists.unmodifiable(active);
        loadSharingShards = IntLists.unmodifiable(loadSharing);
        transitionalShards = List.copyOf(transitional);
    }

    /** Returns whether {@code shard} is among {@link #getTransitionalShards}. */
    public static boolean isTransitional(ShardInfo shard) {
        return shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING
                || Topologies.isChangingReplicas(shard)
                || shard.hasPlannedMove()
                || shard.getRebalancing()
                || shard.getChangePaused()
                || shard.getCancelsChange();
    }
}
