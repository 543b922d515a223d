package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.PendingCuts;
import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.coordinator.context.ShardRanges;
import io.shardfence.coordinator.monitor.HealthProber;
import io.shardfence.coordinator.placement.PlacementWarnings;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.coordinator.state.NamedDomain;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.NodeAddresses;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CanRestartDomainQuery;
import io.shardfence.protocol.wire.CheckReply;
import io.shardfence.protocol.wire.GroupHealth;
import io.shardfence.protocol.wire.GroupProblem;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Judges the groups, for {@code status} from the recent heartbeats, and for the checks from a round of probes. */
public record HealthQueries(LeaderContext context, HealthProber prober) {
    private static final int MAX_LISTED_PROBLEM_COUNT = 100;
    static final int SHARDS_PER_STEP = 256;

    /** A smaller coordinator group has no spare replica by its operator's choice, and holds no rows. */
    private static final int MIN_REDUNDANT_VOTER_COUNT = 3;

    private static final Set<ReplicaState> RESPONSIVE_STATES = EnumSet.of(
            ReplicaState.REPLICA_STATE_USABLE,
            ReplicaState.REPLICA_STATE_LAGGING,
            ReplicaState.REPLICA_STATE_DISK_FULL,
            ReplicaState.REPLICA_STATE_SHUTTING_DOWN);

    /**
     * Returns a task that passes every shard to {@code visitor} in steps, also those that are added meanwhile. It continues with the task
     * of {@code next}, in the same step only in a small cluster.
     */
    QueryTask visitShards(Consumer<ShardInfo> visitor, Supplier<QueryTask> next) {
        return new QueryTask() {
            private int visitedCount;
            private @Nullable QueryTask nextTask;

            @Override
            public AdminReply.@Nullable Builder runStep() {
                if (context.defersShardScans()) {
                    return null;
                }
                List<ShardInfo> shards = context.state().getTopology().getShardsList();
                int start = visitedCount;
                visitedCount = Math.min(shards.size(), start + SHARDS_PER_STEP);
                shards.subList(start, visitedCount).forEach(visitor);
                if (visitedCount > start && shards.size() > SHARDS_PER_STEP) {
                    return null;
                }
                nextTask = nextTask == null ? next.get() : nextTask;
                return nextTask.runStep();
            }
        };
    }

    GroupCondition assessCoordinators() {
        return assessGroup(Groups.COORDINATOR, prober.describeCoordinators());
    }

    /** Describes the first of {@code groups}, the most severe first. */
    List<GroupProblem> describeProblems(List<GroupCondition> groups) {
        return groups.stream()
                .sorted(Comparator.comparingInt(HealthQueries::rankSeverity))
                .limit(MAX_LISTED_PROBLEM_COUNT)
                .map(group -> group.describeProblem(context.liveness()::getNodeName))
                .toList();
    }

    private static int rankSeverity(GroupCondition group) {
        return !group.isAvailable() ? -2 : group.refusesRows() ? -1 : Integer.signum(group.getSpareCount());
    }

    public QueryTask createCheckTask(AdminRequest request, Map<Integer, GroupHealth> probed) {
        if (request.hasCanRestartDomain()) {
            return checkRestart(request.getCanRestartDomain(), probed);
        } else if (request.hasCanRestart()) {
            return checkRestart(request.getCanRestart().getNode(), probed);
        }
        List<GroupCondition> groups = new ArrayList<>();
        CriticalZones zones = new CriticalZones(context);
        return visitProbedGroups(
                probed,
                group -> {
                    groups.add(group);
                    zones.addGroup(group);
                },
                () -> AdminReply.newBuilder()
                        .setClusterHealth(checkHealth(
                                        groups,
                                        zones,
                                        request.getClusterHealth().getStrict())
                                .addAllRowArchives(listRowArchives())));
    }

    private QueryTask visitProbedGroups(
            Map<Integer, GroupHealth> probed, Consumer<GroupCondition> visitor, QueryTask next) {
        visitor.accept(assessGroup(Groups.COORDINATOR, probed.get(Groups.COORDINATOR)));
        return visitShards(shard -> visitor.accept(assessGroup(shard.getId(), probed.get(shard.getId()))), () -> next);
    }

