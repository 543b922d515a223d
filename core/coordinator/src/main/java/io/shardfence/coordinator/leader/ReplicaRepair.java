package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.DiskSize;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a current {@link ReplicaPlan}, and withholds its optional changes under a hold. See journal/replica-repair.md. */
final class ReplicaRepair {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepair.class);

    /** Room and the state of new replicas are no part of the inputs, so a plan that either held up is made again after this time. */
    private static final long BLOCKED_PLAN_LIFETIME_MS = 2_000;

    private static final int MAX_DESCRIPTION_COUNT = 10;

    private final LeaderContext context;
    private final ShardLoads loads;
    private final DiskSizes diskSizes;
    private @Nullable ReplicaPlan finishedPlan;
    private @Nullable ReplicaPlan nextPlan;
    private long expiryMs;
    private boolean aboutToMove;

    /** Until then a move for evenness may free the room that a further one lacks. */
    private long roomExpectedUntilMs = Long.MIN_VALUE;

    ReplicaRepair(LeaderContext context, ShardLoads loads) {
        this.context = context;
        this.loads = loads;
        diskSizes = new DiskSizes(context);
    }

    List<DiskSize> planDiskSizes() {
        return diskSizes.planUpdate();
    }

    /** Returns the shards whose placement should change now. */
    List<ShardInfo> planChanges() {
        ReplicaPlan plan = advancePlan();
        if (plan == null || isWithheld(plan)) {
            return List.of();
        }
        if (!plan.isOptional() && plan.getChanges().stream().anyMatch(Topologies::isChangingReplicas)) {
            context.hitProbe(CoordinatorProbe.REPLICA_REPLACED);
            LOG.info(
                    "rebuilding replicas of {} shards: term={} lost_nodes={} leaving_nodes={}",
                    plan.getChanges().size(),
                    context.term(),
                    plan.getInputs().servers().lost(),
                    plan.getInputs().servers().leaving());
        }
        return plan.getChanges();
    }

    /** Returns whether the latest plan found a move that is needed but cannot begin. */
    boolean isBlocked() {
        return finishedPlan != null && !finishedPlan.getBlockers().isEmpty();
    }

    /** Returns whether the last plan that finished moves a replica. The next one follows as soon as its changes are logged. */
    boolean isAboutToMove() {
        return aboutToMove;
    }

    /** Returns whether a plan needs further calls of {@link #planChanges}. */
    boolean isPlanning() {
        return nextPlan != null;
    }

    /** Returns whether the latest plan is of the present topology, and no further replica or leader is about to move. */
    boolean isSettled() {
        return finishedPlan != null
                && finishedPlan.getInputs().topologyVersion()
                        == context.state().getTopology().getVersion()
                && finishedPlan.getChanges().isEmpty()
                && !finishedPlan.hasDeferredChange()
                && !(finishedPlan.hasLackedRoom() && context.getNowMs() < roomExpectedUntilMs);
    }

    List<String> describePendingWork() {
        ReplicaPlan plan = advancePlan();
        List<ShardInfo> changes = plan == null || isWithheld(plan) ? List.of() : plan.getChanges();
        List<String> work = new ArrayList<>();
        long shardCount = Stream.concat(
                        listChangingShards().filter(shard -> !shard.getChangePaused()), changes.stream())
                .map(ShardInfo::getId)
                .distinct()
                .count();
        if (shardCount > 0) {
            work.add(shardCount + (shardCount == 1 ? " shard is moving" : " shards are moving")
                    + " a replica or a leader");
        }
        long pausedCount =
                listChangingShards().filter(ShardInfo::getChangePaused).count();
        if (pausedCount > 0) {
            work.add(pausedCount + (pausedCount == 1 ? " replica move is" : " replica moves are") + " paused");
        }
        if (!planDiskSizes().isEmpty()) {
            work.add("the sizes of the disks have changed");
        }
        if (plan == null) {
            work.add("the placement of replicas is being planned");
            return work;
        }
        if (isWithheld(plan)) {
            work.add("optional moves of replicas or leaders wait for " + WaitReasons.HOLDS);
        }
        plan.getBlockers().stream().limit(MAX_DESCRIPTION_COUNT).forEach(work::add);
        return work;
    }

    private static boolean isWithheld(ReplicaPlan plan) {
        return plan.getInputs().isHeld()
                && plan.isOptional()
                && !plan.getChanges().isEmpty();
    }

    private Stream<ShardInfo> listChangingShards() {
        return context.state().getTopology().getShardsList().stream().filter(Topologies::isChangingReplicas);
    }

    /** Runs a step if a plan is due, and returns the latest finished plan for the present inputs, or null. */
    private @Nullable ReplicaPlan advancePlan() {
        ReplicaPlan.Inputs inputs = collectInputs();
        if (finishedPlan != null && !finishedPlan.getInputs().equals(inputs)) {
            finishedPlan = null;
        }
        if (finishedPlan != null && context.getNowMs() < expiryMs) {
            return finishedPlan;
        }
        ReplicaPlan plan = nextPlan != null && nextPlan.getInputs().equals(inputs)
                ? nextPlan
                : new ReplicaPlan(context, inputs, loads.createDiskSpace());
        plan.runStep();
        nextPlan = plan.isFinished() ? null : plan;
        if (plan.isFinished()) {
            finishedPlan = plan;
            if (listChangingShards().anyMatch(ShardInfo::getRebalancing)) {
                roomExpectedUntilMs = context.getNowMs() + DiskSpace.RECLAIM_DELAY_MS;
            }
            aboutToMove = plan.getChanges().stream().anyMatch(Topologies::isChangingReplicas);
            expiryMs = plan.hasLackedRoom() || plan.hasDeferredChange()
                    ? context.getNowMs() + BLOCKED_PLAN_LIFETIME_MS
                    : Long.MAX_VALUE;
        }
        return finishedPlan;
    }

    private ReplicaPlan.Inputs collectInputs() {
        Topology topology = context.state().getTopology();
        // The founders of a forming shard must agree on its members, and a shard without a leader cannot change them.
        List<Integer> ledShards = topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING
                        && context.reports().getLeaderNode(shard.getId()) != 0)
                .map(ShardInfo::getId)
                .toList();
        return new ReplicaPlan.Inputs(
                topology.getVersion(),
                ServerStates.classifyServers(context, topology),
                ledShards,
                context.state().holds.isHeld());
    }
}
