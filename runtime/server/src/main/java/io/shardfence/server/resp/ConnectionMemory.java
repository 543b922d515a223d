package io.shardfence.server.resp;

import io.shardfence.client.DataResult;
import io.shardfence.transport.MemoryBudget;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection's accounts. It queues for bytes only if none of its own work will end and give it another turn.
 *
 * <p>The time in the queue is limited, so that every command gets a reply, and no write starts after its client has given up. See journal/bugs/connectors-2.md.
 */
final class ConnectionMemory {
    /** For parsing one command, for starting one operation, and for reading one page. */
    private static final long WAIT_TIMEOUT_MS = 25_000;

    /**
     * For parsing more input beside {@link #PARTIAL_INPUT_BYTES}. Such connections can fill the budget, and then advance one at a time,
     * so a stall of their clients shows late. They time out first, which frees their bytes for those behind them.
     */
    private static final long PARTIAL_INPUT_TIMEOUT_MS = 10_000;

    private static final int PARTIAL_INPUT_BYTES = 256 << 10;

    static final DataResult WAIT_TIMED_OUT = DataResult.createFailure(
            DataResult.Status.OVERLOADED,
            "the command timed out waiting for the router's memory, which other connections hold");

    /** Input, reservations for values, and replies. */
    final MemoryBudget.Account bytes;
    /** The large values on their way to or from shards. */
    final MemoryBudget.Account transfers;

    final Admission.Share admission;

    int runningOperationCount;
    boolean hasUnsentOutput;

    private final ScheduledExecutorService executor;
    private final OutageClock outageClock;
    private final Runnable turnTrigger;
    /** Not null between a turn that ended in a queue and the next turn. */
    private @Nullable Future<?> waitTimer;

    private int inputBytes;
    private long waitStartNs;
    /** The time in the queues since {@link #resetWait}, without pauses of the process. */
    private long waitedNs;
    /** The part of that time that {@link #outageClock} has counted. */
    private long reportedNs;

    ConnectionMemory(
            RouterContext router,
            ScheduledExecutorService executor,
            OutageClock outageClock,
            Runnable turnTrigger,
            Runnable onEviction) {
        this.executor = executor;
        this.outageClock = outageClock;
        this.turnTrigger = turnTrigger;
        admission = router.admission().openShare();
        bytes = router.memoryBudget().openAccount(turnTrigger, onEviction);
        transfers = router.transferBudget().openAccount(turnTrigger, onEviction);
    }

    /** Counts the capacity of the input buffer in {@link #bytes}. */
    void setInputBytes(int byteCount) {
        bytes.addBytes(byteCount - inputBytes);
        inputBytes = byteCount;
    }

    boolean reserveBytes(int byteCount) {
        return reserveBytes(byteCount, 0);
    }

    /** Parsing is what frees the input buffer, so a large one must not limit the connection to one command at a time. */
    boolean reserveCommandBytes(int byteCount) {
        return reserveBytes(byteCount, inputBytes);
    }

    private boolean reserveBytes(int byteCount, int exemptBytes) {
        return (runningOperationCount > 0 || hasUnsentOutput)
                ? bytes.tryReserveBytes(byteCount, exemptBytes)
                : bytes.reserveBytes(byteCount);
    }

    boolean reserveTransfer(int byteCount) {
        return runningOperationCount > 0 ? transfers.tryReserveBytes(byteCount) : transfers.reserveBytes(byteCount);
    }

    /** Returns whether a caller whose reservation was refused must fail with {@link #WAIT_TIMED_OUT}. */
    boolean hasWaitTimedOut() {
        return getRemainingNs(WAIT_TIMEOUT_MS) <= 0;
    }

    /** As {@link #hasWaitTimedOut}, for the parser. */
    boolean hasInputWaitTimedOut() {
        return getRemainingNs(bytes.getHeldBytes() > PARTIAL_INPUT_BYTES ? PARTIAL_INPUT_TIMEOUT_MS : WAIT_TIMEOUT_MS)
                <= 0;
    }

    /** Gives the next command, operation or page a full timeout. */
    void resetWait() {
        waitedNs = 0;
        reportedNs = 0;
    }

    void beginTurn() {
        if (waitTimer == null) {
            return;
        }
        waitTimer.cancel(false);
        waitTimer = null;
        waitedNs += Math.max(0, outageClock.getRunningNs() - waitStartNs);
        // A shorter wait is no outage, just as an operation that succeeds within its timeout is none.
        if (getRemainingNs(Math.min(Keyspace.TIMEOUT_MS, PARTIAL_INPUT_TIMEOUT_MS)) <= 0) {
            outageClock.recordMemoryWait(waitedNs - reportedNs);
            reportedNs = waitedNs;
        }
    }

    void finishTurn() {
        bytes.finishTurn();
        transfers.finishTurn();
        if (bytes.isWaiting() || transfers.isWaiting()) {
            waitStartNs = outageClock.getRunningNs();
            long delayNs = getRemainingNs(PARTIAL_INPUT_TIMEOUT_MS);
            waitTimer = executor.schedule(
                    turnTrigger, delayNs > 0 ? delayNs : getRemainingNs(WAIT_TIMEOUT_MS), TimeUnit.NANOSECONDS);
        }
    }

    void close() {
        bytes.close();
        transfers.close();
    }

    private long getRemainingNs(long timeoutMs) {
        return TimeUnit.MILLISECONDS.toNanos(timeoutMs) - waitedNs;
    }
}
