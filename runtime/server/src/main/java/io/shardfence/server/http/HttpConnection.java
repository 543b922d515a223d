package io.shardfence.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.server.node.Listener;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one connection, one at a time and in order. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection extends SimpleChannelInboundHandler<IncomingRequest> implements HttpConnections.Connection {
    /** Above the longest request timeout, so that it ends only idle, stalled or abandoned connections. */
    static final int IDLE_TIMEOUT_S = 60;

    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_PIPELINED_REQUESTS = 128;
    /** Closing a socket with unread input resets it, which could discard the error before the client reads it. */
    private static final long REFUSAL_LINGER_MS = 1_000;

    /** The event loop copies, and perhaps encrypts, what it writes, so a long body takes several turns. */
    private static final int MAX_WRITE_BYTES = 256 << 10;

    private final Channel channel;
    private final HttpConnections connections;
    private final Queue<IncomingRequest> pendingRequests = new ArrayDeque<>();
    private @Nullable CompletableFuture<Response> pendingResponse;
    private boolean isAnswering;
    private boolean isAnsweringCommand;
    private boolean isDraining;
    private boolean isInputClosed;
    /** False once no further request can follow. Later input is discarded. */
    private boolean isReading = true;
    /** The request whose body is incomplete waits for a 100 Continue. */
    private boolean isContinueDue;

    HttpConnection(Channel channel, HttpConnections connections) {
        this.channel = channel;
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

    boolean isReading() {
        return isReading && channel.isActive();
    }

    /** Closes the connection once the requests that have arrived are answered. */
    void stopReading() {
        isReading = false;
        answerNextRequest();
    }

    void addHeldBytes(long byteCount, boolean isProgress) {
        if (isProgress) {
            connections.recordProgress(this, byteCount);
        } else {
            connections.addHeldBytes(this, byteCount);
        }
    }

    /** Sends a 100 Continue after the responses to all earlier requests. */
    void requestContinue() {
        isContinueDue = true;
        answerNextRequest();
    }

    /** Closes the connection as soon as the request in flight, if any, is answered. */
    void drain() {
        isDraining = true;
        if (!isAnswering) {
            channel.close();
        } else {
            channel.eventLoop()
                    .schedule(this::timeOutRequest, Listener.DRAIN_REQUEST_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void timeOutRequest() {
        if (pendingResponse != null) {
            pendingResponse.complete(Response.createError(
                    OutcomeStatus.OUTCOME_STATUS_RETRYABLE, "the node is shutting down, and the outcome is unknown"));
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, IncomingRequest request) {
        if (pendingRequests.size() >= MAX_PIPELINED_REQUESTS) {
            close();
            return;
        }
        isContinueDue = false;
        isReading = request.isKeepAlive();
        pendingRequests.add(request);
        answerNextRequest();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            close();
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
        } else if (!isAnswering && (isInputClosed || !isReading)) {
            channel.close();
        } else if (!isAnswering && isContinueDue) {
            isContinueDue = false;
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        channel.config().setAutoRead(pendingRequests.isEmpty() && !isInputClosed);
    }

    private void answerRequest(IncomingRequest request) {
        isAnswering = true;
        isAnsweringCommand = request.getMatch() instanceof Router.Admitted admitted
                && (admitted.route().access() == Route.Access.OPERATOR
                        || admitted.route().access() == Route.Access.ADMIN);
        // The handler may keep what it has parsed, so the request counts until its response.
        connections.recordProgress(this, 0);
        // The handler may share its future with other requests, so a timeout completes only a copy.
        pendingResponse =
                Router.runHandler(request.getMatch(), request.copyBody()).copy();
        pendingResponse.thenAcceptAsync(response -> sendResponse(request, response), channel.eventLoop());
    }

    private void sendResponse(IncomingRequest request, Response response) {
        pendingResponse = null;
        isAnsweringCommand = false;
        byte[] body = request.isHead ? new byte[0] : response.body();
        long requestBytes = request.getHeldBytes();
        connections.recordProgress(this, body.length);
        channel.write(encodeHead(response, request.isKeepAlive() && !isDraining));
        writeBody(body, 0, () -> {
            connections.recordProgress(this, -body.length - requestBytes);
            if (request.isKeepAlive() && !isDraining) {
                isAnswering = false;
                answerNextRequest();
            } else if (request.mayHaveUnreadInput() && !isInputClosed) {
                channel.eventLoop().schedule(() -> channel.close(), REFUSAL_LINGER_MS, TimeUnit.MILLISECONDS);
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