    CheckReply.Builder checkHealth(List<GroupCondition> groups, CriticalZones zones, boolean isStrict) {
        HealthWarnings warnings = createWarnings(groups);
        List<String> strictFailures = warnings.describeStrictFailures(zones);
        CheckReply.Builder reply = checkSpareReplicas(groups);
        if (isStrict && reply.getOk() && !strictFailures.isEmpty()) {
            reply.setOk(false).setSummary(String.join("; ", strictFailures));
        } else {
            reply.addAllWarnings(strictFailures);
        }
        return reply.addAllWarnings(warnings.describeWarnings()).addAllNotes(warnings.describeNotes());
    }

    HealthWarnings createWarnings(List<GroupCondition> groups) {
        return new HealthWarnings(
                context, groups.stream().filter(group -> !isRetired(group)).toList());
    }

    private List<String> listRowArchives() {
        return context.state().getTopology().getNodesList().stream()
                .flatMap(node -> context.liveness().getRecentHeartbeat(node.getId()).getRowArchivesList().stream()
                        .map(path -> node.getName() + ":" + path))
                .limit(MAX_LISTED_PROBLEM_COUNT)
                .toList();
    }

    private CheckReply.Builder checkSpareReplicas(List<GroupCondition> groups) {
        List<GroupCondition> failing = groups.stream()
                .filter(group -> group.getSpareCount() < getRequiredSpareCount(group) || group.refusesRows())
                .toList();
        CheckReply.Builder reply = createReply(failing);
        if (context.state().isRolledBack()) {
            return reply.setOk(false).setSummary(ClusterState.ROLLBACK_REASON);
        }
        if (context.state().restores.isUnfinished()) {
            return reply.setOk(false).setSummary(Restores.UNFINISHED_REASON);
        }
        long unavailableCount =
                failing.stream().filter(group -> !group.isAvailable()).count();
        long refusingCount = failing.stream()
                .filter(group -> group.isAvailable() && group.refusesRows())
                .count();
        return reply.setSummary(
                failing.isEmpty()
                        ? "every shard serves and has a usable spare replica"
                                + new PlacementWarnings(context)
                                        .describeSpread().stream()
                                                .map(warning -> ", but " + warning)
                                                .findFirst()
                                                .orElse("")
                        : "of " + groups.size() + " groups, " + unavailableCount + " cannot acknowledge a write"
                                + (refusingCount > 0 ? ", " + refusingCount + " refuse some of their rows" : "")
                                + " and "
                                + (failing.size() - unavailableCount - refusingCount) + " have no spare replica");
    }

    /** A member that a replica move adds or has removed impairs nothing while the other members leave a spare replica. */
    boolean isImpaired(GroupCondition group) {
        if (group.refusesRows()) {
            return true;
        }
        if (group.getGroup() == Groups.COORDINATOR || group.getSpareCount() < 1) {
            return !group.isAvailable()
                    || group.hasUnusableMember()
                    || group.hasCutLink()
                    || group.hasUncomparedVoter();
        }
        ShardInfo shard = context.state().getTopology().getShards(group.getGroup());
        return group.hasUnusableMember()
                && group.getMembers().stream()
                        .anyMatch(member ->
                                member.getState() != ReplicaState.REPLICA_STATE_USABLE && !isInTransit(shard, member));
    }

    private boolean isInTransit(ShardInfo shard, MemberHealth member) {
        int node = member.getNode();
        return !shard.getReplicasList().contains(node)
                || (!member.getVoter()
                        && context.liveness().isWorking(node)
                        && member.getState() != ReplicaState.REPLICA_STATE_DISK_FULL);
    }

    /** A retired shard holds no row. Unless it is a witness shard, it matters only that it can answer stale routes and snapshots. */
    boolean isRetired(GroupCondition group) {
        return group.getGroup() != Groups.COORDINATOR
                && context.state().membership.getStatus(group.getGroup()) == ShardStatus.SHARD_STATUS_RETIRED
                && !context.getWitnesses().getShards().contains(group.getGroup());
    }

    private int getRequiredSpareCount(GroupCondition group) {
        boolean isSmallCoordinatorGroup =
                group.getGroup() == Groups.COORDINATOR && group.listVoters().size() < MIN_REDUNDANT_VOTER_COUNT;
        return isSmallCoordinatorGroup || isRetired(group) ? 0 : 1;
    }

    private QueryTask checkRestart(String name, Map<Integer, GroupHealth> probed) {
        NodeInfo node = context.state().membership.findNode(name);
        return node == null
                ? () -> AdminReply.newBuilder().setError(Outcomes.createNotFound("the cluster has no node " + name))
                : checkQuorums(List.of(node), name, probed, AdminReply.newBuilder()::setCanRestart);
    }

