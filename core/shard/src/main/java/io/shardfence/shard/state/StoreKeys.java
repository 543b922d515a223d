package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.StoreReader;
import java.nio.ByteBuffer;

/** The layout of a shard's store. Integers are big-endian, so keys sort by unsigned value. */
final class StoreKeys {
    static final byte[] CHECKPOINT = {'m'};
    static final byte EXTENT = 'o';
    static final byte DIGEST_PAGE = 'd';

    private static final byte ROW = 'r';
    private static final byte CHANGE = 'c';
    private static final byte SESSION = 's';
    private static final int ROW_POSITION_OFFSET = 1 + Long.BYTES;
    private static final int ROW_PREFIX_BYTES = ROW_POSITION_OFFSET + Long.BYTES;

    private StoreKeys() {}

    static byte[] encodeRow(long storageId, long position, ByteString key) {
        ByteBuffer buffer = ByteBuffer.allocate(ROW_PREFIX_BYTES + key.size());
        key.copyTo(buffer.put(ROW).putLong(storageId).putLong(position));
        return buffer.array();
    }

    /** Returns the lowest key above all rows at {@code lastPosition}. */
    static byte[] encodeRowLimit(long storageId, long lastPosition) {
        return encodeRow(lastPosition == -1 ? storageId + 1 : storageId, lastPosition + 1, ByteString.EMPTY);
    }

    static long decodePosition(byte[] rowKey) {
        return ByteBuffer.wrap(rowKey).getLong(ROW_POSITION_OFFSET);
    }

    static ByteString decodeKey(byte[] rowKey) {
        return UnsafeByteOperations.unsafeWrap(rowKey, ROW_PREFIX_BYTES, getKeyLength(rowKey));
    }

    static int getKeyLength(byte[] rowKey) {
        return rowKey.length - ROW_PREFIX_BYTES;
    }

    static byte[] encodeChange(long copyId, long changeIndex) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(CHANGE)
                .putLong(copyId)
                .putLong(changeIndex)
                .array();
    }

    static byte[] encodeSession(long session) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(SESSION).putLong(session).array();
    }

    static byte[] encodeIndex(byte table, int index) {
        return ByteBuffer.allocate(1 + Integer.BYTES).put(table).putInt(index).array();
    }

    static void scanTable(StoreReader store, byte table, IndexedVisitor visitor) {
        store.scan(new byte[] {table}, new byte[] {(byte) (table + 1)}, (key, value) -> {
            visitor.visit(ByteBuffer.wrap(key).getInt(1), value);
            return true;
        });
    }

    interface IndexedVisitor {
        void visit(int index, byte[] value);
    }
}
