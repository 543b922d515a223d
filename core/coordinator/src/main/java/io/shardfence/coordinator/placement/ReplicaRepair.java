package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.PendingCuts;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.move.WaitReasons;
import io.shardfence.coordinator.space.DiskSizes;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.DiskSize;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardShares;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a current {@link ReplicaPlan}, and withholds its optional changes under a hold, and those that would cost a backup its cut. See journal/decisions/replica-repair.md. */
public final class ReplicaRepair {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepair.class);

    /** Sizes and room are no part of the inputs, so a plan that leaves anything to do is made again after this time. */
    private static final long PLAN_LIFETIME_MS = 1_000;

    /** A server that keeps restarting, or a long repair timeout, postpones optional moves for no longer. */
    private static final long MAX_SETTLING_WAIT_MS = 90_000;

    /** It begins when a plan is first postponed, and ends when all servers have settled. */
    private static final String SETTLING_RECORD = "unsettled-servers";

    private static final int MAX_DESCRIPTION_COUNT = 10;

    private final LeaderContext context;
    private final ShardLoads loads;
    private final DiskSizes diskSizes;
    private final UnreachableReplicas unreachableReplicas;
    private final BacklogRecords records;
    private @Nullable ReplicaPlan finishedPlan;

    /** The inputs of the latest plan, if that was discarded because the set of servers is changing. */
    private ReplicaPlan.@Nullable Inputs postponedInputs;

    private boolean planning;
    private long expiryMs;
    private long mapVersion;

    /** When moves that may shrink a shard, or free room for a replica, were last running, due or held. */
    private long lastActivityMs;

    public ReplicaRepair(LeaderContext context, ShardLoads loads) {
        this.context = context;
        this.loads = loads;
        diskSizes = new DiskSizes(context);
        unreachableReplicas = new UnreachableReplicas(context);
        records = new BacklogRecords(context.timers());
        mapVersion = context.state().getMapVersion();
    }

    List<DiskSize> planDiskSizes() {
        return diskSizes.planUpdate();
    }

    /** Returns the shards whose placement should change now. */
    List<ShardInfo> planChanges() {
        ReplicaPlan plan = advancePlan();
        List<ShardInfo> changes = listDueChanges(plan);
        if (plan == null || changes.isEmpty()) {
            return List.of();
        }
        if (!stillFits(plan)) {
            expiryMs = context.getNowMs();
            return List.of();
        }
        if (!plan.isOptional() && changes.stream().anyMatch(Topologies::isChangingReplicas)) {
            context.hitProbe(CoordinatorProbe.REPLICA_REPLACED);
            LOG.info(
                    "rebuilding replicas of {} shards: term={} lost_nodes={} leaving_nodes={} unreachable_nodes_by_shard={}",
                    changes.size(),
                    context.term(),
                    plan.getInputs().servers().lost(),
                    plan.getInputs().servers().leaving(),
                    plan.getInputs().unreachableServersByShard());
        }
        return changes;
    }

    /** Keeps chunk moves from taking the room of proposed replicas. The result releases it. */
    Runnable reserveSpace(List<ShardInfo> changes) {
        return loads.reserveSpace(countAddedBytes(changes));
    }

    /** Returns whether the latest plan found a move that is needed but cannot begin. */
    boolean isBlocked() {
        return finishedPlan != null && !finishedPlan.getBlockers().isEmpty();
    }

    /** Returns a backup for whose uploads a planned change of one of {@code shardIds} waits. */
    Optional<ActiveJob> findBlockingBackup(Set<Integer> shardIds) {
        ReplicaPlan plan = finishedPlan;
        return plan == null
                ? Optional.empty()
                : plan.getChanges().stream()
                        .filter(change -> shardIds.contains(change.getId()))
                        .flatMap(change -> findBlockingBackup(plan, change).stream())
                        .findFirst();
    }

    /** Returns whether a plan is being computed. */
    boolean isPlanning() {
        return planning;
    }

    /** Returns whether the latest plan is of the present topology, and no further replica or leader is about to move. */
    public boolean isSettled() {
        return postponedInputs == null
                && finishedPlan != null
                && finishedPlan.getInputs().topologyVersion()
                        == context.state().getTopology().getVersion()
                && finishedPlan.getChanges().isEmpty()
                && !finishedPlan.hasDeferredChange();
    }

    public List<String> describePendingWork() {
        ReplicaPlan plan = advancePlan();
        List<ShardInfo> changes = listDueChanges(plan);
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
        describeAwaitedRepairs().forEach(work::add);
        int deferredCount = ServerStates.listDeferredServers(context).size();
        if (deferredCount > 0) {
            work.add("the repair of " + deferredCount + (deferredCount == 1 ? " server" : " servers") + " is deferred");
        }
        if (plan == null) {
            work.add(findUnsettledServer()
                    .filter(server -> postponedInputs != null)
                    .map(server ->
                            "optional moves wait until server " + server.getName() + " runs steadily or is given up")
                    .orElse("the placement of replicas is being planned"));
            return work;
        }
        if (isWithheld(plan)) {
            work.add("optional moves of replicas or leaders wait for " + WaitReasons.HOLDS);
        } else if (plan.awaitsWindow()) {
            work.add("optional replica moves wait for the next daily window");
        } else if (changes.isEmpty() && plan.hasDeferredChange()) {
            work.add("further replica moves wait for "
                    + (shardCount == 0 && context.state().holds.isHeld()
                            ? WaitReasons.HOLDS
                            : "earlier moves of chunks or replicas"));
        }
        plan.getChanges().stream()
                .flatMap(change -> findBlockingBackup(plan, change).stream())
                .findFirst()
                .ifPresent(job -> work.add("replica moves wait for the uploads of backup job " + job.getId()));
        plan.getBlockers().stream()
                .limit(MAX_DESCRIPTION_COUNT)
                .map(blocker -> context.state().holds.isHeld() && blocker.startsWith(ReplicaPlanner.NEEDS_CHUNK_MOVES)
                        ? blocker + "; they wait for " + WaitReasons.HOLDS
                        : blocker)
                .forEach(work::add);
        return work;
    }

    /** Returns the moves that the latest plan has yet to begin, as each shard's final replicas. */
    Map<Integer, List<Integer>> getDeferredTargets() {
        return finishedPlan == null ? Map.of() : finishedPlan.getBacklog().targetsByShard();
    }

    private Stream<String> describeAwaitedRepairs() {
        ServerStates servers =
                ServerStates.classifyServers(context, context.state().getTopology());
        return Membership.getMembers(context.state().getTopology(), NodeRole.NODE_ROLE_SERVER).stream()
                .filter(server -> !context.liveness().isWorking(server)
                        && !servers.needsReplacement(server)
                        && !servers.inMaintenance().contains(server)
                        && !loads.getDiskSpace().getShards(server).isEmpty())
                .limit(MAX_DESCRIPTION_COUNT)
                .map(server -> "the repair of server " + context.liveness().getNodeName(server) + " begins in "
                        + (context.state().getSettings().getRepairTimeoutMs()
                                        - context.liveness().getSilentMs(server)
                                        + 999)
                                / 1000
                        + " s unless it returns");
    }

    private List<ShardInfo> listDueChanges(@Nullable ReplicaPlan plan) {
        return plan == null || isWithheld(plan)
                ? List.of()
                : plan.getChanges().stream()
                        .filter(change -> findBlockingBackup(plan, change).isEmpty())
                        .toList();
    }

    /**
     * Returns a backup that would lose its cut with the replicas that {@code change} replaces. While any repair is due nothing waits,
     * because a plan has only so many changes.
     */
    private Optional<ActiveJob> findBlockingBackup(ReplicaPlan plan, ShardInfo change) {
        List<Integer> replaced = Topologies.listReplacedReplicas(change);
        ReplicaPlan.Inputs inputs = plan.getInputs();
        return plan.isOptional()
                        || (inputs.servers().lost().isEmpty()
                                && inputs.unreachableServersByShard().isEmpty())
                ? PendingCuts.findDependentJob(context, change.getId(), replaced)
                : Optional.empty();
    }

    private boolean isWithheld(ReplicaPlan plan) {
        return context.state().holds.isHeld()
                && plan.isOptional()
                && !plan.getChanges().isEmpty();
    }

    private Stream<ShardInfo> listChangingShards() {
        return context.state().membership.getTransitionalShards().stream().filter(Topologies::isChangingReplicas);
    }

    /** Starts a plan if one is due, and returns the latest finished plan if it is for the present inputs, or null. */
    private @Nullable ReplicaPlan advancePlan() {
        ReplicaPlan.Inputs inputs = collectInputs();
        boolean isCurrent = postponedInputs == null
                && finishedPlan != null
                && finishedPlan.getInputs().equals(inputs);
        if (isActive()) {
            lastActivityMs = context.getNowMs();
            records.recordActivity();
        }
        mapVersion = context.state().getMapVersion();
        if (context.timers().findRecord(SETTLING_RECORD).isPresent()
                && findUnsettledServer().isEmpty()) {
            context.timers().removeRecord(SETTLING_RECORD);
        }
        if (!planning && (!(isCurrent || inputs.equals(postponedInputs)) || context.getNowMs() >= expiryMs)) {
            startPlan(inputs);
        }
        return isCurrent ? finishedPlan : null;
    }

    private boolean isActive() {
        return context.state().holds.isHeld()
                || (finishedPlan != null && finishedPlan.awaitsWindow())
                || context.state().copies.hasBalancerCopy()
                || context.state().getMapVersion() != mapVersion
                || listChangingShards().anyMatch(ShardInfo::getRebalancing);
    }

    private void startPlan(ReplicaPlan.Inputs inputs) {
        PlacementSnapshot snapshot = PlacementSnapshot.takeSnapshot(
                context,
                context.state().getTopology(),
                inputs.servers(),
                loads.createDiskSpace(),
                this::isRemovalForced);
        ReplicaPlan.Backlog backlog =
                finishedPlan == null ? records.restoreBacklog(snapshot) : getValidBacklog(snapshot);
        long idleMs = context.getNowMs() - lastActivityMs;
        planning = true;
        context.env()
                .scheduler()
                .computeInBackground(
                        () -> new ReplicaPlan(snapshot, inputs, backlog, idleMs),
                        plan -> onPlan(plan, snapshot, backlog));
    }

    /** Other servers or disks call for another final placement. */
    private ReplicaPlan.Backlog getValidBacklog(PlacementSnapshot snapshot) {
        return finishedPlan != null
                        && finishedPlan.getTopology().getShardsCount()
                                == snapshot.topology().getShardsCount()
                        && finishedPlan
                                .getTopology()
                                .getNodesList()
                                .equals(snapshot.topology().getNodesList())
                        && finishedPlan
                                .getTopology()
                                .getDiskSizesList()
                                .equals(snapshot.topology().getDiskSizesList())
                        && finishedPlan
                                .getInputs()
                                .servers()
                                .lost()
                                .equals(snapshot.servers().lost())
                ? finishedPlan.getBacklog()
                : ReplicaPlan.Backlog.EMPTY;
    }

    private void onPlan(ReplicaPlan plan, PlacementSnapshot snapshot, ReplicaPlan.Backlog earlier) {
        planning = false;
        boolean hasNewDraft = !earlier.targetsByShard()
                .keySet()
                .containsAll(plan.getBacklog().targetsByShard().keySet());
        if (hasNewDraft
                && findUnsettledServer().isPresent()
                && context.timers().getElapsedMs(SETTLING_RECORD) < MAX_SETTLING_WAIT_MS) {
            expiryMs = context.getNowMs() + PLAN_LIFETIME_MS;
            postponedInputs = plan.getInputs();
            loads.setShares(ShardShares.getDefaultInstance());
            return;
        }
        if (hasNewDraft) {
            // The first drafts of a term are new only to this leader.
            lastActivityMs = context.getNowMs()
                    - (finishedPlan == null ? records.findIdleMs(snapshot).orElse(0) : 0);
            records.recordActivity();
        }
        records.recordPlan(snapshot, plan.getBacklog(), context.getNowMs() - lastActivityMs, isActive());
        finishedPlan = plan;
        postponedInputs = null;
        expiryMs = !plan.getBacklog().equals(earlier)
                        || plan.hasLackedSpace()
                        || plan.hasDeferredChange()
                        || !plan.getChanges().isEmpty()
                ? context.getNowMs() + PLAN_LIFETIME_MS
                : Long.MAX_VALUE;
        loads.setShares(plan.createShares());
    }

    /** Finds a server that has just appeared, as others may be about to, or whose loss is about to be decided. */
    private Optional<NodeInfo> findUnsettledServer() {
        return context.state().getTopology().getNodesList().stream()
                .filter(node ->
                        node.getRole() == NodeRole.NODE_ROLE_SERVER && !ServerStates.isInMaintenance(context, node))
                .filter(node -> context.liveness().getUnsteadyMs(node.getId()) < MAX_SETTLING_WAIT_MS)
                .filter(node -> context.liveness().isWorking(node.getId())
                        ? !context.liveness().isSteady(node.getId())
                        : context.liveness().getSilentMs(node.getId())
                                < Math.min(
                                        MAX_SETTLING_WAIT_MS,
                                        context.state().getSettings().getRepairTimeoutMs()))
                .findFirst();
    }

    /** A removal that version 0.3.0 began has no job, and no check of the spread. */
    private boolean isRemovalForced(NodeInfo server) {
        List<ActiveJob> jobs = context.state().jobs.listRemovals(server.getName());
        return jobs.isEmpty()
                || jobs.stream().anyMatch(job -> job.getDescription().getForce());
    }

    /** Chunk moves and jobs that began after the plan's snapshot may have taken the room that it counted on. */
    private boolean stillFits(ReplicaPlan plan) {
        DiskSpace space = loads.createDiskSpace();
        return countAddedBytes(plan.getChanges()).int2LongEntrySet().stream()
                .allMatch(added ->
                        space.getServerFreeBytes(added.getIntKey(), DiskSpace.HARD_LIMIT) > added.getLongValue());
    }

    private Int2LongMap countAddedBytes(List<ShardInfo> changes) {
        Int2LongLinkedOpenHashMap bytesByServer = new Int2LongLinkedOpenHashMap();
        for (ShardInfo changed : changes) {
            ShardInfo shard = context.state().getTopology().getShards(changed.getId());
            long byteCount = loads.getDiskSpace().getReplicaBytes(shard.getId());
            changed.getReplicasList().stream()
                    .filter(server -> !shard.getReplicasList().contains(server))
                    .forEach(server -> bytesByServer.addTo(server, byteCount));
            if (shard.hasPlannedMove()
                    && shard.getPlannedMove().getToNode()
                            != changed.getPlannedMove().getToNode()) {
                // A planned replica already counts on its server.
                bytesByServer.addTo(shard.getPlannedMove().getToNode(), -byteCount);
            }
        }
        bytesByServer.values().removeIf(byteCount -> byteCount <= 0);
        return bytesByServer;
    }

    private ReplicaPlan.Inputs collectInputs() {
        Topology topology = context.state().getTopology();
        // A shard without a leader cannot change its members.
        List<Integer> ledShards = context.reports().listLedShards(topology.getShardsCount());
        ServerStates servers = ServerStates.classifyServers(context, topology);
        return new ReplicaPlan.Inputs(
                topology.getVersion(),
                servers,
                ledShards,
                unreachableReplicas.selectServersByShard(servers),
                allowsEvennessMoves());
    }

    /** A filling disk does not wait for a daily window, because an added server may be its only relief. */
    private boolean allowsEvennessMoves() {
        return context.isWindowOpen()
                || context.state().getTopology().getNodesList().stream()
                        .anyMatch(node -> context.liveness().isAlive(node.getId())
                                && loads.getDiskSpace().getExcessBytes(node.getId()) > 0);
    }
}
