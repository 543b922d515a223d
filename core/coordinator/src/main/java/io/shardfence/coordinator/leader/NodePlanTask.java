package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodePlanReply;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ServerPlan;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plays a change of nodes through the rules of replica repair, a few shards in each step, and changes nothing. */
final class NodePlanTask implements QueryTask {
    private static final int SHARDS_PER_STEP = 32;
    private static final int MAX_BLOCKER_COUNT = 100;

    private final LeaderContext context;
    private final Topology before;
    private final Topology.Builder after;
    private final Outcome outcome;
    private final Set<Integer> leavingServers;
    private final Set<Integer> liveServers = new LinkedHashSet<>();
    private final ReplicaPlanner planner;
    private boolean isReplacing = true;
    private boolean hasChanged;
    private int nextShard;

    NodePlanTask(LeaderContext context, ShardLoads loads, ChangeNodeCommand change) {
        this.context = context;
        before = context.state().getTopology();
        after = before.toBuilder();
        outcome = context.state().membership.planNodeChange(change, after);
        leavingServers = after.getNodesList().stream()
                .filter(NodeInfo::getLeaving)
                .map(NodeInfo::getId)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        Membership.getMembers(after.build(), NodeRole.NODE_ROLE_SERVER).stream()
                .filter(server ->
                        server == outcome.getNodeId() || context.liveness().isAlive(server))
                .forEach(liveServers::add);
        planner = new ReplicaPlanner(context, after.build(), loads.createDiskSpace(), liveServers);
    }

    /** The first pass over the shards replaces the leaving servers, and further ones even out until nothing changes. */
    @Override
    public AdminReply.@Nullable Builder runStep() {
        if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            return AdminReply.newBuilder().setError(outcome);
        }
        for (int count = 0; count < SHARDS_PER_STEP && nextShard < after.getShardsCount(); count++) {
            planShard(after.getShards(nextShard++));
        }
        if (nextShard < after.getShardsCount()) {
            return null;
        }
        if (!isReplacing && !hasChanged) {
            return AdminReply.newBuilder().setNodePlan(describePlan());
        }
        isReplacing = false;
        hasChanged = false;
        nextShard = 0;
        return null;
    }

    private void planShard(ShardInfo shard) {
        if (shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING
                && (isReplacing || liveServers.containsAll(shard.getTargetReplicasList()))) {
            (isReplacing ? planner.replaceLostReplica(shard, leavingServers) : planner.rebalanceReplicas(shard))
                    .ifPresent(targets -> {
                        after.setShards(
                                shard.getId(),
                                shard.toBuilder().clearTargetReplicas().addAllTargetReplicas(targets));
                        hasChanged = true;
                    });
        }
    }

    private NodePlanReply describePlan() {
        NodePlanReply.Builder reply = NodePlanReply.newBuilder();
        Map<Integer, ServerPlan.Builder> servers = new LinkedHashMap<>();
        after.getNodesList()
                .forEach(node ->
                        servers.put(node.getId(), ServerPlan.newBuilder().setName(node.getName())));
        Set<Integer> changedServers = new LinkedHashSet<>();
        for (ShardInfo shard : before.getShardsList()) {
            long byteCount = context.reports().getReport(shard.getId()).getByteCount();
            List<Integer> targets = after.getShards(shard.getId()).getTargetReplicasList();
            for (int node : shard.getTargetReplicasList()) {
                ServerPlan.Builder server = Objects.requireNonNull(servers.get(node));
                server.setReplicaCount(server.getReplicaCount() + 1).setRowBytes(server.getRowBytes() + byteCount);
                if (!targets.contains(node)) {
                    changedServers.add(node);
                }
            }
            for (int node : targets) {
                ServerPlan.Builder server = Objects.requireNonNull(servers.get(node));
                server.setPlannedReplicaCount(server.getPlannedReplicaCount() + 1)
                        .setPlannedRowBytes(server.getPlannedRowBytes() + byteCount);
                if (!shard.getTargetReplicasList().contains(node)) {
                    changedServers.add(node);
                    reply.setReplicaMoveCount(reply.getReplicaMoveCount() + 1)
                            .setEstimatedBytes(reply.getEstimatedBytes() + byteCount);
                }
            }
        }
        servers.keySet().retainAll(changedServers);
        servers.values().forEach(reply::addServers);
        planner.getBlockers().stream().distinct().limit(MAX_BLOCKER_COUNT).forEach(reply::addBlockers);
        return reply.build();
    }
}
