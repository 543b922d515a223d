package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.shardfence.routing.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the invariant that a write carries only a logical time after which its client was proved connected.
 *
 * <p>A poll that empties a socket without a backlog is such a proof. In any other state a close may wait in the client's
 * kernel, so the caller is provisionally abandoned as of the last proof. A write that has a conflict since then asks for
 * a new proof, which is one of these. See journal/connection-proofs.md.
 *
 * <ul>
 *   <li>The socket stays empty for some round trips. That also withdraws the abandonment.
 *   <li>More input arrives than both kernels can have held.
 *   <li>Output draws no reset.
 *   <li>The router keeps up with a stream that is slower than a link, so only the network can delay a close.
 * </ul>
 *
 * <p>It is the first handler of its pipeline, so that it counts the bytes of incomplete TLS records too.
 */
final class CloseDetector extends ChannelInboundHandlerAdapter {
    /** Far below any receive window, so a poll that reads less has found no closed window. */
    static final int MIN_BACKLOG_BYTES = 16 << 10;
    /** Twice Linux's default limit. */
    static final int MAX_SEND_BUFFER_BYTES = 8 << 20;

    /** In one interval. That is about 100 Mbit/s if the round trip is short. */
    static final int MAX_STREAM_BYTES = 128 << 10;

    static final long MIN_INTERVAL_MS = 10;

    private static final int INTERVAL_ROUND_TRIPS = 3;
    /** A faster stream is a proof once this many checks have found the socket empty. */
    private static final int FAST_STREAM_CHECK_COUNT = 10;

    private final Channel channel;
    private final LoopMonitor monitor;
    private final ReplyQueue replies;
    private final Caller caller;
    private final Supplier<Consumer<Caller>> abandonments;
    private final Runnable turnTrigger;
    /** The tasks that wait for a proof, in order of submission. */
    private final List<Runnable> waiters = new ArrayList<>();

    private @Nullable PendingProof pendingProof;
    private long readBytes;
    private long pollStartBytes;
    private long suspicionCount;
    /** The checks of the pending proof at which the router had kept up. */
    private int keptUpCheckCount;
    /** The receive window may have been closed since the socket last stayed empty. */
    private boolean hasBacklog;

    /** A check has ended without a proof since the socket last stayed empty. */
    private boolean hasMissedProof;
    /** When a check last found the socket empty, or else when the abandonment began. */
    private long lastEmptyNs;
    /** A close that the router's own lag may have delayed lies before this offset of the input. */
    private long laggedCloseOffset;

    private boolean checkScheduled;
    private boolean pollCheckScheduled;
    private boolean closed;

    /**
     * A proof that began when {@code abandonment} was prepared, for the first {@code waiterCount} waiters.
     *
     * @param closeOffset an earlier close lies before this offset of the input
     * @param writeCount the write count of the replies at the beginning
     */
    private record PendingProof(Consumer<Caller> abandonment, int waiterCount, long closeOffset, long writeCount) {}

    /** The state at the start of a check. */
    private record CheckStart(
            boolean isReading,
            long suspicionCount,
            long readBytes,
            long writeCount,
            boolean isWriting,
            @Nullable PendingProof proof) {}

    CloseDetector(
            Channel channel,
            LoopMonitor monitor,
            ReplyQueue replies,
            Caller caller,
            Supplier<Consumer<Caller>> abandonments,
            Runnable turnTrigger) {
        this.channel = channel;
        this.monitor = monitor;
        this.replies = replies;
        this.caller = caller;
        this.abandonments = abandonments;
        this.turnTrigger = turnTrigger;
    }

    /** Runs within the poll, and so before the router adopts any time for which this poll would be the proof. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        readBytes += ((ByteBuf) message).readableBytes();
        if (readBytes - pollStartBytes >= MIN_BACKLOG_BYTES && !closed) {
            hasBacklog = true;
            suspectClose();
        }
        context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        pollStartBytes = readBytes;
        context.fireChannelReadComplete();
    }

    boolean hasBacklog() {
        return hasBacklog;
    }

    /** Returns whether the client sends without waiting for replies, so that a write may need a probe before it arrives. */
    boolean isStreaming() {
        return hasMissedProof;
    }

    boolean needsProof() {
        return !waiters.isEmpty();
    }

    /** Notes that later polls may not show a close. */
    void suspectClose() {
        suspicionCount++;
        if (!closed && !caller.isProvisionallyAbandoned()) {
            lastEmptyNs = channel.eventLoop().ticker().nanoTime();
            abandonProvisionally(abandonments.get());
        }
    }

    /** Starts the proof and the checks that are due. It must run after each turn, and whenever reading resumes. */
    void startChecks() {
        if (!caller.isProvisionallyAbandoned()) {
            return;
        }
        if (pendingProof == null && needsProof()) {
            pendingProof =
                    new PendingProof(abandonments.get(), waiters.size(), getCloseOffset(), replies.getWriteCount());
            keptUpCheckCount = 0;
            replies.writeProbe();
        }
        CheckStart start = captureState();
        if (start.isReading() && !hasBacklog && !pollCheckScheduled) {
            pollCheckScheduled = true;
            monitor.runAfterNextPoll(() -> checkPoll(start));
        }
        if ((start.isReading() || needsProof()) && !checkScheduled) {
            checkScheduled = true;
            // The interval begins after a poll that has opened the receive window, however long this process stalls.
            monitor.runAfterNextPoll(() -> startInterval(start));
        }
    }

