package io.shardfence.server.resp;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.shardfence.transport.MemoryBudget;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a close that waits in the client's kernel behind a full receive window. See journal/bug-wire-2.md.
 *
 * <p>A closed socket answers output with a reset, so only a connection without output can hide its close for long. Such a
 * connection reads ahead. After a stall of the event loop the close may be old, so the connection drains its backlog before
 * any of its writes goes on. One that can neither read nor reply for long runs its writes as abandoned until it has replied.
 *
 * <p>Reading ahead also unblocks a client that sends a whole pipeline before it reads any reply.
 */
final class ReadAhead {
    /** Far below any receive window, so a poll that reads less has found no closed window. */
    static final int MIN_BACKLOG_BYTES = 16 << 10;
    /** Above Linux's default limits of a send buffer and a receive buffer together, which are 4 and 6 MiB. */
    static final int MAX_BACKLOG_BYTES = 16 << 20;

    static final long MIN_DRAIN_INTERVAL_MS = 10;
    static final int MAX_DRAIN_TICK_COUNT = 10;

    static final long DEADLOCK_TIMEOUT_MS = 5_000;

    private static final int DRAIN_INTERVAL_ROUND_TRIPS = 3;
    private static final int BUDGET_SHARE_DIVISOR = 16;

    private final Channel channel;
    private final LoopMonitor monitor;
    private final MemoryBudget budget;
    private final ReplyQueue replies;
    private final Listener listener;
    /** The input that arrived during these stalls has been read, or was too little to hide a close. */
    private long checkedStallCount;
    /** The write count of the replies at which the connection was found without output, or -1. */
    private long silentWriteCount = -1;

    /** Counted in checks, so that a pause of this process counts against no client. */
    private long deadlockedMs;

    /** The write count of the replies when the client began to wait for the next, or -1, and the time of that. */
    private long blockedWriteCount = -1;

    private long blockedSinceNs;
    /** The client may have timed out, and only a reply can show that. */
    private boolean suspected;

    private boolean resetCheckScheduled;
    private boolean blockedCheckScheduled;
    private boolean draining;
    private boolean closed;
    private long readBytes;

    interface Listener {
        /** Returns the bytes of input that are buffered and not parsed. */
        int getInputBytes();

        void onDrainStarted();

        /** {@code mayHaveClosed} is true if the backlog of a pause could not be read to its end. */
        void onDrainEnded(boolean mayHaveClosed);

        void onReadAheadStarted();

        void onSuspicionChanged();

        /** The client reads no reply, and the connection has no memory for more of its input. */
        void onDeadlock();
    }

    /** The counters at the start of a drain. */
    private record DrainStart(long tickCount, long readBytes, long writeCount) {}

    ReadAhead(Channel channel, RouterContext router, ReplyQueue replies, Listener listener) {
        this.channel = channel;
        this.monitor = router.monitor();
        this.budget = router.memoryBudget();
        this.replies = replies;
        this.listener = listener;
        this.checkedStallCount = monitor.getStallCountBeforeAccept();
    }

    boolean isDraining() {
        return draining;
    }

    boolean isSuspected() {
        return suspected;
    }

    /** All input that was read is parsed, so a drain needs no memory to show that a suspected client still waits. */
    void onInputExhausted() {
        if (suspected) {
            startDrain();
        }
    }

    /** Ends a suspicion once a reply has drawn no reset. */
    void finishTurn() {
        if (suspected && !resetCheckScheduled && replies.getWriteCount() != blockedWriteCount) {
            resetCheckScheduled = true;
            runAfterRoundTrips(() -> {
                resetCheckScheduled = false;
                suspected = false;
                if (!closed && channel.isActive()) {
                    listener.onSuspicionChanged();
                }
            });
        }
    }

    /** Returns whether to read input for which the connection has no use yet. */
    boolean shouldRead() {
        return (draining || silentWriteCount == replies.getWriteCount()) && hasMemory();
    }

    /** {@code isBacklog} is true if the present poll has read MIN_BACKLOG_BYTES, or leaves input in the socket. */
    void recordInput(int byteCount, boolean isBacklog) {
        readBytes += byteCount;
        startClientWait();
        long stallCount = monitor.getStallCount();
        if (stallCount == checkedStallCount) {
            return;
        }
        if (isBacklog) {
            startDrain();
        } else {
            monitor.runAfterNextPoll(() -> checkedStallCount = Math.max(checkedStallCount, stallCount));
        }
    }

