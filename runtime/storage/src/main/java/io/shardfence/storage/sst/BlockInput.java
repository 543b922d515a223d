package io.shardfence.storage.sst;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import net.openhft.hashing.LongHashFunction;
import org.jspecify.annotations.Nullable;

/** Reads the footer of a table file in the format versions 5 to 7, and its blocks with their checksums. */
final class BlockInput implements AutoCloseable {
    private static final List<Integer> CONTEXT_CHECKSUM_VERSIONS = List.of(6, 7);

    /** Releases up to 0.7.0 moved rows in files of this version. */
    private static final int PLAIN_CHECKSUM_VERSION = 5;

    private static final byte XXH3_CHECKSUM_TYPE = 4;
    private static final int XXH3_LAST_BYTE_FACTOR = 0x6b9083d9;
    private static final LongHashFunction XXH3 = LongHashFunction.xx3();
    private static final int PAGE_BYTES = 4 << 10;
    private static final int READAHEAD_BYTES = 512 << 10;

    /** It usually holds the properties, the metaindex and the top level of the index. */
    private static final int TAIL_BYTES = 8 << 10;

    /**
     * The window of the thread's last closed reader. The collector starts a marking cycle for nearly each new array of that size, and a
     * scan opens a file every 100 ms.
     */
    private static final ThreadLocal<byte[]> SPARE_WINDOWS = ThreadLocal.withInitial(() -> new byte[0]);

    final BlockHandle metaindex;

    /** Null from version 6 on, whose metaindex has it. */
    final @Nullable BlockHandle index;

    private final TableReader.Input input;
    private final long fileByteCount;
    private final byte checksumType;
    private final int checksumContext;
    private final BlockCompression compression;
    private ByteBuffer block = ByteBuffer.allocate(0);
    private byte[] window = SPARE_WINDOWS.get();
    private long windowOffset;
    private long windowEnd;

    BlockInput(TableReader.Input input, long fileByteCount) throws IOException {
        SPARE_WINDOWS.remove();
        this.input = input;
        this.fileByteCount = fileByteCount;
        long tailOffset = Math.max(0, fileByteCount - TAIL_BYTES);
        readBytes(tailOffset, (int) (fileByteCount - tailOffset), 0);
        long footerOffset = fileByteCount - TableFormat.FOOTER_BYTES;
        ByteBuffer footer = readBytes(footerOffset, TableFormat.FOOTER_BYTES, 0);
        int version = footer.getInt(TableFormat.FOOTER_VERSION_OFFSET);
        checksumType = footer.get(0);
        if (footer.getLong(TableFormat.FOOTER_BYTES - Long.BYTES) != TableFormat.MAGIC) {
            throw new MalformedTableException("the footer lacks the magic number");
        } else if (version == PLAIN_CHECKSUM_VERSION) {
            CodedInputStream handles = CodedInputStream.newInstance(footer.position(1));
            metaindex = BlockHandle.decode(handles);
            index = BlockHandle.decode(handles);
            checksumContext = 0;
        } else if (CONTEXT_CHECKSUM_VERSIONS.contains(version)) {
            metaindex = TableFormat.decodeMetaindexHandle(footer, footerOffset);
            index = null;
            checksumContext = footer.getInt(TableFormat.FOOTER_CONTEXT_OFFSET);
        } else {
            throw new MalformedTableException("the footer has the format version " + version);
        }
        compression = new BlockCompression();
    }

    /** Returns the block, which is valid until the next call. It may read ahead to the end of {@code lastHandle}. */
    ByteBuffer readBlock(BlockHandle handle, BlockHandle lastHandle) throws IOException {
        int byteCount = handle.byteCount();
        ByteBuffer stored = readBytes(
                handle.offset(),
                byteCount + TableFormat.BLOCK_TRAILER_BYTES,
                lastHandle.offset() + lastHandle.byteCount() + TableFormat.BLOCK_TRAILER_BYTES);
        int modifier = TableFormat.computeChecksumModifier(checksumContext, handle.offset());
        if (stored.getInt(byteCount + 1) != computeChecksum(stored, byteCount) + modifier) {
            throw new MalformedTableException(
                    "the block at offset " + handle.offset() + " does not match its checksum");
        }
        block = compression.decodeVerifiedBlock(stored, block);
        return block;
    }

    @Override
    public void close() {
        compression.close();
        if (window.length == READAHEAD_BYTES) {
            SPARE_WINDOWS.set(window);
            window = new byte[0];
            windowEnd = windowOffset;
        }
    }

    /** Covers the block of {@code byteCount} bytes and the compression type after it. */
    private int computeChecksum(ByteBuffer stored, int byteCount) throws MalformedTableException {
        return switch (checksumType) {
            case TableFormat.CRC32C_CHECKSUM_TYPE -> BlockCompression.computeChecksum(stored.slice(0, byteCount + 1));
            case XXH3_CHECKSUM_TYPE ->
                (int) XXH3.hashBytes(stored.array(), stored.arrayOffset(), byteCount)
                        ^ (Byte.toUnsignedInt(stored.get(byteCount)) * XXH3_LAST_BYTE_FACTOR);
            default -> throw new MalformedTableException("the footer has the checksum type " + checksumType);
        };
    }

    private ByteBuffer readBytes(long offset, int byteCount, long readaheadEnd) throws IOException {
        if (offset < 0 || byteCount < 0 || offset > fileByteCount - byteCount) {
            throw new MalformedTableException(
                    byteCount + " bytes at offset " + offset + " exceed the file of " + fileByteCount + " bytes");
        }
        if (offset < windowOffset || offset + byteCount > windowEnd) {
            windowOffset = offset - offset % PAGE_BYTES;
            windowEnd = windowOffset;
            long end = Math.max(offset + byteCount, Math.min(readaheadEnd, windowOffset + READAHEAD_BYTES));
            int windowBytes = (int) (Math.min(end, fileByteCount) - windowOffset);
            if (window.length < windowBytes) {
                window = new byte[windowBytes];
            }
            input.readFully(windowOffset, ByteBuffer.wrap(window, 0, windowBytes));
            windowEnd = windowOffset + windowBytes;
        }
        return ByteBuffer.wrap(window)
                .slice((int) (offset - windowOffset), byteCount)
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
