package io.shardfence.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.shardfence.protocol.env.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the first byte of an accepted connection, and hands the connection to the event loop of its lane. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close, and a listener handles each other result.
final class LaneDetector extends ChannelInboundHandlerAdapter {
    /** Precedes TLS and the hello on the table lane. Neither of them begins with this byte. */
    static final byte TABLE_LANE_MARKER = 'T';

    private final PeerNetwork mainNetwork;
    private final PeerNetwork tableNetwork;
    /** What was read before the connection left the main event loop. */
    private final List<ByteBuf> buffers = new ArrayList<>();

    private Scheduler.@Nullable Cancellable timer;

    LaneDetector(PeerNetwork mainNetwork, PeerNetwork tableNetwork) {
        this.mainNetwork = mainNetwork;
        this.tableNetwork = tableNetwork;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        timer = mainNetwork.getScheduler().schedule(Connection.HANDSHAKE_TIMEOUT_MS, context.channel()::close);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (timer != null) {
            timer.cancel();
        }
        buffers.forEach(ByteBuf::release);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf buffer = (ByteBuf) input;
        Channel channel = context.channel();
        buffers.add(buffer);
        if (buffers.size() > 1) {
            return;
        }
        if (buffer.getByte(buffer.readerIndex()) != TABLE_LANE_MARKER) {
            attachConnection(channel, mainNetwork);
            return;
        }
        buffer.skipBytes(1);
        channel.config().setAutoRead(false);
        channel.deregister().addListener(deregistered -> moveConnection(channel));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        mainNetwork.execute(() -> mainNetwork.reportConnectionError(context.channel(), cause));
        context.close();
    }

    private void moveConnection(Channel channel) {
        tableNetwork.getEventLoop().register(channel).addListener((ChannelFutureListener) registered -> {
            if (registered.isSuccess() && channel.isActive()) {
                attachConnection(channel, tableNetwork);
                channel.config().setAutoRead(true);
            }
        });
    }

    private void attachConnection(Channel channel, PeerNetwork network) {
        List<ByteBuf> input = List.copyOf(buffers);
        buffers.clear();
        channel.pipeline().remove(this);
        network.attachConnection(channel, null);
        input.forEach(channel.pipeline()::fireChannelRead);
        channel.pipeline().fireChannelReadComplete();
    }
}
