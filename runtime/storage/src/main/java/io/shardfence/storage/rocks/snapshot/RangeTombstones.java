package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.TableEntries;
import io.shardfence.storage.sst.BlockDecoder;
import io.shardfence.storage.sst.BlockHandle;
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
            BlockDecoder metaindex =
                    openBlock(file, footerOffset - BLOCK_TRAILER_BYTES - metaindexBytes, metaindexBytes);
            while (metaindex.advance()) {
                if (Arrays.equals(metaindex.copyKey(), BLOCK_NAME)) {
                    BlockHandle handle = metaindex.decodeHandle();
                    BlockDecoder tombstones = openBlock(file, handle.offset(), handle.byteCount());
                    while (tombstones.advance()) {
                        byte[] key = tombstones.copyKey();
                        ranges.add(new KeyRange(
                                Arrays.copyOf(key, key.length - TableEntries.TRAILER_BYTES), tombstones.copyValue()));
                    }
                }
            }
        }
        if (ranges.size() != expectedCount) {
            throw new IOException(path + " has " + ranges.size() + " readable range tombstones of " + expectedCount);
        }
        return ranges;
    }

    private static BlockDecoder openBlock(RandomAccessFile file, long offset, int byteCount) throws IOException {
        return new BlockDecoder().openBlock(ByteBuffer.wrap(readBytes(file, offset, byteCount)));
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
}
