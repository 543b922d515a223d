package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import java.util.TreeSet;

/** Learns from a server's refusal of an attempt, and decides whether and when its operation is retried. */
final class RefusalHandler {
    private static final long MIN_RETRY_DELAY_MS = 5;
    private static final int MAX_OVERLOAD_RETRIES = 3;
    private static final long OVERLOAD_BACKOFF_MS = 20;
    private static final String FORGOTTEN_CAUSE = "can no longer tell whether an attempt was applied";
    private static final String UNVERIFIED_CAUSE =
            "is on unverified servers, which after a start of all nodes wait for the coordinators";
    private static final String SLOWED_CAUSE =
            "slows the writes to this chunk, which changes faster than it is copied; raise the job's throttle or --server-rate";

    private final Environment env;
    private final RouteTable routes;
    private final LeaderCache leaders;
    private final long restoreToken;
    private final Operations operations;

    /** The pending operations of the session. */
    interface Operations {
        /** {@code cause} completes the sentence "shard N ...". */
        void retryOperation(PendingOperation operation, String cause, long minDelayMs, long nowMs);

        /** The status is UNKNOWN instead if an attempt may have been applied. */
        void failOperation(PendingOperation operation, Status statusIfNotApplied, String cause);

        void finishOperation(PendingOperation operation, DataResult result);

        boolean isPending(long sequence);

        /** Returns whether the session's writes belong to an import. */
        boolean isImporting();
    }

    RefusalHandler(Environment env, RouteTable routes, LeaderCache leaders, long restoreToken, Operations operations) {
        this.env = env;
        this.routes = routes;
        this.leaders = leaders;
        this.restoreToken = restoreToken;
        this.operations = operations;
    }

    void onRefusal(int peer, PendingOperation operation, Result result, long nowMs) {
        ResultCode code = result.getIsIncompleteRange() ? ResultCode.RESULT_CODE_INCOMPLETE_RANGE : result.getCode();
        switch (code) {
            case RESULT_CODE_NOT_LEADER, RESULT_CODE_LEADERSHIP_LOST -> {
                if (result.getCode() == ResultCode.RESULT_CODE_LEADERSHIP_LOST) {
                    operation.ambiguousAttemptCount++;
                }
                leaders.onRefusal(operation.shard, peer, result.getLeaderNode());
                operations.retryOperation(
                        operation, result.getUnverified() ? UNVERIFIED_CAUSE : "has no reachable leader", 0, nowMs);
            }
            case RESULT_CODE_NOT_OWNER -> {
                int ownerHint = result.hasOwnerShard() ? result.getOwnerShard() : RouteTable.NO_SHARD;
                routes.observeChunkCount(result.getChunkCount());
                routes.onNotOwner(operation.position, operation.shard, ownerHint, operation.attempt);
                operations.retryOperation(operation, "does not own the chunk, and its owner was not found", 0, nowMs);
            }
            case RESULT_CODE_STALE_MAP_VERSION -> {
                env.tracer().hitProbe(ClientProbe.STALE_MAP_VERSION_RETRIED);
                operations.retryOperation(operation, "has a newer map version", 0, nowMs);
            }
            case RESULT_CODE_CHECKSUM_MISMATCH ->
                operations.retryOperation(
                        operation, "received a request that does not match its checksum", MIN_RETRY_DELAY_MS, nowMs);
            case RESULT_CODE_COMPARING_REPLICAS ->
                operations.retryOperation(operation, Disputes.describeRefusal(code), OVERLOAD_BACKOFF_MS, nowMs);
            case RESULT_CODE_INCOMPLETE_RANGE -> {
                // An earlier release refuses the field, so only a shard that has sent this code gets it.
                if (operation.isWrite() && operations.isImporting() && !operation.isImport) {
                    operation.isImport = true;
                    operations.retryOperation(operation, Disputes.describeRefusal(code), 0, nowMs);
                } else {
                    operations.failOperation(operation, Status.UNAVAILABLE, Disputes.describeRefusal(code));
                }
            }
            case RESULT_CODE_REPLICAS_DIFFER ->
                operations.failOperation(operation, Status.UNAVAILABLE, Disputes.describeRefusal(code));
            case RESULT_CODE_STALE_EPOCH -> onStaleEpoch(operation, nowMs);
            case RESULT_CODE_UNAVAILABLE -> onUnavailable(operation, result, nowMs);
            case RESULT_CODE_UNCONFIRMED -> {
                operation.hasShardConflict = true;
                if (operation.isAbandoned()) {
                    failUnlessSuperseded(operation, WriteProofs.OVERTAKEN_CAUSE, nowMs);
                } else {
                    operations.retryOperation(operation, "did not receive the confirmation in time", 0, nowMs);
                }
            }
            case RESULT_CODE_NO_REPLY_SPACE -> {
                env.tracer().hitProbe(ClientProbe.READ_LACKED_REPLY_SPACE);
                if (operation.maxValueBytes > 0) {
                    operations.finishOperation(operation, DataResult.NO_REPLY_SPACE);
                } else {
                    operations.retryOperation(operation, "has too many replies to send", MIN_RETRY_DELAY_MS, nowMs);
                }
            }
            case RESULT_CODE_OVERLOADED -> onOverload(operation, result, nowMs);
            case RESULT_CODE_RESTORE_FENCE ->
                operations.failOperation(operation, Status.UNAVAILABLE, Restores.describeRefusal(restoreToken));
            case RESULT_CODE_INVALID -> {
                String cause = getCause(result, "refused the request as invalid");
                if (mayLogInElsewhere(peer, operation, result)) {
                    operations.retryOperation(operation, cause, 0, nowMs);
                } else if (operation.mayBeApplied() && !result.getReason().isEmpty()) {
                    // The refusals of the attempts that timed out may still arrive.
                    operations.retryOperation(operation, cause, PeerHealth.MIN_SILENCE_TIMEOUT_MS, nowMs);
                } else {
                    operations.failOperation(operation, Status.INVALID, cause);
                }
            }
            default -> {
                operation.ambiguousAttemptCount++;
                failUnlessSuperseded(operation, FORGOTTEN_CAUSE, nowMs);
            }
        }
    }

