package io.shardfence.storage.rocks.snapshot;

import com.google.protobuf.CodedInputStream;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.TableEntries;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the range tombstones of a table file, which no iterator of RocksDB shows. Their block and the metaindex are never compressed. */
final class RangeTombstones {
    private static final byte[] BLOCK_NAME = "rocksdb.range_del".getBytes(StandardCharsets.US_ASCII);
    private static final int FOOTER_BYTES = 53;
    private static final int METAINDEX_SIZE_OFFSET = 13;
    private static final int FORMAT_VERSION_OFFSET = 41;
    private static final List<Integer> FORMAT_VERSIONS = List.of(6, 7);
    private static final int BLOCK_TRAILER_BYTES = 5;
    /** The upper bits of a block's last word are flags. */
    private static final int RESTART_COUNT_MASK = (1 << 28) - 1;

    private RangeTombstones() {}

    /** RocksDB must have opened the file, and so checked these blocks. {@code expectedCount} is from its properties. */
    static List<KeyRange> readRanges(Path path, long expectedCount) throws IOException {
        List<KeyRange> ranges = new ArrayList<>();
        if (expectedCount == 0) {
            return ranges;
        }
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            long footerOffset = file.length() - FOOTER_BYTES;
            ByteBuffer footer = wrapBytes(readBytes(file, footerOffset, FOOTER_BYTES));
            if (!FORMAT_VERSIONS.contains(footer.getInt(FORMAT_VERSION_OFFSET))) {
                throw new IOException(path + " has the table format " + footer.getInt(FORMAT_VERSION_OFFSET));
            }
            int metaindexBytes = footer.getInt(METAINDEX_SIZE_OFFSET);
            for (Entry block : readBlock(file, footerOffset - BLOCK_TRAILER_BYTES - metaindexBytes, metaindexBytes)) {
                if (Arrays.equals(block.key(), BLOCK_NAME)) {
                    CodedInputStream handle = CodedInputStream.newInstance(block.value());
                    for (Entry tombstone : readBlock(file, handle.readRawVarint64(), handle.readRawVarint32())) {
                        byte[] startKey =
                                Arrays.copyOf(tombstone.key(), tombstone.key().length - TableEntries.TRAILER_BYTES);
                        ranges.add(new KeyRange(startKey, tombstone.value()));
                    }
                }
            }
        }
        if (ranges.size() != expectedCount) {
            throw new IOException(path + " has " + ranges.size() + " readable range tombstones of " + expectedCount);
        }
        return ranges;
    }

    /** Each entry shares a prefix with the previous key. The offsets of the restart points and their count end the block. */
    private static List<Entry> readBlock(RandomAccessFile file, long offset, int byteCount) throws IOException {
        byte[] block = readBytes(file, offset, byteCount);
        int restartCount = wrapBytes(block).getInt(byteCount - Integer.BYTES) & RESTART_COUNT_MASK;
        CodedInputStream input = CodedInputStream.newInstance(block, 0, byteCount - Integer.BYTES * (restartCount + 1));
        List<Entry> entries = new ArrayList<>();
        byte[] key = {};
        while (!input.isAtEnd()) {
            int sharedBytes = input.readRawVarint32();
            int suffixBytes = input.readRawVarint32();
            int valueBytes = input.readRawVarint32();
            key = ByteBuffer.allocate(sharedBytes + suffixBytes)
                    .put(key, 0, sharedBytes)
                    .put(input.readRawBytes(suffixBytes))
                    .array();
            entries.add(new Entry(key, input.readRawBytes(valueBytes)));
        }
        return entries;
    }

    private static byte[] readBytes(RandomAccessFile file, long offset, int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        file.seek(offset);
        file.readFully(bytes);
        return bytes;
    }

    private static ByteBuffer wrapBytes(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(byte[] key, byte[] value) {}
}
