package io.shardfence.storage.sst;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Converts between a block and its stored form: the block itself, or its size as a varint and a Zstandard frame, followed by a trailer.
 * Zstandard gets direct buffers, because it would pin an array, and a preempted thread would then hold up the garbage collector.
 */
public final class BlockCompression implements AutoCloseable {
    /** A negative level skips entropy coding, which is a third of the cost of exporting incompressible rows. */
    public static final int ZSTD_LEVEL = -1;

    private static final int MAX_VARINT_BYTES = 5;
    private static final int MAX_BLOCK_BYTES = 256 << 20;
    private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;
    private static final int CHECKSUM_MASK_ROTATION = 15;

    /** They hold nothing between two calls. */
    private static final ThreadLocal<ByteBuffer[]> DIRECT_BUFFERS = ThreadLocal.withInitial(
            () -> new ByteBuffer[] {ByteBuffer.allocateDirect(0), ByteBuffer.allocateDirect(0)});

    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();

    /** Returns the stored form of {@code block} with its trailer, which is valid until the thread's next call. */
    ByteBuffer encodeBlock(ByteBuffer block, boolean compresses, int checksumModifier) throws IOException {
        int byteCount = block.remaining();
        int maxFrameBytes = (int) Zstd.compressBound(byteCount);
        ByteBuffer stored = getDirectBuffer(0, MAX_VARINT_BYTES + maxFrameBytes + TableFormat.BLOCK_TRAILER_BYTES);
        if (compresses) {
            CodedOutputStream header = CodedOutputStream.newInstance(stored);
            header.writeUInt32NoTag(byteCount);
            header.flush();
            ByteBuffer input = getDirectBuffer(1, byteCount).put(0, block, block.position(), byteCount);
            stored.position(stored.position()
                    + compressor.compressDirectByteBuffer(
                            stored, stored.position(), maxFrameBytes, input, 0, byteCount));
        }
        // As in RocksDB, a block that shrinks by less than an eighth is not worth decompressing.
        if (compresses && stored.position() <= byteCount - byteCount / 8) {
            stored.put(TableFormat.ZSTD_COMPRESSION);
        } else {
            stored.clear().put(block).put(TableFormat.NO_COMPRESSION);
        }
        return stored.putInt(computeChecksum(stored.slice(0, stored.position())) + checksumModifier)
                .flip();
    }

    /** Returns the block of {@code stored}, which includes the trailer. It reuses the array of {@code target} if that is large enough. */
    ByteBuffer decodeBlock(ByteBuffer stored, int checksumModifier, ByteBuffer target) throws IOException {
        int byteCount = stored.limit() - TableFormat.BLOCK_TRAILER_BYTES;
        if (stored.order(ByteOrder.LITTLE_ENDIAN).getInt(byteCount + 1)
                != computeChecksum(stored.slice(0, byteCount + 1)) + checksumModifier) {
            throw new MalformedTableException("a block of " + byteCount + " bytes does not match its checksum");
        }
        return decodeVerifiedBlock(stored, target);
    }

    /** As {@link #decodeBlock}, for a caller that has verified the checksum. */
    ByteBuffer decodeVerifiedBlock(ByteBuffer stored, ByteBuffer target) throws IOException {
        int byteCount = stored.limit() - TableFormat.BLOCK_TRAILER_BYTES;
        ByteBuffer block = switch (stored.get(byteCount)) {
            case TableFormat.NO_COMPRESSION -> stored.limit(byteCount);
            case TableFormat.ZSTD_COMPRESSION -> decompressBlock(stored.limit(byteCount));
            default -> throw new MalformedTableException("a block has compression " + stored.get(byteCount));
        };
        ByteBuffer result = target.capacity() >= block.limit() ? target : ByteBuffer.allocate(2 * block.limit());
        return result.clear().put(block).flip();
    }

    @Override
    public void close() {
        compressor.close();
        decompressor.close();
    }

    private ByteBuffer decompressBlock(ByteBuffer stored) throws IOException {
        CodedInputStream header = CodedInputStream.newInstance(stored.duplicate());
        long byteCount = header.readRawVarint64();
        if (byteCount < 0 || byteCount > MAX_BLOCK_BYTES) {
            throw new MalformedTableException("a compressed block states a size of " + byteCount + " bytes");
        }
        int frameBytes = stored.limit() - header.getTotalBytesRead();
        ByteBuffer frame = getDirectBuffer(0, frameBytes).put(0, stored, header.getTotalBytesRead(), frameBytes);
        ByteBuffer block = getDirectBuffer(1, (int) byteCount);
        try {
            block.limit(decompressor.decompressDirectByteBuffer(block, 0, (int) byteCount, frame, 0, frameBytes));
        } catch (ZstdException e) {
            throw new MalformedTableException("cannot decompress a block: " + e.getMessage());
        }
        if (block.limit() != byteCount) {
            throw new MalformedTableException("a block has " + block.limit() + " bytes instead of " + byteCount);
        }
        return block;
    }

    private static ByteBuffer getDirectBuffer(int index, int minCapacity) {
        ByteBuffer[] buffers = DIRECT_BUFFERS.get();
        if (buffers[index].capacity() < minCapacity) {
            buffers[index] =
                    ByteBuffer.allocateDirect(minCapacity + minCapacity / 2).order(ByteOrder.LITTLE_ENDIAN);
        }
        return buffers[index].clear();
    }

    static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return Integer.rotateRight((int) checksum.getValue(), CHECKSUM_MASK_ROTATION) + CHECKSUM_MASK_DELTA;
    }
}
