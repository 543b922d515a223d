package io.shardfence.transport;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.shardfence.config.PieceArrays;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Verification;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HelloFields.Kind;
import io.shardfence.protocol.wire.HistoryStatus;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One TCP connection: its handshake, then its incoming messages. Any error closes this connection only. */
final class Connection extends ChannelInboundHandlerAdapter {
    static final long HANDSHAKE_TIMEOUT_MS = 15_000;

    /** Until then the client's requests get the reason. Its next connection may have another password. */
    private static final long FAILED_LOGIN_TIMEOUT_MS = 1_000;

    /** A lost node that was not ready for its notice gets another with its next connection. */
    private static final long LOST_NODE_TIMEOUT_MS = 1_000;

    private final PeerNetwork network;
    private final Channel channel;
    private final FrameDecoder decoder;
    private final Scheduler.Cancellable handshakeTimer;
    private final int dialedId;
    private final ProcessArbiter.@Nullable Probe probe;
    private @Nullable ProcessArbiter arbiter;
    private @Nullable Link link;
    private @Nullable ClientInput clientInput;
    private HistoryStatus peerStatus = HistoryStatus.getDefaultInstance();
    /** Whether this side has sent a hello after which envelopes may follow. */
    private boolean maySendFrames;

    /** Null until the hello of a node has arrived. */
    private @Nullable VersionRange nodeVersions;

    private boolean established;
    private boolean closed;

    /** The other side closes once it has read the reply to its hello. Closing here could discard that reply. */
    private boolean discardsInput;

    /** While the arbiter decides: the input that had arrived before reading stopped. */
    private @Nullable List<ByteBuf> pendingInput;

    /** An outbound connection to node {@code dialedId} has a {@code link} or a {@code probe}. An inbound one has id 0, and neither. */
    Connection(
            PeerNetwork network,
            Channel channel,
            int dialedId,
            @Nullable Link link,
            ProcessArbiter.@Nullable Probe probe) {
        this.network = network;
        this.channel = channel;
        this.decoder = new FrameDecoder(network.carriesTables() ? PieceArrays::allocate : byte[]::new);
        this.link = link;
        this.dialedId = dialedId;
        this.probe = probe;
        this.handshakeTimer = network.getScheduler().schedule(HANDSHAKE_TIMEOUT_MS, this::close);
    }

    Channel getChannel() {
        return channel;
    }

    boolean isInbound() {
        return dialedId == 0;
    }

    void closeIfIncompatible(VersionCheck check) {
        if ((nodeVersions != null || !isInbound()) && !check.keepsConnection(nodeVersions)) {
            close();
        }
    }

    boolean isEstablished() {
        return established;
    }

    HistoryStatus getPeerStatus() {
        return peerStatus;
    }