    private QueryTask checkRestart(CanRestartDomainQuery query, Map<Integer, GroupHealth> probed) {
        NamedDomain domain = NamedDomain.selectDomain(query.getZone(), query.getHost());
        // The topology lacks a new address below cluster version 9, and while the leader's cluster file does.
        List<NodeInfo> nodes = context.state().getTopology().getNodesList().stream()
                .filter(node -> domain.contains(node) || domain.contains(applyReportedAddress(node)))
                .toList();
        return nodes.isEmpty()
                ? () -> AdminReply.newBuilder()
                        .setError(Outcomes.createNotFound("the cluster has no node in " + domain))
                : checkQuorums(
                        nodes,
                        domain + " (" + nodes.size() + (nodes.size() == 1 ? " node)" : " nodes)"),
                        probed,
                        AdminReply.newBuilder()::setCanRestartDomain);
    }

    private NodeInfo applyReportedAddress(NodeInfo node) {
        ServerHeartbeat heartbeat = context.liveness().findLatestHeartbeat(node.getId());
        return heartbeat != null && heartbeat.hasChangedAddress()
                ? NodeAddresses.applyAddress(node.toBuilder(), heartbeat.getChangedAddress())
                        .build()
                : node;
    }

    private QueryTask checkQuorums(
            List<NodeInfo> stoppedNodes,
            String description,
            Map<Integer, GroupHealth> probed,
            Function<CheckReply.Builder, AdminReply.Builder> wrapReply) {
        Set<Integer> ids = stoppedNodes.stream().map(NodeInfo::getId).collect(Collectors.toCollection(TreeSet::new));
        List<GroupCondition> failing = new ArrayList<>();
        Map<String, Integer> shardCountsByBackup = new TreeMap<>();
        return visitProbedGroups(
                probed,
                group -> {
                    if (!group.keepsQuorumWithout(ids, listTargetVoters(group.getGroup()))
                            || !group.keepsCommitWitnessWithout(ids, context.liveness()::isReachable)) {
                        failing.add(group);
                    } else if (group.getGroup() != Groups.COORDINATOR) {
                        PendingCuts.findDependentJob(context, group.getGroup(), ids)
                                .ifPresent(job -> shardCountsByBackup.merge(job.getId(), 1, Integer::sum));
                    }
                },
                () -> wrapReply.apply(createReply(failing)
                        .setOk(failing.isEmpty() && shardCountsByBackup.isEmpty())
                        .setSummary(summarizeRestart(description, failing.size(), shardCountsByBackup))));
    }

    private String summarizeRestart(String description, int failingCount, Map<String, Integer> shardCountsByBackup) {
        if (failingCount > 0) {
            return failingCount + " of " + (context.state().getTopology().getShardsCount() + 1)
                    + " groups would have no usable quorum without " + description;
        }
        return shardCountsByBackup.entrySet().stream()
                .findFirst()
                .map(backup -> "backup job " + backup.getKey() + " would lose its cut without " + description
                        + ", and begin again; wait for its upload of " + backup.getValue()
                        + (backup.getValue() == 1 ? " shard" : " shards") + ", or abort it")
                .orElse("every group keeps a usable quorum without " + description);
    }

    private CheckReply.Builder createReply(List<GroupCondition> failing) {
        return CheckReply.newBuilder()
                .setOk(failing.isEmpty())
                .addAllProblems(describeProblems(failing))
                .setProblemCount(failing.size());
    }

    GroupCondition assessRecently(ShardInfo shard) {
        int id = shard.getId();
        int leaderNode = context.reports().getLeaderNode(id);
        GroupHealth recent = context.liveness().findGroupHealth(id);
        // A report outlasts the health of the same term, as after its leader has resigned for lack of a quorum.
        boolean isNewLeader = context.reports().getReport(id).getRaftTerm()
                > context.liveness().getHealthTerm(id);
        if (leaderNode == 0 || (recent == null && !isNewLeader)) {
            return assessGroup(id, null);
        }
        GroupHealth health = recent != null ? recent : presumeQuorum(shard, leaderNode);
        // The heartbeat may come from a leader that has died since.
        for (int index = 0; index < health.getMembersCount(); index++) {
            MemberHealth member = health.getMembers(index);
            if (member.getNode() != leaderNode && !context.liveness().isConnected(member.getNode())) {
                health = health.toBuilder()
                        .setMembers(index, member.toBuilder().setState(ReplicaState.REPLICA_STATE_UNREACHABLE))
                        .build();
            }
        }
        return assessGroup(id, health);
    }

