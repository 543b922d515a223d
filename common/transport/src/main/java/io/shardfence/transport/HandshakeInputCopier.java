package io.shardfence.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;

/**
 * Passes the input of an unfinished TLS handshake on in small copies. The TLS handler keeps the whole buffer of an incomplete
 * record, and no memory account counts a connection before its hello.
 */
final class HandshakeInputCopier extends ChannelInboundHandlerAdapter {
    private static final int MAX_COPY_BYTES = 16 << 10;

    private final SslHandler tlsHandler;

    HandshakeInputCopier(SslHandler tlsHandler) {
        this.tlsHandler = tlsHandler;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf buffer = (ByteBuf) input;
        if (tlsHandler.handshakeFuture().isSuccess()) {
            context.fireChannelRead(buffer);
            return;
        }
        try {
            while (buffer.isReadable() && context.channel().isActive()) {
                context.fireChannelRead(buffer.readBytes(Math.min(MAX_COPY_BYTES, buffer.readableBytes())));
            }
        } finally {
            buffer.release();
        }
    }
}
