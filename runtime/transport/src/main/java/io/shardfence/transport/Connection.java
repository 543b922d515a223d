package io.shardfence.transport;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.shardfence.config.PieceArrays;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler;
import java.io.IOException;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** One TCP connection: its handshake, then its incoming messages. Any error closes this connection only. */
final class Connection extends ChannelInboundHandlerAdapter {
    static final long HANDSHAKE_TIMEOUT_MS = 15_000;

    private final PeerNetwork network;
    private final Channel channel;
    private final FrameDecoder decoder;
    private final Scheduler.Cancellable handshakeTimer;
    private final boolean inbound;
    private @Nullable Link link;
    private @Nullable ClientInput clientInput;
    private boolean established;
    private boolean closed;

    /** {@code link} is null for an inbound connection, whose handshake names it. */
    Connection(PeerNetwork network, Channel channel, @Nullable Link link) {
        this.network = network;
        this.channel = channel;
        this.decoder = new FrameDecoder(network.carriesTables() ? PieceArrays::allocate : byte[]::new);
        this.link = link;
        this.inbound = link == null;
        this.handshakeTimer = network.getScheduler().schedule(HANDSHAKE_TIMEOUT_MS, this::close);
    }

    Channel getChannel() {
        return channel;
    }

    boolean isInbound() {
        return inbound;
    }

    boolean isEstablished() {
        return established;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
    void sendHello(Hello hello) {
        byte[] bytes = hello.encode();
        channel.writeAndFlush(channel.alloc().buffer().writeInt(bytes.length).writeBytes(bytes), channel.voidPromise());
    }

    /** Closes without flushing, and tells the link at once. */
    void close() {
        if (closed) {
            return;
        }
        closed = true;
        handshakeTimer.cancel();
        // Closing below the TLS handler skips its wait for a peer that may be unreachable.
        channel.unsafe().close(channel.voidPromise());
        if (clientInput != null) {
            clientInput.close();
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
        ByteBuf buffer = (ByteBuf) input;
        try {
            while (!closed && buffer.isReadable()) {
                if (clientInput != null) {
                    clientInput.addBuffer(buffer);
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
        network.deliverMessage(link.getPeer(), EnvelopeCodec.decodeMessage(frame));
    }

    private void completeHandshake(Hello hello) throws IOException {
        ClientRefusal refusal = inbound && hello.sourceId() == 0 ? network.admitClient(hello, channel) : null;
        boolean refusesOperations = refusal != null && hello.lane() == Lane.DATA;
        if (inbound) {
            // Answered even if it is refused, so that the other side can log the mismatch too. A client reads the
            // refusals of its operations only after a hello of its own version.
            Hello reply = network.createHello(hello.lane(), hello.sourceId());
            sendHello(refusesOperations ? reply.withVersion(hello.version()) : reply);
        }
        network.validateHello(hello, channel, link);
        if (hello.sourceId() > 0) {
            network.admitNode(hello, channel);
        }
        if (refusal == null) {
            handshakeTimer.cancel();
        } else if (refusesOperations) {
            // The handshake timer closes the connection, so that the client's next one can be admitted.
            network.reportConnectionError(channel, new ProtocolException(refusal.reason()));
        } else {
            throw new ProtocolException(refusal.reason());
        }
        established = true;
        if (link == null) {
            link = network.getInboundLink(hello);
            if (link.getPeer() < 0) {
                clientInput = new ClientInput(network, this, link, refusal);
                link.setByteCounter(clientInput::addReplyBytes);
            }
            link.adoptConnection(this);
        }
    }
}
