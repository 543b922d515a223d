package io.shardfence.backup.repository;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Gives Zstandard direct buffers. It would pin an array, and a preempted thread of low priority would then hold up the garbage collector. */
final class ZstdFrames {
    /** See journal/decisions/backup-repository.md for its speed and ratio. */
    private static final int LEVEL = 1;

    /** Enough for a block, unless it ends with a large row. Larger messages are rare, and use their arrays. */
    private static final int BUFFER_BYTES = 512 << 10;

    /** A smaller message pins its array too briefly to matter. */
    private static final int MIN_BUFFERED_BYTES = 32 << 10;

    /** Most threads here are short-lived, and their own buffers would stay until a garbage collection. */
    private static final Queue<Buffers> FREE_BUFFERS = new ConcurrentLinkedQueue<>();

    /** A new context would allocate and clear its tables for each block. */
    private static final class Buffers {
        final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);
        final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);
        final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(LEVEL);
        final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    }

    private ZstdFrames() {}

    static byte[] compressMessage(byte[] message) {
        if (message.length < MIN_BUFFERED_BYTES || Zstd.compressBound(message.length) > BUFFER_BYTES) {
            return Zstd.compress(message, LEVEL);
        }
        Buffers buffers = takeBuffers();
        try {
            byte[] frame = new byte
                    [buffers.compressor.compressDirectByteBuffer(
                            buffers.output, 0, BUFFER_BYTES, buffers.input.put(0, message), 0, message.length)];
            buffers.output.get(0, frame);
            return frame;
        } finally {
            FREE_BUFFERS.add(buffers);
        }
    }

    /** Throws a {@link ZstdException} if {@code frame}, which must have an array, is corrupt. */
    static byte[] decompressFrame(ByteBuffer frame, int messageBytes) {
        byte[] message = new byte[messageBytes];
        int frameBytes = frame.remaining();
        if (messageBytes < MIN_BUFFERED_BYTES || Math.max(messageBytes, frameBytes) > BUFFER_BYTES) {
            checkSize(Zstd.decompressByteArray(
                    message, 0, messageBytes, frame.array(), frame.arrayOffset() + frame.position(), frameBytes));
            return message;
        }
        Buffers buffers = takeBuffers();
        try {
            buffers.input.put(0, frame, frame.position(), frameBytes);
            int byteCount = buffers.decompressor.decompressDirectByteBuffer(
                    buffers.output, 0, messageBytes, buffers.input, 0, frameBytes);
            buffers.output.get(0, message, 0, byteCount);
            return message;
        } finally {
            FREE_BUFFERS.add(buffers);
        }
    }

    private static Buffers takeBuffers() {
        return Objects.requireNonNullElseGet(FREE_BUFFERS.poll(), Buffers::new);
    }

    private static int checkSize(long result) {
        if (Zstd.isError(result)) {
            throw new ZstdException(result);
        }
        return (int) result;
    }
}
