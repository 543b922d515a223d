package io.shardfence.config;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Reuses the arrays in which pieces of table files pass between the disk and the network, so that a transfer does not
 * drive the garbage collector. Whoever consumes a piece recycles it; one that is dropped is simply collected.
 */
public final class PieceArrays {
    /** The largest piece with its message's other fields. */
    private static final int ARRAY_BYTES = Limits.MAX_PIECE_BYTES + 128;
    /** A smaller piece would waste most of an array. */
    private static final int MIN_POOLED_BYTES = 32 << 10;

    private static final int MAX_FREE_COUNT = 64;
    private static final BlockingQueue<byte[]> FREE_ARRAYS = new ArrayBlockingQueue<>(MAX_FREE_COUNT);
    private static final ByteOutput RECYCLER = new Recycler();

    private PieceArrays() {}

    /** Returns an array of at least {@code byteCount} bytes, with arbitrary contents. */
    public static byte[] allocate(int byteCount) {
        if (byteCount < MIN_POOLED_BYTES || byteCount > ARRAY_BYTES) {
            return new byte[byteCount];
        }
        byte[] array = FREE_ARRAYS.poll();
        return array == null ? new byte[ARRAY_BYTES] : array;
    }

    /** Frees the array that {@code piece} wraps, if it is a pooled one. Nobody may use the piece afterwards. */
    public static void recycle(ByteString piece) {
        try {
            UnsafeByteOperations.unsafeWriteTo(piece, RECYCLER);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Protobuf shows a ByteString's array only to a ByteOutput. */
    private static final class Recycler extends ByteOutput {
        @Override
        public void writeLazy(byte[] array, int offset, int length) {
            if (array.length == ARRAY_BYTES) {
                FREE_ARRAYS.offer(array);
            }
        }

        @Override
        public void writeLazy(ByteBuffer buffer) {}

        @Override
        public void write(byte value) {}

        @Override
        public void write(byte[] array, int offset, int length) {}

        @Override
        public void write(ByteBuffer buffer) {}
    }
}
