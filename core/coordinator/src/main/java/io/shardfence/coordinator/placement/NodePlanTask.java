package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.move.ShardLoads;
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
import io.shardfence.protocol.wire.Topology;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plays a change of nodes through the rules of replica repair, on a background thread, and changes nothing. */
public final class NodePlanTask implements QueryTask {

    private static final int MAX_BLOCKER_COUNT = 100;
    private static final int MAX_FORECAST_REPLICA_COUNT = 1_024;

    private final LeaderContext context;
    private final ShardLoads loads;
    private final NodeRemovals removals;
    private final ChangeNodeCommand change;
    private boolean started;
    private AdminReply.@Nullable Builder result;

    public NodePlanTask(LeaderContext context, ShardLoads loads, NodeRemovals removals, ChangeNodeCommand change) {
        this.context = context;
        this.loads = loads;
        this.removals = removals;
        this.change = change;
    }

    /** The first step starts the computation, so queued dry runs are computed one at a time. */
    @Override
    public AdminReply.@Nullable Builder runStep() {
        if (!started) {
            started = true;
            startPlan();
        }
        return result;
    }

    private void startPlan() {
        Topology.Builder after = context.state().getTopology().toBuilder();
        Outcome outcome = context.state().nodes.planChange(change, removals.assessChange(change), after);
        if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            result = AdminReply.newBuilder().setError(outcome);
            return;
        }
        ServerStates states = ServerStates.classifyServers(context, after.build());
        // The plan shows the end of every removal, also of a paused one, and assumes that a new server starts.
        after.getNodesList().stream()
                .filter(NodeInfo::getLeaving)
                .forEach(node -> states.leaving().add(node.getId()));
        if (outcome.hasNodeId() && change.getNode().getRole() == NodeRole.NODE_ROLE_SERVER) {
            IntStream.rangeClosed(0, change.getMoreNodesCount())
                    .forEach(index -> states.available().add(outcome.getNodeId() + index));
        }
        PlacementSnapshot snapshot = PlacementSnapshot.takeSnapshot(
                context, after.build(), states, loads.createDiskSpace(), server -> change.getForce());
        NodeInfo replaced = context.state().membership.findNode(change.getRemove());
        if (replaced != null && outcome.hasNodeId()) {
            snapshot.successorsByServer().put(replaced.getId(), outcome.getNodeId());
        }
        long[] rowBytesByShard = IntStream.range(0, after.getShardsCount())
                .mapToLong(shard -> context.reports().getReport(shard).getByteCount())
                .toArray();
        List<String> leaderlessBlockers = after.getShardsList().stream()
                .filter(shard -> context.reports().getLeaderNode(shard.getId()) == 0
                        && shard.getReplicasList().stream().anyMatch(states.leaving()::contains))
                .limit(MAX_BLOCKER_COUNT)
                .map(shard -> "shard " + shard.getId()
                        + " has no leader, and cannot move a replica until it has; `status` names the remedy")
                .toList();
        context.env()
                .scheduler()
                .computeInBackground(
                        () -> computePlan(snapshot, rowBytesByShard),
                        plan -> result = AdminReply.newBuilder().setNodePlan(plan.addAllBlockers(leaderlessBlockers)));
    }

    private static NodePlanReply.Builder computePlan(PlacementSnapshot snapshot, long[] rowBytesByShard) {
        ReplicaPlanner planner = new ReplicaPlanner(snapshot, MAX_FORECAST_REPLICA_COUNT);
        Topology.Builder after = snapshot.topology().toBuilder();
        snapshot.topology()
                .getShardsList()
                .forEach(shard -> after.setShards(
                        shard.getId(), planner.replaceReplica(shard, 0).orElse(shard)));
        planner.draftMoves(
                        after.getShardsList().stream()
                                .filter(planner::canRebalance)
                                .toList(),
                        ReplicaPlan.Backlog.EMPTY.copy())
                .forEach(draft -> after.setShards(draft.getId(), draft));
        return describePlan(snapshot.topology(), after.build(), rowBytesByShard)
                .addAllBlockers(
                        planner.getBlockers().stream().limit(MAX_BLOCKER_COUNT).toList());
    }

    private static NodePlanReply.Builder describePlan(Topology before, Topology after, long[] rowBytesByShard) {
        NodePlanReply.Builder reply = NodePlanReply.newBuilder();
        Map<Integer, ServerPlan.Builder> servers = new LinkedHashMap<>();
        after.getNodesList()
                .forEach(node ->
                        servers.put(node.getId(), ServerPlan.newBuilder().setName(node.getName())));
        Set<Integer> changedServers = new LinkedHashSet<>();
        for (ShardInfo shard : before.getShardsList()) {
            long byteCount = rowBytesByShard[shard.getId()];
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
        return reply;
    }
}
