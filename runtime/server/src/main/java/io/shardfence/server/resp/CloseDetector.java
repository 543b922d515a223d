package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.shardfence.routing.Caller;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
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
 * <p>The intervals of the checks overlap, so that a write waits for about one of them at any round trip.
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

    /** Leaves the other writes of a stream time for a proof by output, within their timeout. */
    static final long PROBE_TIMEOUT_MS = Keyspace.TIMEOUT_MS / 2;

    private final Channel channel;
    private final Function<Channel, TcpState> tcpStateReader;
    private final LoopMonitor monitor;
    private final ReplyQueue replies;
    private final Caller caller;
    private final Supplier<Consumer<Caller>> abandonments;
    private final Runnable turnTrigger;
    private final Runnable oldestWriteCancellation;
    /** The tasks for which no proof has begun, in order of submission. */
    private final List<Runnable> newWaiters = new ArrayList<>();

    private final ArrayDeque<PendingProof> pendingProofs = new ArrayDeque<>();
    private final ArrayDeque<Interval> intervals = new ArrayDeque<>();

    private long proofCount;
    private long readBytes;
    private long pollStartBytes;
    private long suspicionCount;
    /** The receive window may have been closed since the socket last stayed empty. */
    private boolean hasBacklog;

    /** Input has gone on while a write waited for a proof, and the socket has not stayed empty since. */
    private boolean isStreaming;
    /** When a check last found the socket empty, or else when the abandonment began. */
    private long lastEmptyNs;
    /** A close that the router's own lag may have delayed lies before this offset of the input. */
    private long laggedCloseOffset;

    private boolean checkScheduled;
    private boolean pollCheckScheduled;
    private boolean closed;

    /** A proof for the tasks that were submitted before it began. */
    private final class PendingProof {
        final long index = proofCount++;
        final long startNs = getNowNs();
        final Consumer<Caller> abandonment = abandonments.get();
        final List<Runnable> waiters = List.copyOf(newWaiters);
        /** An earlier close lies before this offset of the input. */
        final long closeOffset = getCloseOffset();

        final long writeCount = replies.getWriteCount();
        /** The checks at which the router had kept up. */
        int keptUpCheckCount;

        boolean hasTimedOut;

        boolean hasOutput() {
            return replies.getWriteCount() > writeCount;
        }
    }

    /** The state at the start of a check. */
    private record CheckStart(
            boolean isReading,
            long suspicionCount,
            long readBytes,
            long writeCount,
            boolean isWriting,
            long proofCount) {

        boolean follows(PendingProof proof) {
            return proofCount > proof.index;
        }
    }

    private record Interval(CheckStart start, long endNs) {}

    CloseDetector(
            Channel channel,
            RouterContext router,
            ReplyQueue replies,
            Caller caller,
            Supplier<Consumer<Caller>> abandonments,
            Runnable turnTrigger,
            Runnable oldestWriteCancellation) {
        this.channel = channel;
        this.tcpStateReader = router.tcpStateReader();
        this.monitor = router.monitor();
        this.replies = replies;
        this.caller = caller;
        this.abandonments = abandonments;
        this.turnTrigger = turnTrigger;
        this.oldestWriteCancellation = oldestWriteCancellation;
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
        return isStreaming;
    }

    boolean needsProof() {
        return !newWaiters.isEmpty() || !pendingProofs.isEmpty();
    }

    /** Notes that later polls may not show a close. */
    void suspectClose() {
        suspicionCount++;
        if (!closed && !caller.isProvisionallyAbandoned()) {
            lastEmptyNs = getNowNs();
            abandonProvisionally(abandonments.get());
        }
    }

    /** Starts the proof and the checks that are due. It must run after each turn, and whenever reading resumes. */
    void startChecks() {
        if (!caller.isProvisionallyAbandoned()) {
            return;
        }
        if (!checkScheduled) {
            startProof();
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
        finishAllProofs();
    }

    /** Only the oldest proof spends a probe, which then serves all that are pending. */
    private void startProof() {
        if (!newWaiters.isEmpty()) {
            pendingProofs.add(new PendingProof());
            newWaiters.clear();
        }
        if (!pendingProofs.isEmpty() && !pendingProofs.element().hasOutput()) {
            replies.writeProbe();
        }
    }

    private void abandonProvisionally(Consumer<Caller> abandonment) {
        caller.withdrawAbandonment();
        abandonment.accept(caller);
        caller.makeAbandonmentProvisional(task -> {
            newWaiters.add(task);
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
                proofCount);
    }

    /** If one poll reads all that arrived while reading was off, the window has never closed. */
    private void checkPoll(CheckStart start) {
        pollCheckScheduled = false;
        if (caller.isProvisionallyAbandoned() && hasStayedEmpty(start) && isClientReachable()) {
            withdrawAbandonment();
        }
    }

    /** The checks are 10 to 20 ms apart, and one of them ends the interval. */
    private void startInterval(CheckStart start) {
        long intervalMs = getIntervalMs(tcpStateReader.apply(channel));
        // A proof by output may wait one interval for its probe, and a busy socket is not empty at every check.
        caller.setProofDelayMs((int) (2 * (intervalMs + FAST_STREAM_CHECK_COUNT * MIN_INTERVAL_MS)));
        long checkCount = intervalMs / MIN_INTERVAL_MS;
        long delayNs = TimeUnit.MILLISECONDS.toNanos(intervalMs) / checkCount;
        intervals.add(new Interval(start, getNowNs() + checkCount * delayNs));
        Runnable awaitPoll = () -> {
            CheckStart lastPollStart = captureState();
            CheckStart intervalStart = removeEndedIntervals();
            monitor.runAfterNextPoll(() -> runCheck(intervalStart, lastPollStart));
        };
        var unused = channel.eventLoop().schedule(awaitPoll, delayNs, TimeUnit.NANOSECONDS);
    }

    /** Returns the start of the latest, or null if none has ended. */
    private @Nullable CheckStart removeEndedIntervals() {
        CheckStart start = null;
        while (!intervals.isEmpty() && intervals.element().endNs() - getNowNs() <= 0) {
            start = intervals.remove().start();
        }
        return start;
    }

    private void runCheck(@Nullable CheckStart intervalStart, CheckStart lastPollStart) {
        checkScheduled = false;
        if (caller.isProvisionallyAbandoned() && isClientReachable()) {
            boolean isSocketEmpty = hasStayedEmpty(lastPollStart);
            boolean keepsUp = checkLag(isSocketEmpty);
            if (intervalStart != null) {
                checkInterval(intervalStart, lastPollStart, keepsUp);
            }
            if (isSocketEmpty && !keepsUp) {
                checkProbeTimeout();
            }
        }
        startChecks();
    }

    /** The last poll has shown how the client's kernel reacted to all that the router had done before {@code start}. */
    private void checkInterval(CheckStart start, CheckStart lastPollStart, boolean keepsUp) {
        if (hasStayedEmpty(start)) {
            withdrawAbandonment();
            return;
        }
        for (PendingProof proof : pendingProofs) {
            if (start.follows(proof) && start.isReading()) {
                isStreaming = true;
                proof.keptUpCheckCount += keepsUp ? 1 : 0;
            }
        }
        long lastPollBytes = readBytes - lastPollStart.readBytes();
        while (!pendingProofs.isEmpty()
                && ((keepsUp && isLiveStream(pendingProofs.element(), start))
                        || isComplete(pendingProofs.element(), start, lastPollBytes))) {
            PendingProof proof = pendingProofs.remove();
            abandonProvisionally(proof.abandonment);
            proof.waiters.forEach(Runnable::run);
            turnTrigger.run();
        }
    }

    /**
     * After a lag only output can prove a slow stream in time. Without a probe, all its waiting writes would expire, so the
     * oldest fails early, and its reply is that output.
     */
    private void checkProbeTimeout() {
        PendingProof proof = pendingProofs.peek();
        if (proof != null
                && !proof.hasOutput()
                && !proof.hasTimedOut
                && getNowNs() - proof.startNs >= TimeUnit.MILLISECONDS.toNanos(PROBE_TIMEOUT_MS)) {
            proof.hasTimedOut = true;
            oldestWriteCancellation.run();
        }
    }

    /** Returns whether the socket is empty, and all input has arrived that the router's own lag may have delayed. */
    private boolean checkLag(boolean isSocketEmpty) {
        long nowNs = getNowNs();
        if (monitor.hasLagged() || nowNs - lastEmptyNs >= TimeUnit.MILLISECONDS.toNanos(LoopMonitor.MIN_LAG_MS)) {
            laggedCloseOffset = getCloseOffset();
        }
        if (isSocketEmpty) {
            lastEmptyNs = nowNs;
        }
        return isSocketEmpty && readBytes > laggedCloseOffset;
    }

    private boolean isLiveStream(PendingProof proof, CheckStart start) {
        return start.follows(proof)
                && start.isReading()
                && (readBytes - start.readBytes() < MAX_STREAM_BYTES
                        || proof.keptUpCheckCount >= FAST_STREAM_CHECK_COUNT);
    }

    private boolean isComplete(PendingProof proof, CheckStart start, long lastPollBytes) {
        // A close with unread output is a reset too.
        boolean hasOutput = start.writeCount() > proof.writeCount
                || (start.follows(proof) && start.isWriting() && replies.isWriting());
        // A half-closed socket accepts output, so the input goes first while there is more to read.
        boolean isReadingBacklog = channel.config().isAutoRead() && lastPollBytes >= MIN_BACKLOG_BYTES;
        return readBytes > proof.closeOffset || (hasOutput && !isReadingBacklog);
    }

    private boolean hasStayedEmpty(CheckStart start) {
        return start.isReading()
                && start.suspicionCount() == suspicionCount
                && readBytes - start.readBytes() < MIN_BACKLOG_BYTES;
    }

    /** A link that loses acknowledgments would lose a close or a reset too. */
    private boolean isClientReachable() {
        TcpState state = tcpStateReader.apply(channel);
        return state.isEstablished()
                && (!state.hasUnacknowledgedOutput() || state.acknowledgmentAgeMs() < getIntervalMs(state));
    }

    private void withdrawAbandonment() {
        caller.withdrawAbandonment();
        isStreaming = false;
        laggedCloseOffset = 0;
        if (hasBacklog || needsProof()) {
            hasBacklog = false;
            finishAllProofs();
        }
    }

    private void finishAllProofs() {
        List<Runnable> tasks = new ArrayList<>();
        pendingProofs.forEach(proof -> tasks.addAll(proof.waiters));
        tasks.addAll(newWaiters);
        pendingProofs.clear();
        newWaiters.clear();
        tasks.forEach(Runnable::run);
        turnTrigger.run();
    }

    private long getNowNs() {
        return channel.eventLoop().ticker().nanoTime();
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
