package io.shardfence.coordinator.request;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.coordinator.volume.VolumeRestorer;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.VolumeRestores;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.VolumeMarker;
import io.shardfence.protocol.wire.VolumeMessage;
import io.shardfence.protocol.wire.VolumeRestore;
import io.shardfence.raft.volume.MarkerKeeper;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What every coordinator does about nodes that have started with a marker, also while it is parked itself or has no leader. It prepares
 * {@code restore --volumes} and {@code recover --resume-history} so that a log can record them.
 */
public final class VolumeCommands {
    private static final long TICK_INTERVAL_MS = 100;
    private static final long RESTORE_SUBMISSION_INTERVAL_MS = 1_000;

    /** A running node sends several heartbeats in this time, and its caller retries several times. */
    private static final long EVIDENCE_TIMEOUT_MS = 3_000;

    private final Environment env;
    private final NodeHistory history;
    private final MarkerKeeper keeper;
    private final Supplier<Topology> topology;
    private final Supplier<@Nullable LocalReplica> local;
    private final RequestRouter router;
    private final MarkerVerdicts verdicts;
    private final long startHistoryId;

    /** While parked: by node, when a verified process last sent a message. */
    private final Map<Integer, Long> verifiedMessageTimesMs = new TreeMap<>();

    private @Nullable VolumeRestorer restorer;

    /** The last attempt that was refused, for the retries of its call. */
    private @Nullable Refusal refusal;

    /** An operator has asked this process to begin the present history, so it is verified once the log has the restore. */
    private boolean hasRestoreCommand;

    /** An operator has told this process that no volume was restored. */
    private boolean hasResumeCommand;

    private boolean isTicking;
    private long nextSubmissionMs;

    private record Refusal(Command command, Outcome outcome, long timeMs) {}

    public VolumeCommands(
            Environment env,
            NodeHistory history,
            MarkerKeeper keeper,
            Supplier<Topology> topology,
            Supplier<@Nullable LocalReplica> local,
            RequestRouter router,
            IntPredicate runsReplicas) {
        this.env = env;
        this.history = history;
        this.keeper = keeper;
        this.topology = topology;
        this.local = local;
        this.router = router;
        startHistoryId = history.getId();
        verdicts = new MarkerVerdicts(
                env, history, local, this::awaitsLoggedRestore, () -> hasResumeCommand, runsReplicas);
    }

    public void start() {
        history.addListener(this::scheduleTick);
        scheduleTick();
    }

    /** Returns whether the history of this node is one that a restore has begun, and that the applied log does not have yet. */
    private boolean awaitsLoggedRestore() {
        ClusterState state = getState();
        return history.getHistory().getWindowId() != 0
                && (state == null || Topologies.getHistoryId(state.getTopology()) != history.getId());
    }

    /** Returns whether {@code message} needs no other handling, which is true of every message while this node is parked. */
    public boolean consumeMessage(int peer, Envelope message) {
        boolean isParked = keeper.isParked();
        if (isParked && peer > 0 && history.getPeerStatus(peer).getVerified()) {
            verifiedMessageTimesMs.put(peer, env.scheduler().getNowMs());
        }
        Command command = message.getAdminRequest().getCommand();
        if (message.getVolume().getForwardedServer() != 0 && peer > 0) {
            verdicts.onForwardedMessage(peer, message.getVolume());
        } else if (message.getVolume().hasReport() && peer > 0) {
            if (restorer != null) {
                restorer.onReport(peer, message.getVolume().getReport());
            }
            verdicts.onReport(peer, message.getVolume().getReport());
        } else if (message.hasVolume()) {
            // Until the log has the restore, a leader's notices are about the window of the parent history.
            if (!message.getVolume().hasNotice() || !awaitsLoggedRestore()) {
                keeper.onMessage(peer, message.getVolume());
            }
        } else if (message.hasAdminRequest()
                && (isParked || command.hasRestoreVolumes() || command.hasResumeHistory())) {
            onRequest(peer, message.getAdminRequest());
        } else {
            return isParked;
        }
        return true;
    }

    private void onRequest(int peer, AdminRequest request) {
        Command command = request.getCommand();
        String problem = command.hasRestoreVolumes() || command.hasResumeHistory()
                ? RequestValidator.findProblem(request)
                : null;
        if (problem != null) {
            sendFailure(peer, request, Outcomes.createInvalid(problem));
        } else if (command.hasRestoreVolumes()) {
            restoreVolumes(peer, request);
        } else {
            if (command.hasResumeHistory() && !isRecorded(command)) {
                resumeCoordinators();
            }
            routeUnlessParked(peer, request);
        }
    }

