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
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the invariant that a write carries only a logical time after which its client was proved connected.
 *
 * <p>A poll that empties a socket without a backlog is such a proof. In any other state a close may wait in the client's
 * kernel, so the caller is provisionally abandoned as of the last proof. A write that has a conflict since then asks for
 * a new proof, which is one of these. See journal/decisions/connection-proofs.md.
 *
 * <ul>
 *   <li>The socket stays empty for some round trips. That also withdraws the abandonment.
 *   <li>More input arrives than both kernels can have held.
 *   <li>Output draws no reset.
 *   <li>The router keeps up with a stream that is slower than a link, so only the network can delay a close.
 * </ul>
 *
 * <p>The last two, and a socket that stays nearly empty, do not rule out a closed socket on a slow link: it sends its backlog like a
 * live stream, and after a half-close it accepts output. That is accepted while only the network can have delayed the close. Once the
 * router has, only the second proof counts, and input that is too slow for the backlog of any supported link. Over a long round
 * trip that can be a stream, if it arrives in short segments without loss, and output has drawn no reset.
 *
 * <p>Only the end of an interval counts, and intervals do not overlap: a sender in TCP's slow start leaves the socket empty for
 * most of each round trip, so more frequent checks would miss a backlog.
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

    /** About 260 Mbit/s. Faster input may be a paced backlog, until it exceeds MAX_SEND_BUFFER_BYTES. */
    private static final int MIN_BACKLOG_BYTES_PER_MS = 32 << 10;

    /** 10 Mbit/s. A backlog that arrives more slowly counts as delayed by the network. */
    private static final int MIN_LINK_BYTES_PER_MS = 1_250;

    /** A backlog has a short segment too, at the end of each buffer of its sender's kernel. */
    private static final double MIN_SHORT_SEGMENT_SHARE = 0.75;

    /** A loss rate that keeps a backlog below half of the slowest link's rate loses several segments in this time. */
    static final long LOSS_MEMORY_MS = 5_000;

    /** Two retransmission timeouts take three round trips and 600 ms on Linux, because the second is twice as long. */
    private static final long MAX_RETRANSMISSION_DELAY_MS = 700;

    private static final int INTERVAL_ROUND_TRIPS = 3;
    /** One full Ethernet segment in each round trip. A backlog delivers less only with a congestion window of about two segments. */
    private static final int MAX_LOSSY_INTERVAL_BYTES = INTERVAL_ROUND_TRIPS * 1_448;
    /** Each such poll has read a segment, and this many segments without a loss raise a backlog's congestion window to about six. */
    private static final int MIN_LOSS_FREE_POLL_COUNT = 32;
    /** In its first interval, a sender in slow start can deliver less than MAX_STREAM_BYTES. */
    private static final int SLOW_STREAM_INTERVAL_COUNT = 2;
    /** Thirty round trips. Slow start delivers MAX_SEND_BUFFER_BYTES in ten. */
    private static final int FAST_STREAM_INTERVAL_COUNT = 10;

    private final Channel channel;
    private final Function<Channel, TcpState> tcpStateReader;
    private final LoopMonitor monitor;
    private final ReplyQueue replies;
    private final Caller caller;
    private final Supplier<Consumer<Caller>> abandonments;
    private final Runnable turnTrigger;
    /** The tasks for which no proof has begun, in order of submission. */
    private final List<Runnable> newWaiters = new ArrayList<>();

    private final ArrayDeque<PendingProof> pendingProofs = new ArrayDeque<>();

    /** Begins only after its predecessor has ended. */
    private @Nullable Interval disjointInterval;

    private long proofCount;
    private long readBytes;
    private long pollStartBytes;
    private long inputPollCount;
    /** What the latest poll with input has read, and the one with input before it. */
    private long lastPollBytes;

    private long previousPollBytes;
    /** {@link TcpState#inputSegmentBytes} at the latest check. */
    private int segmentBytes;
    /** The input of the polls that have read a segment shorter than {@link #segmentBytes}. */
    private long shortSegmentPollBytes;
    /** {@link TcpState#outOfOrderCount} at the latest check, and when a check last saw it change. */
    private int outOfOrderCount;

    private long lastLossNs;

    private long suspicionCount;
    /** {@link ReplyQueue#getWriteCount} at the latest suspicion. Later output follows every close that this router has delayed. */
    private long suspicionWriteCount;
    /** The receive window may have been closed since the socket last stayed empty. */
    private boolean hasBacklog;

    /** Input has gone on while a write waited for a proof, and the socket has not stayed empty since. */
    private boolean isStreaming;
    /** When a disjoint interval last ended with an empty socket, or else when the abandonment began. */
    private long lastEmptyNs;
    /** A close that the router's own lag may have delayed lies before this offset of the input. */
    private long laggedCloseOffset;
    /** The same for a stall of the event loop alone. A long round trip counts as a lag too, but is the network's delay. */
    private long stalledCloseOffset;
    /** The same for the times at which the connection did not read. */
    private long unreadCloseOffset;

    /** How long reading has been off since {@link #lastEmptyNs}, as of {@link #readingCheckNs}. */
    private long unreadNs;

    private long readingCheckNs;
    private boolean wasReading = true;

    /** The length and the input of the latest consecutive intervals in which the socket stayed nearly empty, or had a slow stream. */
    private long quietMs;

    private long quietBytes;
    private long quietInputPollCount;
    /** The length of the last of those intervals that had no input at all. */
    private long silentMs;
    /** One of those intervals had a slow stream. */
    private boolean hasQuietStream;

    /** How long the router has polled the socket while a proof was needed. A stall of any length counts as 1 ms. */
    private long pollingMs;

    private boolean tickScheduled;
    private boolean checkScheduled;
    private boolean pollCheckScheduled;
    private boolean closed;

    /** A proof for the tasks that were submitted before it began. */
    private final class PendingProof {
        final long index = proofCount++;
        final Consumer<Caller> abandonment = abandonments.get();
        final List<Runnable> waiters = List.copyOf(newWaiters);
        final long startOffset = readBytes;
        final long startPollingMs = pollingMs;
        /** An earlier close lies before this offset of the input. */
        final long closeOffset = getCloseOffset();

        final long writeCount = replies.getWriteCount();
        /** The disjoint intervals at whose end the router had kept up. */
        int keptUpIntervalCount;

        boolean hasOutput() {
            return replies.getWriteCount() > writeCount;
        }
    }

    /** The state at the start of a check. */
    private record CheckStart(
            boolean isReading,
            long suspicionCount,
            long readBytes,
            long inputPollCount,
            long shortSegmentPollBytes,
            long pollingMs,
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
            Runnable turnTrigger) {
        this.channel = channel;
        this.tcpStateReader = router.tcpStateReader();
        this.monitor = router.monitor();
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
        if (readBytes > pollStartBytes) {
            previousPollBytes = lastPollBytes;
            lastPollBytes = readBytes - pollStartBytes;
            pollStartBytes = readBytes;
            inputPollCount++;
            shortSegmentPollBytes += segmentBytes > 0 && lastPollBytes % segmentBytes != 0 ? lastPollBytes : 0;
        }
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

    /** Returns whether a write waits for a proof that only more input, or its end, can give. */
    boolean needsInputForProof() {
        return needsProof() && mayHideDelayedClose();
    }

    /** Notes that later polls may not show a close. */
    void suspectClose() {
        suspicionCount++;
        suspicionWriteCount = replies.getWriteCount();
        if (!closed && !caller.isProvisionallyAbandoned()) {
            recordEmptySocket();
            abandonProvisionally(abandonments.get());
        }
    }

    /**
     * Notes that reading is off. A connection that needs a proof stops only for lack of memory. Its close then waits for this router,
     * however briefly, so the input must give the proof.
     */
    void onReadingStopped() {
        suspectClose();
        if (needsProof()) {
            if (!mayHideDelayedClose()) {
                turnTrigger.run();
            }
            unreadCloseOffset = getCloseOffset();
        }
    }

    /** Starts the proof and the checks that are due. It must run after each turn, and whenever reading resumes. */
    void startChecks() {
        if (!caller.isProvisionallyAbandoned()) {
            return;
        }
        countUnreadTime();
        if (!checkScheduled) {
            startProof();
        }
        scheduleTick();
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

    private void scheduleTick() {
        if (!tickScheduled && needsProof()) {
            tickScheduled = true;
            var unused = channel.eventLoop().schedule(this::runTick, 1, TimeUnit.MILLISECONDS);
        }
    }

    private void runTick() {
        tickScheduled = false;
        pollingMs += channel.config().isAutoRead() ? 1 : 0;
        scheduleTick();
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
                inputPollCount,
                shortSegmentPollBytes,
                pollingMs,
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
        TcpState state = tcpStateReader.apply(channel);
        segmentBytes = state.inputSegmentBytes();
        if (state.outOfOrderCount() != outOfOrderCount) {
            outOfOrderCount = state.outOfOrderCount();
            lastLossNs = getNowNs();
            resetQuietIntervals();
        }
        long intervalMs = getIntervalMs(state);
        // A proof may begin within an interval, and a busy socket is not empty at the end of each.
        caller.setProofDelayMs((int) ((FAST_STREAM_INTERVAL_COUNT + 2) * intervalMs + 10 * MIN_INTERVAL_MS));
        long checkCount = intervalMs / MIN_INTERVAL_MS;
        long delayNs = TimeUnit.MILLISECONDS.toNanos(intervalMs) / checkCount;
        if (disjointInterval == null) {
            disjointInterval = new Interval(start, getNowNs() + checkCount * delayNs);
        }
        Runnable awaitPoll = () -> {
            CheckStart lastPollStart = captureState();
            CheckStart disjointStart = removeEndedDisjointInterval();
            monitor.runAfterNextPoll(() -> runCheck(disjointStart, lastPollStart));
        };
        var unused = channel.eventLoop().schedule(awaitPoll, delayNs, TimeUnit.NANOSECONDS);
    }

    /** Returns its start, or null if it has not ended. */
    private @Nullable CheckStart removeEndedDisjointInterval() {
        Interval interval = disjointInterval;
        if (interval == null || interval.endNs() - getNowNs() > 0) {
            return null;
        }
        disjointInterval = null;
        return interval.start();
    }

    private void runCheck(@Nullable CheckStart disjointStart, CheckStart lastPollStart) {
        checkScheduled = false;
        if (caller.isProvisionallyAbandoned() && isClientReachable()) {
            recordLag();
            if (disjointStart != null) {
                checkDisjointInterval(disjointStart, lastPollStart);
            }
        }
        startChecks();
    }

    /** The last poll has shown how the client's kernel reacted to all that the router had done before {@code start}. */
    private void checkDisjointInterval(CheckStart start, CheckStart lastPollStart) {
        boolean hasStayedEmpty = hasStayedEmpty(start);
        if (!hasStayedEmpty && !isSenderLimited(start)) {
            resetQuietIntervals();
        } else if ((hasStayedEmpty && !mayHideDelayedClose()) || addQuietInterval(start)) {
            withdrawAbandonment();
            return;
        }
        boolean isSocketEmpty = hasStayedEmpty(lastPollStart) && !hasReadBacklog(lastPollStart);
        if (isSocketEmpty) {
            recordEmptySocket();
        }
        boolean keepsUp = isSocketEmpty && readBytes > laggedCloseOffset && !mayHideDelayedClose();
        for (PendingProof proof : pendingProofs) {
            if (start.follows(proof) && start.isReading()) {
                isStreaming = true;
                proof.keptUpIntervalCount += keepsUp ? 1 : 0;
            }
        }
        finishProofs(proof -> (keepsUp && isLiveStream(proof, start)) || isComplete(proof, start, lastPollStart));
    }

    private void finishProofs(Predicate<PendingProof> isProved) {
        while (!pendingProofs.isEmpty() && isProved.test(pendingProofs.element())) {
            PendingProof proof = pendingProofs.remove();
            abandonProvisionally(proof.abandonment);
            proof.waiters.forEach(Runnable::run);
            turnTrigger.run();
        }
    }

    /** An interval of MIN_LAG_MS always counts as a lag, so from a round trip of 80 ms a stream alone is no proof. */
    private void recordLag() {
        if (monitor.hasLagged() || getNowNs() - lastEmptyNs >= TimeUnit.MILLISECONDS.toNanos(LoopMonitor.MIN_LAG_MS)) {
            laggedCloseOffset = getCloseOffset();
        }
        if (monitor.hasRecentStall()) {
            stalledCloseOffset = getCloseOffset();
        }
        countUnreadTime();
        if (unreadNs >= TimeUnit.MILLISECONDS.toNanos(LoopMonitor.MIN_LAG_MS)) {
            unreadCloseOffset = getCloseOffset();
        }
    }

    private void countUnreadTime() {
        long nowNs = getNowNs();
        unreadNs += wasReading ? 0 : nowNs - readingCheckNs;
        readingCheckNs = nowNs;
        wasReading = channel.config().isAutoRead();
    }

    private void recordEmptySocket() {
        countUnreadTime();
        lastEmptyNs = readingCheckNs;
        unreadNs = 0;
    }

    /** Returns whether a close that this router has delayed, by a stall or by not reading, may still be unread. */
    boolean mayHideDelayedClose() {
        return readBytes < stalledCloseOffset || readBytes < unreadCloseOffset;
    }

    /**
     * Returns whether the quiet intervals have delivered less than half of what the slowest link would have. A sender that paces its
     * backlog is silent for up to two segments, which take 105 ms on such a link if they have the 64 KiB of a loopback device.
     * Loss can slow a backlog to any rate, so stricter limits apply after one.
     */
    private boolean addQuietInterval(CheckStart start) {
        TcpState state = tcpStateReader.apply(channel);
        quietMs += getIntervalMs(state);
        long byteCount = readBytes - start.readBytes();
        quietBytes += byteCount;
        quietInputPollCount += inputPollCount - start.inputPollCount();
        silentMs = byteCount == 0 ? silentMs + getIntervalMs(state) : 0;
        hasQuietStream |= !hasStayedEmpty(start);
        boolean hasRecentLoss = hasRecentLoss();
        if (hasRecentLoss && byteCount >= MAX_LOSSY_INTERVAL_BYTES) {
            resetQuietIntervals();
            return false;
        }
        long extraQuietMs = quietMs - getIntervalMs(state);
        if (extraQuietMs * MIN_LINK_BYTES_PER_MS < 2L * state.inputSegmentBytes()
                || (hasRecentLoss && !hasOutlastedLossRecovery(state))) {
            return false;
        }
        boolean isBelowLinkRate = quietBytes < quietMs * MIN_LINK_BYTES_PER_MS / 2;
        // A backlog of tiny writes has short segments too. See journal/bugs/segments-1.md.
        boolean mayBeClosedBacklog = hasQuietStream && start.writeCount() == suspicionWriteCount;
        resetQuietIntervals();
        return isBelowLinkRate && !mayBeClosedBacklog;
    }

    /**
     * Returns whether the interval's input was too slow for the backlog of a supported link, and came from a sender whose queue kept
     * running empty. Over a long round trip, such a stream delivers more than MIN_BACKLOG_BYTES. So does a backlog that its congestion
     * window limits, but that arrives in full segments unless its writes were tiny, and that window stays small only through loss.
     */
    private boolean isSenderLimited(CheckStart start) {
        long byteCount = readBytes - start.readBytes();
        long maxBytes = getIntervalMs(tcpStateReader.apply(channel)) * MIN_LINK_BYTES_PER_MS / 2;
        return hasKeptWindowOpen(start)
                && byteCount < Math.min(maxBytes, MAX_STREAM_BYTES)
                && shortSegmentPollBytes - start.shortSegmentPollBytes() > byteCount * MIN_SHORT_SEGMENT_SHARE;
    }

    /**
     * Returns whether a backlog would have recovered from its last loss within the quiet intervals, which every loss resets. A silence
     * must outlast the retransmission. Input must have had enough segments to raise the congestion window. See journal/bugs/latest-1.md.
     */
    private boolean hasOutlastedLossRecovery(TcpState state) {
        return silentMs - getIntervalMs(state) >= MAX_RETRANSMISSION_DELAY_MS
                || quietInputPollCount >= MIN_LOSS_FREE_POLL_COUNT;
    }

    private boolean hasRecentLoss() {
        return outOfOrderCount != 0 && getNowNs() - lastLossNs < TimeUnit.MILLISECONDS.toNanos(LOSS_MEMORY_MS);
    }

    private void resetQuietIntervals() {
        quietMs = 0;
        quietBytes = 0;
        quietInputPollCount = 0;
        silentMs = 0;
        hasQuietStream = false;
    }

    private boolean isLiveStream(PendingProof proof, CheckStart start) {
        // The ten intervals of a fast stream outlast a backlog only if the receive window was open that long.
        boolean hasPolled = pollingMs - proof.startPollingMs
                >= FAST_STREAM_INTERVAL_COUNT * getIntervalMs(tcpStateReader.apply(channel));
        boolean isSlow = readBytes - start.readBytes() < MAX_STREAM_BYTES;
        return start.isReading()
                && proof.keptUpIntervalCount >= (isSlow ? SLOW_STREAM_INTERVAL_COUNT : FAST_STREAM_INTERVAL_COUNT)
                && (hasPolled || !mayBePaced(proof, start));
    }

    /** While the router does not poll, its receive window closes, so that time says nothing about the link's rate. */
    private boolean mayBePaced(PendingProof proof, CheckStart start) {
        long openMs = Math.min(getIntervalMs(tcpStateReader.apply(channel)), pollingMs - start.pollingMs());
        return readBytes - start.readBytes() >= MIN_BACKLOG_BYTES_PER_MS * openMs
                && readBytes - proof.startOffset < MAX_SEND_BUFFER_BYTES;
    }

    private boolean isComplete(PendingProof proof, CheckStart start, CheckStart lastPollStart) {
        // A close with unread output is a reset too.
        boolean hasOutput = start.writeCount() > proof.writeCount
                || (start.follows(proof) && start.isWriting() && replies.isWriting());
        // A half-closed socket accepts output, so the input goes first while there is more to read.
        boolean isReadingBacklog =
                channel.config().isAutoRead() && (mayBePaced(proof, start) || hasReadBacklog(lastPollStart));
        return readBytes > proof.closeOffset || (hasOutput && !isReadingBacklog && !mayHideDelayedClose());
    }

    /** A short poll after a long one may have read only the remainder of a receive window. See journal/bugs/window-remainder.md. */
    private boolean hasReadBacklog(CheckStart lastPollStart) {
        long byteCount = readBytes - lastPollStart.readBytes();
        return byteCount > 0 && Math.max(byteCount, previousPollBytes) >= MIN_BACKLOG_BYTES;
    }

    private boolean hasStayedEmpty(CheckStart start) {
        return hasKeptWindowOpen(start) && readBytes - start.readBytes() < MIN_BACKLOG_BYTES;
    }

    private boolean hasKeptWindowOpen(CheckStart start) {
        return start.isReading() && start.suspicionCount() == suspicionCount;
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
        stalledCloseOffset = 0;
        unreadCloseOffset = 0;
        resetQuietIntervals();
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
