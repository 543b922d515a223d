package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.RowDigest;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The immutable contents of a state store. Sharing structure makes snapshots, batches and disk copies free.
 *
 * @param byteCount the length of all keys and values
 */
record StateImage(TreePMap<byte[], byte[]> entries, long byteCount) implements StoreReader {
    static final StateImage EMPTY = new StateImage(TreePMap.<byte[], byte[]>empty(Arrays::compareUnsigned), 0);

    /** The value of a key that a table deletes when it is ingested. */
    static final byte[] TOMBSTONE = "\0the tombstone of a fake table\0".getBytes(StandardCharsets.US_ASCII);

    /** Parses the result of {@link #encodeTable}, or returns null if it is damaged. */
    static @Nullable StateImage decodeTable(ByteString table) {
        ByteString rows = table.substring(Math.min(Integer.BYTES, table.size()));
        if (rows.isEmpty() || table.asReadOnlyByteBuffer().getInt() != rows.hashCode()) {
            return null;
        }
        StateImage image = EMPTY;
        for (ByteBuffer buffer = rows.asReadOnlyByteBuffer(); buffer.hasRemaining(); ) {
            image = image.put(readArray(buffer), readArray(buffer));
        }
        return image;
    }

    ByteString encodeTable() {
        ByteBuffer buffer = ByteBuffer.allocate((int) byteCount + 2 * Integer.BYTES * entries.size());
        entries.forEach((key, value) ->
                buffer.putInt(key.length).put(key).putInt(value.length).put(value));
        ByteString rows = ByteString.copyFrom(buffer.array());
        return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES)
                        .putInt(rows.hashCode())
                        .array())
                .concat(rows);
    }

    RowDigest digestRows() {
        RowDigest digest = new RowDigest();
        entries.forEach((key, value) -> digest.addRow(key, key.length, value, 0, value.length));
        return digest;
    }

    /** Returns the range from the first key to the last, of an image that is not empty. */
    KeyRange getRange() {
        return KeyRange.createClosed(entries.firstKey(), entries.lastKey());
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return entries.get(key);
    }

    @Override
    public void scan(byte[] start, byte[] end, Visitor visitor) {
        Map.Entry<byte[], byte[]> entry = entries.ceilingEntry(start);
        while (entry != null
                && Arrays.compareUnsigned(entry.getKey(), end) < 0
                && visitor.visit(entry.getKey(), entry.getValue())) {
            entry = entries.higherEntry(entry.getKey());
        }
    }

    boolean hasRows(KeyRange range) {
        byte[] key = entries.ceilingKey(range.start());
        return key != null && range.contains(key);
    }

    StateImage put(byte[] key, byte[] value) {
        return new StateImage(entries.plus(key, value), byteCount - getRowByteCount(key) + key.length + value.length);
    }

    StateImage putAll(StateImage table) {
        StateImage image = this;
        for (Map.Entry<byte[], byte[]> entry : table.entries.entrySet()) {
            image = Arrays.equals(entry.getValue(), TOMBSTONE)
                    ? image.delete(entry.getKey())
                    : image.put(entry.getKey(), entry.getValue());
        }
        return image;
    }

    StateImage delete(byte[] key) {
        return new StateImage(entries.minus(key), byteCount - getRowByteCount(key));
    }

    StateImage deleteRange(KeyRange range) {
        StateImage image = this;
        for (byte[] key = entries.ceilingKey(range.start());
                key != null && range.contains(key);
                key = entries.higherKey(key)) {
            image = image.delete(key);
        }
        return image;
    }

    private int getRowByteCount(byte[] key) {
        byte[] value = entries.get(key);
        return value == null ? 0 : key.length + value.length;
    }

    private static byte[] readArray(ByteBuffer buffer) {
        byte[] array = new byte[buffer.getInt()];
        buffer.get(array);
        return array;
    }
}
