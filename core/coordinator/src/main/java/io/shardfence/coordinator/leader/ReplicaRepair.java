package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans new replicas for those on dead or leaving servers, and evens out replicas and leaders. See journal/replica-repair.md. */
final class ReplicaRepair {
    /** Each new replica receives a whole shard, so this bounds the load on its server. */
    private static final int MAX_NEW_REPLICAS_PER_SERVER = 4;

    /** Each change costs a scan of the servers, and a stop must not wait for many of those. */
    private static final int MAX_CHANGES_PER_PLAN = 64;

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepair.class);

    /** Room on the disks is no part of the inputs, so a plan that lacked it is made again after this time. */
    private static final long BLOCKED_PLAN_LIFETIME_MS = 2_000;

    private static final int MAX_DESCRIPTION_COUNT = 10;

    private final LeaderContext context;
    private final ShardLoads loads;
    private @Nullable Plan plan;

    /** What a plan depends on. Planning costs shards times servers, so it runs only when these change. */
    private record Inputs(
            long topologyVersion, Set<Integer> liveServers, Set<Integer> lostServers, List<Integer> ledShards) {}

    private record Plan(
            Inputs inputs, List<ShardInfo> changes, boolean replacesLost, List<String> blockers, long expiryMs) {}

    ReplicaRepair(LeaderContext context, ShardLoads loads) {
        this.context = context;
        this.loads = loads;
    }

    /** Returns the shards whose placement should change now. */
    List<ShardInfo> planChanges() {
        Plan current = getPlan();
        if (current.replacesLost()) {
            context.hitProbe(CoordinatorProbe.REPLICA_REPLACED);
            LOG.info(
                    "rebuilding replicas of {} shards: term={} lost_nodes={}",
                    current.changes().size(),
                    context.term(),
                    current.inputs().lostServers());
        }
        return current.changes();
    }

    /** Returns whether the latest plan is of the present topology, and no replica moves or is about to. */
    boolean isSettled() {
        return plan != null
                && plan.inputs().topologyVersion()
                        == context.state().getTopology().getVersion()
                && plan.changes().isEmpty()
                && countChangingShards() == 0;
    }

    List<String> describePendingWork() {
        Plan current = getPlan();
        List<String> work = new ArrayList<>();
        long shardCount = countChangingShards()
                + current.changes().stream()
                        .filter(shard -> !Topologies.isChangingReplicas(
                                context.state().getTopology().getShards(shard.getId())))
                        .count();
        if (shardCount > 0) {
            work.add(shardCount + (shardCount == 1 ? " shard is moving" : " shards are moving")
                    + " a replica or a leader");
        }
        if (!DiskSizes.planUpdate(context).isEmpty()) {
            work.add("the sizes of the disks have changed");
        }
        current.blockers().stream().limit(MAX_DESCRIPTION_COUNT).forEach(work::add);
        return work;
    }

    private long countChangingShards() {
        return context.state().getTopology().getShardsList().stream()
                .filter(Topologies::isChangingReplicas)
                .count();
    }

    private Plan getPlan() {
        Inputs inputs = collectInputs(context.state().getTopology());
        if (plan == null || !inputs.equals(plan.inputs()) || context.getNowMs() >= plan.expiryMs()) {
            plan = createPlan(inputs);
        }
        return plan;
    }

    private Plan createPlan(Inputs inputs) {
        Topology topology = context.state().getTopology();
        ReplicaPlanner planner = new ReplicaPlanner(context, topology, loads.createDiskSpace(), inputs.liveServers());
        List<ShardInfo> shards =
                inputs.ledShards().stream().map(topology::getShards).toList();
        List<ShardInfo> changes = planEach(shards, shard -> planner.replaceLostReplica(shard, inputs.lostServers()));
        boolean replacesLost = !changes.isEmpty();
        List<ShardInfo> healthy = shards.stream()
                .filter(shard -> !Topologies.isChangingReplicas(shard)
                        && inputs.liveServers().containsAll(shard.getReplicasList()))
                .toList();
        if (changes.isEmpty()) {
            changes = planEach(healthy, planner::rebalanceReplicas);
        }
        if (changes.isEmpty()) {
            changes = planEach(healthy, planner::rebalanceLeader);
        }
        long expiryMs = planner.hasLackedRoom() ? context.getNowMs() + BLOCKED_PLAN_LIFETIME_MS : Long.MAX_VALUE;
        return new Plan(inputs, changes, replacesLost, planner.getBlockers(), expiryMs);
    }

    private Inputs collectInputs(Topology topology) {
        Set<Integer> liveServers = new LinkedHashSet<>();
        Set<Integer> lostServers = new LinkedHashSet<>();
        long timeoutMs = context.state().getSettings().getRepairTimeoutMs();
        for (NodeInfo node : topology.getNodesList()) {
            if (node.getRole() != NodeRole.NODE_ROLE_SERVER) {
                continue;
            }
            if (node.getLeaving() || context.liveness().getSilentMs(node.getId()) >= timeoutMs) {
                lostServers.add(node.getId());
            } else if (context.liveness().isAlive(node.getId())) {
                liveServers.add(node.getId());
            }
        }
        // The founders of a forming shard must agree on its members, and a shard without a leader cannot change them.
        List<Integer> ledShards = topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING
                        && context.reports().getLeaderNode(shard.getId()) != 0)
                .map(ShardInfo::getId)
                .toList();
        return new Inputs(topology.getVersion(), liveServers, lostServers, ledShards);
    }

    /** Leaves out the changes that would give a server too many new replicas at once. A later plan makes them. */
    private List<ShardInfo> planEach(List<ShardInfo> shards, Function<ShardInfo, Optional<List<Integer>>> planner) {
        Int2IntLinkedOpenHashMap newReplicaCounts = new Int2IntLinkedOpenHashMap();
        context.state().getTopology().getShardsList().stream()
                .filter(shard -> Topologies.isChangingReplicas(shard)
                        && context.reports().getLeaderNode(shard.getId()) != 0)
                .forEach(shard -> newReplicaCounts.addTo(shard.getReplicas(shard.getReplicasCount() - 1), 1));
        List<ShardInfo> changes = new ArrayList<>();
        int plannedCount = 0;
        for (ShardInfo shard : shards) {
            if (plannedCount == MAX_CHANGES_PER_PLAN) {
                break;
            }
            Optional<List<Integer>> planned = planner.apply(shard);
            plannedCount += planned.isPresent() ? 1 : 0;
            planned.ifPresent(targets -> {
                List<Integer> added = targets.stream()
                        .filter(node -> !shard.getReplicasList().contains(node))
                        .toList();
                if (added.isEmpty() || newReplicaCounts.addTo(added.get(0), 1) < MAX_NEW_REPLICAS_PER_SERVER) {
                    changes.add(shard.toBuilder()
                            .addAllReplicas(added)
                            .clearTargetReplicas()
                            .addAllTargetReplicas(targets)
                            .build());
                }
            });
        }
        return changes;
    }
}
