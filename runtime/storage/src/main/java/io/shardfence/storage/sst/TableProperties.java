package io.shardfence.storage.sst;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;

/** The properties block of an encoded file. It has what RocksDB's own {@code SstFileWriter} records and a reader uses. */
public final class TableProperties {
    static final byte[] BLOCK_NAME = "rocksdb.properties".getBytes(US_ASCII);

    private static final SecureRandom SESSION_GENERATOR = new SecureRandom();
    private static final int SESSION_ID_LENGTH = 20;
    private static final int SESSION_ID_RADIX = 36;
    private static final int UNKNOWN_COLUMN_FAMILY = Integer.MAX_VALUE;
    private static final int EXTERNAL_FILE_VERSION = 2;

    long entryCount;
    long deletionCount;
    long keyByteCount;
    long valueByteCount;
    long dataBlockCount;
    long dataByteCount;
    long partitionCount;
    long topIndexByteCount;
    long indexByteCount;

    private final String sessionId = createSessionId();
    private final SortedMap<String, byte[]> values = new TreeMap<>();

    TableProperties() {}

    ByteBuffer encodeBlock() throws IOException {
        putNumber("num.entries", entryCount);
        putNumber("deleted.keys", deletionCount);
        putNumber("merge.operands", 0);
        putNumber("num.range-deletions", 0);
        putNumber("raw.key.size", keyByteCount);
        putNumber("raw.value.size", valueByteCount);
        putNumber("num.data.blocks", dataBlockCount);
        putNumber("data.size", dataByteCount);
        putNumber("tail.start.offset", dataByteCount);
        putNumber("index.partitions", partitionCount);
        putNumber("top-level.index.size", topIndexByteCount);
        putNumber("index.size", indexByteCount);
        putNumber("index.key.is.user.key", 1);
        putNumber("index.value.is.delta.encoded", 0);
        putNumber("data.block.restart.interval", TableFormat.DATA_RESTART_INTERVAL);
        putNumber("index.block.restart.interval", TableFormat.INDEX_RESTART_INTERVAL);
        putNumber("format.version", TableFormat.VERSION);
        putNumber("column.family.id", UNKNOWN_COLUMN_FAMILY);
        putNumber("key.smallest.seqno", 0);
        putNumber("key.largest.seqno", 0);
        putText("comparator", "leveldb.BytewiseComparator");
        putText("compression", "ZSTD");
        putFixed("block.based.table.index.type", TableFormat.PARTITIONED_INDEX_TYPE, Integer.BYTES);
        putFixed("external_sst_file.version", EXTERNAL_FILE_VERSION, Integer.BYTES);
        putFixed("external_sst_file.global_seqno", 0, Long.BYTES);
        // These three make the file's unique id, which is also its key in the block cache.
        putText("creating.db.identity", "SST Writer");
        putText("creating.session.identity", sessionId);
        putNumber("original.file.number", 1);

        BlockEncoder block = new BlockEncoder(Integer.MAX_VALUE);
        values.forEach((name, value) -> block.addEntry(("rocksdb." + name).getBytes(US_ASCII), value));
        return block.finishBlock();
    }

    private void putNumber(String name, long number) throws IOException {
        byte[] varint = new byte[CodedOutputStream.computeUInt64SizeNoTag(number)];
        CodedOutputStream.newInstance(varint).writeUInt64NoTag(number);
        values.put(name, varint);
    }

    private void putText(String name, String text) {
        values.put(name, text.getBytes(US_ASCII));
    }

    private void putFixed(String name, int number, int byteCount) {
        values.put(
                name,
                ByteBuffer.allocate(byteCount)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(number)
                        .array());
    }

    private static String createSessionId() {
        StringBuilder id = new StringBuilder();
        while (id.length() < SESSION_ID_LENGTH) {
            id.append(Character.forDigit(SESSION_GENERATOR.nextInt(SESSION_ID_RADIX), SESSION_ID_RADIX));
        }
        return id.toString().toUpperCase(Locale.ROOT);
    }
}
