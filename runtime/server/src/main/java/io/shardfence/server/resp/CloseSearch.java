package io.shardfence.server.resp;

import io.netty.util.concurrent.Ticker;
import io.shardfence.transport.MemoryBudget;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives memory to a connection whose writes can get a proof only by reading to the end of its backlog: see {@link CloseDetector}.
 *
 * <p>A part of a backlog proves nothing. If all connections read ahead at once, they would fill the budget with such parts. So a search
 * begins only while half of the budget is free and no other search is receiving input, and may then use another quarter. See
 * journal/bugs/merged-1.md.
 */
final class CloseSearch {
    /** A search that has had no input for this long has probably reached the end of its pipeline. */
    static final long QUIET_MS = 20;

    /** Outlasts the timeout of an operation that keeps an earlier search from freeing its memory. */
    static final long MAX_WAIT_MS = 2 * Keyspace.TIMEOUT_MS;

    /** The writes that are running when a connection begins to wait will probably fail. This limits them while searches wait long. */
    static final int CONGESTED_OPERATION_COUNT = 16;

    private static final long CONGESTION_MS = 10_000;

    private final MemoryBudget budget;
    private final Ticker ticker;
    private final Schedule schedule;

    private State state = State.UNNEEDED;
    private boolean hasBegun;
    /** Since the search became necessary. */
    private long readBytes;

    private long waitStartNs;

    /** The input buffer still holds what a search has read, for whose memory the others wait. */
    private boolean holdsSearchedInput;

    /** What the searches of all threads of a router share. */
    static final class Schedule {
        private final AtomicLong nextStartNs = new AtomicLong(Long.MIN_VALUE);
        /** When a connection last worked on input that its search had read, which will free that memory. */
        private volatile long lastDrainNs = Long.MIN_VALUE;

        private volatile long congestionEndNs = Long.MIN_VALUE;
    }

    enum State {
        UNNEEDED,
        READING,
        /** For memory. Each further write would probably fail at its timeout, so the connection runs one at a time. */
        WAITING,
        /** No memory has come free for {@link #MAX_WAIT_MS}. The writes that need a proof fail at once, which frees their input. */
        TIMED_OUT
    }

    CloseSearch(MemoryBudget budget, Ticker ticker, Schedule schedule) {
        this.budget = budget;
        this.ticker = ticker;
        this.schedule = schedule;
    }

    State getState() {
        return state;
    }

    /** Returns how many operations the connection may run at once. */
    int getOperationLimit(boolean mayHideDelayedClose) {
        if (state == State.WAITING) {
            return 1;
        }
        boolean mayHaveToWait =
                state == State.READING || (state == State.UNNEEDED && mayHideDelayedClose && !holdsSearchedInput);
        return mayHaveToWait && ticker.nanoTime() < schedule.congestionEndNs
                ? CONGESTED_OPERATION_COUNT
                : Integer.MAX_VALUE;
    }

    /** {@code inputBytes} is the used part of the connection's input buffer. */
    void updateState(boolean isNeeded, int inputBytes) {
        readBytes = isNeeded ? readBytes : 0;
        // To find the socket empty takes no memory, and the connections that hold the most often have nothing left to
        // read.
        boolean isProbing = readBytes < CloseDetector.MIN_BACKLOG_BYTES;
        hasBegun = isNeeded && (hasBegun || (!isProbing && tryBegin()));
        holdsSearchedInput = hasBegun || (holdsSearchedInput && inputBytes > RespConnection.MAX_INPUT_BYTES);
        long quarterBytes = budget.getLimitBytes() / 4;
        if (!isNeeded) {
            state = State.UNNEEDED;
            if (holdsSearchedInput) {
                schedule.lastDrainNs = ticker.nanoTime();
            }
        } else if ((hasBegun || isProbing)
                && inputBytes < Math.min(2L * ReadAhead.MAX_BACKLOG_BYTES, quarterBytes)
                && budget.getUsedBytes() < 3 * quarterBytes
                && state != State.TIMED_OUT) {
            state = State.READING;
        } else if (state == State.UNNEEDED || state == State.READING) {
            state = State.WAITING;
            waitStartNs = ticker.nanoTime();
        } else if (ticker.nanoTime() - getLastProgressNs() >= TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MS)) {
            state = State.TIMED_OUT;
        } else if (!hasBegun
                && ticker.nanoTime() - waitStartNs >= TimeUnit.MILLISECONDS.toNanos(Keyspace.TIMEOUT_MS / 2)) {
            schedule.congestionEndNs = ticker.nanoTime() + TimeUnit.MILLISECONDS.toNanos(CONGESTION_MS);
        }
    }

    void recordInput(int byteCount) {
        readBytes += byteCount;
        if (hasBegun && state == State.READING) {
            schedule.nextStartNs.set(getQuietEndNs());
        }
    }

    private boolean tryBegin() {
        long startNs = schedule.nextStartNs.get();
        return state != State.TIMED_OUT
                && budget.getUsedBytes() < budget.getLimitBytes() / 2
                && ticker.nanoTime() >= startNs
                && schedule.nextStartNs.compareAndSet(startNs, getQuietEndNs());
    }

    /** While other searches get memory or free it, this one will get some, unless it has already had all that it can get. */
    private long getLastProgressNs() {
        return hasBegun
                ? waitStartNs
                : Math.max(waitStartNs, Math.max(schedule.nextStartNs.get(), schedule.lastDrainNs));
    }

    private long getQuietEndNs() {
        return ticker.nanoTime() + TimeUnit.MILLISECONDS.toNanos(QUIET_MS);
    }
}
