package io.shardfence.coordinator.request;

import io.shardfence.coordinator.context.AdminCall;
import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.coordinator.leader.Leader;
import io.shardfence.coordinator.monitor.NodeLiveness;
import io.shardfence.coordinator.state.CommandActions;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Queries;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.protocol.wire.StepDownReply;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.Replica;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each operator request until it is answered or times out, and hands it to whichever node leads at the moment.
 * Commands are idempotent, so a request goes to each new leader as soon as that is known.
 */
public final class RequestRouter {
    private static final int MAX_TIMEOUT_MS = 30_000;
    /** The reply must reach the caller, or the coordinator that forwarded, before its own timeout. */
    private static final int MAX_REPLY_MARGIN_MS = 500;

    private static final int REPLY_MARGIN_DIVISOR = 10;
    private static final long FORWARD_RETRY_MS = 500;

    /** Larger replies would delay the heartbeats that share the control lane, or fill its queue. */
    private static final int MAX_CONTROL_REPLY_BYTES = 64 << 10;

    private static final long MAX_UNAPPLIED_BYTES = 64 << 20;
    private static final int MAX_NAMED_WAITING_GROUP_COUNT = 3;

    private static final String RESUME_REMEDY = ". If most coordinators are lost for good, go on with "
            + RecoveryAdvice.formatLostNodesCommand(List.of("NAME,..."));

    private final Environment env;
    private final NodeHistory history;
    private final Supplier<Optional<String>> bootstrapWait;
    private final Function<RecoverCoordinatorsRequest, AdminReply.Builder> recovery;
    private final NodeLiveness liveness;
    private final Supplier<LocalReplica> local;
    private final Supplier<Topology> topology;
    private final Map<Origin, PendingCall> calls = new LinkedHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<PendingCall> callsByForwardId = new Long2ObjectLinkedOpenHashMap<>();
    private final QueryScheduler queries;
    private final Map<RequestClass, Integer> pendingCounts = new EnumMap<>(RequestClass.class);
    private long nextForwardId;

    private record Origin(int peer, long requestId) {}

    private final class PendingCall implements AdminCall {
        final Origin origin;
        final RequestClass requestClass;
        final long forwardId = nextForwardId++;
        final long arrivalMs = env.scheduler().getNowMs();
        final long deadlineMs;
        final Scheduler.Cancellable timer;
        /** After a handover, the command that records the step-down replaces it. */
        AdminRequest request;
        /** The local leader that has taken the call. */
        @Nullable
        Leader handler;

        /** What a recovery on this node last waited for. */
        @Nullable
        Outcome recoveryWait;

        int forwardedNode;
        long forwardedTerm;
        long forwardedMs;
        /** The leader that a step-down was last sent to, and its term. */
        int previousLeader;

        long previousTerm;
        /** The reply to a step-down that has happened. It waits for the audit record, but does not depend on it. */
        @Nullable
        StepDownReply handover;

        PendingCall(Origin origin, AdminRequest request) {
            this.origin = origin;
            this.request = request;
            requestClass = RequestClass.classifyRequest(request);
            int timeoutMs =
                    request.getTimeoutMs() == 0 ? MAX_TIMEOUT_MS : Math.min(request.getTimeoutMs(), MAX_TIMEOUT_MS);
            int waitMs = timeoutMs - Math.min(MAX_REPLY_MARGIN_MS, timeoutMs / REPLY_MARGIN_DIVISOR);
            deadlineMs = env.scheduler().getNowMs() + waitMs;
            timer = env.scheduler().schedule(waitMs, () -> expireCall(this));
        }

        @Override
        public AdminRequest getRequest() {
            return request;
        }

        @Override
        public long getArrivalMs() {
            return arrivalMs;
        }

        @Override
        public boolean isAnswered() {
            return !callsByForwardId.containsKey(forwardId);
        }

        @Override
        public void answerInSteps(QueryTask task) {
            Leader leader = local.get().getLeader();
            boolean isQueued = queries.submitQuery(Queries.isLarge(request), () -> {
                // After a change of leadership the call is dispatched again.
                if (isAnswered() || leader == null || leader != local.get().getLeader()) {
                    return true;
                }
                AdminReply.Builder result = task.runStep();
                if (result != null) {
                    reply(result);
                }
                return result != null;
            });
            if (!isQueued) {
                reply(createOverloadRefusal(request));
            }
        }

        @Override
        public void reply(AdminReply.Builder reply) {
            if (!isAnswered()) {
                removeCall(this);
                sendReply(
                        origin,
                        Queries.isLarge(request) ? Lane.BULK : Lane.CONTROL,
                        handover == null ? reply : AdminReply.newBuilder().setStepDown(handover));
            }
        }
    }

