package io.shardfence.coordinator.query;

import io.shardfence.coordinator.balance.Balancer;
import io.shardfence.coordinator.context.DailySchedule;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.context.StopProgress;
import io.shardfence.coordinator.move.AbortConfirmations;
import io.shardfence.coordinator.move.DirectiveSender;
import io.shardfence.coordinator.move.MoveTracker;
import io.shardfence.coordinator.move.TrackedCopy;
import io.shardfence.coordinator.move.TransferLimits;
import io.shardfence.coordinator.move.WaitReasons;
import io.shardfence.coordinator.placement.PlacementWarnings;
import io.shardfence.coordinator.repository.BackupScheduler;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.coordinator.state.HoldLists;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.DiskReport;
import io.shardfence.protocol.wire.GroupProblem;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.MoveSummary;
import io.shardfence.protocol.wire.MovesQuery;
import io.shardfence.protocol.wire.MovesReply;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeSummary;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.ShardSummary;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes the cluster, its shards and its moves, from applied state and the latest reports. */
public record StatusQueries(
        LeaderContext context,
        HealthQueries health,
        MoveTracker moves,
        DirectiveSender directives,
        BalancerQueries balancerQueries,
        JobQueries jobs,
        StopProgress stops) {
    private static final int MAX_WAITING_GROUP_COUNT = 1000;
    private static final int MOVES_PER_STEP = 1_024;
    /** A century, which keeps the time within the range of every client's dates. */
    private static final long MAX_RELEASE_DELAY_MS = 100L * 365 * 86_400_000;

    private static final long MIN_FOUNDER_SILENCE_MS = 5_000;

    StatusReply.Builder describeBriefStatus() {
        ClusterState state = context.state();
        StatusReply.Builder status = StatusReply.newBuilder()
                .setLeader(getNodeName(context.env().nodeId()))
                .setTerm(context.term())
                .setMapVersion(state.getMapVersion())
                .addAllHolds(HoldLists.limitDetails(
                        state.getHolds().stream().map(stops::describeHold).toList()))
                .addAllWitnessShards(context.getWitnesses().getShards())
                .setTimeUs(context.getNowUs())
                .setChunkCount(state.getTopology().getChunkCount())
                .setShardCount(state.getTopology().getShardsCount())
                .setClusterId(state.getClusterId())
                .setHistoryId(Histories.formatId(Topologies.getHistoryId(state.getTopology())));
        if (state.restores.getRecord().getVersion() > 0) {
            status.setRestore(state.restores.getRecord());
        }
        context.clock()
                .findClockOffsetsUs()
                .forEach((node, offsetUs) -> status.addClockOffsetsBuilder()
                        .setNode(getNodeName(node))
                        .setOffsetMs(offsetUs / 1_000));
        state.backups.findLastBackup().ifPresent(status::setLastBackup);
        status.addAllRepositories(state.backups.listRepositories());
        return status;
    }

    /**
     * In a large cluster, each part that visits all shards and follows from their reports has a step of its own. The holds,
     * the moves and the jobs are read together in the last step.
     */
    QueryTask createStatusTask() {
        StatusReply.Builder status = StatusReply.newBuilder();
        List<GroupCondition> shards = new ArrayList<>();
        return health.visitShards(shard -> shards.add(health.assessRecently(shard)), () -> {
            Iterator<Runnable> parts = List.<Runnable>of(
                            () -> status.addAllPlacementWarnings(new PlacementWarnings(context).describeWarnings()),
                            () -> status.setScrub(new ScrubQueries(context).describeScrub()))
                    .iterator();
            Balancer.UsefulMoveSearch search = balancerQueries.balancer().createUsefulMoveSearch();
            return () -> {
                while (parts.hasNext()) {
                    parts.next().run();
                    if (shards.size() > HealthQueries.SHARDS_PER_STEP) {
                        return null;
                    }
                }
                return search.runStep()
                        ? AdminReply.newBuilder()
                                .setStatus(status.mergeFrom(describeStatus(shards, search.hasUsefulMove())))
                        : null;
            };
        });
    }

    QueryTask createShardsTask() {
        List<ShardSummary> summaries = new ArrayList<>();
        List<GroupCondition> groups = new ArrayList<>(List.of(health.assessCoordinators()));
        CriticalZones zones = new CriticalZones(context);
        zones.addGroup(groups.get(0));
        return health.visitShards(
                shard -> {
                    GroupCondition condition = health.assessRecently(shard);
                    groups.add(condition);
                    zones.addGroup(condition);
                    summaries.add(describeShard(shard, condition));
                },
                () -> () -> AdminReply.newBuilder().setShards(describeShards(groups, zones, summaries)));
    }

    private StatusReply describeStatus(List<GroupCondition> shards, boolean hasUsefulMove) {
        ClusterState state = context.state();
        Topology topology = state.getTopology();
        int servingCount = (int) shards.stream()
                .filter(shard -> shard.isServing() && !state.restores.isUnfinished())
                .count();
        int unavailableCount = (int) shards.stream()
                .filter(shard -> !shard.isAvailable() || state.restores.isUnfinished())
                .count();
        List<GroupCondition> impaired = Stream.concat(Stream.of(health.assessCoordinators()), shards.stream())
                .filter(group -> !group.isAvailable() || (health.isImpaired(group) && !health.isRetired(group)))
                .toList();
        StatusReply.Builder status = describeBriefStatus();
        HealthWarnings warnings = health.createWarnings(shards);
        status.addAllWarnings(warnings.describeWarnings())
                .addAllNotes(warnings.describeNotes())
                .setUnwitnessedShardCount(warnings.listUnwitnessedShards().size())
                .addAllUserLatencies(context.liveness().getUserLatencies().describeLatencies());
        ServerStates.listDeferredServers(context).forEach(server -> status.addDeferredServers(server.getName()));
        status.getHoldsBuilderList().stream()
                .filter(Hold.Builder::hasReleaseAfterMs)
                .forEach(this::addReleaseTime);
        BackupScheduler.describeSchedule(state).ifPresent(status::setBackupSchedule);
        boolean hasPendingWork = balancerQueries.describeBalancer(status, hasUsefulMove);
        boolean isSettled = !state.isRolledBack() && moves.getAll().isEmpty() && !hasPendingWork;
        boolean balanced = isSettled
                && unavailableCount == 0
                && state.jobs.getAllActive().stream().allMatch(ActiveJob::isRepositoryJob)
                && IntStream.range(0, topology.getShardsCount()).allMatch(context.reports()::hasChunkSizes);
        status.setMovesCommitted(state.getMovesCommitted())
                .setChunksMoved(state.getChunksMoved())
                .setBytesMoved(state.getBytesMoved())
                .setBalanced(balanced)
                .setTopologyVersion(topology.getVersion())
                .setMembershipVersion(state.membership.getMembershipVersion())
                .setChangingGroupCount(countChangingGroups(topology))
                .addAllActiveJobs(
                        state.getActiveJobs().stream().map(jobs::describeJob).toList())
                .addAllWaitingGroups(context.liveness().describeWaitingGroups(MAX_WAITING_GROUP_COUNT))
                .setSettings(state.getSettings())
                .setServingShardCount(servingCount)
                .setUnavailableShardCount(unavailableCount)
                .addAllProblems(health.describeProblems(impaired))
                .setProblemCount(impaired.size());
        topology.getNodesList().stream()
                .filter(node -> ServerStates.isDown(context, node))
                .forEach(node -> status.addDownNodes(node.getName()));
        state.getTopology().getNodesList().forEach(node -> addIfSlow(status, node));

        if (state.isRolledBack()) {
            status.setRolledBack(true).setIdleReason(ClusterState.ROLLBACK_REASON);
        } else if (state.restores.isUnfinished()) {
            status.setIdleReason(Restores.UNFINISHED_REASON);
        } else if (status.getMovesInFlight() == 0 || status.getHoldsCount() > 0) {
            explainIdleness(status).ifPresent(status::setIdleReason);
        }
        return status.build();
    }

    /** The first of {@code groups} is that of the coordinators. */
    private ShardsReply describeShards(List<GroupCondition> groups, CriticalZones zones, List<ShardSummary> summaries) {
        Topology topology = context.state().getTopology();
        ShardsReply.Builder reply = ShardsReply.newBuilder()
                .setSpareCoordinatorCount(groups.get(0).getSpareCount())
                .addAllShards(summaries);
        reply.setHealth(health.checkHealth(groups, zones, false))
                .setZoneDependentGroupCount(zones.getDependentGroupCount());
        Int2IntLinkedOpenHashMap replicaCounts = new Int2IntLinkedOpenHashMap();
        for (ShardInfo shard : topology.getShardsList()) {
            shard.getReplicasList().forEach(node -> replicaCounts.addTo(node, 1));
        }
        for (NodeInfo node : topology.getNodesList()) {
            reply.addNodes(NodeSummary.newBuilder()
                    .setId(node.getId())
                    .setName(node.getName())
                    .setRole(node.getRole())
                    .setAlive(!ServerStates.isDown(context, node))
                    .setLeaving(node.getLeaving())
                    .setReplicaCount(replicaCounts.get(node.getId())));
            NodeSummary.Builder summary = reply.getNodesBuilder(reply.getNodesCount() - 1);
            describeDisk(summary, node.getId());
            if (context.liveness().isAlive(node.getId())) {
                summary.setTopologyVersion(
                        context.liveness().getRecentHeartbeat(node.getId()).getTopologyVersion());
            }
            if (topology.getLostNodesList().contains(node.getId())) {
                summary.setLost(true);
            }
            if (!node.getZone().isEmpty()) {
                summary.setZone(node.getZone());
            }
            new UpgradeQueries(context)
                    .findVersion(node.getId())
                    .ifPresent(version -> summary.setVersion(version.getRelease()));
            if (ServerStates.isInMaintenance(context, node)) {
                summary.setMaintenanceEndTimeUs(node.getMaintenanceEndTimeUs());
            }
        }
        return reply.build();
    }

    private void addReleaseTime(Hold.Builder hold) {
        long remainingMs = hold.getReleaseAfterMs() - context.state().holds.getLoggedAgeMs(hold.getStopId());
        hold.setReleaseTimeUs(context.getNowUs() + 1000 * Math.max(0, Math.min(remainingMs, MAX_RELEASE_DELAY_MS)));
    }

    private void describeDisk(NodeSummary.Builder summary, int node) {
        DiskReport disk = context.liveness().getRecentHeartbeat(node).getDisk();
        if (disk.getCapacityBytes() > 0) {
            summary.setRowBytes(disk.getRowBytes())
                    .setDiskCapacityBytes(disk.getCapacityBytes())
                    .setDiskFreeBytes(disk.getFreeBytes())
                    .setDiskUsedPercent((int) Math.round(100 * DiskSpace.getFullness(disk)));
        }
    }

    /** Lists the moves that are open now and still open when their step runs. */
    QueryTask listMoves(MovesQuery query) {
        Iterator<TrackedCopy> remaining = moves.getAll().stream()
                .filter(tracked -> tracked.moveId != 0)
                .limit(query.getLimit() == 0 ? Limits.MAX_CONCURRENT_MOVES : query.getLimit())
                .toList()
                .iterator();
        MovesReply.Builder reply = MovesReply.newBuilder();
        return () -> {
            for (int count = 0; count < MOVES_PER_STEP && remaining.hasNext(); count++) {
                TrackedCopy tracked = remaining.next();
                if (tracked.moveId != 0) {
                    reply.addMoves(describeMove(tracked));
                }
            }
            return remaining.hasNext() ? null : AdminReply.newBuilder().setMoves(reply);
        };
    }

    /** A hold stops commits at once, but snapshots are safe only after a drain. */
    private String explainHolds(List<Hold> holds) {
        if (holds.stream().anyMatch(Hold::getAcknowledged)) {
            return "stopped by " + holds.size() + (holds.size() == 1 ? " hold" : " holds");
        }
        return stops.findWait(context.state().getHolds().get(0))
                .map(wait -> "a stop is " + wait)
                .orElseThrow();
    }

    private Optional<String> explainIdleness(StatusReply.Builder status) {
        Optional<String> blockedFormation = explainBlockedFormation();
        if (blockedFormation.isPresent()) {
            return blockedFormation;
        }
        Optional<String> keptReceipt = AbortConfirmations.describeWait(context);
        if (keptReceipt.isPresent()) {
            return keptReceipt;
        }
        if (status.getUnavailableShardCount() > 0) {
            boolean isStopUnacknowledged =
                    status.getHoldsCount() > 0 && status.getHoldsList().stream().noneMatch(Hold::getAcknowledged);
            return Optional.of(
                    status.getUnavailableShardCount() + " of " + status.getShardCount() + " shards are unavailable"
                            + (isStopUnacknowledged ? ", and " + explainHolds(status.getHoldsList()) : ""));
        }
        if (status.getHoldsCount() > 0) {
            return Optional.of(explainHolds(status.getHoldsList()));
        }
        if (status.getBalanced()) {
            return Optional.of("the cluster is balanced");
        }
        if (!context.isLeadershipWitnessed()) {
            return Optional.of("the leader is " + context.getWitnesses().explainWait(0));
        }
        for (Job job : status.getActiveJobsList()) {
            if (job.hasWaitingFor() && !job.hasRepository()) {
                return Optional.of("job " + job.getId() + " waits for " + job.getWaitingFor());
            }
        }
        if (!context.laggingShards().isEmpty()) {
            return Optional.of("shard " + context.laggingShards().iterator().nextInt()
                    + " reports, but does not apply its directives");
        }
        return balancerQueries.balancer().isWindowOpen()
                ? balancerQueries.chunkRepair().explainBlockedShedding()
                : DailySchedule.describeUnknownTimeZone(
                                context.state().getSettings().getSchedule())
                        .or(() -> Optional.of("outside the daily windows"));
    }

    private Optional<String> explainBlockedFormation() {
        return context.state().membership.getTransitionalShards().stream()
                .filter(shard -> shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING)
                .flatMap(shard -> explainBlockedFormation(shard).stream())
                .findFirst();
    }

    private Optional<String> explainBlockedFormation(ShardInfo shard) {
        List<String> silentFounders = shard.getReplicasList().stream()
                .filter(node -> context.liveness().getSilentMs(node) >= MIN_FOUNDER_SILENCE_MS)
                .map(this::getNodeName)
                .toList();
        if (silentFounders.isEmpty()) {
            return Optional.empty();
        }
        boolean hasQuorum =
                shard.getReplicasCount() - silentFounders.size() >= Groups.getQuorumSize(shard.getReplicasCount());
        return Optional.of("shard " + shard.getId() + " cannot form without " + String.join(" and ", silentFounders)
                + (hasQuorum
                        ? " until that server is started, or another replaces it because it is being removed or has been silent for the repair timeout"
                        : ", which must be started"));
    }

    private ShardSummary describeShard(ShardInfo shard, GroupCondition condition) {
        int id = shard.getId();
        ShardSummary.Builder summary = ShardSummary.newBuilder()
                .setShard(id)
                .setStatus(shard.getStatus())
                .setChunkCount(context.state().getChunkCount(id))
                .setByteCount(context.reports().getReport(id).getByteCount())
                .addAllReplicas(
                        shard.getReplicasList().stream().map(this::getNodeName).toList())
                .addAllCommitWitnesses(condition.getCommitWitnesses().stream()
                        .map(this::getNodeName)
                        .toList())
                .setLiveReplicaCount(condition.getUsableCount())
                .setSpareReplicaCount(condition.getSpareCount())
                .setAvailable(
                        condition.isAvailable() && !context.state().restores.isUnfinished())
                .setMovesInFlight((int) directives.getCopies(id).stream()
                        .filter(TrackedCopy::holdsSlot)
                        .count());
        if (health.isImpaired(condition)) {
            GroupProblem problem = condition.describeProblem(this::getNodeName);
            summary.setProblem(problem.getReason()).setRefusesRows(problem.getRefusesRows());
        }
        int leaderNode = context.reports().getLeaderNode(id);
        return leaderNode == 0
                ? summary.build()
                : summary.setLeader(getNodeName(leaderNode)).build();
    }

    private MoveSummary describeMove(TrackedCopy tracked) {
        Copy copy = tracked.copy;
        ChunkSpace space = context.state().map.getSpace();
        MoveSummary.Builder summary = MoveSummary.newBuilder()
                .setId(copy.getMoveId())
                .setStart(space.getFirstPosition(copy.getStartChunk()))
                .setEnd(space.getLastPosition(copy.getEndChunk() - 1))
                .setChunkCount(copy.getChunkCount())
                .setFrom(copy.getDonor())
                .setTo(copy.getRecipient())
                .setPhase(describePhase(tracked))
                .setBytesTotal(Math.max(tracked.totalByteCount, tracked.copiedByteCount))
                .setBytesDone(tracked.copiedByteCount)
                .setAgeMs((context.getNowUs() - copy.getOpenTimeUs()) / 1000);
        WaitReasons.explainMove(tracked).or(() -> explainSlowMove(tracked)).ifPresent(summary::setWaitingFor);
        return copy.getJob().isEmpty()
                ? summary.build()
                : summary.setJob(copy.getJob()).build();
    }

    /** Names the shard or the resource that limits a move whose copy reports no wait of its own. */
    private Optional<String> explainSlowMove(TrackedCopy tracked) {
        long defaultBudgetUs = context.state().getSettings().getLatencyBudgetUs();
        ActiveJob job = context.state().jobs.findActive(tracked.copy.getJob());
        long budgetUs =
                job == null ? defaultBudgetUs : job.findLatencyBudgetUs().orElse(defaultBudgetUs);
        return WaitReasons.explainShards(context, List.of(tracked.copy.getDonor(), tracked.copy.getRecipient()))
                .or(() -> TransferLimits.explainLimit(context, List.of(tracked), budgetUs))
                .or(() -> WaitReasons.explainCompaction(context, List.of(tracked)));
    }

    private static String describePhase(TrackedCopy tracked) {
        return switch (tracked.stage) {
            case NO_MOVE, COPYING -> tracked.usesSlot() ? "copying" : "scanned";
            case CAUGHT_UP -> "caught_up";
            case FREEZING, RECEIPTED, DECIDING -> "frozen";
            case COMMITTED, CLOSING -> "committed";
        };
    }

    private String getNodeName(int id) {
        return context.liveness().getNodeName(id);
    }

    private void addIfSlow(StatusReply.Builder status, NodeInfo node) {
        switch (context.liveness().getRecentHeartbeat(node.getId()).getSlowResource()) {
            case SLOW_RESOURCE_NETWORK -> status.addSlowNetworkNodes(node.getName());
            case SLOW_RESOURCE_DISK -> status.addSlowDiskNodes(node.getName());
            case SLOW_RESOURCE_NONE, UNRECOGNIZED -> {}
        }
    }

    private int countChangingGroups(Topology topology) {
        return Topologies.countChangingShards(topology) + (context.replica().hasTargetMembers() ? 0 : 1);
    }
}
