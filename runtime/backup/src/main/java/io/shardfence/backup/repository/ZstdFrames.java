package io.shardfence.backup.repository;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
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

    private record Buffers(ByteBuffer input, ByteBuffer output) {}

    private ZstdFrames() {}

    static byte[] compressMessage(byte[] message) {
        if (message.length < MIN_BUFFERED_BYTES || Zstd.compressBound(message.length) > BUFFER_BYTES) {
            return Zstd.compress(message, LEVEL);
        }
        Buffers buffers = takeBuffers();
        byte[] frame = new byte
                [checkSize(Zstd.compressDirectByteBuffer(
                        buffers.output(), 0, BUFFER_BYTES, buffers.input().put(0, message), 0, message.length, LEVEL))];
        buffers.output().get(0, frame);
        FREE_BUFFERS.add(buffers);
        return frame;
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
        buffers.input().put(0, frame, frame.position(), frameBytes);
        int byteCount = checkSize(
                Zstd.decompressDirectByteBuffer(buffers.output(), 0, messageBytes, buffers.input(), 0, frameBytes));
        buffers.output().get(0, message, 0, byteCount);
        FREE_BUFFERS.add(buffers);
        return message;
    }

    private static Buffers takeBuffers() {
        Buffers free = FREE_BUFFERS.poll();
        return free != null
                ? free
                : new Buffers(ByteBuffer.allocateDirect(BUFFER_BYTES), ByteBuffer.allocateDirect(BUFFER_BYTES));
    }

    private static int checkSize(long result) {
        if (Zstd.isError(result)) {
            throw new ZstdException(result);
        }
        return (int) result;
    }
}
