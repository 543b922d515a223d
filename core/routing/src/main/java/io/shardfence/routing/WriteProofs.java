package io.shardfence.routing;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.WriteId;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives each attempt and confirmation a logical time at which its caller is known to have waited, and gets a proof of the caller's
 * connection where that needs one. See journal/decisions/connection-proofs.md.
 */
final class WriteProofs {
    static final String OVERTAKEN_CAUSE =
            "may have a write of the key that began after this client closed its output; end a script with QUIT instead";
    static final String UNPROVED_CAUSE =
            "may have a later write of the key, and the router has no proof that this client is still connected";

    private static final long COMMIT_ALLOWANCE_MS = 100;

    private final Environment env;
    private final RequestBatcher batcher;
    private final Function<WriteId, @Nullable PendingOperation> operationFinder;
    private final Consumer<PendingOperation> canceller;

    WriteProofs(
            Environment env,
            RequestBatcher batcher,
            Function<WriteId, @Nullable PendingOperation> operationFinder,
            Consumer<PendingOperation> canceller) {
        this.env = env;
        this.batcher = batcher;
        this.operationFinder = operationFinder;
        this.canceller = canceller;
    }

    /** No attempt carries a later time than the last at which its caller is known to have waited. */
    void addAttempt(int node, PendingOperation operation, Operation.Builder attempt) {
        Caller caller = operation.caller;
        operation.isUnconfirmed =
                caller.isProvisionallyAbandoned() && (operation.hasShardConflict || operation.hasLocalConflict());
        if (operation.isUnconfirmed) {
            batcher.addUnconfirmedWrite(
                    node, attempt.setConfirmationDelayMs(caller.proofDelayMs).build());
            return;
        }
        if (caller.abandonmentTimes != null) {
            attempt.setAbandonmentTime(caller.abandonmentTimes.get(node));
            // After a conflict it waits at the leader instead of being sent again. A request for a confirmation names
            // no attempt, so only for the first does it show that no attempt can apply.
            if (caller.isProvisionallyAbandoned() && operation.attempt == 1) {
                attempt.setConfirmationDelayMs(caller.proofDelayMs);
            }
        }
        batcher.addOperation(node, attempt.build());
    }

    void onConfirmationRequest(WriteId write, int node) {
        PendingOperation operation = operationFinder.apply(write);
        if (operation == null) {
            env.tracer().hitProbe(ClientProbe.ABANDONED_WRITE_NOT_CONFIRMED);
        } else if (operation.caller.isProvisionallyAbandoned()) {
            if (operation.attempt == 1 && !operation.hasShardConflict) {
                operation.hasShardConflict = true;
                operation.isUnconfirmed = true;
            }
            if (operation.isUnconfirmed && operation.caller.isProofUnavailable()) {
                failUnprovedWrite(operation);
                return;
            }
            operation.pendingProofCount++;
            int attempt = operation.attempt;
            // The task must not keep the operation's value in memory.
            operation.caller.runAfterProof(() -> onProof(write, attempt, node));
        } else {
            confirmIfAwaited(write, node);
        }
    }

    /** A later attempt gets a request of its own. The shard's silence counts only from the confirmation. */
    private void onProof(WriteId write, int attempt, int node) {
        PendingOperation operation = operationFinder.apply(write);
        if (operation == null) {
            return;
        }
        operation.pendingProofCount--;
        long nowMs = env.scheduler().getNowMs();
        if (operation.isUnconfirmed && operation.deadlineMs - nowMs < COMMIT_ALLOWANCE_MS) {
            // The write would probably still be in flight at its deadline, and so end UNKNOWN.
            failUnprovedWrite(operation);
        } else if (operation.attempt == attempt) {
            operation.sentMs = nowMs;
            confirmIfAwaited(write, node);
        }
    }

    private static void failUnprovedWrite(PendingOperation operation) {
        operation.failureCause = UNPROVED_CAUSE;
        operation.cancelled = true;
    }

    private void confirmIfAwaited(WriteId write, int node) {
        PendingOperation operation = operationFinder.apply(write);
        if (operation != null && operation.isAbandoned()) {
            canceller.accept(operation);
        }
        if (operation != null && operation.isAwaited(env.scheduler().getNowMs())) {
            operation.isUnconfirmed = false;
            batcher.addConfirmation(node, write, operation.caller);
        } else {
            env.tracer().hitProbe(ClientProbe.ABANDONED_WRITE_NOT_CONFIRMED);
        }
    }
}