    /** A new leader's first report precedes its next heartbeat. The report proves a quorum, but no spare replica. */
    private GroupHealth presumeQuorum(ShardInfo shard, int leaderNode) {
        List<Integer> voters = shard.getTargetReplicasList().stream()
                .sorted(Comparator.<Integer, Boolean>comparing(node -> node != leaderNode)
                        .thenComparing(node -> !context.liveness().isReachable(node)))
                .toList();
        GroupHealth.Builder health = GroupHealth.newBuilder();
        for (int node : voters) {
            boolean isInQuorum = health.getMembersCount() < Groups.getQuorumSize(voters.size());
            health.addMembers(createVoter(
                    node, isInQuorum ? ReplicaState.REPLICA_STATE_USABLE : ReplicaState.REPLICA_STATE_UNSPECIFIED));
        }
        return health.build();
    }

    /** {@code health} is null if no leader of the group is heard from. */
    private GroupCondition assessGroup(int group, @Nullable GroupHealth health) {
        if (health == null) {
            List<MemberHealth> members = listTargetVoters(group).stream()
                    .map(node -> createVoter(node, getProcessState(group, node)))
                    .toList();
            boolean isForming = group != Groups.COORDINATOR && isForming(group);
            return new GroupCondition(
                    group,
                    members,
                    List.of(),
                    isForming ? Groups.FORMING_REASON + ", and no leader reports" : "no leader reports");
        }
        int voterCount = 0;
        int responsiveCount = 0;
        for (MemberHealth member : health.getMembersList()) {
            if (member.getVoter()) {
                voterCount++;
                boolean isResponsive =
                        RESPONSIVE_STATES.contains(member.getState()) || GroupCondition.isRebuildingVoter(member);
                responsiveCount += isResponsive ? 1 : 0;
            }
        }
        ShardRanges ranges = new ShardRanges(context);
        String outage = null;
        if (group != Groups.COORDINATOR && isForming(group)) {
            outage = Groups.FORMING_REASON;
        } else if (responsiveCount < Groups.getQuorumSize(voterCount)) {
            outage = "its leader has no quorum";
        } else if (group != Groups.COORDINATOR && ranges.contradictsMap(group)) {
            outage = "it has lost moves, as after a start on old disks, so its chunks differ from the coordinators' map"
                    + ranges.describeCorrectionSteps();
        } else if (group != Groups.COORDINATOR
                && context.reports().getReport(group).getOwnershipDoubtId() != 0) {
            outage =
                    "after `recover` or the start of its only replica, it waits for the coordinators to confirm its chunks";
        } else if (group != Groups.COORDINATOR
                && context.liveness()
                        .getRecentHeartbeat(context.reports().getLeaderNode(group))
                        .getUnverified()) {
            outage =
                    "its leader is not verified, which after a start of all nodes needs the coordinators and most witness shards";
        }
        return new GroupCondition(
                group,
                health.getMembersList(),
                health.getCommitWitnessesList(),
                outage,
                group == Groups.COORDINATOR ? null : ranges.findRefusal(group).orElse(null));
    }

    /**
     * A shard serves from its first directive on. The fence of a recovery resets its sequence, but not that. The sequence is unknown if the
     * shard has not reported to this process.
     */
    private boolean isForming(int shard) {
        boolean isSequenceUnknown = context.state().recovery.isUnfinished()
                || context.reports().getReport(shard).getReportNumber() == 0;
        return isSequenceUnknown
                ? context.state().getTopology().getShards(shard).getStatus() == ShardStatus.SHARD_STATUS_FORMING
                : context.reports().getReport(shard).getSequence() == 0;
    }

    private ReplicaState getProcessState(int group, int node) {
        if (!context.liveness().isReachable(node)) {
            return ReplicaState.REPLICA_STATE_UNREACHABLE;
        }
        return context.liveness().getRecentHeartbeat(node).getWaitingReplicasList().stream()
                        .anyMatch(waiting -> waiting.getGroup() == group)
                ? ReplicaState.REPLICA_STATE_RECOVERING
                : ReplicaState.REPLICA_STATE_USABLE;
    }

    private List<Integer> listTargetVoters(int group) {
        Topology topology = context.state().getTopology();
        return group == Groups.COORDINATOR
                ? Membership.getMembers(topology, NodeRole.NODE_ROLE_COORDINATOR)
                : topology.getShards(group).getTargetReplicasList();
    }

    private static MemberHealth createVoter(int node, ReplicaState state) {
        return MemberHealth.newBuilder()
                .setNode(node)
                .setVoter(true)
                .setState(state)
                .build();
    }
}
