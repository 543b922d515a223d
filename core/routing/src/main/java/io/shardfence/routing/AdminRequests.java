package io.shardfence.routing;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Queries;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends requests to the coordinators, with retries and hedging. The first definite reply of any attempt wins. */
final class AdminRequests {
    private static final int MAX_PENDING_REQUESTS = 4_096;
    /** A request outlives the connection that brought it, and with it that connection's memory account. */
    private static final long MAX_PENDING_BYTES = 8 << 20;
    /** Such a request is exempt from that limit, so that large ones cannot keep out a stop. */
    private static final int MAX_SMALL_REQUEST_BYTES = 2 << 10;

    private static final long MAX_ATTEMPT_TIMEOUT_MS = 30_000;
    /** Reserved at the end of the timeout, so that a coordinator's list of blockers arrives before the deadline. */
    private static final long MAX_REPLY_MARGIN_MS = 1_000;

    private static final long MIN_HEDGE_DELAY_MS = 50;
    private static final long MAX_HEDGE_BACKOFF_MS = 1_000;
    /** A step-down has no command id, so each hedge could cause another election. */
    private static final long STEP_DOWN_HEDGE_DELAY_MS = 3_000;

    /** A hedge would double the work of a query that takes long anyway. */
    private static final long SLOW_QUERY_HEDGE_DELAY_MS = 1_500;

    private final Environment env;
    private final PeerHealth health;
    private final LatencyEstimator latency = new LatencyEstimator(MIN_HEDGE_DELAY_MS);
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
    /** By node, the history in which it has last announced that it is verified. */
    private final Int2LongLinkedOpenHashMap verifiedHistoryIds = new Int2LongLinkedOpenHashMap();

    private List<Integer> coordinators = List.of();
    private List<Integer> servers = List.of();
    private long nextRequestId;
    private int leader;
    private int pendingCount;
    private long pendingBytes;

    private record Attempt(Call call, int node, boolean isToServer, long sentMs) {}

    AdminRequests(Environment env, PeerHealth health) {
        this.env = env;
        this.health = health;
        this.nextRequestId = env.random().nextLong();
    }

    void setCoordinators(List<Integer> nodeIds) {
        coordinators = nodeIds;
    }

    void setServers(List<Integer> nodeIds) {
        servers = nodeIds;
    }

    boolean hasServers() {
        return !servers.isEmpty();
    }

    void onHistoryStatus(int node, HistoryStatus status) {
        if (status.getVerified()) {
            verifiedHistoryIds.put(node, status.getHistory().getId());
        } else {
            verifiedHistoryIds.remove(node);
        }
    }

    void sendRequest(AdminRequest request, long timeoutMs, Consumer<AdminReply> callback) {
        startCall(request, false, timeoutMs, callback);
    }

    /** Sends a topology query that is not linearizable to the servers only. The reply of an unverified one has no topology. */
    void sendToServers(AdminRequest request, long timeoutMs, Consumer<AdminReply> callback) {
        startCall(request, true, timeoutMs, callback);
    }

    private void startCall(
            AdminRequest request, boolean skipsCoordinators, long timeoutMs, Consumer<AdminReply> callback) {
        boolean lacksMemory =
                pendingBytes >= MAX_PENDING_BYTES && request.getSerializedSize() > MAX_SMALL_REQUEST_BYTES;
        if (pendingCount >= MAX_PENDING_REQUESTS || lacksMemory || coordinators.isEmpty()) {
            String reason = coordinators.isEmpty()
                    ? "the topology has no coordinator"
                    : "the client already has " + pendingCount + " coordinator requests pending, with " + pendingBytes
                            + " bytes";
            env.scheduler().defer(() -> callback.accept(createRetryableReply(request, reason)));
            return;
        }
        pendingCount++;
        AdminRequest stamped = stampInvocation(request);
        pendingBytes += stamped.getSerializedSize();
        new Call(stamped, skipsCoordinators, timeoutMs, callback).sendAttempt();
    }

