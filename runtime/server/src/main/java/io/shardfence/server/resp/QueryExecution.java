package io.shardfence.server.resp;

import io.shardfence.routing.QueryResult;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A command that reads keys which it cannot name in advance, through one query at a time. It waits for the connection's earlier
 * operations, and later ones wait for it.
 */
abstract class QueryExecution implements Execution {
    private @Nullable QueryResult fetchedResult;
    private boolean fetching;
    private long heldBytes;

    /**
     * Takes the {@code result} of the latest query, if there is a new one. Returns the reply, or null after it has begun another
     * query or failed to reserve memory for one. It then runs again.
     */
    abstract @Nullable Reply advanceQuery(OperationWindow window, @Nullable QueryResult result);

    @Override
    public final boolean startOperations(OperationWindow window, Consumer<Reply> onReply) {
        if (fetching || !window.isEmpty()) {
            return false;
        }
        QueryResult result = fetchedResult;
        fetchedResult = null;
        Reply reply = window.areReadsCancelled() ? Reply.NULL : advanceQuery(window, result);
        if (reply == null && !fetching && window.getMemory().hasWaitTimedOut()) {
            reply = Reply.createError(ConnectionMemory.WAIT_TIMED_OUT);
        }
        if (reply != null || fetching) {
            window.getMemory().resetWait();
        }
        if (reply != null) {
            onReply.accept(reply);
            setHeldBytes(window, 0);
        }
        return reply != null;
    }

    static Reply createFailureReply(QueryResult failure) {
        return Reply.createError("UNAVAILABLE " + failure.reason());
    }

    /** Replaces all that this command counts in its connection's memory. */
    final void setHeldBytes(OperationWindow window, long byteCount) {
        window.getMemory().bytes.addBytes(byteCount - heldBytes);
        heldBytes = byteCount;
    }

    /** Takes over {@code byteCount} that the caller has reserved. */
    final void recordReservation(long byteCount) {
        heldBytes += byteCount;
    }

    /** Returns the callback for a query. */
    final Consumer<QueryResult> beginFetch(OperationWindow window) {
        fetching = true;
        long startNs = window.getOutageClock().getRunningNs();
        return result -> {
            if (!result.isOk()) {
                window.getOutageClock().recordFailure(startNs);
            }
            fetching = false;
            fetchedResult = result;
            window.requestTurn();
        };
    }
}
