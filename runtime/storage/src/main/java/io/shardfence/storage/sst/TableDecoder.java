package io.shardfence.storage.sst;

import static io.shardfence.storage.sst.TableFormat.KEY_TRAILER_BYTES;

import com.google.protobuf.CodedInputStream;
import io.shardfence.protocol.RowDigest;
import java.io.IOException;
import java.nio.ByteBuffer;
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
        ByteBuffer footer = readBytes(fileByteCount - TableFormat.FOOTER_BYTES, TableFormat.FOOTER_BYTES);
        CodedInputStream handles = CodedInputStream.newInstance(footer.slice(1, TableFormat.FOOTER_VERSION_OFFSET - 1));
        BlockHandle metaindexHandle = BlockHandle.decode(handles);
        BlockHandle indexHandle = BlockHandle.decode(handles);
        require(footer.equals(TableEncoder.encodeFooter(metaindexHandle, indexHandle)), "a wrong footer");
        checkProperties(readBlock(metaindexHandle, ByteBuffer.allocate(0)), expectedProperties);
        for (BlockDecoder topLevel = openIndex(indexHandle); topLevel.advance(); ) {
            for (BlockDecoder partition = openIndex(topLevel.decodeHandle()); partition.advance(); ) {
                digestBlock(partition.decodeHandle(), partition.copyKey());
            }
            require(Arrays.equals(topLevel.copyKey(), lastSeparator), "a partition with a wrong separator");
        }
        require(Arrays.equals(lastKey, lastSeparator), "a last data block with a wrong separator");
        return digest;
    }

    /** The properties tell RocksDB how to decode the index. */
    private void checkProperties(ByteBuffer metaindex, TableProperties expected) throws IOException {
        require(entries.openBlock(metaindex).advance(), "an empty metaindex");
        BlockHandle handle = entries.decodeHandle();
        require(metaindex.equals(TableEncoder.encodeMetaindex(handle)), "a wrong metaindex");
        require(readBlock(handle, ByteBuffer.allocate(0)).equals(expected.encodeBlock()), "wrong properties");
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
                readBytes(handle.offset(), handle.byteCount() + TableFormat.BLOCK_TRAILER_BYTES), target);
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