    public RequestRouter(
            Environment env,
            NodeLiveness liveness,
            Supplier<LocalReplica> local,
            Supplier<Topology> topology,
            NodeHistory history,
            Supplier<Optional<String>> bootstrapWait,
            Function<RecoverCoordinatorsRequest, AdminReply.Builder> recovery) {
        this.recovery = recovery;
        this.bootstrapWait = bootstrapWait;
        this.history = history;
        this.env = env;
        this.liveness = liveness;
        this.local = local;
        this.topology = topology;
        queries = new QueryScheduler(env.scheduler());
        nextForwardId = env.random().nextLong();
    }

    public void onRequest(int peer, AdminRequest request) {
        Origin origin = new Origin(peer, request.getRequestId());
        String problem = RequestValidator.findProblem(request);
        if (problem != null) {
            sendReply(origin, Lane.CONTROL, createRefusal(request, Outcomes.createInvalid(problem)));
        } else if (request.hasRoutePage()
                || (request.hasTopology() && !request.getTopology().getLinearizable())) {
            answerFromReplica(origin, request);
        } else if (calls.containsKey(origin)) {
            return;
        } else if (isOverloaded(request)) {
            sendReply(origin, Lane.CONTROL, createOverloadRefusal(request));
        } else {
            PendingCall call = new PendingCall(origin, request);
            calls.put(origin, call);
            pendingCounts.merge(call.requestClass, 1, Integer::sum);
            callsByForwardId.put(call.forwardId, call);
            dispatchCall(call);
        }
    }

    public void onReply(int peer, AdminReply reply) {
        PendingCall call = callsByForwardId.get(reply.getRequestId());
        if (call != null && peer > 0) {
            call.reply(reply.toBuilder());
        }
    }

    /** Runs at each change of leadership, and periodically to make up for lost messages. */
    public void dispatchAll() {
        if (!calls.isEmpty()) {
            List.copyOf(calls.values()).forEach(this::dispatchCall);
        }
    }

    private void answerFromReplica(Origin origin, AdminRequest request) {
        boolean isQueued = queries.submitQuery(false, () -> {
            sendReply(
                    origin,
                    Lane.CONTROL,
                    ReplicaQueries.answerQuery(request, local.get().getState()));
            return true;
        });
        if (!isQueued) {
            sendReply(origin, Lane.CONTROL, createOverloadRefusal(request));
        }
    }

    private AdminReply.Builder createOverloadRefusal(AdminRequest request) {
        return createRefusal(
                request,
                Outcomes.createRetryable("the coordinator is overloaded, with " + calls.size() + " requests pending"));
    }

    private boolean isOverloaded(AdminRequest request) {
        RequestClass requestClass = RequestClass.classifyRequest(request);
        return pendingCounts.getOrDefault(requestClass, 0) >= requestClass.maxPendingCount
                || (requestClass == RequestClass.OTHER_COMMAND
                        && request.hasCommand()
                        && local.get().getReplica().getUnappliedByteCount() > MAX_UNAPPLIED_BYTES);
    }

    private void dispatchCall(PendingCall call) {
        Replica replica = local.get().getReplica();
        Leader leader = local.get().getLeader();
        int leaderNode = replica.getLeader();
        call.recoveryWait = null;
        if (call.request.hasRecoverCoordinators()
                && !call.isAnswered()
                && (leaderNode == 0 || leaderNode == env.nodeId())) {
            pollRecovery(call);
            return;
        }
        if (leaderNode == 0 || call.isAnswered()) {
            return;
        }
        if (call.request.hasStepDown()) {
            followStepDown(call, leaderNode, replica.getTerm());
        }
        if (leaderNode != env.nodeId()) {
            forwardCall(call, leaderNode, replica.getTerm());
        } else if (leader != null && call.handler != leader && !replica.isTransferring()) {
            if (call.request.hasStepDown()) {
                stepDown(call, replica);
            } else if (leader.submitCall(call)) {
                call.handler = leader;
            }
        }
    }

    /** A recovery needs no {@link Leader}, which empty coordinators lack. */
    private void pollRecovery(PendingCall call) {
        AdminReply.Builder reply = recovery.apply(call.request.getRecoverCoordinators());
        if (reply.getError().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
            call.recoveryWait = reply.getError();
        } else {
            call.reply(reply);
        }
    }

    /** The id of the record depends only on the term and the caller, so all attempts of one call share a record. */
    private void followStepDown(PendingCall call, int leaderNode, long term) {
        if (call.previousLeader == 0 || call.previousLeader == leaderNode) {
            call.previousLeader = leaderNode;
            call.previousTerm = term;
            return;
        }
        String previousName = Membership.getNodeName(topology.get(), call.previousLeader);
        call.handover = StepDownReply.newBuilder()
                .setPreviousLeader(previousName)
                .setLeader(Membership.getNodeName(topology.get(), leaderNode))
                .setTerm(term)
                .build();
        String caller = call.request.getStepDown().getCaller();
        Command.Builder command = Command.newBuilder()
                .setId("step-down-" + call.previousTerm + "-" + Integer.toHexString(caller.hashCode()))
                .setCaller(caller);
        command.getStepDownBuilder().setLeader(previousName).setTerm(call.previousTerm);
        call.request = AdminRequest.newBuilder().setCommand(command).build();
    }

