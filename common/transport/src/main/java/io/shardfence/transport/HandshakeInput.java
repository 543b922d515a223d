package io.shardfence.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Limits the time and the memory that the input of an unfinished TLS handshake takes. Each step of a handshake runs in a turn of a {@link
 * TurnQueue}, so a burst of connections delays Raft's messages and timers by one slice at most. The TLS handler gets small copies, because it
 * keeps the whole buffer of an incomplete record, and no memory account counts a connection before its hello.
 */
final class HandshakeInput extends ChannelInboundHandlerAdapter {
    private static final int MAX_COPY_BYTES = 16 << 10;

    private final SslHandler tlsHandler;
    private final Runnable turnTrigger;
    private @Nullable ChannelHandlerContext handlerContext;

    /** The copy that waits for its turn. Further input, which is rare, ends that wait. */
    private @Nullable ByteBuf waitingInput;

    HandshakeInput(SslHandler tlsHandler, TurnQueue turns) {
        this.tlsHandler = tlsHandler;
        turnTrigger = turns.createTrigger(this::runTurn);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        handlerContext = context;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (waitingInput != null) {
            waitingInput.release();
            waitingInput = null;
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf buffer = (ByteBuf) input;
        try {
            passWaitingInput(context);
            while (buffer.isReadable() && context.channel().isActive()) {
                if (tlsHandler.handshakeFuture().isSuccess()) {
                    context.fireChannelRead(buffer.retain());
                    return;
                }
                waitingInput = buffer.readBytes(Math.min(MAX_COPY_BYTES, buffer.readableBytes()));
                if (buffer.isReadable()) {
                    passWaitingInput(context);
                } else {
                    turnTrigger.run();
                }
            }
        } finally {
            buffer.release();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        // A peer may close directly after its last message.
        passWaitingInput(context);
        context.fireChannelInactive();
    }

    private void runTurn() {
        ChannelHandlerContext context = Objects.requireNonNull(handlerContext);
        if (passWaitingInput(context)) {
            context.fireChannelReadComplete();
        }
    }

    /** Returns whether there was any. */
    private boolean passWaitingInput(ChannelHandlerContext context) {
        ByteBuf input = waitingInput;
        waitingInput = null;
        if (input != null) {
            context.fireChannelRead(input);
        }
        return input != null;
    }
}
