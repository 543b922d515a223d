package io.shardfence.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The outbound queue to one peer on one lane, and the connection that carries it, whichever side opened that. */
final class Link {
    private static final long INITIAL_BACKOFF_MS = 4;

    /** Short, because a sender learns that a dead peer still refuses only when the backoff ends. */
    private static final long MAX_CONNECT_BACKOFF_MS = 40;

    /** A failed handshake is usually a misconfiguration, and costs both sides far more than a refused connect. */
    private static final long MAX_HANDSHAKE_BACKOFF_MS = 1_000;

    private final PeerNetwork network;
    private final int peer;
    private final Lane lane;
    private final List<ByteBuf> pendingFrames = new ArrayList<>(2);
    /** The pending frames' messages that were queued without a connection, to be reported if none comes about. */
    private final List<Envelope> unsentMessages = new ArrayList<>(0);

    private final Runnable flushTask = this::flush;
    private @Nullable Connection connection;
    /** The connection that {@link #onFrame} replaced last. Closing it at once could discard frames that are on their way. */
    private @Nullable Connection replacedConnection;

    private LongConsumer byteCounter;
    /** The part of the queued bytes that answers reads, and the part of that which is not yet being written. */
    private long replyBytes;

    private long pendingReplyBytes;
    private long pendingBytes;
    private long writingBytes;
    private boolean flushRequested;
    private boolean connecting;
    private int failureCount;
    private long nextAttemptMs;

    Link(PeerNetwork network, int peer, Lane lane) {
        this.network = network;
        this.peer = peer;
        this.lane = lane;
        this.byteCounter = network::addQueuedBytes;
    }

    int getPeer() {
        return peer;
    }

    /** Returns the bytes that the kernel has not accepted yet. */
    long getQueuedBytes() {
        return pendingBytes + writingBytes;
    }

    long getReplyBytes() {
        return replyBytes;
    }

    /** {@code counter} gets every change of the queued bytes. */
    void setByteCounter(LongConsumer counter) {
        byteCounter = counter;
    }

    void enqueue(Envelope message, ByteBuf frame) {
        if (connection == null) {
            unsentMessages.add(message);
        }
        pendingFrames.add(frame);
        pendingBytes += frame.readableBytes();
        if (DataRelays.isReply(DataRelays.unwrapMessage(message))) {
            pendingReplyBytes += frame.readableBytes();
            replyBytes += frame.readableBytes();
        }
        byteCounter.accept(frame.readableBytes());
        requestFlush();
    }

    /**
     * Sends over {@code inbound} from now on: a peer that connects may have restarted or given up on the present
     * connection. A connection that this side opened stays open, because after a simultaneous open the peer adopts it.
     */
    void adoptConnection(Connection inbound) {
        Connection previous = connection;
        connection = inbound;
        if (previous != null && previous.isInbound()) {
            previous.close();
        }
        requestFlush();
    }

    /**
     * After a simultaneous open each side sends over the connection that the other has opened. No reply could then carry a TCP
     * acknowledgement, so each message would cost a second packet. The node with the higher id therefore sends where it receives.
     */
    void onFrame(Connection source) {
        if (source != connection && connection != null && network.getNodeId() > peer) {
            if (replacedConnection != null && replacedConnection != source) {
                replacedConnection.close();
            }
            replacedConnection = connection;
            connection = source;
        }
    }

    void onClosed(Connection closed) {
        if (closed != connection) {
            return;
        }
        connection = null;
        if (closed.isEstablished()) {
            failureCount = 0;
        }
        recordFailure(MAX_HANDSHAKE_BACKOFF_MS);
    }

    void close() {
        if (connection != null) {
            connection.close();
        }
    }

    /** Frees the frames that no connection has taken. It updates no counter. */
    void releaseFrames() {
        pendingFrames.forEach(ByteBuf::release);
        pendingFrames.clear();
    }

    private void requestFlush() {
        if (!flushRequested) {
            flushRequested = true;
            network.getScheduler().deferFlush(flushTask);
        }
    }

    private void flush() {
        flushRequested = false;
        if (pendingFrames.isEmpty()) {
            return;
        }
        if (connection != null) {
            writeFrames(connection.getChannel());
        } else if (!connecting) {
            connecting = true;
            long delayMs = nextAttemptMs - network.getScheduler().getNowMs();
            if (delayMs > 0) {
                network.getScheduler().schedule(delayMs, this::resolveAddress);
            } else {
                resolveAddress();
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which Connection handles.
    private void writeFrames(Channel channel) {
        long byteCount = pendingBytes;
        long replyByteCount = pendingReplyBytes;
        pendingReplyBytes = 0;
        ByteBuf[] frames = pendingFrames.toArray(new ByteBuf[0]);
        pendingFrames.clear();
        unsentMessages.clear();
        pendingBytes = 0;
        writingBytes += byteCount;
        for (int i = 0; i < frames.length - 1; i++) {
            channel.write(frames[i], channel.voidPromise());
        }
        channel.writeAndFlush(frames[frames.length - 1]).addListener(future -> {
            writingBytes -= byteCount;
            replyBytes -= replyByteCount;
            byteCounter.accept(-byteCount);
        });
    }

    private void resolveAddress() {
        network.getAddressBook().resolveAddress(peer, this::connect);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the result.
    private void connect(@Nullable InetSocketAddress address) {
        if (address == null || connection != null) {
            onConnectFinished(null);
            return;
        }
        ChannelFuture future = network.openChannel(address);
        future.addListener(done ->
                network.getScheduler().runLogic(() -> onConnectFinished(done.isSuccess() ? future.channel() : null)));
    }

    /** Messages follow the hello without waiting for the reply, because the hello names the intended receiver. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the close of an unused channel.
    private void onConnectFinished(@Nullable Channel channel) {
        connecting = false;
        if (connection != null) {
            if (channel != null) {
                channel.close();
            }
        } else if (channel == null) {
            recordFailure(MAX_CONNECT_BACKOFF_MS);
        } else {
            Connection opened = network.attachConnection(channel, this);
            connection = opened;
            opened.sendHello(network.createHello(lane, peer));
            requestFlush();
        }
    }

    private void recordFailure(long maxBackoffMs) {
        long backoffMs = Math.min(INITIAL_BACKOFF_MS << failureCount, maxBackoffMs);
        failureCount = Math.min(failureCount + 1, Integer.SIZE);
        nextAttemptMs =
                network.getScheduler().getNowMs() + ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs + 1);
        releaseFrames();
        byteCounter.accept(-pendingBytes);
        replyBytes -= pendingReplyBytes;
        pendingReplyBytes = 0;
        pendingBytes = 0;
        unsentMessages.forEach(message -> network.reportUnsent(peer, message));
        unsentMessages.clear();
        network.reportDisconnect(peer);
    }
}
