package io.shardfence.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream into frames with a 4-byte length prefix. Each byte is copied once, into the array that the parsed
 * message aliases, and an idle connection holds no buffer; Netty's cumulating decoders copy large frames repeatedly.
 */
final class FrameDecoder {
    static final int PREFIX_BYTES = Integer.BYTES;

    /** A length prefix alone allocates at most this much. */
    private static final int MAX_INITIAL_CAPACITY = 4 << 20;

    private final IntFunction<byte[]> allocator;
    private int frameLength;
    private int prefixByteCount;
    private byte @Nullable [] frame;
    private int frameByteCount;

    /** {@code allocator} returns an array of at least the given size. */
    FrameDecoder(IntFunction<byte[]> allocator) {
        this.allocator = allocator;
    }

    /** Consumes {@code input} up to the end of the next frame. Returns null if that frame is still incomplete. */
    @Nullable
    ByteString readFrame(ByteBuf input, int maxFrameBytes) throws ProtocolException {
        return readFrame(input, maxFrameBytes, length -> true);
    }

    /** As above, but stops after the prefix for as long as {@code reserveBytes} refuses the frame's length. */
    @Nullable
    ByteString readFrame(ByteBuf input, int maxFrameBytes, IntPredicate reserveBytes) throws ProtocolException {
        for (; prefixByteCount < PREFIX_BYTES; prefixByteCount++) {
            if (!input.isReadable()) {
                return null;
            }
            frameLength = frameLength << 8 | input.readUnsignedByte();
        }
        if (frameLength < 0 || frameLength > maxFrameBytes) {
            throw new ProtocolException("it announced a frame of " + Integer.toUnsignedString(frameLength)
                    + " bytes, but the limit is " + maxFrameBytes);
        }
        if (frame == null && !reserveBytes.test(frameLength)) {
            return null;
        }
        int byteCount = Math.min(input.readableBytes(), frameLength - frameByteCount);
        byte[] bytes = frame == null ? allocator.apply(Math.min(frameLength, MAX_INITIAL_CAPACITY)) : frame;
        if (frameByteCount + byteCount > bytes.length) {
            bytes = Arrays.copyOf(bytes, frameLength);
        }
        input.readBytes(bytes, frameByteCount, byteCount);
        frameByteCount += byteCount;
        if (frameByteCount < frameLength) {
            frame = bytes;
            return null;
        }
        ByteString result = UnsafeByteOperations.unsafeWrap(bytes, 0, frameLength);
        frame = null;
        frameLength = 0;
        prefixByteCount = 0;
        frameByteCount = 0;
        return result;
    }
}