    void onReply(AdminReply reply) {
        Attempt attempt = attempts.remove(reply.getRequestId());
        if (attempt != null) {
            health.recordReply(attempt.node());
            attempt.call().onReply(attempt, reply);
        }
    }

    void onDisconnect(int peer) {
        for (Attempt attempt : List.copyOf(attempts.values())) {
            if (attempt.node() == peer && attempt.call().lastNode == peer) {
                attempt.call().scheduleRetry();
            }
        }
    }

    /** The coordinator refuses every attempt of an invocation once it has found one invalid. */
    private AdminRequest stampInvocation(AdminRequest request) {
        if (!request.hasCommand() || request.getCommand().getInvocation() != 0) {
            return request;
        }
        return request.toBuilder()
                .setCommand(request.getCommand().toBuilder().setInvocation(nextRequestId++))
                .build();
    }

    static AdminReply createRetryableReply(AdminRequest request, String reason) {
        return Outcomes.createFailure(request, Outcomes.createRetryable(reason));
    }

    /** One request and all of its attempts. */
    private final class Call {
        private final AdminRequest request;
        private final boolean skipsCoordinators;
        private final Consumer<AdminReply> callback;
        private final long deadlineMs;
        private final Cancellable deadlineTimer;
        /** By coordinator, the attempt that it has not answered. */
        private final Map<Integer, Long> requestIds = new LinkedHashMap<>();

        private Cancellable attemptTimer = () -> {};
        private AdminReply replyAtDeadline;
        private int lastNode;
        private int sentCount;
        private int hedgeCount;

        Call(AdminRequest request, boolean skipsCoordinators, long timeoutMs, Consumer<AdminReply> callback) {
            this.request = request;
            this.skipsCoordinators = skipsCoordinators;
            this.callback = callback;
            this.deadlineMs = env.scheduler().getNowMs() + timeoutMs;
            this.replyAtDeadline = createRetryableReply(request, "no coordinator replied within " + timeoutMs + " ms");
            this.deadlineTimer = env.scheduler().schedule(timeoutMs, () -> finishCall(replyAtDeadline));
        }

        void sendAttempt() {
            long nowMs = env.scheduler().getNowMs();
            long remainingMs = deadlineMs - nowMs;
            long timeoutMs = remainingMs - Math.min(MAX_REPLY_MARGIN_MS, remainingMs / 10);
            boolean isToServer = isServerDue();
            lastNode = isToServer ? chooseServer() : chooseCoordinator();
            sentCount++;
            // A coordinator ignores the id of a request that it still holds, so a hedge only makes up for a lost
            // message.
            long requestId = requestIds.computeIfAbsent(lastNode, unused -> nextRequestId++);
            attempts.putIfAbsent(requestId, new Attempt(this, lastNode, isToServer, nowMs));
            AdminRequest.Builder attempt = request.toBuilder()
                    .setRequestId(requestId)
                    .setTimeoutMs((int) Math.max(1, Math.min(MAX_ATTEMPT_TIMEOUT_MS, timeoutMs)));
            attemptTimer = env.scheduler().schedule(getHedgeDelayMs(), this::sendHedge);
            env.network()
                    .send(
                            lastNode,
                            Lane.CONTROL,
                            Envelope.newBuilder().setAdminRequest(attempt).build());
        }

