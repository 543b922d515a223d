package io.shardfence.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one connection, one at a time and in order. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> implements HttpConnections.Connection {
    /** Above the longest request timeout, so that it ends only idle, stalled or abandoned connections. */
    static final int IDLE_TIMEOUT_S = 60;

    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_PIPELINED_REQUESTS = 128;
    /** Closing a socket with unread input resets it, which could discard the error before the client reads it. */
    private static final long MALFORMED_LINGER_MS = 1_000;

    /** The event loop copies, and perhaps encrypts, what it writes, so a long body takes several turns. */
    private static final int MAX_WRITE_BYTES = 256 << 10;

    private final Channel channel;
    private final Router router;
    private final HttpConnections connections;
    private final Queue<FullHttpRequest> pendingRequests = new ArrayDeque<>();
    private boolean isAnswering;
    private boolean isAnsweringCommand;
    private boolean isDraining;
    private boolean isInputClosed;

    HttpConnection(Channel channel, Router router, HttpConnections connections) {
        this.channel = channel;
        this.router = router;
        this.connections = connections;
        // A client such as netcat closes its output after the request, and still expects the response.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }

    @Override
    public boolean isAnsweringCommand() {
        return isAnsweringCommand;
    }

    @Override
    public void close() {
        // Closing below the TLS handler skips its wait for a client that does not read.
        channel.unsafe().close(channel.voidPromise());
    }

    void onBodyBytes(int byteCount) {
        connections.recordProgress(this, byteCount);
    }

    /** Closes the connection as soon as the request in flight, if any, is answered. */
    void drain() {
        isDraining = true;
        if (!isAnswering) {
            channel.close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (pendingRequests.size() >= MAX_PIPELINED_REQUESTS) {
            channel.close();
            return;
        }
        pendingRequests.add(request.retain());
        answerNextRequest();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        pendingRequests.forEach(FullHttpRequest::release);
        pendingRequests.clear();
        context.fireChannelInactive();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            channel.close();
        } else if (event instanceof ChannelInputShutdownEvent) {
            isInputClosed = true;
            answerNextRequest();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing the HTTP connection of {}", channel.remoteAddress(), cause);
        channel.close();
    }

    private void answerNextRequest() {
        if (!isAnswering && !pendingRequests.isEmpty() && channel.isActive()) {
            answerRequest(pendingRequests.remove());
        } else if (!isAnswering && isInputClosed) {
            channel.close();
        }
        channel.config().setAutoRead(pendingRequests.isEmpty() && !isInputClosed);
    }

    private void answerRequest(FullHttpRequest request) {
        isAnswering = true;
        boolean isMalformed = request.decoderResult().isFailure();
        boolean keepAlive = !isMalformed && HttpUtil.isKeepAlive(request);
        String clientHost = channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
        try {
            router.routeRequest(request, clientHost, () -> isAnsweringCommand = true)
                    .thenAcceptAsync(response -> sendResponse(response, keepAlive, isMalformed), channel.eventLoop());
        } finally {
            connections.recordProgress(this, -request.content().readableBytes());
            request.release();
        }
    }

    private void sendResponse(Response response, boolean keepAlive, boolean isMalformed) {
        isAnsweringCommand = false;
        connections.recordProgress(this, response.body().length);
        channel.write(encodeHead(response, keepAlive && !isDraining));
        writeBody(response.body(), 0, () -> {
            connections.recordProgress(this, -response.body().length);
            if (isMalformed) {
                channel.eventLoop().schedule(() -> channel.close(), MALFORMED_LINGER_MS, TimeUnit.MILLISECONDS);
            } else if (keepAlive && !isDraining) {
                isAnswering = false;
                answerNextRequest();
            } else {
                channel.close();
            }
        });
    }

    private void writeBody(byte[] body, int offset, Runnable onWritten) {
        int end = Math.min(body.length, offset + MAX_WRITE_BYTES);
        ByteBuf part = Unpooled.wrappedBuffer(body, offset, end - offset);
        channel.writeAndFlush(end == body.length ? new DefaultLastHttpContent(part) : new DefaultHttpContent(part))
                .addListener(write -> {
                    if (!write.isSuccess()) {
                        channel.close();
                    } else if (end == body.length) {
                        onWritten.run();
                    } else {
                        connections.recordProgress(this, 0);
                        channel.eventLoop().schedule(() -> writeBody(body, end, onWritten), 0, TimeUnit.MILLISECONDS);
                    }
                });
    }

    private static HttpResponse encodeHead(Response response, boolean keepAlive) {
        HttpResponse encoded =
                new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
        encoded.headers()
                .setInt("Content-Length", response.body().length)
                .set("Connection", keepAlive ? "keep-alive" : "close")
                .set("Cache-Control", "no-store")
                .set("X-Content-Type-Options", "nosniff")
                .set("Cross-Origin-Resource-Policy", "same-origin");
        if (keepAlive) {
            // Clients then drop an idle connection before this side does, and never write to a closing one.
            encoded.headers().set("Keep-Alive", "timeout=" + IDLE_TIMEOUT_S / 2);
        }
        response.headers().forEach(encoded.headers()::set);
        return encoded;
    }
}
