package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.ReplicaPlacement;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.DomainMaintenanceCommand;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobRecord;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.MaintenanceCommand;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.UpdateTopology;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds and removes nodes, keeps the jobs that remove servers, and begins and ends their maintenance. */
public final class NodeActions {
    private static final int MAX_REMOVAL_COUNT_PER_SERVER = 16;
    private static final String FORCE_ADVICE = "; add a server first, or use --force";

    private final ClusterState state;
    private final StateContext context;

    NodeActions(ClusterState state, StateContext context) {
        this.state = state;
        this.context = context;
    }

    /**
     * Applies {@code change} to {@code next}, which must hold the present topology, and changes nothing else.
     * {@code action} has what only the leader knows of the servers.
     */
    public Outcome planChange(ChangeNodeCommand change, CoordinatorAction action, Topology.Builder next) {
        List<NodeInfo> spelledNodes = new ArrayList<>(next.getNodesList());
        for (NodeInfo node :
                action.getRequiresOneSpelling() ? NodeChanges.listAddedNodes(change) : List.<NodeInfo>of()) {
            Outcome refusal = NodeChanges.findSecondSpelling(spelledNodes, node);
            if (refusal != null) {
                return refusal;
            }
            spelledNodes.add(node);
        }
        for (ActiveJob job : state.jobs.listRemovals(change.getRemove())) {
            if (job.listRemovedServers().size() > 1) {
                return Outcomes.createRejected(
                        "job " + job.getId() + " removes " + change.getRemove() + " together with other servers");
            }
        }
        Outcome outcome = state.membership.planNodeChange(change, next);
        NodeInfo server = findRemovedServer(change, action);
        if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK || server == null || change.getForce()) {
            return outcome;
        }
        return findSpreadRefusal(NodeChanges.listRemovedNames(change), next.build(), action.getSilentServersList())
                .or(() -> Optional.of(action.getCapacityRefusal()).filter(reason -> !reason.isEmpty()))
                .map(reason -> Outcomes.createRejected(reason + FORCE_ADVICE))
                .orElse(outcome);
    }

    /** Returns whether no hold and no pause bars the removal of the leaving {@code node}. One without a job has neither. */
    public boolean canContinueRemoval(NodeInfo node) {
        return state.jobs.listRemovals(node.getName()).stream().allMatch(job -> state.canOpenMoves(job.getId()));
    }

    /** The replicas of a lost server are rebuilt under a pause too, but from version 9 its job stays, so that it can be aborted. */
    public boolean canCommitRemoval(NodeInfo node, boolean isLost) {
        if (!isLost) {
            return canContinueRemoval(node);
        }
        return Topologies.getClusterVersion(state.getTopology()) < VersionRange.VERSION_9
                || state.jobs.listRemovals(node.getName()).stream().noneMatch(ActiveJob::isPaused);
    }

    /** Returns the refusal of an abort of {@code id}, if that command has removed a coordinator. Such a removal is no job. */
    Optional<Outcome> findAbortRefusal(String id) {
        AuditRecord record = state.commands.findRecord(id);
        String name = record == null ? "" : record.getCommand().getChangeNode().getRemove();
        if (record == null
                || name.isEmpty()
                || record.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_OK
                || Topologies.getClusterVersion(state.getTopology()) < VersionRange.VERSION_9) {
            return Optional.empty();
        }
        return Optional.of(Outcomes.createRejected(
                "command " + id + " has begun the removal of " + name + ", which is no job and cannot be aborted"));
    }

    Outcome changeNode(Command command, CoordinatorAction action) {
        ChangeNodeCommand change = command.getChangeNode();
        boolean beginsJob = findRemovedServer(change, action) != null;
        if (beginsJob && state.jobs.isBarred(command.getId())) {
            return JobActions.createBarredOutcome(command.getId());
        }
        if (state.jobs.listRemovals(change.getRemove()).size() >= MAX_REMOVAL_COUNT_PER_SERVER) {
            return Outcomes.createRejected(MAX_REMOVAL_COUNT_PER_SERVER + " jobs already remove " + change.getRemove()
                    + ", which is the limit");
        }
        Topology.Builder next = state.getTopology().toBuilder();
        Outcome outcome = planChange(change, action, next);
        if (outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK) {
            if (change.hasNode() && action.getRecordsJoinId()) {
                for (int index = 0; index <= change.getMoreNodesCount(); index++) {
                    next.putJoinIds(outcome.getNodeId() + index, state.decisions.getLeadershipId());
                }
            }
            state.membership.publishTopology(next);
            if (beginsJob) {
                beginRemoval(
                        command, action.getRemovalProgress(), action.getRecordsSuccessor() ? outcome.getNodeId() : 0);
            }
        }
        return outcome;
    }

    /** A removal commits in the step that removes its server. Under a hold, only one of {@code lostServers} may go. */
    boolean updateTopology(UpdateTopology update, List<Integer> lostServers) {
        List<NodeInfo> removedNodes = state.getTopology().getNodesList().stream()
                .filter(node -> update.getRemovedNodesList().contains(node.getId()))
                .toList();
        boolean isAllowed =
                removedNodes.stream().allMatch(node -> canCommitRemoval(node, lostServers.contains(node.getId())));
        if (!isAllowed
                || (update.getExpectsNoHold() && state.holds.isHeld())
                || !state.membership.updateTopology(update)) {
            return false;
        }
        removedNodes.forEach(node -> state.jobs.listRemovals(node.getName()).forEach(this::commitRemoval));
        return true;
    }

    /** Keeps the servers of the {@code aborted} job. {@code alwaysKeepsServer} is false only in the log of an earlier release. */
    void cancelRemoval(ActiveJob aborted, boolean alwaysKeepsServer) {
        aborted.listRemovedServers()
                .forEach(name -> keepServer(
                        Objects.requireNonNull(state.membership.findNode(name)), aborted, alwaysKeepsServer));
    }

    private void keepServer(NodeInfo server, ActiveJob aborted, boolean alwaysKeepsServer) {
        state.jobs.listRemovals(server.getName()).stream()
                .filter(job -> !job.getId().equals(aborted.getId()))
                .forEach(job -> state.jobs.endJob(job, JobState.JOB_STATE_ABORTED));
        List<NodeInfo> otherNodes = state.getTopology().getNodesList().stream()
                .filter(node -> node.getId() != server.getId())
                .toList();
        if (alwaysKeepsServer || NodeChanges.findConflict(otherNodes, server) == null) {
            state.membership.updateNode(server.toBuilder().setLeaving(false));
        }
    }

    /** The nodes stay in the topology until they are removed or replaced. */
    Outcome markLost(List<String> names) {
        Set<Integer> ids = new TreeSet<>(state.getTopology().getLostNodesList());
        for (String name : names) {
            NodeInfo node = state.membership.findNode(name);
            if (node == null) {
                return Outcomes.createNotFound("node " + name + " does not exist");
            }
            ids.add(node.getId());
        }
        if (ids.size() > state.getTopology().getLostNodesCount()) {
            state.membership.publishTopology(
                    state.getTopology().toBuilder().clearLostNodes().addAllLostNodes(ids));
        }
        return Outcomes.createOk().build();
    }

    Outcome setMaintenance(MaintenanceCommand maintenance) {
        NodeInfo node = state.membership.findNode(maintenance.getNode());
        if (node == null) {
            return Outcomes.createNotFound("node " + maintenance.getNode() + " does not exist");
        }
        if (node.getRole() != NodeRole.NODE_ROLE_SERVER) {
            return Outcomes.createRejected("node " + node.getName()
                    + " is a coordinator, which is never rebuilt elsewhere; check `node can-restart` and restart it");
        }
        return updateMaintenance(List.of(node), maintenance.getDurationMs());
    }

    Outcome setMaintenance(DomainMaintenanceCommand maintenance) {
        NamedDomain domain = NamedDomain.selectDomain(maintenance.getZone(), maintenance.getHost());
        List<NodeInfo> servers = domain.listNodes(state.getTopology()).stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .toList();
        if (servers.isEmpty()) {
            return Outcomes.createNotFound("the cluster has no server in " + domain);
        }
        // For a coordinator, it only suppresses the alerts.
        boolean includesCoordinators = Topologies.getClusterVersion(state.getTopology()) >= VersionRange.VERSION_9;
        return updateMaintenance(
                includesCoordinators ? domain.listNodes(state.getTopology()) : servers, maintenance.getDurationMs());
    }

    /** One topology version covers all {@code nodes}, so that no leadership moves from one of them to another. */
    private Outcome updateMaintenance(List<NodeInfo> nodes, long durationMs) {
        Set<Integer> ids = nodes.stream().map(NodeInfo::getId).collect(Collectors.toCollection(TreeSet::new));
        Topology.Builder next = state.getTopology().toBuilder();
        for (NodeInfo.Builder node : next.getNodesBuilderList()) {
            if (ids.contains(node.getId()) && durationMs == 0) {
                node.clearMaintenanceEndTimeUs();
            } else if (ids.contains(node.getId())) {
                node.setMaintenanceEndTimeUs(context.timeUs + 1000 * durationMs);
            }
        }
        state.membership.publishTopology(next);
        return Outcomes.createOk().build();
    }

    /** Returns the server whose removal {@code change} begins as a job, or null. */
    private @Nullable NodeInfo findRemovedServer(ChangeNodeCommand change, CoordinatorAction action) {
        NodeInfo node = state.membership.findNode(change.getRemove());
        return action.hasRemovalProgress() && node != null && node.getRole() == NodeRole.NODE_ROLE_SERVER ? node : null;
    }

    private Optional<String> findSpreadRefusal(List<String> names, Topology next, List<Integer> lostServers) {
        List<Integer> candidates = new ArrayList<>(Membership.getMembers(next, NodeRole.NODE_ROLE_SERVER));
        candidates.removeAll(lostServers);
        ReplicaPlacement placement = new ReplicaPlacement(next);
        Membership planned = new Membership(
                CoordinatorCheckpoint.newBuilder().setTopology(next).build());
        for (ShardInfo shard : next.getShardsList()) {
            List<Integer> before = shard.getTargetReplicasList();
            List<Integer> after = before;
            List<String> replacedNames = new ArrayList<>();
            for (int server : before) {
                String name = planned.getNode(server).getName();
                Optional<Integer> successor = names.contains(name)
                        ? placement.chooseReplacement(after, server, candidates)
                        : Optional.empty();
                if (successor.isPresent()) {
                    after = Topologies.substituteReplica(after, server, successor.orElseThrow());
                    replacedNames.add(name);
                }
            }
            Optional<String> refusal = replacedNames.isEmpty()
                    ? Optional.empty()
                    : FailureDomain.findNewlyCritical(planned::getNode, before, after)
                            .map(domain -> "without " + String.join(" and ", replacedNames) + ", shard " + shard.getId()
                                    + " would have its majority in " + domain);
            if (refusal.isPresent()) {
                return refusal;
            }
        }
        return Optional.empty();
    }

    private void beginRemoval(Command command, JobProgress progress, int successorNode) {
        Job.Builder job = Job.newBuilder()
                .setId(command.getId())
                .setKind(ActiveJob.REMOVE_NODE)
                .setState(JobState.JOB_STATE_RUNNING)
                .setNode(command.getChangeNode().getRemove())
                .addAllMoreNodes(command.getChangeNode().getMoreRemovedList())
                .setForce(command.getChangeNode().getForce())
                .setProgress(progress)
                .setBeginTimeUs(context.timeUs);
        JobPlanner.findLatencyBudgetUs(command).ifPresent(job::setLatencyBudgetUs);
        state.jobs.beginJob(new ActiveJob(JobRecord.newBuilder()
                .setJob(job)
                .setSuccessorNode(successorNode)
                .build()));
    }

    private void commitRemoval(ActiveJob job) {
        JobProgress progress = job.job.getProgress();
        job.job = job.job.toBuilder()
                .setProgress(progress.toBuilder()
                        .setReplicasDone(progress.getReplicasTotal())
                        .setBytesDone(progress.getBytesTotal()))
                .build();
        state.jobs.endJob(job, JobState.JOB_STATE_COMMITTED);
    }
}
