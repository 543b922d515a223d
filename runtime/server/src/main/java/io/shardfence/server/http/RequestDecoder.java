package io.shardfence.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Netty's decoder with the limits of the HTTP API. It counts the memory of the input that it has not passed on. */
final class RequestDecoder extends HttpRequestDecoder {
    private static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
    private static final int MAX_HEADER_BYTES = 16 << 10;

    /** The shortest header line has 4 bytes, and its objects take about 100. */
    private static final int HEAP_BYTES_PER_HEADER_BYTE = 32;

    private final HttpConnection connection;
    /** The bytes that were consumed since the last decoded object. */
    private long partialObjectBytes;

    private long countedBytes;
    private @Nullable HttpMessage partialHead;

    RequestDecoder(HttpConnection connection) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES));
        this.connection = connection;
        setDiscardAfterReads(1);
    }

    /** A closed connection is no longer counted, but Netty keeps its handlers until after the present poll. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        var unused = context.channel().closeFuture().addListener(closed -> {
            if (partialHead != null) {
                partialHead.headers().clear();
            }
        });
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        HttpMessage head = super.createMessage(initialLine);
        partialHead = head;
        return head;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
        if (connection.isReading()) {
            super.channelRead(context, input);
        } else {
            ((ByteBuf) input).release();
        }
        long retainedBytes = internalBuffer().capacity() + partialObjectBytes * HEAP_BYTES_PER_HEADER_BYTE;
        // Only the first bytes of a request are progress, so that a trickle cannot keep its memory.
        connection.addHeldBytes(retainedBytes - countedBytes, countedBytes == 0);
        countedBytes = retainedBytes;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        int startIndex = input.readerIndex();
        super.decode(context, input, output);
        partialObjectBytes = output.isEmpty() ? partialObjectBytes + input.readerIndex() - startIndex : 0;
        if (!output.isEmpty()) {
            partialHead = null;
        }
    }
}