    private void resumeCoordinators() {
        hasResumeCommand = true;
        keeper.resumeHistory();
        Topologies.listCoordinators(topology.get())
                .forEach(node -> MarkerKeeper.sendMessage(
                        env, node, VolumeMessage.newBuilder().setResume(true)));
    }

    /** The caller retries while an attempt runs, so no request is kept. */
    private void restoreVolumes(int peer, AdminRequest request) {
        Command command = request.getCommand().toBuilder().clearVolumeRestore().build();
        if (!needsAttempt(command)) {
            // The coordinators may have restarted before the servers followed them, and only the command can repeat the
            // evidence.
            ClusterState state = getState();
            hasRestoreCommand |= state != null && state.volumes.isRestoredHoldInPlace();
            scheduleTick();
            if (!keeper.isParked() && !history.isVerified() && !hasRestoreCommand && !awaitsLoggedRestore()) {
                // Coordinators from after the snapshots must not refuse a command that the restored ones will take.
                sendFailure(
                        peer,
                        request,
                        Outcomes.createRetryable(
                                "coordinator " + Membership.getNodeName(topology.get(), env.nodeId())
                                        + " has no marker of a volume snapshot, and is not verified; for volumes without markers, add --unmarked"));
                return;
            }
            if (mayBeOfEarlierRestore(command)) {
                sendFailure(
                        peer,
                        request,
                        Outcomes.createOutcome(
                                OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT,
                                "id " + command.getId()
                                        + " is that of an earlier restore, and the coordinators have restarted since;"
                                        + " if volumes were put back again, repeat the command with a new id"));
                return;
            }
            routeUnlessParked(
                    peer,
                    request.toBuilder()
                            .setCommand(command.toBuilder().setVolumeRestore(describeRestore()))
                            .build());
            return;
        }
        if (refusal != null
                && refusal.command().equals(command)
                && env.scheduler().getNowMs() - refusal.timeMs() < EVIDENCE_TIMEOUT_MS) {
            sendFailure(peer, request, refusal.outcome());
            return;
        }
        if (restorer == null) {
            VolumeMarker marker = keeper.getMarker();
            restorer = new VolumeRestorer(
                    env, topology.get(), command, history.getId(), marker == null ? 0 : marker.getWindowId());
            scheduleTick();
        }
        sendFailure(peer, request, Outcomes.createRetryable("checking the volumes of the nodes"));
    }

    private boolean needsAttempt(Command command) {
        VolumeMarker marker = keeper.getMarker();
        if (keeper.isParked()) {
            return marker != null && marker.getHistoryId() == history.getId();
        }
        return command.getRestoreVolumes().getUnmarked()
                && getState() != null
                && !awaitsLoggedRestore()
                && !isRecorded(command);
    }

    /**
     * Later snapshots hold the record of a restore too. They cannot be what runs now if this process has seen the history begin, or
     * if the holds are still those that the restore has left.
     */
    private boolean mayBeOfEarlierRestore(Command command) {
        ClusterState state = getState();
        if (state == null || keeper.isParked() || awaitsLoggedRestore() || history.getId() != startHistoryId) {
            return false;
        }
        AuditRecord record = state.findCommand(command.getId());
        return record != null
                && record.getOutcome().hasHistoryId()
                && (!state.volumes.isRestoredHoldInPlace() || state.volumes.hasHoldAfterRestore());
    }

    private boolean isRecorded(Command command) {
        ClusterState state = getState();
        return state != null && state.findCommand(command.getId()) != null;
    }

    private VolumeRestore describeRestore() {
        VolumeMarker marker = keeper.getMarker();
        return marker != null && VolumeRestores.getAcceptedHistory(marker).getId() == history.getId()
                ? marker.getRestore().getVolumeRestore()
                : VolumeRestore.newBuilder().setHistory(history.getHistory()).build();
    }

    private void routeUnlessParked(int peer, AdminRequest request) {
        if (keeper.isParked()) {
            sendFailure(
                    peer,
                    request,
                    Outcomes.createRetryable(Membership.getNodeName(topology.get(), env.nodeId()) + " waits, because "
                            + VolumeRestores.MARKER_REMEDY));
        } else {
            router.onRequest(peer, request);
        }
    }

