package io.shardfence.routing;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Sends read-only queries to shards, with retries. All attempts of a query share its request id. */
final class ShardQueries {
    private static final int MAX_PENDING_QUERIES = 1 << 15;
    private static final int MAX_TIMEOUT_DOUBLINGS = 3;
    /** A page of a snapshot can hold megabytes, which take this long on a slow link. A server also holds a ServeFiles for a second. */
    private static final long SNAPSHOT_PAGE_ALLOWANCE_MS = 3_000;

    private final Environment env;
    private final RouteTable routes;
    private final LeaderCache leaders;
    private final PeerHealth health;
    private final long restoreToken;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private long nextRequestId;

    ShardQueries(Environment env, RouteTable routes, LeaderCache leaders, PeerHealth health, long restoreToken) {
        this.env = env;
        this.routes = routes;
        this.leaders = leaders;
        this.health = health;
        this.restoreToken = restoreToken;
        this.nextRequestId = env.random().nextLong();
    }

    /** Sends {@code query} to the leader of its shard. A scan goes to the owner of its first position instead. */
    void sendToLeader(ShardQuery.Builder query, long timeoutMs, Consumer<QueryResult> callback) {
        sendToNode(LeaderCache.NO_NODE, query, timeoutMs, callback);
    }

    /** Sends a scan to the leader of its shard, whatever the route is. NOT_OWNER is a final reply, and changes no route. */
    void sendUnroutedScan(ShardQuery.Builder query, long timeoutMs, Consumer<QueryResult> callback) {
        startCall(LeaderCache.NO_NODE, false, query, timeoutMs, callback);
    }

    void sendToNode(int node, ShardQuery.Builder query, long timeoutMs, Consumer<QueryResult> callback) {
        startCall(node, query.hasScanKeys(), query, timeoutMs, callback);
    }

    private void startCall(
            int node, boolean isRouted, ShardQuery.Builder query, long timeoutMs, Consumer<QueryResult> callback) {
        if (calls.size() >= MAX_PENDING_QUERIES) {
            String reason = "the client already has " + MAX_PENDING_QUERIES + " shard queries pending";
            env.scheduler()
                    .defer(() -> callback.accept(QueryResult.createFailure(ResultCode.RESULT_CODE_OVERLOADED, reason)));
            return;
        }
        Call call = new Call(
                node, isRouted, query.setRequestId(nextRequestId++).setRestoreToken(restoreToken), timeoutMs, callback);
        calls.put(query.getRequestId(), call);
        call.sendAttempt();
    }

    /** Sends {@code query} once and ignores the reply. */
    void sendOneWay(int node, ShardQuery.Builder query) {
        sendQuery(node, query.setRequestId(nextRequestId++));
    }

    void onReply(int peer, ShardQueryReply reply) {
        health.recordReply(peer);
        Call call = calls.get(reply.getRequestId());
        if (call != null) {
            call.onReply(peer, reply);
        }
    }

    void onDisconnect(int peer) {
        for (Call call : List.copyOf(calls.values())) {
            if (call.node == peer) {
                call.onDisconnect();
            }
        }
    }

    private void sendQuery(int node, ShardQuery.Builder query) {
        Lane lane = query.hasReadSnapshot() ? Lane.BULK : Lane.DATA;
        env.network()
                .send(node, lane, Envelope.newBuilder().setShardQuery(query).build());
    }

    /** One query and all of its attempts. */
    private final class Call {
        private final int fixedNode;
        /** Whether each attempt goes to the presumed owner of the scan's position. */
        private final boolean isRouted;

        private final ShardQuery.Builder query;
        private final Consumer<QueryResult> callback;
        private final Cancellable deadlineTimer;
        private final Set<Integer> refusingNodes = new TreeSet<>();
        private Cancellable attemptTimer = () -> {};
        /** The node whose reply is due, or NO_NODE during a backoff. */
        private int node;

        private int attemptCount;
        private int timeoutCount;

        Call(
                int fixedNode,
                boolean isRouted,
                ShardQuery.Builder query,
                long timeoutMs,
                Consumer<QueryResult> callback) {
            this.fixedNode = fixedNode;
            this.isRouted = isRouted;
            this.query = query;
            this.callback = callback;
            this.deadlineTimer = env.scheduler()
                    .schedule(
                            timeoutMs,
                            () -> failCall(
                                    ResultCode.RESULT_CODE_UNAVAILABLE, "did not answer within " + timeoutMs + " ms"));
        }

