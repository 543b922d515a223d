package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.shardfence.transport.MemoryBudget;
import java.util.concurrent.TimeUnit;

/**
 * Limits the input that a connection reads before it has a use for it. A connection that neither reads nor replies reads
 * ahead, which unblocks a client that sends a whole pipeline before it reads any reply.
 */
final class ReadAhead {
    static final int MAX_BACKLOG_BYTES = 16 << 20;
    static final long CHECK_INTERVAL_MS = 50;
    static final long DEADLOCK_TIMEOUT_MS = 5_000;

    private static final int BUDGET_SHARE_DIVISOR = 32;

    private final Channel channel;
    private final MemoryBudget budget;
    private final ReplyQueue replies;
    private final Listener listener;
    /** The write count of the replies at which the connection was found without output, or -1. */
    private long silentWriteCount = -1;

    /** Counted in checks, so that a pause of this process counts against no client. */
    private long deadlockedMs;

    private boolean blockedCheckScheduled;
    private boolean closed;

    interface Listener {
        /** Returns the buffer whose readable bytes are not parsed yet. */
        ByteBuf getInput();

        void onReadAheadStarted();

        /** Runs at each check that finds reading stopped. */
        void onStillBlocked();

        /** The client reads no reply, and the connection has no memory for more of its input. */
        void onDeadlock();
    }

    ReadAhead(Channel channel, MemoryBudget budget, ReplyQueue replies, Listener listener) {
        this.channel = channel;
        this.budget = budget;
        this.replies = replies;
        this.listener = listener;
    }

    /** A search for a close may use twice the memory, because earlier reading ahead may have filled the first half. */
    boolean shouldRead(boolean isSearchingForClose) {
        return (silentWriteCount == replies.getWriteCount() && hasMemory())
                || (isSearchingForClose && hasBudget() && listener.getInput().writerIndex() < 2 * getMaxBytes());
    }

    void onReadingStopped() {
        if (!blockedCheckScheduled && !closed) {
            blockedCheckScheduled = true;
            long writeCount = replies.getWriteCount();
            var unused = channel.eventLoop()
                    .schedule(() -> checkBlockedInput(writeCount), CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** The listener gets no further call. */
    void close() {
        closed = true;
    }

    private void checkBlockedInput(long previousWriteCount) {
        blockedCheckScheduled = false;
        boolean isBlocked = !closed && !channel.config().isAutoRead();
        boolean isSilent = isBlocked && replies.getWriteCount() == previousWriteCount;
        boolean isDeadlocked = isSilent
                && replies.isWriting()
                && !hasMemory()
                && listener.getInput().readableBytes() >= CloseDetector.MIN_BACKLOG_BYTES;
        deadlockedMs = isDeadlocked ? deadlockedMs + CHECK_INTERVAL_MS : 0;
        // The socket of a slow reader sends steadily, but accepts output only in large steps.
        if (deadlockedMs >= DEADLOCK_TIMEOUT_MS && TcpState.readState(channel).outputAgeMs() >= DEADLOCK_TIMEOUT_MS) {
            listener.onDeadlock();
            return;
        }
        if (isSilent && hasMemory()) {
            silentWriteCount = previousWriteCount;
            listener.onReadAheadStarted();
        }
        if (isBlocked) {
            listener.onStillBlocked();
            onReadingStopped();
        }
    }

    private boolean hasMemory() {
        return hasBudget() && listener.getInput().readableBytes() < getMaxBytes();
    }

    private boolean hasBudget() {
        return budget.getUsedBytes() < budget.getLimitBytes() / 4;
    }

    private long getMaxBytes() {
        return Math.min(MAX_BACKLOG_BYTES, budget.getLimitBytes() / BUDGET_SHARE_DIVISOR);
    }
}
