package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreReader;
import io.shardfence.protocol.wire.RowCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The layout of a shard's store. Integers are big-endian, so keys sort by unsigned value. */
final class StoreKeys {
    /** Precedes the metadata tables. The store splits its files by a key's first two bytes here, so they share those. */
    private static final byte[] METADATA_PREFIX = {'n', 0, 0, 0, 0};

    static final byte[] CHECKPOINT = allocateMetadataKey((byte) 'm', 0).array();
    static final byte[] EPOCHS = allocateMetadataKey((byte) 'e', 0).array();
    static final byte[] ORIGIN = allocateMetadataKey((byte) 'i', 0).array();
    static final byte EXTENT = 'o';
    static final byte SAMPLE = 'z';
    /** The samples of the rows that a load has staged, by chunk. */
    static final byte STAGED_SAMPLE = 'y';

    static final byte SESSION = 'w';
    static final byte SESSION_FLOOR = 's';
    /** A gap that the checkpoint may lack, keyed by the log index of the failed ingestion. */
    static final byte FAILED_INGESTION = 'f';
    /** The last index that {@link ShardHistory} has recorded, keyed by leadership id. One more byte marks a leadership with a cut. */
    static final byte LEADERSHIP = 'l';

    /** The start that has used a coordinator's shutdown token, keyed by the token. */
    private static final byte SHUTDOWN_TOKEN = 't';

    /** Keyed by storage id, position and key. */
    static final byte ROW = 'r';
    /** Keyed as rows are, with a copy id in place of the storage id. */
    static final byte CHANGED_KEY = 'k';
    /** Keyed by copy id and slot. See {@link ChangeRing}. */
    static final byte CHANGE_SLOT = 'c';
    /** Keyed by copy id and slot. See {@link ChangeHashes}. */
    static final byte CHANGE_HASH = 'h';

    /** Keyed as rows are, with a row version in place of the storage id. */
    static final byte DELETE_RECORD = 'd';

    /** The table and the storage id or copy id. */
    static final int ID_PREFIX_BYTES = 1 + Long.BYTES;

    private static final int ROW_PREFIX_BYTES = ID_PREFIX_BYTES + Long.BYTES;

    private StoreKeys() {}

    /**
     * Returns a storage id whose first byte differs from that of copies through the log, and that ascends with {@code
     * storageId}. The store begins a new table file where that byte changes, so ingested files overlap no others.
     */
    static long getPartitionedStorageId(long storageId) {
        return Long.MIN_VALUE | (storageId & Integer.MAX_VALUE) << Integer.SIZE | storageId >>> (Integer.SIZE - 1);
    }

    static KeyRange getRowTableRange() {
        return new KeyRange(new byte[] {ROW}, new byte[] {ROW + 1});
    }

    /** Returns a storage id whose first byte no copy of a move has, and that ascends with the log index {@code -copyId}. */
    static long getSegmentStorageId(long copyId) {
        return (long) Byte.MAX_VALUE << (Long.SIZE - Byte.SIZE) | -copyId;
    }

    static byte[] encodeRow(long storageId, RowAddress row) {
        return encodeKey(ROW, storageId, row.position(), row.key());
    }

    static byte[] encodeKey(byte table, long id, long position, ByteString key) {
        ByteBuffer buffer = ByteBuffer.allocate(ROW_PREFIX_BYTES + key.size());
        key.copyTo(buffer.put(table).putLong(id).putLong(position));
        return buffer.array();
    }

    static byte[] encodeId(byte table, long id) {
        return ByteBuffer.allocate(ID_PREFIX_BYTES).put(table).putLong(id).array();
    }

    /** Returns the keys of {@code id} from {@code from} through all those at {@code lastPosition}. */
    static KeyRange encodeRange(byte table, long id, RowCursor from, long lastPosition) {
        return new KeyRange(
                encodeKey(table, id, from.getPosition(), from.getKey()),
                lastPosition == -1
                        ? encodeId(table, id + 1)
                        : encodeKey(table, id, lastPosition + 1, ByteString.EMPTY));
    }

    static KeyRange encodeRows(Extent extent, ChunkSpace space) {
        return encodeRange(
                ROW, extent.storageId(), createCursor(space, extent.start()), space.getLastPosition(extent.end() - 1));
    }

    static RowCursor createCursor(ChunkSpace space, int chunk) {
        return RowCursor.newBuilder().setPosition(space.getFirstPosition(chunk)).build();
    }

    static RowCursor decodeCursor(byte[] rowKey) {
        return RowCursor.newBuilder()
                .setPosition(ByteBuffer.wrap(rowKey).getLong(ID_PREFIX_BYTES))
                .setKey(decodeKey(rowKey))
                .build();
    }

    static ByteString decodeKey(byte[] rowKey) {
        return UnsafeByteOperations.unsafeWrap(rowKey, ROW_PREFIX_BYTES, getKeyLength(rowKey));
    }

    /** Returns whether the position at {@code offset} is not that of the user's key after it, so that no lookup finds the row. */
    static boolean hasWrongPosition(byte[] rowKey, int offset) {
        int keyOffset = offset + Long.BYTES;
        return ByteBuffer.wrap(rowKey).getLong(offset)
                != Positions.hashKey(Arrays.copyOfRange(rowKey, keyOffset, rowKey.length));
    }

    static int getKeyLength(byte[] rowKey) {
        return rowKey.length - ROW_PREFIX_BYTES;
    }

    static byte[] encodeIndex(byte table, int index) {
        return allocateMetadataKey(table, Integer.BYTES).putInt(index).array();
    }

    static byte[] encodeSession(byte table, long session) {
        return allocateMetadataKey(table, Long.BYTES).putLong(session).array();
    }

    static byte[] encodeFailedIngestion(long logIndex) {
        return allocateMetadataKey(FAILED_INGESTION, Long.BYTES)
                .putLong(logIndex)
                .array();
    }

    static byte[] encodeLeadership(long leadershipId) {
        return allocateMetadataKey(LEADERSHIP, Long.BYTES).putLong(leadershipId).array();
    }

    static byte[] encodeShutdownToken(long token) {
        return allocateMetadataKey(SHUTDOWN_TOKEN, Long.BYTES).putLong(token).array();
    }

    static long decodeLeadership(byte[] key) {
        return ByteBuffer.wrap(key).getLong(METADATA_PREFIX.length + 1);
    }

    static KeyRange encodeTable(byte table) {
        return new KeyRange(
                allocateMetadataKey(table, 0).array(),
                allocateMetadataKey((byte) (table + 1), 0).array());
    }

    static void scanTable(StoreReader store, byte table, StoreReader.Visitor visitor) {
        KeyRange range = encodeTable(table);
        store.scan(range.start(), range.end(), visitor);
    }

    static void scanIndexedTable(StoreReader store, byte table, IndexedVisitor visitor) {
        scanTable(store, table, (key, value) -> {
            visitor.visit(ByteBuffer.wrap(key).getInt(METADATA_PREFIX.length + 1), value);
            return true;
        });
    }

    private static ByteBuffer allocateMetadataKey(byte table, int suffixBytes) {
        return ByteBuffer.allocate(METADATA_PREFIX.length + 1 + suffixBytes)
                .put(METADATA_PREFIX)
                .put(table);
    }

    interface IndexedVisitor {
        void visit(int index, byte[] value);
    }
}
