package io.shardfence.storage.sst;

import static io.shardfence.storage.sst.TableFormat.KEY_TRAILER_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes a table file that RocksDB can ingest: the data blocks, the partitions of the index, its top level, the properties, the
 * metaindex and the footer. The file has no filter, like the last level that it will join.
 */
public final class TableEncoder {
    public static final int DATA_BLOCK_BYTES = 16 << 10;

    /** A block that has this many bytes ends before an entry that would overfill it. */
    private static final int NEARLY_FULL_BLOCK_BYTES = DATA_BLOCK_BYTES / 10 * 9;

    private static final int INDEX_PARTITION_BYTES = 4 << 10;
    private static final byte[] NO_BYTES = {};
    private static final byte[] INDEX_BLOCK_NAME = "rocksdb.index".getBytes(StandardCharsets.US_ASCII);

    private final BlockOutput output;
    private final BlockEncoder dataBlock = new BlockEncoder(TableFormat.DATA_RESTART_INTERVAL);
    private final BlockEncoder indexPartition = new BlockEncoder(TableFormat.INDEX_RESTART_INTERVAL);
    private final List<Partition> partitions = new ArrayList<>();
    private final TableProperties properties = new TableProperties();

    /** The previous key and its trailer. */
    private byte[] lastKey = {};

    private int lastKeyLength;

    /** It is written after the data blocks. {@code separator} is that of its last block. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Partition(byte[] separator, ByteBuffer block) {}

    public TableEncoder(BlockOutput output) {
        this.output = output;
    }

    public boolean isEmpty() {
        return properties.entryCount == 0;
    }

    /** Throws unless {@code key} follows the previous one. */
    public void addRow(byte[] key, byte[] value, int valueOffset, int valueLength) throws IOException {
        addEntry(key, TableFormat.VALUE_TYPE, value, valueOffset, valueLength);
    }

    public void addDeletion(byte[] key) throws IOException {
        addEntry(key, TableFormat.DELETION_TYPE, NO_BYTES, 0, 0);
        properties.deletionCount++;
    }

    /** The file must have an entry. Returns what {@link TableDecoder} needs to check it. */
    public TableProperties finishFile() throws IOException {
        writeDataBlock(Arrays.copyOf(lastKey, lastKeyLength), true);
        properties.dataByteCount = output.getByteCount();
        BlockHandle indexHandle = writeIndex();
        BlockHandle propertiesHandle = output.writeBlock(properties.encodeBlock(), false);
        BlockHandle metaindexHandle = output.writeBlock(encodeMetaindex(indexHandle, propertiesHandle), false);
        output.writeFooter(encodeFooter(metaindexHandle.byteCount(), output.checksumContext, output.getByteCount()));
        return properties;
    }

    static ByteBuffer encodeMetaindex(BlockHandle indexHandle, BlockHandle propertiesHandle) throws IOException {
        BlockEncoder metaindex = new BlockEncoder(TableFormat.INDEX_RESTART_INTERVAL);
        metaindex.addEntry(INDEX_BLOCK_NAME, indexHandle.encode());
        metaindex.addEntry(TableProperties.BLOCK_NAME, propertiesHandle.encode());
        return metaindex.finishBlock();
    }

    static ByteBuffer encodeFooter(int metaindexByteCount, int checksumContext, long footerOffset) {
        ByteBuffer footer = ByteBuffer.allocate(TableFormat.FOOTER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(TableFormat.CRC32C_CHECKSUM_TYPE)
                .putInt(TableFormat.EXTENDED_MAGIC)
                .putInt(TableFormat.FOOTER_CONTEXT_OFFSET, checksumContext)
                .putInt(TableFormat.FOOTER_METAINDEX_SIZE_OFFSET, metaindexByteCount)
                .position(TableFormat.FOOTER_VERSION_OFFSET)
                .putInt(TableFormat.VERSION)
                .putLong(TableFormat.MAGIC)
                .flip();
        // The checksum covers its own field as zeros.
        return footer.putInt(
                TableFormat.FOOTER_CHECKSUM_OFFSET,
                BlockCompression.computeChecksum(footer.duplicate())
                        + TableFormat.computeChecksumModifier(checksumContext, footerOffset));
    }

    private void addEntry(byte[] key, long type, byte[] value, int valueOffset, int valueLength) throws IOException {
        int commonLength = isEmpty() ? 0 : checkOrder(key);
        int blockBytes = dataBlock.getByteCount();
        if (blockBytes >= NEARLY_FULL_BLOCK_BYTES && blockBytes + key.length + valueLength > DATA_BLOCK_BYTES) {
            writeDataBlock(createSeparator(Arrays.copyOf(lastKey, lastKeyLength), key), false);
        }
        int entryKeyLength = key.length + KEY_TRAILER_BYTES;
        if (lastKey.length < entryKeyLength) {
            lastKey = new byte[2 * entryKeyLength];
        }
        System.arraycopy(key, 0, lastKey, 0, key.length);
        TableFormat.LONGS.set(lastKey, key.length, type);
        lastKeyLength = key.length;
        dataBlock.addEntry(lastKey, entryKeyLength, commonLength, value, valueOffset, valueLength);
        properties.entryCount++;
        properties.keyByteCount += entryKeyLength;
        properties.valueByteCount += valueLength;
    }

    /** Returns the length of the prefix that {@code key} shares with the previous key. */
    private int checkOrder(byte[] key) throws IOException {
        int index = Arrays.mismatch(lastKey, 0, lastKeyLength, key, 0, key.length);
        if (index < 0
                || index == key.length
                || (index < lastKeyLength && Byte.compareUnsigned(lastKey[index], key[index]) > 0)) {
            throw new IOException("the key of entry " + properties.entryCount + " does not follow the previous key");
        }
        return index;
    }

    /** Returns a short key that is at least {@code key}, and less than {@code nextKey}, which must follow it. */
    static byte[] createSeparator(byte[] key, byte[] nextKey) {
        int length = Arrays.mismatch(key, nextKey) + 1;
        return length < nextKey.length ? Arrays.copyOf(nextKey, length) : key;
    }

    private void writeDataBlock(byte[] separator, boolean isLast) throws IOException {
        indexPartition.addEntry(
                separator, output.writeBlock(dataBlock.finishBlock(), true).encode());
        properties.dataBlockCount++;
        if (isLast || indexPartition.getByteCount() >= INDEX_PARTITION_BYTES) {
            ByteBuffer block = indexPartition.finishBlock();
            partitions.add(new Partition(
                    separator, ByteBuffer.allocate(block.limit()).put(block).flip()));
        }
    }

    private BlockHandle writeIndex() throws IOException {
        BlockEncoder topLevel = new BlockEncoder(TableFormat.INDEX_RESTART_INTERVAL);
        for (Partition partition : partitions) {
            properties.indexByteCount += partition.block().limit();
            topLevel.addEntry(
                    partition.separator(),
                    output.writeBlock(partition.block(), true).encode());
        }
        properties.partitionCount = partitions.size();
        properties.topIndexByteCount = topLevel.getByteCount();
        properties.indexByteCount += topLevel.getByteCount();
        return output.writeBlock(topLevel.finishBlock(), true);
    }
}