    private boolean mayLogInElsewhere(int peer, PendingOperation operation, Result result) {
        if (!result.getReason().equals(Users.UNKNOWN_PASSWORD_REASON)) {
            return false;
        }
        if (operation.refusingNodes == null) {
            operation.refusingNodes = new TreeSet<>();
        }
        return leaders.onLoginRefusal(operation.shard, peer, operation.refusingNodes);
    }

    private void onUnavailable(PendingOperation operation, Result result, long nowMs) {
        if (!result.getSlowedByCopy()) {
            routes.onOwnerUnavailable(operation.position);
            operations.retryOperation(
                    operation, "has the chunk frozen, or its leader is not ready to serve", MIN_RETRY_DELAY_MS, nowMs);
        } else if (operation.getMaxWaitMs(nowMs) > 0 || operation.mayBeApplied()) {
            operations.retryOperation(operation, SLOWED_CAUSE, MIN_RETRY_DELAY_MS, nowMs);
        } else {
            operations.failOperation(operation, Status.UNAVAILABLE, SLOWED_CAUSE);
        }
    }

    /** A SET that its shard cannot apply any more still succeeds if a later SET of its chain does. */
    private void failUnlessSuperseded(PendingOperation operation, String cause, long nowMs) {
        if (SetChains.isSuperseded(operation)) {
            operations.finishOperation(operation, new DataResult(Status.OK, ByteString.EMPTY, ""));
        } else if (SetChains.hasSuccessor(operation) && operations.isPending(SetChains.getLastSequence(operation))) {
            operations.retryOperation(operation, cause, MIN_RETRY_DELAY_MS, nowMs);
        } else {
            operations.failOperation(operation, Status.UNAVAILABLE, cause);
        }
    }

    private static String getCause(Result result, String defaultCause) {
        return result.getReason().isEmpty() ? defaultCause : "refuses this client: " + result.getReason();
    }

    /** A SET with a successor keeps its epoch, and so succeeds only by being superseded. */
    private void onStaleEpoch(PendingOperation operation, long nowMs) {
        if (operation.mayBeApplied()) {
            env.tracer().hitProbe(ClientProbe.STALE_EPOCH_ENDED_WRITE);
            operations.failOperation(operation, Status.UNAVAILABLE, FORGOTTEN_CAUSE);
        } else {
            env.tracer().hitProbe(ClientProbe.STALE_EPOCH_RETRIED);
            operations.retryOperation(operation, "has begun a newer epoch", 0, nowMs);
        }
    }

    /** Sheds the operation after a few retries, unless more retries can still turn UNKNOWN into a definite result. */
    private void onOverload(PendingOperation operation, Result result, long nowMs) {
        String cause = result.getStorageCongested()
                ? "refuses writes, because a replica's disk is nearly full or too slow"
                : getCause(result, "has a full queue");
        if (!result.getStorageCongested()) {
            env.tracer().hitProbe(ClientProbe.SERVER_QUEUE_FULL);
        }
        // The chunk may have moved, and a server past its limit refuses before it checks the owner.
        routes.onOwnerUnavailable(operation.position);
        operation.overloadCount++;
        if (operation.overloadCount > MAX_OVERLOAD_RETRIES && !operation.mayBeApplied()) {
            operations.failOperation(operation, Status.OVERLOADED, cause);
        } else {
            long delayMs = OVERLOAD_BACKOFF_MS * operation.overloadCount;
            operations.retryOperation(operation, cause, delayMs + env.random().nextLong(delayMs), nowMs);
        }
    }
}
