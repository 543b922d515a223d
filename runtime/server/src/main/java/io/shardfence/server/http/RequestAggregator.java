package io.shardfence.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.transport.auth.Authenticator;
import org.jspecify.annotations.Nullable;

/**
 * Routes and authorizes each request by its head. It passes a refused one on at once and discards its body, and an
 * admitted one when its body is complete. It writes nothing, so every response takes its turn.
 */
final class RequestAggregator extends SimpleChannelInboundHandler<HttpObject> {
    private final Router router;
    private final HttpConnection connection;
    /** The admitted request whose body is incomplete. */
    private @Nullable IncomingRequest request;

    private long bodyLength;

    RequestAggregator(Router router, HttpConnection connection) {
        this.router = router;
        this.connection = connection;
    }

    /** Frees the body at once, as {@link RequestDecoder} does the head. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        var unused = context.channel().closeFuture().addListener(closed -> request = null);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (!connection.isReading()) {
            return;
        }
        if (part instanceof HttpRequest head) {
            readHead(context, head);
        } else if (part instanceof HttpContent content) {
            readBody(context, content);
        }
    }

    private void readHead(ChannelHandlerContext context, HttpRequest head) {
        IncomingRequest started =
                new IncomingRequest(head, router.matchRequest(head, Authenticator.getRemoteHost(context.channel())));
        bodyLength = 0;
        if (head.decoderResult().isSuccess() && HttpUtil.getContentLength(head, 0L) > HttpApi.MAX_BODY_BYTES) {
            started.refuseAsMalformed(describeBodyLimit());
        }
        connection.addHeldBytes(started.getHeldBytes(), true);
        if (started.isRefused()) {
            context.fireChannelRead(started);
        } else {
            request = started;
            if (HttpUtil.is100ContinueExpected(head)) {
                connection.requestContinue();
            }
        }
    }

    private void readBody(ChannelHandlerContext context, HttpContent part) {
        bodyLength += part.content().readableBytes();
        Throwable decodeError = part.decoderResult().cause();
        String error = decodeError != null
                ? String.valueOf(decodeError.getMessage())
                : bodyLength > HttpApi.MAX_BODY_BYTES ? describeBodyLimit() : null;
        IncomingRequest admitted = request;
        if (admitted == null) {
            if (error != null) {
                connection.stopReading();
            }
            return;
        }
        if (error == null) {
            long previousBytes = admitted.getHeldBytes();
            admitted.appendBody(part.content());
            connection.addHeldBytes(admitted.getHeldBytes() - previousBytes, false);
        } else {
            admitted.refuseAsMalformed(error);
        }
        if (error != null || part instanceof LastHttpContent) {
            request = null;
            context.fireChannelRead(admitted);
        }
    }

    private static String describeBodyLimit() {
        return "the body is larger than " + HttpApi.MAX_BODY_BYTES + " bytes";
    }
}