        void onReply(Attempt attempt, AdminReply reply) {
            requestIds.remove(attempt.node());
            // A follower without a leader has a stale map, so the next route page may be the leader's.
            if (reply.getLeaderNode() != 0 || request.hasRoutePage()) {
                leader = reply.getLeaderNode();
            }
            Outcome outcome = Outcomes.getOutcome(reply);
            if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                // A command's latency includes its drain, and a hedged call's includes a failover.
                if (!isSlowQuery() && (!request.hasCommand() || hedgeCount == 0)) {
                    latency.addSample(
                            Math.min(MAX_HEDGE_BACKOFF_MS, env.scheduler().getNowMs() - attempt.sentMs()));
                }
                finishCall(
                        isTrusted(attempt, reply)
                                ? reply
                                : reply.toBuilder().clearTopology().build());
                return;
            }
            if (outcome.getBlockersCount() > 0
                    || Outcomes.getOutcome(replyAtDeadline).getBlockersCount() == 0) {
                replyAtDeadline = reply;
            }
            if (attempt.node() == lastNode) {
                scheduleRetry();
            }
        }

        /**
         * An unverified server may be of a discarded history, which the network cannot refuse before this process has a history. Only a
         * client that is no node and reaches no coordinator takes that risk, since it may have no other source of their addresses.
         */
        private boolean isTrusted(Attempt attempt, AdminReply reply) {
            return !attempt.isToServer()
                    || (env.nodeId() == 0 && !skipsCoordinators)
                    || (reply.getHistoryId() != 0 && reply.getHistoryId() == verifiedHistoryIds.get(attempt.node()));
        }

        void scheduleRetry() {
            attemptTimer.cancel();
            attemptTimer = env.scheduler().schedule(Backoff.getDelayMs(sentCount), this::sendAttempt);
        }

        private void sendHedge() {
            env.tracer().hitProbe(ClientProbe.ADMIN_REQUEST_HEDGED);
            hedgeCount++;
            sendAttempt();
        }

        private long getHedgeDelayMs() {
            if (request.hasStepDown()) {
                return STEP_DOWN_HEDGE_DELAY_MS;
            }
            if (isSlowQuery()) {
                return SLOW_QUERY_HEDGE_DELAY_MS;
            }
            return latency.getTimeoutMs() + Math.min(MAX_HEDGE_BACKOFF_MS, hedgeCount * MIN_HEDGE_DELAY_MS / 2);
        }

        private boolean isSlowQuery() {
            return Queries.isLarge(request) || Queries.isCheck(request);
        }

        /** Every known coordinator may have been replaced, so after one attempt at each, every second one asks a server. */
        private boolean isServerDue() {
            int surplusCount = sentCount - coordinators.size();
            return request.hasTopology()
                    && !request.getTopology().getLinearizable()
                    && !servers.isEmpty()
                    && (skipsCoordinators || (surplusCount >= 0 && surplusCount % 2 == 0));
        }

        private int chooseServer() {
            return Topologies.getNextNode(
                    servers, env.random().nextInt(servers.size()), node -> !health.isSuspected(node));
        }

        /** Prefers the leader, which saves the forwarding, unless it was just tried or any replica can answer. */
        private int chooseCoordinator() {
            if (request.hasCommand() && lastNode == 0 && coordinators.contains(env.nodeId())) {
                // The local replica knows the leader better than this client, and follows an election without a retry.
                return env.nodeId();
            }
            boolean needsLeader = !request.hasRoutePage() && !request.hasTopology();
            if (needsLeader && hedgeCount == 0 && leader != lastNode && isUsable(leader)) {
                return leader;
            }
            int index = coordinators.contains(lastNode)
                    ? coordinators.indexOf(lastNode)
                    : env.random().nextInt(coordinators.size());
            // Every router refreshes its routes while chunks move, which is when the leader is busiest.
            boolean avoidsLeader = request.hasRoutePage() && sentCount == 0;
            return Topologies.getNextNode(
                    coordinators, index, node -> isUsable(node) && !(avoidsLeader && node == leader));
        }

        private boolean isUsable(int node) {
            return coordinators.contains(node) && !health.isSuspected(node);
        }

        private void finishCall(AdminReply reply) {
            deadlineTimer.cancel();
            attemptTimer.cancel();
            requestIds.values().forEach(attempts::remove);
            pendingCount--;
            pendingBytes -= request.getSerializedSize();
            callback.accept(reply);
        }
    }
}