    private void stepDown(PendingCall call, Replica replica) {
        if (Membership.getMembers(topology.get(), NodeRole.NODE_ROLE_COORDINATOR)
                .equals(List.of(env.nodeId()))) {
            call.reply(createRefusal(call.request, Outcomes.createRejected("there is no other coordinator")));
            return;
        }
        replica.stepDown();
    }

    private void forwardCall(PendingCall call, int leaderNode, long term) {
        if (call.request.getForwarded()) {
            // The coordinator that forwarded it learns of the new leader too, and keeps the caller's timeout.
            removeCall(call);
            return;
        }
        long nowMs = env.scheduler().getNowMs();
        boolean isSameLeader = call.forwardedNode == leaderNode && call.forwardedTerm == term;
        if (isSameLeader && nowMs - call.forwardedMs < FORWARD_RETRY_MS) {
            return;
        }
        if (!isSameLeader && (call.forwardedNode != 0 || call.handler != null)) {
            env.tracer().hitProbe(CoordinatorProbe.REQUEST_FORWARDED_TO_NEW_LEADER);
        }
        call.handler = null;
        call.forwardedNode = leaderNode;
        call.forwardedTerm = term;
        call.forwardedMs = nowMs;
        AdminRequest.Builder request = call.request.toBuilder()
                .setRequestId(call.forwardId)
                .setForwarded(true)
                .setTimeoutMs((int) Math.max(1, call.deadlineMs - nowMs));
        env.network()
                .send(
                        leaderNode,
                        Lane.CONTROL,
                        Envelope.newBuilder().setAdminRequest(request).build());
    }

    private void expireCall(PendingCall call) {
        env.tracer().hitProbe(CoordinatorProbe.REQUEST_TIMED_OUT);
        Leader leader = local.get().getLeader();
        Outcome blocked = leader == null || call.recoveryWait != null ? call.recoveryWait : leader.abandonCall(call);
        call.reply(createRefusal(
                call.request, blocked != null ? blocked : Outcomes.createRetryable(explainTimeout(call.request))));
    }

    /** Without a leader there is no status, so this is where an operator learns that the coordinator group waits. */
    private String explainTimeout(AdminRequest request) {
        Optional<String> wait = bootstrapWait.get();
        if (wait.isPresent()) {
            return wait.get();
        }
        String reason = local.get().getReplica().getLeader() == 0
                ? "the coordinator group has no leader" + (request.getCommand().hasResumeHistory() ? RESUME_REMEDY : "")
                : "the coordinator leader did not finish the request in time";
        return reason
                + liveness.describeWaitingGroups(MAX_NAMED_WAITING_GROUP_COUNT).stream()
                        .map(waiting -> "; the " + waiting.getGroup() + " replica on " + waiting.getNode()
                                + " waits for its peers: " + waiting.getRemedy())
                        .collect(Collectors.joining());
    }

    private void removeCall(PendingCall call) {
        calls.remove(call.origin);
        pendingCounts.merge(call.requestClass, -1, Integer::sum);
        callsByForwardId.remove(call.forwardId);
        call.timer.cancel();
        if (call.handler != null) {
            call.handler.abandonCall(call);
        }
    }

    private void sendReply(Origin origin, Lane lane, AdminReply.Builder reply) {
        if (reply.getStatus().hasRestore()) {
            // Only the nodes know the ancestors, and the restore's pins are named after them.
            reply.getStatusBuilder()
                    .clearRecoveredHistoryIds()
                    .addAllRecoveredHistoryIds(Histories.listAncestorIds(history.getHistory()).stream()
                            .filter(id -> Histories.isRecoveredFrom(history.getHistory(), id))
                            .map(Histories::formatId)
                            .toList());
        }
        reply.setRequestId(origin.requestId())
                .setHistoryId(history.getId())
                .setLeaderNode(local.get().getReplica().getLeader());
        Envelope message = Envelope.newBuilder().setAdminReply(reply).build();
        env.network()
                .send(origin.peer(), message.getSerializedSize() > MAX_CONTROL_REPLY_BYTES ? Lane.BULK : lane, message);
    }

    private static AdminReply.Builder createRefusal(AdminRequest request, Outcome outcome) {
        if (!request.hasCommand()) {
            return AdminReply.newBuilder().setError(outcome);
        }
        Command command = request.getCommand();
        Command echoed = command.getId().length() > CommandValidator.MAX_NAME_LENGTH
                ? command.toBuilder().clearId().build()
                : command;
        return AdminReply.newBuilder().setCommand(CommandActions.createUnrecordedReply(echoed, outcome));
    }
}