    /** Sends {@code frame} ahead of the link's queue. A hello that is yet to be sent carries the new status itself. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
    void announceStatus(ByteBuf frame) {
        if (maySendFrames && !discardsInput && !closed) {
            channel.writeAndFlush(frame, channel.voidPromise());
        } else {
            frame.release();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
    void sendHello(Hello hello) {
        maySendFrames = hello.version() == Hello.VERSION && hello.kind() == Kind.KIND_NORMAL;
        byte[] bytes = hello.encode();
        channel.writeAndFlush(channel.alloc().buffer().writeInt(bytes.length).writeBytes(bytes), channel.voidPromise());
    }

    /** Closes without flushing, and tells the link at once. */
    void close() {
        if (closed) {
            return;
        }
        closed = true;
        network.removeConnection(this);
        handshakeTimer.cancel();
        // Closing below the TLS handler skips its wait for a peer that may be unreachable.
        channel.unsafe().close(channel.voidPromise());
        if (clientInput != null) {
            clientInput.close();
        }
        if (arbiter != null) {
            arbiter.removeConnection(this);
        }
        takePendingInput().forEach(ByteBuf::release);
        if (probe != null) {
            probe.onResult(null);
        }
        if (link != null) {
            link.onClosed(this);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (clientInput != null && !closed) {
            // A client may send a last message without waiting for its reply.
            clientInput.runTurn();
        }
        close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) throws IOException {
        readBuffer((ByteBuf) input);
    }

    private void readBuffer(ByteBuf buffer) throws IOException {
        try {
            while (!closed && !discardsInput && buffer.isReadable()) {
                if (clientInput != null) {
                    clientInput.addBuffer(buffer);
                    return;
                }
                if (pendingInput != null) {
                    pendingInput.add(buffer.retain());
                    channel.config().setAutoRead(false);
                    return;
                }
                ByteString frame = decoder.readFrame(buffer, established ? Limits.MAX_MESSAGE_BYTES : Hello.MAX_BYTES);
                if (frame != null) {
                    handleFrame(frame);
                }
            }
        } finally {
            buffer.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!closed) {
            Throwable error = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
            network.reportConnectionError(channel, error);
            close();
        }
    }

    private void handleFrame(ByteString frame) throws IOException {
        if (!established || link == null) {
            completeHandshake(Hello.decode(frame.toByteArray()));
            return;
        }
        Envelope message = EnvelopeCodec.decodeMessage(frame);
        // A status is announced on every connection, so it does not show which one the peer's link uses.
        if (!message.hasHistoryStatus()) {
            link.onFrame(this);
            network.deliverMessage(link.getPeer(), message);
        } else if (!acceptPeerStatus(link.getPeer(), message.getHistoryStatus())) {
            close();
        }
    }

    /** Returns whether the connection may go on. An endpoint that reacts to {@code status} may change this side's history. */
    private boolean acceptPeerStatus(int peer, HistoryStatus status) {
        peerStatus = status;
        network.reportHistoryStatus(peer, status);
        return !closed && !network.isForeign(status);
    }

    /** A process of another history gets this side's hello and nothing else, so that it can neither take a link nor make a process exit. */
    private void answerForeignPeer(Hello hello) {
        if (!closed) {
            sendHello(network.createHello(hello.lane(), hello.sourceId()));
            discardsInput = true;
        }
    }

    /** It precedes every refusal, because lost nodes that hear nothing would verify each other and form a second cluster. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
    private void answerLostNode(Hello hello) {
        sendHello(network.createLostNodeReply(hello));
        channel.writeAndFlush(network.encodeFrame(Verification.LOST_NOTICE), channel.voidPromise());
        discardsInput = true;
        network.getScheduler().schedule(LOST_NODE_TIMEOUT_MS, this::close);
    }

    private void completeHandshake(Hello hello) throws IOException {
        nodeVersions = hello.sourceId() > 0 ? hello.supportedVersions() : null;
        if (isInbound() && hello.sourceId() == 0) {
            completeClientHandshake(hello);
        } else if (isInbound() && network.isFromLostNode(hello, channel)) {
            answerLostNode(hello);
        } else if (isInbound()) {
            completeNodeHandshake(hello);
        } else {
            onHelloReply(hello);
        }
    }

    private void onHelloReply(Hello reply) throws IOException {
        network.validateHello(reply, channel, dialedId);
        if (!acceptPeerStatus(dialedId, reply.historyStatus())) {
            close();
        } else if (probe != null) {
            probe.onResult(reply.process());
        } else if (reply.kind() == Kind.KIND_NORMAL) {
            establishNodeConnection(reply);
        } else {
            if (reply.kind() == Kind.KIND_DUPLICATE) {
                network.failAsDuplicate(dialedId);
            }
            throw new ProtocolException(
                    "node " + dialedId
                            + " is still connected to another process of this node, or cannot reach this one at the address that it has for it");
        }
    }

    private void completeNodeHandshake(Hello hello) throws IOException {
        Hello reply = network.createHello(hello.lane(), hello.sourceId());
        try {
            network.validateHello(hello, channel, 0);
        } catch (ProtocolException e) {
            // The other side can then log the mismatch too.
            sendHello(reply);
            throw e;
        }
        network.admitNode(channel);
        if (!acceptPeerStatus(hello.sourceId(), hello.historyStatus())) {
            answerForeignPeer(hello);
        } else if (hello.kind() == Kind.KIND_PROBE) {
            answerNode(hello, Kind.KIND_PROBE);
        } else {
            pendingInput = new ArrayList<>();
            network.getArbiter(hello.sourceId()).checkProcess(hello.process(), kind -> answerNode(hello, kind));
        }
    }

    private void answerNode(Hello hello, Kind kind) {
        sendHello(network.createHello(hello.lane(), hello.sourceId()).withKind(kind));
        discardsInput = kind != Kind.KIND_NORMAL;
        if (closed) {
            return;
        } else if (kind == Kind.KIND_NORMAL) {
            establishNodeConnection(hello);
            link = network.getInboundLink(hello);
            link.adoptConnection(this);
        } else if (kind == Kind.KIND_DUPLICATE) {
            network.reportConnectionError(
                    channel,
                    new ProtocolException("another process answers at the address of node " + hello.sourceId()));
        }
        readPendingInput();
    }

    private void readPendingInput() {
        for (ByteBuf buffer : takePendingInput()) {
            try {
                readBuffer(buffer);
            } catch (IOException e) {
                channel.pipeline().fireExceptionCaught(e);
            }
        }
        channel.config().setAutoRead(true);
    }

    private List<ByteBuf> takePendingInput() {
        List<ByteBuf> buffers = pendingInput == null ? List.of() : pendingInput;
        pendingInput = null;
        return buffers;
    }

    private void establishNodeConnection(Hello hello) {
        established = true;
        handshakeTimer.cancel();
        arbiter = network.getArbiter(hello.sourceId());
        arbiter.addConnection(this, hello);
    }

    private void completeClientHandshake(Hello hello) throws IOException {
        if (!acceptPeerStatus(0, hello.historyStatus())) {
            answerForeignPeer(hello);
            return;
        }
        ClientRefusal refusal = network.admitClient(hello, channel);
        boolean refusesOperations = refusal != null && hello.lane() == Lane.DATA;
        // Answered even if it is refused, so that the client can log the mismatch too. It reads the refusals of its
        // operations only after a hello of its own version.
        Hello reply = network.createHello(hello.lane(), 0);
        sendHello(refusesOperations ? reply.withVersion(hello.version()) : reply);
        network.validateHello(hello, channel, 0);
        ClientAccess access =
                refusal == null ? network.authenticateClient(hello, channel) : new ClientAccess.Denied(refusal);
        if (refusal == null) {
            handshakeTimer.cancel();
            if (access instanceof ClientAccess.Denied) {
                network.getScheduler().schedule(FAILED_LOGIN_TIMEOUT_MS, this::close);
            }
        } else if (refusesOperations) {
            // The handshake timer closes the connection, so that the client's next one can be admitted.
            network.reportConnectionError(channel, new ProtocolException(refusal.reason()));
        } else {
            throw new ProtocolException(refusal.reason());
        }
        established = true;
        link = network.getInboundLink(hello);
        clientInput = new ClientInput(network, this, link, access);
        link.setByteCounter(clientInput::addReplyBytes);
        link.adoptConnection(this);
    }
}
