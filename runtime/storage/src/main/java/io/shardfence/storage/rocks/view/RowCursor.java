package io.shardfence.storage.rocks.view;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import io.shardfence.storage.rocks.overlay.Write;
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
public final class RowCursor implements AutoCloseable {
    private static final KeyRange USER_KEYS = new KeyRange(new byte[] {0}, PreservedRows.createFirstReservedKey());

    private static final int KEY_BUFFER_BYTES = 256;

    private final byte[] keyBuffer = new byte[KEY_BUFFER_BYTES];
    private final SortedOverlay overlay;
    private final boolean reverse;
    private final Slice upperBound;
    private final @Nullable Slice lowerBound;
    private final ReadOptions options;
    private final RocksIterator iterator;
    private final PointSource points;
    private Write.@Nullable Point nextPoint;
    private byte @Nullable [] nextDatabaseKey;
    private byte @Nullable [] overlayValue;
    private boolean databaseRowConsumed;
    private boolean pointConsumed = true;

    /** {@code range} must not be empty. {@code options} closes with the cursor. */
    public RowCursor(RocksDB database, ReadOptions options, KeyRange range, SortedOverlay overlay) {
        this(database, options, range, false, overlay);
    }

    /** If {@code reverse}, the keys descend. */
    public RowCursor(RocksDB database, ReadOptions options, KeyRange range, boolean reverse, SortedOverlay overlay) {
        this(database, options, range, reverse, overlay, createSource(overlay.iteratePoints(range, reverse)));
    }

    /** {@code points} replace those of {@code overlay}, and close with the cursor. */
    RowCursor(
            RocksDB database,
            ReadOptions options,
            KeyRange range,
            boolean reverse,
            SortedOverlay overlay,
            PointSource points) {
        this.overlay = overlay;
        this.reverse = reverse;
        this.points = points;
        this.options = options;
        byte[] startKey = range.start().length == 0 ? USER_KEYS.start() : range.start();
        // The bounds keep the iterator from skipping through deleted keys beyond the range.
        upperBound = new Slice(range.end());
        lowerBound = reverse ? new Slice(startKey) : null;
        if (lowerBound != null) {
            options.setIterateLowerBound(lowerBound);
        }
        iterator = database.newIterator(options.setIterateUpperBound(upperBound));
        if (reverse) {
            iterator.seekToLast();
        } else {
            iterator.seek(startKey);
        }
    }

    /** The {@code StoreRecord} and the {@link PreservedRows} belong to the store itself. */
    public static KeyRange excludeReservedKeys(KeyRange range) {
        return range.intersect(USER_KEYS);
    }

    /** Moves to the next row and returns its key, or null at the end. */
    public byte @Nullable [] advance() throws RocksDBException {
        while (true) {
            byte[] databaseKey = peekDatabaseKey();
            Write.Point point = peekPoint();
            int order = point == null ? 1 : databaseKey == null ? -1 : compareKeys(point.key(), databaseKey);
            databaseRowConsumed = order >= 0 && databaseKey != null;
            if (point == null || order > 0) {
                overlayValue = null;
                return databaseKey;
            }
            pointConsumed = true;
            overlayValue = point.value();
            if (overlayValue != null) {
                return point.key();
            }
        }
    }

    /** Returns the key that {@code visitor} refused, or null if it took all. */
    public byte @Nullable [] visitRows(Visitor visitor) throws RocksDBException {
        byte[] key = advance();
        while (key != null && visitor.visit(key, this)) {
            key = advance();
        }
        return key;
    }

    public byte[] getValue() {
        return overlayValue != null ? overlayValue : iterator.value();
    }

    /** Returns the value's length. If it fits, {@code buffer} holds it from position 0 to its limit. */
    public int copyValue(ByteBuffer buffer) {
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
        points.close();
        iterator.close();
        options.close();
        upperBound.close();
        if (lowerBound != null) {
            lowerBound.close();
        }
    }

    /** Java allocates an array faster than native code does. */
    private byte[] copyKey() {
        int keyLength = iterator.key(keyBuffer);
        return keyLength <= keyBuffer.length ? Arrays.copyOf(keyBuffer, keyLength) : iterator.key();
    }

    private int compareKeys(byte[] key, byte[] otherKey) {
        return reverse ? Arrays.compareUnsigned(otherKey, key) : Arrays.compareUnsigned(key, otherKey);
    }

    private void advanceIterator() {
        if (reverse) {
            iterator.prev();
        } else {
            iterator.next();
        }
    }

    private void skipRange(KeyRange deletedRange) {
        if (!reverse) {
            iterator.seek(deletedRange.end());
            return;
        }
        iterator.seekForPrev(deletedRange.start());
        if (iterator.isValid() && deletedRange.contains(iterator.key())) {
            iterator.prev();
        }
    }

    private static PointSource createSource(Iterator<Write.Point> points) {
        return () -> points.hasNext() ? points.next() : null;
    }

    private Write.@Nullable Point peekPoint() throws RocksDBException {
        if (pointConsumed) {
            nextPoint = points.readNextPoint();
            pointConsumed = false;
        }
        return nextPoint;
    }

    private byte @Nullable [] peekDatabaseKey() throws RocksDBException {
        if (databaseRowConsumed) {
            advanceIterator();
            nextDatabaseKey = null;
        }
        while (nextDatabaseKey == null && iterator.isValid()) {
            byte[] key = copyKey();
            KeyRange deletedRange = overlay.findDeletedRange(key);
            if (deletedRange == null) {
                nextDatabaseKey = key;
            } else {
                skipRange(deletedRange);
            }
        }
        if (nextDatabaseKey == null) {
            iterator.status();
        }
        return nextDatabaseKey;
    }

    public interface Visitor {
        boolean visit(byte[] key, RowCursor cursor) throws RocksDBException;
    }

    public interface PointSource extends AutoCloseable {
        /** Returns the point with the next key, or null at the end. */
        Write.@Nullable Point readNextPoint() throws RocksDBException;

        @Override
        default void close() {}
    }
}