    private void scheduleTick() {
        hasRestoreCommand |= findAcceptedRestore() != null && !history.isVerified();
        if (!isTicking && (restorer != null || hasRestoreCommand)) {
            isTicking = true;
            env.scheduler().schedule(TICK_INTERVAL_MS, () -> {
                isTicking = false;
                runTick();
                scheduleTick();
            });
        }
    }

    private void runTick() {
        if (restorer != null) {
            advanceAttempt(restorer);
        }
        Command accepted = findAcceptedRestore();
        if (!awaitsLoggedRestore()) {
            if (hasRestoreCommand && history.getHistory().getWindowId() != 0) {
                history.setVerified(true);
            }
            hasRestoreCommand = false;
        } else if (accepted != null && isLeader() && env.scheduler().getNowMs() >= nextSubmissionMs) {
            // The caller may have gone, and nothing else could end the wait.
            nextSubmissionMs = env.scheduler().getNowMs() + RESTORE_SUBMISSION_INTERVAL_MS;
            router.onRequest(
                    env.nodeId(),
                    AdminRequest.newBuilder()
                            .setRequestId(env.random().nextLong())
                            .setCommand(accepted)
                            .build());
        }
    }

    /** Returns the restore that this node has accepted and whose history it has adopted, until its marker is deleted. */
    private @Nullable Command findAcceptedRestore() {
        VolumeMarker marker = keeper.getMarker();
        return marker != null
                        && marker.hasRestore()
                        && VolumeRestores.getAcceptedHistory(marker).getId() == history.getId()
                ? marker.getRestore()
                : null;
    }

    private void advanceAttempt(VolumeRestorer attempt) {
        ClusterState state = getState();
        VolumeRestorer.Result result;
        if (!needsAttempt(attempt.getCommand())) {
            result = new VolumeRestorer.Unfinished("another coordinator has gone on");
        } else if (state != null && state.isRolledBack()) {
            result = new VolumeRestorer.Refused(VolumeRestores.ROLLBACK_REFUSAL);
        } else {
            result = attempt.advance(listVerifiedNodes());
        }
        if (result == null) {
            return;
        }
        restorer = null;
        if (result instanceof VolumeRestorer.Accepted accepted) {
            keeper.adoptHistory(accepted.restore().getVolumeRestore().getHistory());
        } else if (result instanceof VolumeRestorer.Refused refused) {
            recordRefusal(
                    attempt,
                    hasCoordinatorInChildHistory()
                            ? Outcomes.createRetryable(
                                    "other coordinators have begun a new history; here, " + refused.reason())
                            : Outcomes.createRejected(refused.reason()));
        } else if (result instanceof VolumeRestorer.Unfinished unfinished) {
            recordRefusal(attempt, Outcomes.createRetryable(unfinished.reason()));
        }
    }

    /** Another attempt of the same call may have succeeded, after which its nodes no longer answer this one. */
    private boolean hasCoordinatorInChildHistory() {
        return Topologies.listCoordinators(topology.get()).stream()
                .map(node -> history.getPeerStatus(node).getHistory())
                .anyMatch(
                        peerHistory -> peerHistory.getWindowId() != 0 && peerHistory.getParentId() == history.getId());
    }

    private void recordRefusal(VolumeRestorer attempt, Outcome outcome) {
        refusal = new Refusal(attempt.getCommand(), outcome, env.scheduler().getNowMs());
    }

    private List<String> listVerifiedNodes() {
        verifiedMessageTimesMs
                .entrySet()
                .removeIf(sender -> env.scheduler().getNowMs() - sender.getValue() >= EVIDENCE_TIMEOUT_MS
                        || !history.getPeerStatus(sender.getKey()).getVerified());
        return verifiedMessageTimesMs.keySet().stream()
                .map(node -> Membership.getNodeName(topology.get(), node))
                .toList();
    }

    private @Nullable ClusterState getState() {
        LocalReplica replica = local.get();
        return replica == null ? null : replica.getState();
    }

    private boolean isLeader() {
        LocalReplica replica = local.get();
        return replica != null && replica.getLeader() != null;
    }

    private void sendFailure(int peer, AdminRequest request, Outcome outcome) {
        env.network()
                .send(
                        peer,
                        Lane.CONTROL,
                        Envelope.newBuilder()
                                .setAdminReply(Outcomes.createFailure(request, outcome).toBuilder()
                                        .setRequestId(request.getRequestId())
                                        .setHistoryId(history.getId()))
                                .build());
    }
}
