package io.shardfence.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Arrays;

/** A request from its head to its turn. It retains neither the headers nor a read buffer. */
final class IncomingRequest {
    private static final int OVERHEAD_BYTES = 1 << 10;
    /** The route keeps the target, its path and the path variables. */
    private static final int TARGET_COPY_COUNT = 3;

    final boolean isHead;
    private final int headBytes;
    private Router.Match match;
    private boolean keepAlive;
    private boolean mayHaveUnreadInput;
    private byte[] body = new byte[0];
    private int bodyLength;

    IncomingRequest(HttpRequest head, Router.Match match) {
        this.isHead = head.method().equals(HttpMethod.HEAD);
        this.headBytes = OVERHEAD_BYTES + TARGET_COPY_COUNT * head.uri().length();
        this.match = match;
        // The client of a refused expectation may or may not send its body, so the next request cannot be found.
        this.keepAlive = HttpUtil.isKeepAlive(head)
                && head.decoderResult().isSuccess()
                && !(isRefused() && head.headers().contains(HttpHeaderNames.EXPECT));
        this.mayHaveUnreadInput = isRefused()
                && (head.decoderResult().isFailure()
                        || head.headers().contains(HttpHeaderNames.CONTENT_LENGTH)
                        || HttpUtil.isTransferEncodingChunked(head));
    }

    Router.Match getMatch() {
        return match;
    }

    boolean isRefused() {
        return match instanceof Router.Refused;
    }

    boolean isKeepAlive() {
        return keepAlive;
    }

    boolean mayHaveUnreadInput() {
        return mayHaveUnreadInput;
    }

    long getHeldBytes() {
        return (long) headBytes + body.length;
    }

    /** Copies {@code part}, because a slice would retain its whole read buffer. */
    void appendBody(ByteBuf part) {
        int newLength = bodyLength + part.readableBytes();
        if (newLength > body.length) {
            body = Arrays.copyOf(body, Math.max(newLength, 2 * body.length));
        }
        part.getBytes(part.readerIndex(), body, bodyLength, part.readableBytes());
        bodyLength = newLength;
    }

    byte[] copyBody() {
        return Arrays.copyOf(body, bodyLength);
    }

    /** Makes this the last request of its connection, with an error that names {@code reason}. */
    void refuseAsMalformed(String reason) {
        match = Router.refuseMalformed(reason);
        keepAlive = false;
        mayHaveUnreadInput = true;
    }
}
