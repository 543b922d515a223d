package io.shardfence.storage.sst;

import static io.shardfence.storage.sst.TableFormat.KEY_TRAILER_BYTES;

import io.shardfence.protocol.RowDigest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole file of {@link TableEncoder} by its index. It checks every checksum, and everything that only a lookup uses: the
 * separators of both levels of the index, and the restart points.
 */
public final class TableDecoder {
    private static final int READAHEAD_BYTES = 64 << 10;

    private final FileChannel channel;
    private final BlockCompression compression;
    private final long fileByteCount;
    private final RowDigest digest = new RowDigest();
    private final BlockDecoder entries = new BlockDecoder();
    private ByteBuffer dataBlock = ByteBuffer.allocate(0);
    private ByteBuffer window = ByteBuffer.allocate(READAHEAD_BYTES).limit(0);
    private long windowOffset;
    private int checksumContext;

    /** The last key of the previous data block, and that block's key in the index. */
    private byte @Nullable [] lastKey;

    private byte @Nullable [] lastSeparator;

    private TableDecoder(FileChannel channel, BlockCompression compression) throws IOException {
        this.channel = channel;
        this.compression = compression;
        fileByteCount = channel.size();
    }

    /** Returns the digest of the file's rows and deletions. Throws {@link MalformedTableException} if a reader could see others. */
    public static RowDigest digestEntries(
            FileChannel channel, BlockCompression compression, TableProperties expectedProperties) throws IOException {
        return new TableDecoder(channel, compression).digestFile(expectedProperties);
    }

    private RowDigest digestFile(TableProperties expectedProperties) throws IOException {
        long footerOffset = fileByteCount - TableFormat.FOOTER_BYTES;
        ByteBuffer footer = readBytes(footerOffset, TableFormat.FOOTER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        BlockHandle metaindexHandle = TableFormat.decodeMetaindexHandle(footer, footerOffset);
        checksumContext = footer.getInt(TableFormat.FOOTER_CONTEXT_OFFSET);
        require(
                footer.equals(TableEncoder.encodeFooter(metaindexHandle.byteCount(), checksumContext, footerOffset)),
                "a wrong footer");
        BlockHandle indexHandle =
                checkMetaindex(readBlock(metaindexHandle, ByteBuffer.allocate(0)), expectedProperties);
        for (BlockDecoder topLevel = openIndex(indexHandle); topLevel.advance(); ) {
            for (BlockDecoder partition = openIndex(topLevel.decodeHandle()); partition.advance(); ) {
                digestBlock(partition.decodeHandle(), partition.copyKey());
            }
            require(Arrays.equals(topLevel.copyKey(), lastSeparator), "a partition with a wrong separator");
        }
        require(Arrays.equals(lastKey, lastSeparator), "a last data block with a wrong separator");
        return digest;
    }

    /** Returns the handle of the index. It also checks the properties, which tell RocksDB how to decode the index. */
    private BlockHandle checkMetaindex(ByteBuffer metaindex, TableProperties expected) throws IOException {
        require(entries.openBlock(metaindex).advance(), "an empty metaindex");
        BlockHandle indexHandle = entries.decodeHandle();
        require(entries.advance(), "a metaindex with one entry");
        BlockHandle propertiesHandle = entries.decodeHandle();
        require(metaindex.equals(TableEncoder.encodeMetaindex(indexHandle, propertiesHandle)), "a wrong metaindex");
        require(readBlock(propertiesHandle, ByteBuffer.allocate(0)).equals(expected.encodeBlock()), "wrong properties");
        return indexHandle;
    }

    private void digestBlock(BlockHandle handle, byte[] separator) throws IOException {
        dataBlock = readBlock(handle, dataBlock);
        require(!entries.openBlock(dataBlock).hasFlags() && entries.advance(), "a wrong data block");
        require(
                lastKey == null || Arrays.equals(lastSeparator, TableEncoder.createSeparator(lastKey, copyUserKey())),
                "a data block with a wrong separator");
        do {
            digestEntry();
        } while (entries.advance());
        lastKey = copyUserKey();
        lastSeparator = separator;
    }

    private void digestEntry() throws MalformedTableException {
        int keyLength = getUserKeyLength();
        long trailer = (long) TableFormat.LONGS.get(entries.getKeyBytes(), keyLength);
        if (trailer == TableFormat.VALUE_TYPE) {
            digest.addRow(
                    entries.getKeyBytes(),
                    keyLength,
                    entries.getBlockBytes(),
                    entries.getValueOffset(),
                    entries.getValueLength());
        } else {
            require(trailer == TableFormat.DELETION_TYPE && entries.getValueLength() == 0, "a wrong type of entry");
            digest.addDeletion(entries.getKeyBytes(), keyLength);
        }
    }

    private byte[] copyUserKey() throws MalformedTableException {
        return Arrays.copyOf(entries.getKeyBytes(), getUserKeyLength());
    }

    private int getUserKeyLength() throws MalformedTableException {
        require(entries.getKeyLength() >= KEY_TRAILER_BYTES, "a key without a trailer");
        return entries.getKeyLength() - KEY_TRAILER_BYTES;
    }

    private BlockDecoder openIndex(BlockHandle handle) throws IOException {
        BlockDecoder index = new BlockDecoder().openBlock(readBlock(handle, ByteBuffer.allocate(0)));
        require(!index.hasFlags(), "an index block with flags");
        return index;
    }

    private ByteBuffer readBlock(BlockHandle handle, ByteBuffer target) throws IOException {
        return compression.decodeBlock(
                readBytes(handle.offset(), handle.byteCount() + TableFormat.BLOCK_TRAILER_BYTES),
                TableFormat.computeChecksumModifier(checksumContext, handle.offset()),
                target);
    }

    /** The result is valid until the next call. */
    private ByteBuffer readBytes(long offset, int byteCount) throws IOException {
        require(offset >= 0 && offset <= fileByteCount - byteCount, "a block beyond its end");
        if (offset < windowOffset || offset + byteCount > windowOffset + window.limit()) {
            window = window.capacity() < byteCount ? ByteBuffer.allocate(byteCount) : window.clear();
            windowOffset = offset;
            while (window.position() < byteCount) {
                require(channel.read(window, offset + window.position()) > 0, "fewer bytes than its size");
            }
            window.flip();
        }
        return window.slice((int) (offset - windowOffset), byteCount);
    }

    private static void require(boolean condition, String defect) throws MalformedTableException {
        if (!condition) {
            throw new MalformedTableException("a table file has " + defect);
        }
    }
}
