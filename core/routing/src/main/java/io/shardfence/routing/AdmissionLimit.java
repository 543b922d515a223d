package io.shardfence.routing;

import java.util.function.IntSupplier;

/**
 * Tells callers that can wait, such as a router's connections, when to hold further operations back. It keeps the first
 * attempts that are queued or in flight to what the servers answer in {@link #INTERVAL_MS}, so none times out or is shed.
 *
 * <p>Retries do not count, so a shard without a leader does not slow the callers' other work. See
 * journal/decisions/backpressure.md.
 */
final class AdmissionLimit {
    static final long INTERVAL_MS = 250;

    /** A server that has just started answers this many well within a router's timeout. */
    static final int MIN_LIMIT = 1_024;

    /** Callers within their shares can double it, which must stay below the limit of pending operations. */
    static final int MAX_LIMIT = DataOperations.MAX_PENDING_OPERATIONS / 4;

    private IntSupplier clientCount = () -> 1;
    private int firstAttemptCount;
    private long intervalStartMs;
    private int endedCount;
    private int previousEndedCount;

    void onFirstAttemptAccepted() {
        firstAttemptCount++;
    }

    void onFirstAttemptEnded() {
        firstAttemptCount--;
        endedCount++;
    }

    /** Undoes {@link #onFirstAttemptAccepted}. */
    void onFirstAttemptWithdrawn() {
        firstAttemptCount--;
    }

    /** Divides {@link #MIN_LIMIT} and {@link #MAX_LIMIT} among the clients of one router. */
    void setClientCount(IntSupplier count) {
        clientCount = count;
    }

    int getClientCount() {
        return clientCount.getAsInt();
    }

    /** Must run several times in each interval in which operations are pending, and before the first of them. */
    void advanceInterval(long nowMs) {
        long elapsedMs = nowMs - intervalStartMs;
        if (elapsedMs >= INTERVAL_MS) {
            previousEndedCount = (int) (endedCount * INTERVAL_MS / elapsedMs);
            endedCount = 0;
            intervalStartMs = nowMs;
        }
    }

    /** Below its equal share a caller is always admitted, so that no other caller starves it. */
    boolean admitsOperation(int callerOperationCount, int callerCount, int pendingCount) {
        int count = getClientCount();
        int limit = Math.min(MAX_LIMIT / count, Math.max(MIN_LIMIT / count, Math.max(previousEndedCount, endedCount)));
        return (long) callerOperationCount * callerCount < limit
                || (firstAttemptCount < limit && pendingCount < 2 * MAX_LIMIT / count);
    }
}
