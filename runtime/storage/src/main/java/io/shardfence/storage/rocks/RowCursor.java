package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Iterates over the rows of a range of the database, as an overlay changes them. */
final class RowCursor implements AutoCloseable {
    private static final byte[] FIRST_USER_KEY = {0};

    private final SortedOverlay overlay;
    private final Slice upperBound;
    private final ReadOptions options;
    private final RocksIterator iterator;
    private final Iterator<Write.Point> points;
    private Write.@Nullable Point nextPoint;
    private byte @Nullable [] nextDatabaseKey;
    private byte @Nullable [] overlayValue;
    private boolean databaseRowConsumed;

    /** {@code range} must not be empty. {@code options} closes with the cursor. */
    RowCursor(RocksDB database, ReadOptions options, KeyRange range, SortedOverlay overlay) {
        this.overlay = overlay;
        this.options = options;
        // The bound keeps the iterator from skipping through deleted keys beyond the range.
        upperBound = new Slice(range.end());
        iterator = database.newIterator(options.setIterateUpperBound(upperBound));
        iterator.seek(skipReservedKey(range).start());
        points = overlay.iteratePoints(range);
        advancePoints();
    }

    /** The empty key belongs to the store itself. */
    static KeyRange skipReservedKey(KeyRange range) {
        return range.start().length == 0 ? new KeyRange(FIRST_USER_KEY, range.end()) : range;
    }

    /** Moves to the next row and returns its key, or null at the end. */
    byte @Nullable [] advance() throws RocksDBException {
        while (true) {
            byte[] databaseKey = peekDatabaseKey();
            Write.Point point = nextPoint;
            int order = point == null ? 1 : databaseKey == null ? -1 : Arrays.compareUnsigned(point.key(), databaseKey);
            databaseRowConsumed = order >= 0 && databaseKey != null;
            if (point == null || order > 0) {
                overlayValue = null;
                return databaseKey;
            }
            advancePoints();
            overlayValue = point.value();
            if (overlayValue != null) {
                return point.key();
            }
        }
    }

    byte[] getValue() {
        return overlayValue != null ? overlayValue : iterator.value();
    }

    /** Returns the value's length. If it fits, the direct {@code buffer} holds it from position 0 to its limit. */
    int copyValue(ByteBuffer buffer) {
        if (overlayValue == null) {
            return iterator.value(buffer.clear());
        }
        if (overlayValue.length <= buffer.capacity()) {
            buffer.clear().put(overlayValue).flip();
        }
        return overlayValue.length;
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        upperBound.close();
    }

    private void advancePoints() {
        nextPoint = points.hasNext() ? points.next() : null;
    }

    private byte @Nullable [] peekDatabaseKey() throws RocksDBException {
        if (databaseRowConsumed) {
            iterator.next();
            nextDatabaseKey = null;
        }
        while (nextDatabaseKey == null && iterator.isValid()) {
            byte[] key = iterator.key();
            byte[] deletionEnd = overlay.findDeletionEnd(key);
            if (deletionEnd == null) {
                nextDatabaseKey = key;
            } else {
                iterator.seek(deletionEnd);
            }
        }
        if (nextDatabaseKey == null) {
            iterator.status();
        }
        return nextDatabaseKey;
    }
}