    /** After a stall the check is overdue, and so runs before the router adopts any time from after that stall. */
    void onReadingStopped() {
        if (!blockedCheckScheduled && !closed) {
            blockedCheckScheduled = true;
            long writeCount = replies.getWriteCount();
            startClientWait();
            var unused = channel.eventLoop()
                    .schedule(() -> checkBlockedInput(writeCount), LoopMonitor.MIN_STALL_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** No close is hidden any more. The listener gets no further call. */
    void close() {
        closed = true;
        draining = false;
    }

    /** The client's timeout runs from its first input after a reply, even while the router still reads. */
    private void startClientWait() {
        if (!suspected && (replies.getWriteCount() != blockedWriteCount || replies.isWriting())) {
            blockedWriteCount = replies.getWriteCount();
            blockedSinceNs = monitor.getEarliestArrivalNs();
        }
    }

    private void checkBlockedInput(long previousWriteCount) {
        blockedCheckScheduled = false;
        boolean isBlocked = !closed && !channel.config().isAutoRead();
        boolean isSilent = isBlocked && replies.getWriteCount() == previousWriteCount;
        boolean isDeadlocked =
                isSilent && replies.isWriting() && !hasMemory() && listener.getInputBytes() >= MIN_BACKLOG_BYTES;
        deadlockedMs = isDeadlocked ? deadlockedMs + LoopMonitor.MIN_STALL_MS : 0;
        if (deadlockedMs >= DEADLOCK_TIMEOUT_MS && !hasSentRecently()) {
            listener.onDeadlock();
            return;
        }
        if (!closed && !suspected && hasBeenBlockedForLong()) {
            suspected = true;
            listener.onSuspicionChanged();
        }
        if (monitor.getStallCount() != checkedStallCount) {
            startDrain();
        } else if (isSilent && hasMemory()) {
            silentWriteCount = previousWriteCount;
            listener.onReadAheadStarted();
        }
        if (isBlocked) {
            onReadingStopped();
        }
    }

    /** A command that waits for memory has no deadline. A pause is left to the drain, and unread output turns a close into a reset. */
    private boolean hasBeenBlockedForLong() {
        return replies.getWriteCount() == blockedWriteCount
                && !replies.isWriting()
                && !(monitor.wasPaused() && hasMemory())
                && channel.eventLoop().ticker().nanoTime() - blockedSinceNs
                        >= TimeUnit.MILLISECONDS.toNanos(LoopMonitor.MIN_PAUSE_MS);
    }

    /** The socket of a slow reader sends steadily, but accepts output only in large steps. */
    private boolean hasSentRecently() {
        EpollTcpInfo info = readTcpInfo();
        return info != null && info.lastDataSent() < DEADLOCK_TIMEOUT_MS;
    }

    private @Nullable EpollTcpInfo readTcpInfo() {
        return channel instanceof EpollSocketChannel socket && socket.isActive() ? socket.tcpInfo() : null;
    }

    /** A long pause may use twice the memory, because earlier reading ahead may have filled the first half. */
    private boolean hasMemory() {
        long maxBytes = Math.min(2L * MAX_BACKLOG_BYTES, budget.getLimitBytes() / BUDGET_SHARE_DIVISOR);
        return budget.getUsedBytes() < budget.getLimitBytes() / 4
                && listener.getInputBytes() < (draining && monitor.wasPaused() ? maxBytes : maxBytes / 2);
    }

    private void startDrain() {
        checkedStallCount = monitor.getStallCount();
        if (!draining && !closed) {
            draining = true;
            listener.onDrainStarted();
            scheduleDrainCheck(new DrainStart(monitor.getTickCount(), readBytes, replies.getWriteCount()));
        }
    }

    /** The client's kernel sends the rest of a backlog one round trip after each read has opened the window. */
    private void scheduleDrainCheck(DrainStart start) {
        long previousReadBytes = readBytes;
        long stallCount = monitor.getStallCount();
        boolean wasReading = channel.config().isAutoRead();
        runAfterRoundTrips(() -> checkDrain(start, previousReadBytes, stallCount, wasReading));
    }

    /** Runs {@code task} after a poll that shows how the client's kernel has reacted to all that the router has done so far. */
    private void runAfterRoundTrips(Runnable task) {
        EpollTcpInfo info = readTcpInfo();
        long roundTripUs = info == null ? 0 : info.rtt();
        long intervalUs =
                TimeUnit.MILLISECONDS.toMicros(MIN_DRAIN_INTERVAL_MS) + DRAIN_INTERVAL_ROUND_TRIPS * roundTripUs;
        var unused =
                channel.eventLoop().schedule(() -> monitor.runAfterNextPoll(task), intervalUs, TimeUnit.MICROSECONDS);
    }

    private void checkDrain(DrainStart start, long previousReadBytes, long previousStallCount, boolean wasReading) {
        if (!draining) {
            return;
        }
        boolean isReading = channel.config().isAutoRead();
        // A further stall may have kept the window closed during the whole interval.
        boolean isEmpty = wasReading
                && isReading
                && readBytes - previousReadBytes < MIN_BACKLOG_BYTES
                && monitor.getStallCount() == previousStallCount;
        boolean isOpen = isEmpty || readBytes - start.readBytes() >= MAX_BACKLOG_BYTES;
        if (!isOpen && isReading && monitor.getTickCount() - start.tickCount() < MAX_DRAIN_TICK_COUNT) {
            scheduleDrainCheck(start);
            return;
        }
        draining = false;
        if (suspected && isEmpty) {
            // A close is now either visible, or behind input that is yet to come.
            suspected = false;
            blockedWriteCount = -1;
        }
        suspected |= !isOpen && hasBeenBlockedForLong();
        boolean hasOutput = replies.isWriting() || replies.getWriteCount() != start.writeCount();
        listener.onDrainEnded(!isOpen && !hasOutput && monitor.wasPaused());
    }
}
