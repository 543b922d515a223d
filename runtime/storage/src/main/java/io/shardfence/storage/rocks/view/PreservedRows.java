package io.shardfence.storage.rocks.view;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import io.shardfence.storage.rocks.overlay.Write;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The rows of a {@link SnapshotView} that have changed since it was opened, with the values that they had then. They are
 * stored under the reserved keys, and mean nothing after a restart.
 *
 * @param id the sequence number of the first such row, so that no two views have the same, in any run of the process
 */
public record PreservedRows(long id) {
    /** The keys that begin with this byte belong to the store itself. */
    public static final byte RESERVED_KEY_PREFIX = (byte) 0xff;

    private static final int PREFIX_BYTES = 1 + StoreSnapshot.TABLE_PREFIX_BYTES + Long.BYTES;
    private static final byte[] NO_BYTES = {};

    /** Precedes each value, because the empty value stands for an absent row. */
    private static final byte[] PRESENCE_MARKER = {1};

    /** Returns the keys of all ids up to {@code lastId}. */
    public static KeyRange getRangeThrough(long lastId) {
        return new KeyRange(createFirstReservedKey(), encodePrefix(lastId + 1));
    }

    public KeyRange getRange() {
        return new KeyRange(encodePrefix(id), encodePrefix(id + 1));
    }

    public boolean containsKey(RocksDB database, byte[] key) throws RocksDBException {
        return database.get(encodeKey(key), NO_BYTES) != RocksDB.NOT_FOUND;
    }

    public Write.Point encodeRow(Write.Point row) {
        byte[] value = row.value();
        return new Write.Point(
                0,
                encodeKey(row.key()),
                value == null ? NO_BYTES : StoreSnapshot.replacePrefix(value, 0, PRESENCE_MARKER));
    }

    /** Returns the rows within {@code range} and the {@code overlayPoints}, which have other keys, in the order of the cursor. */
    RowCursor.PointSource openSource(
            RocksDB database, KeyRange range, boolean reverse, Iterator<Write.Point> overlayPoints) {
        KeyRange encodedRange = new KeyRange(encodeKey(range.start()), encodeKey(range.end()));
        RowCursor cursor = new RowCursor(
                database,
                new ReadOptions().setFillCache(false),
                encodedRange,
                reverse,
                new SortedOverlay(encodedRange),
                () -> overlayPoints.hasNext() ? encodeRow(overlayPoints.next()) : null);
        return new RowCursor.PointSource() {
            @Override
            public Write.@Nullable Point readNextPoint() throws RocksDBException {
                byte[] key = cursor.advance();
                return key == null ? null : decodeRow(key, cursor.getValue());
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }

    private static Write.Point decodeRow(byte[] key, byte[] value) {
        return new Write.Point(
                0,
                Arrays.copyOfRange(key, PREFIX_BYTES, key.length),
                value.length == 0 ? null : Arrays.copyOfRange(value, PRESENCE_MARKER.length, value.length));
    }

    private byte[] encodeKey(byte[] key) {
        return StoreSnapshot.replacePrefix(key, 0, encodePrefix(id));
    }

    /** All ids share one table prefix. */
    private static byte[] encodePrefix(long id) {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .put(RESERVED_KEY_PREFIX)
                .putLong(PREFIX_BYTES - Long.BYTES, id)
                .array();
    }

    public static byte[] createFirstReservedKey() {
        return new byte[] {RESERVED_KEY_PREFIX};
    }
}
