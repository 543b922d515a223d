package io.shardfence.storage.sst;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.CodedInputStream;
import io.shardfence.protocol.env.KeyRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Iterates over the puts and deletes in a key range of a table file that RocksDB or {@link TableEncoder} wrote: by key, and the latest
 * version of a key first. It throws {@link MalformedTableException} for damage, and also for what it does not implement: range tombstones,
 * an index without partitions, and any compression but Zstandard.
 */
public final class TableReader implements AutoCloseable {
    private final BlockInput blocks;
    private final BlockDecoder decoder = new BlockDecoder();
    private final int separatorTrailerBytes;
    private final boolean indexHasValueLengths;
    private final List<IndexEntry> partitions;
    private List<BlockHandle> handles = List.of();
    private int nextBlockIndex;
    private byte[] endKey = {};
    private byte[] key = {};
    private long trailer;

    public interface Input {
        /** Fills the remainder of {@code target} with the file's bytes from {@code offset}. */
        void readFully(long offset, ByteBuffer target) throws IOException;
    }

    public TableReader(Input input, long fileByteCount) throws IOException {
        blocks = new BlockInput(input, fileByteCount);
        try {
            Map<String, byte[]> metaindex = readNamedValues(blocks.metaindex);
            Map<String, byte[]> properties = readNamedValues(BlockHandle.decode(openValue(metaindex, "properties")));
            if (openValue(properties, "num.range-deletions").readRawVarint64() != 0
                    || openValue(properties, "block.based.table.index.type").readFixed32()
                            != TableFormat.PARTITIONED_INDEX_TYPE) {
                throw new MalformedTableException("the file has range tombstones, or an index without partitions");
            }
            separatorTrailerBytes =
                    openValue(properties, "index.key.is.user.key").readBool() ? 0 : TableFormat.KEY_TRAILER_BYTES;
            indexHasValueLengths =
                    !openValue(properties, "index.value.is.delta.encoded").readBool();
            BlockHandle index = blocks.index != null ? blocks.index : BlockHandle.decode(openValue(metaindex, "index"));
            partitions = readIndex(List.of(index));
        } catch (IOException e) {
            blocks.close();
            throw e;
        }
    }

    /** Moves to the first entry of {@code range}, and returns whether there is one. */
    public boolean seekEntry(KeyRange range) throws IOException {
        handles = selectBlocks(readIndex(selectBlocks(partitions, range)), range);
        nextBlockIndex = 0;
        endKey = range.end();
        boolean found = openNextBlock() && advance();
        while (found && Arrays.compareUnsigned(key, range.start()) < 0) {
            found = advance();
        }
        return found;
    }

    /** Returns whether the range has a next entry. */
    public boolean advance() throws IOException {
        while (!decoder.advance()) {
            if (!openNextBlock()) {
                return false;
            }
        }
        int keyLength = decoder.getKeyLength() - TableFormat.KEY_TRAILER_BYTES;
        if (keyLength < 0) {
            throw new MalformedTableException("an entry has a key of " + decoder.getKeyLength() + " bytes");
        }
        key = Arrays.copyOf(decoder.getKeyBytes(), keyLength);
        trailer = (long) TableFormat.LONGS.get(decoder.getKeyBytes(), keyLength);
        if (!isDeletion() && (byte) trailer != TableFormat.VALUE_TYPE) {
            throw new MalformedTableException("an entry has the type " + (byte) trailer);
        }
        return Arrays.compareUnsigned(key, endKey) < 0;
    }

    /** The caller may keep the result. */
    public byte[] getKey() {
        return key;
    }

    /** It is 0 in an ingested file, whose number only the database's manifest has. */
    public long getSequence() {
        return trailer >>> Byte.SIZE;
    }

    public boolean isDeletion() {
        return (byte) trailer == TableFormat.DELETION_TYPE;
    }

    /** The value lies between the result's position and its limit, until the next entry. */
    public ByteBuffer getValue() {
        return ByteBuffer.wrap(decoder.getBlockBytes(), decoder.getValueOffset(), decoder.getValueLength());
    }

    @Override
    public void close() {
        blocks.close();
    }

    /** A block's keys are at most its separator, and at least the previous one. */
    private static List<BlockHandle> selectBlocks(List<IndexEntry> entries, KeyRange range) {
        List<BlockHandle> selected = new ArrayList<>();
        for (IndexEntry entry : entries) {
            if (Arrays.compareUnsigned(entry.separator(), range.start()) >= 0) {
                selected.add(entry.handle());
            }
            if (Arrays.compareUnsigned(entry.separator(), range.end()) >= 0) {
                break;
            }
        }
        return selected;
    }

    private static CodedInputStream openValue(Map<String, byte[]> values, String name) throws MalformedTableException {
        byte[] value = values.get("rocksdb." + name);
        if (value == null) {
            throw new MalformedTableException("the file lacks the metadata rocksdb." + name);
        }
        return CodedInputStream.newInstance(value);
    }

    private boolean openNextBlock() throws IOException {
        if (nextBlockIndex == handles.size()) {
            return false;
        }
        decoder.openBlock(blocks.readBlock(handles.get(nextBlockIndex++), handles.get(handles.size() - 1)));
        if (decoder.hasFlags()) {
            throw new MalformedTableException("a data block has flags");
        }
        return true;
    }

    private Map<String, byte[]> readNamedValues(BlockHandle handle) throws IOException {
        Map<String, byte[]> values = new HashMap<>();
        decoder.openBlock(blocks.readBlock(handle, handle));
        while (decoder.advance()) {
            values.put(new String(decoder.copyKey(), US_ASCII), decoder.copyValue());
        }
        return values;
    }

    /** Every entry of an index is a restart point, so it has its whole key and its whole handle. */
    private List<IndexEntry> readIndex(List<BlockHandle> indexHandles) throws IOException {
        List<IndexEntry> entries = new ArrayList<>();
        for (BlockHandle handle : indexHandles) {
            ByteBuffer block = blocks.readBlock(handle, indexHandles.get(indexHandles.size() - 1));
            // A flag marks evenly spaced keys. One that changed the layout would fail the check of the length.
            int entryCount = block.order(ByteOrder.LITTLE_ENDIAN).getInt(block.limit() - Integer.BYTES)
                    & BlockDecoder.RESTART_COUNT_MASK;
            CodedInputStream input = CodedInputStream.newInstance(block);
            for (int index = 0; index < entryCount; index++) {
                int sharedLength = input.readRawVarint32();
                int separatorLength = input.readRawVarint32() - separatorTrailerBytes;
                if (sharedLength != 0) {
                    throw new MalformedTableException("an index entry shares " + sharedLength + " bytes of its key");
                } else if (indexHasValueLengths) {
                    input.readRawVarint32();
                }
                byte[] separator = input.readRawBytes(separatorLength);
                input.skipRawBytes(separatorTrailerBytes);
                entries.add(new IndexEntry(separator, BlockHandle.decode(input)));
            }
            if (input.getTotalBytesRead() + Integer.BYTES * (entryCount + 1L) != block.limit()) {
                throw new MalformedTableException("an index block does not consist of " + entryCount + " entries");
            }
        }
        return entries;
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record IndexEntry(byte[] separator, BlockHandle handle) {}
}