        void sendAttempt() {
            attemptCount++;
            if (isRouted) {
                if (Backoff.getDelayMs(attemptCount) > 0) {
                    routes.onOwnerUnavailable(getScanPosition());
                }
                query.setShard(routes.getOwner(getScanPosition()));
            }
            node = fixedNode != LeaderCache.NO_NODE ? fixedNode : leaders.getLeader(query.getShard());
            if (node == LeaderCache.NO_NODE) {
                scheduleRetry();
                return;
            }
            long timeoutMs = health.getSilenceTimeoutMs(node)
                    + (query.hasReadSnapshot() || query.hasServeFiles() ? SNAPSHOT_PAGE_ALLOWANCE_MS : 0);
            attemptTimer = env.scheduler()
                    .schedule(timeoutMs << Math.min(MAX_TIMEOUT_DOUBLINGS, timeoutCount), this::onAttemptTimeout);
            sendQuery(node, query);
        }

        void onReply(int peer, ShardQueryReply reply) {
            switch (reply.getCode()) {
                case RESULT_CODE_OK -> {
                    if (reply.getRowsList().stream().allMatch(RowChecksums::isIntact)) {
                        finishCall(new QueryResult(reply, peer, ""));
                    } else if (peer == node) {
                        scheduleRetry();
                    }
                }
                case RESULT_CODE_RESTORE_FENCE -> failCall(reply.getCode(), Restores.describeRefusal(restoreToken));
                case RESULT_CODE_INCOMPLETE_RANGE ->
                    failCall(reply.getCode(), Disputes.describeRefusal(reply.getCode()));
                case RESULT_CODE_REPLICAS_DIFFER ->
                    failCall(ResultCode.RESULT_CODE_UNAVAILABLE, Disputes.describeRefusal(reply.getCode()));
                case RESULT_CODE_INVALID -> onInvalid(peer, reply.getRefusal());
                case RESULT_CODE_SNAPSHOT_EXPIRED -> failCall(reply.getCode(), "no longer has the open snapshot");
                default -> {
                    if (reply.getCode() == ResultCode.RESULT_CODE_NOT_OWNER && query.hasScanKeys() && !isRouted) {
                        finishCall(
                                new QueryResult(reply, peer, "shard " + query.getShard() + " does not own the chunk"));
                    } else if (peer == node) {
                        applyHints(reply);
                        scheduleRetry();
                    }
                }
            }
        }

        private void onInvalid(int peer, String refusal) {
            if (fixedNode != LeaderCache.NO_NODE
                    || !refusal.equals(Users.UNKNOWN_PASSWORD_REASON)
                    || !leaders.onLoginRefusal(query.getShard(), peer, refusingNodes)) {
                failCall(
                        ResultCode.RESULT_CODE_INVALID,
                        refusal.isEmpty() ? "refused the query as invalid" : "refused the query: " + refusal);
            } else if (peer == node) {
                scheduleRetry();
            }
        }

        void onDisconnect() {
            if (fixedNode != LeaderCache.NO_NODE) {
                failCall(ResultCode.RESULT_CODE_UNAVAILABLE, "lost its connection to node " + node);
            } else {
                leaders.onRefusal(query.getShard(), node, LeaderCache.NO_NODE);
                scheduleRetry();
            }
        }

        private void applyHints(ShardQueryReply reply) {
            ResultCode code = reply.getCode();
            if (code == ResultCode.RESULT_CODE_NOT_LEADER || code == ResultCode.RESULT_CODE_LEADERSHIP_LOST) {
                leaders.onRefusal(query.getShard(), node, reply.getLeaderNode());
            } else if (code == ResultCode.RESULT_CODE_NOT_OWNER && isRouted) {
                int ownerHint = reply.hasOwnerShard() ? reply.getOwnerShard() : RouteTable.NO_SHARD;
                routes.observeMapVersion(reply.getMapVersion());
                routes.observeChunkCount(reply.getChunkCount());
                routes.onNotOwner(getScanPosition(), query.getShard(), ownerHint, attemptCount);
            }
        }

        private long getScanPosition() {
            return query.getScanKeys().getFrom().getPosition();
        }

        private void onAttemptTimeout() {
            timeoutCount++;
            if (fixedNode == LeaderCache.NO_NODE) {
                leaders.onRefusal(query.getShard(), node, LeaderCache.NO_NODE);
            }
            sendAttempt();
        }

        private void scheduleRetry() {
            node = LeaderCache.NO_NODE;
            attemptTimer.cancel();
            attemptTimer = env.scheduler().schedule(Backoff.getDelayMs(attemptCount), this::sendAttempt);
        }

        private void failCall(ResultCode code, String cause) {
            finishCall(QueryResult.createFailure(code, "shard " + query.getShard() + " " + cause));
        }

        private void finishCall(QueryResult result) {
            deadlineTimer.cancel();
            attemptTimer.cancel();
            node = LeaderCache.NO_NODE;
            calls.remove(query.getRequestId());
            callback.accept(result);
        }
    }
}
