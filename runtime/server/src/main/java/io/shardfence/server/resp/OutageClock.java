package io.shardfence.server.resp;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Expires the writes that outages have kept waiting in one connection, because some clients time out without closing it.
 *
 * <p>The clock runs only during pauses of the router, during the connection's operations that fail, and during its long waits for
 * memory. So the writes of a long pipeline that makes progress never expire. See journal/bugs/stock-2.md.
 */
final class OutageClock {
    /** Half the default timeout of Lettuce, which keeps its connection. */
    static final long MAX_WAIT_SECONDS = 30;

    private final LoopMonitor monitor;
    /** Covers the input that is not parsed, in order. */
    private final ArrayDeque<InputRange> ranges = new ArrayDeque<>(1);

    private long readBytes;
    private long failedNs;
    private long lastFailureNs;
    private long commandArrivalSeconds;
    private long memoryWaitNs;
    /** The same without the waits whose input may still be unread, because a connection without memory does not read ahead. */
    private long memoryWaitNsBeforeInput;

    /** Consecutive input that arrived no earlier than {@code arrivalSeconds} on this clock. */
    private static final class InputRange {
        final long arrivalSeconds;
        long endOffset;

        InputRange(long arrivalSeconds) {
            this.arrivalSeconds = arrivalSeconds;
        }
    }

    OutageClock(LoopMonitor monitor) {
        this.monitor = monitor;
        this.lastFailureNs = getRunningNs();
    }

    long getNowNs() {
        return monitor.getNowNs();
    }

    long getRunningNs() {
        return monitor.getRunningNs();
    }

    /** Counts an operation that has just failed, and that started when {@link #getRunningNs} was {@code startNs}. */
    void recordFailure(long startNs) {
        long nowNs = getRunningNs();
        failedNs += Math.max(0, Math.min(nowNs - startNs, nowNs - lastFailureNs));
        lastFailureNs = nowNs;
    }

    void recordMemoryWait(long durationNs) {
        memoryWaitNs += durationNs;
    }

    /** Call it when the connection reads, and has parsed all input. If the next poll brings none, later input follows all waits so far. */
    void checkForEmptySocket() {
        if (memoryWaitNsBeforeInput != memoryWaitNs) {
            long previousReadBytes = readBytes;
            monitor.runAfterNextPoll(() -> {
                if (readBytes == previousReadBytes) {
                    memoryWaitNsBeforeInput = memoryWaitNs;
                }
            });
        }
    }

    void recordInput(int byteCount) {
        long arrivalSeconds =
                TimeUnit.NANOSECONDS.toSeconds(failedNs + memoryWaitNsBeforeInput + monitor.getPausedNsBeforeInput());
        if (ranges.isEmpty() || ranges.getLast().arrivalSeconds != arrivalSeconds) {
            ranges.add(new InputRange(arrivalSeconds));
        }
        readBytes += byteCount;
        ranges.getLast().endOffset = readBytes;
    }

    /** Notes that a command ends {@code unparsedBytes} before the end of the input. */
    void recordCommand(int unparsedBytes) {
        while (ranges.element().endOffset < readBytes - unparsedBytes) {
            ranges.remove();
        }
        commandArrivalSeconds = ranges.element().arrivalSeconds;
    }

    /** Returns the arrival of the latest recorded command. */
    long getCommandArrivalSeconds() {
        return commandArrivalSeconds;
    }

    boolean hasExpired(long arrivalSeconds) {
        return TimeUnit.NANOSECONDS.toSeconds(failedNs + memoryWaitNs + monitor.getPausedNs()) - arrivalSeconds
                >= MAX_WAIT_SECONDS;
    }
}
