package io.shardfence.coordinator.leader;

import io.shardfence.protocol.Topologies;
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
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plays a change of nodes through the rules of replica repair, a few shards in each step, and changes nothing. */
final class NodePlanTask implements QueryTask {

    private static final int MAX_BLOCKER_COUNT = 100;

    private final LeaderContext context;
    private final Topology before;
    private final Topology.Builder after;
    private final Outcome outcome;
    private final ServerStates states;
    private final boolean isForced;
    private final ReplicaPlanner planner;
    private boolean isReplacing = true;
    private boolean surplusOnly = true;
    private boolean hasChanged;
    private int nextShard;

    NodePlanTask(LeaderContext context, ShardLoads loads, NodeRemovals removals, ChangeNodeCommand change) {
        this.context = context;
        before = context.state().getTopology();
        after = before.toBuilder();
        isForced = change.getForce();
        outcome = context.state().nodes.planChange(change, removals.assessChange(change), after);
        states = ServerStates.classifyServers(context, after.build());
        // The plan shows the end of every removal, also of a paused one, and assumes that a new server starts.
        after.getNodesList().stream()
                .filter(NodeInfo::getLeaving)
                .forEach(node -> states.leaving().add(node.getId()));
        if (outcome.hasNodeId() && change.getNode().getRole() == NodeRole.NODE_ROLE_SERVER) {
            states.available().add(outcome.getNodeId());
        }
        planner = new ReplicaPlanner(context, after.build(), loads.createDiskSpace(), states, Integer.MAX_VALUE);
    }

    /** The first pass over the shards replaces the leaving servers, and further ones even out until nothing changes. */
    @Override
    public AdminReply.@Nullable Builder runStep() {
        if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            return AdminReply.newBuilder().setError(outcome);
        }
        long maxWorkCount = planner.getWorkCount() + ReplicaPlan.WORK_PER_STEP;
        while (planner.getWorkCount() < maxWorkCount && nextShard < after.getShardsCount()) {
            planShard(after.getShards(nextShard++));
        }
        if (nextShard < after.getShardsCount()) {
            return null;
        }
        if (!isReplacing && !hasChanged) {
            if (!surplusOnly) {
                return AdminReply.newBuilder().setNodePlan(describePlan());
            }
            surplusOnly = false;
        }
        isReplacing = false;
        hasChanged = false;
        nextShard = 0;
        return null;
    }

    private void planShard(ShardInfo shard) {
        Optional<ShardInfo> changed = Optional.empty();
        if (isReplacing && shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING) {
            changed = planner.replaceReplica(shard, server -> isForced);
        } else if (planner.canRebalance(shard)) {
            changed = planner.rebalanceReplicas(before.getShards(shard.getId()), shard, surplusOnly);
        }
        changed.ifPresent(planned -> after.setShards(shard.getId(), planned));
        hasChanged |= changed.isPresent();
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
            List<Integer> targets = Topologies.getPlannedReplicas(after.getShards(shard.getId()));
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
        planner.getBlockers().stream().limit(MAX_BLOCKER_COUNT).forEach(reply::addBlockers);
        return reply.build();
    }
}
