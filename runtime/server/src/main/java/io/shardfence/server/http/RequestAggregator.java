package io.shardfence.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.shardfence.httpapi.HttpApi;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Collects a request's body. It passes an oversized one on as malformed, so that the error is JSON like all others. */
final class RequestAggregator extends HttpObjectAggregator {
    private final IntConsumer bodyBytesListener;

    RequestAggregator(IntConsumer bodyBytesListener) {
        super(HttpApi.MAX_BODY_BYTES);
        this.bodyBytesListener = bodyBytesListener;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        int byteCount = message instanceof HttpContent part ? part.content().readableBytes() : 0;
        super.channelRead(context, message);
        bodyBytesListener.accept(byteCount);
    }

    @Override
    protected @Nullable Object newContinueResponse(HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
        return isContentLengthInvalid(start, maxContentLength)
                ? null
                : super.newContinueResponse(start, maxContentLength, pipeline);
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        FullHttpRequest request = new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.POST, "/");
        request.setDecoderResult(DecoderResult.failure(
                new TooLongHttpContentException("the body is larger than " + HttpApi.MAX_BODY_BYTES + " bytes")));
        context.fireChannelRead(request);
    }
}