    /** The input has ended, so the last proof is final. */
    void close() {
        closed = true;
        hasBacklog = false;
        caller.finalizeAbandonment();
        finishProof(waiters.size());
    }

    private void abandonProvisionally(Consumer<Caller> abandonment) {
        caller.withdrawAbandonment();
        abandonment.accept(caller);
        caller.makeAbandonmentProvisional(task -> {
            waiters.add(task);
            turnTrigger.run();
        });
    }

    private CheckStart captureState() {
        return new CheckStart(
                channel.config().isAutoRead(),
                suspicionCount,
                readBytes,
                replies.getWriteCount(),
                replies.isWriting(),
                pendingProof);
    }

    /** If one poll reads all that arrived while reading was off, the window has never closed. */
    private void checkPoll(CheckStart start) {
        pollCheckScheduled = false;
        if (caller.isProvisionallyAbandoned() && hasStayedEmpty(start) && isClientReachable()) {
            withdrawAbandonment();
        }
    }

    private void startInterval(CheckStart start) {
        Runnable endInterval = () -> {
            CheckStart lastPollStart = captureState();
            monitor.runAfterNextPoll(() -> checkInterval(start, lastPollStart));
        };
        var unused = channel.eventLoop()
                .schedule(endInterval, getIntervalMs(TcpState.readState(channel)), TimeUnit.MILLISECONDS);
    }

    /** The last poll has shown how the client's kernel reacted to all that the router had done before {@code start}. */
    private void checkInterval(CheckStart start, CheckStart lastPollStart) {
        checkScheduled = false;
        if (caller.isProvisionallyAbandoned() && isClientReachable()) {
            PendingProof proof = pendingProof;
            boolean keepsUp = checkLag(hasStayedEmpty(lastPollStart));
            boolean isProofChecked = proof != null && proof.equals(start.proof());
            boolean isLiveStream = isProofChecked
                    && keepsUp
                    && start.isReading()
                    && (readBytes - start.readBytes() < MAX_STREAM_BYTES
                            || ++keptUpCheckCount >= FAST_STREAM_CHECK_COUNT);
            if (hasStayedEmpty(start)) {
                withdrawAbandonment();
            } else if (proof != null
                    && (isLiveStream || isComplete(proof, start, readBytes - lastPollStart.readBytes()))) {
                abandonProvisionally(proof.abandonment());
                finishProof(proof.waiterCount());
            } else if (isProofChecked && start.isReading()) {
                hasMissedProof = true;
            }
        }
        startChecks();
    }

    /** Returns whether the socket is empty, and all input has arrived that the router's own lag may have delayed. */
    private boolean checkLag(boolean isSocketEmpty) {
        long nowNs = channel.eventLoop().ticker().nanoTime();
        if (monitor.hasLagged() || nowNs - lastEmptyNs >= TimeUnit.MILLISECONDS.toNanos(LoopMonitor.MIN_LAG_MS)) {
            laggedCloseOffset = getCloseOffset();
        }
        if (isSocketEmpty) {
            lastEmptyNs = nowNs;
        }
        return isSocketEmpty && readBytes > laggedCloseOffset;
    }

    private boolean isComplete(PendingProof proof, CheckStart start, long lastPollBytes) {
        // A close with unread output is a reset too.
        boolean hasOutput = start.writeCount() > proof.writeCount() || (start.isWriting() && replies.isWriting());
        // A half-closed socket accepts output, so the input goes first while there is more to read.
        boolean isReadingBacklog = channel.config().isAutoRead() && lastPollBytes >= MIN_BACKLOG_BYTES;
        return readBytes > proof.closeOffset() || (hasOutput && !isReadingBacklog);
    }

    private boolean hasStayedEmpty(CheckStart start) {
        return start.isReading()
                && start.suspicionCount() == suspicionCount
                && readBytes - start.readBytes() < MIN_BACKLOG_BYTES;
    }

    /** A link that loses acknowledgments would lose a close or a reset too. */
    private boolean isClientReachable() {
        TcpState state = TcpState.readState(channel);
        return state.isEstablished()
                && (!state.hasUnacknowledgedOutput() || state.acknowledgmentAgeMs() < getIntervalMs(state));
    }

    private void withdrawAbandonment() {
        caller.withdrawAbandonment();
        hasMissedProof = false;
        laggedCloseOffset = 0;
        if (hasBacklog || needsProof()) {
            hasBacklog = false;
            finishProof(waiters.size());
        }
    }

    private void finishProof(int waiterCount) {
        pendingProof = null;
        List<Runnable> tasks = List.copyOf(waiters.subList(0, waiterCount));
        waiters.subList(0, waiterCount).clear();
        tasks.forEach(Runnable::run);
        turnTrigger.run();
    }

    private long getCloseOffset() {
        return readBytes + getReceiveBufferBytes() + MAX_SEND_BUFFER_BYTES;
    }

    private int getReceiveBufferBytes() {
        return channel instanceof SocketChannel socket && socket.isActive()
                ? socket.config().getReceiveBufferSize()
                : 0;
    }

    private static long getIntervalMs(TcpState state) {
        return MIN_INTERVAL_MS + TimeUnit.MICROSECONDS.toMillis(INTERVAL_ROUND_TRIPS * state.roundTripUs());
    }
}
