package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.overlay.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** One input of a {@link BlockScan}: the puts and deletes of a range, by key, and the latest version of a key first. */
abstract class EntrySource {
    byte[] key = {};

    /** Among the entries of a key, the highest counts. */
    long sequence;

    /** Moves to the next entry, or at first to the first, and returns whether there is one. */
    abstract boolean advance() throws RocksDBException, IOException;

    /** Returns null for a deletion. The value lies between the position and the limit, until the next entry. */
    abstract @Nullable ByteBuffer getValue() throws RocksDBException;

    static @Nullable ByteBuffer wrapValue(byte @Nullable [] value) {
        return value == null ? null : ByteBuffer.wrap(value);
    }

    /** The writes of a view's overlay, which override the database. */
    static final class OverlayPoints extends EntrySource {
        private final Iterator<Write.Point> points;
        private byte @Nullable [] value;

        OverlayPoints(Iterator<Write.Point> points) {
            this.points = points;
            sequence = Long.MAX_VALUE;
        }

        @Override
        boolean advance() {
            if (!points.hasNext()) {
                return false;
            }
            Write.Point point = points.next();
            key = point.key();
            value = point.value();
            return true;
        }

        @Override
        @Nullable
        ByteBuffer getValue() {
            return wrapValue(value);
        }
    }

    /** Keys that a memtable may have deleted. RocksDB's lookup decides about each. */
    static final class LookedUpKeys extends EntrySource {
        private final Iterator<byte[]> keys;
        private final Lookup lookup;

        interface Lookup {
            byte @Nullable [] readValue(byte[] key) throws RocksDBException;
        }

        LookedUpKeys(Iterator<byte[]> keys, Lookup lookup) {
            this.keys = keys;
            this.lookup = lookup;
            sequence = Long.MAX_VALUE - 1;
        }

        @Override
        boolean advance() {
            if (!keys.hasNext()) {
                return false;
            }
            key = keys.next();
            return true;
        }

        @Override
        @Nullable
        ByteBuffer getValue() throws RocksDBException {
            return wrapValue(lookup.readValue(key));
        }
    }

    /** The rows of the memtables, which override those of the files. */
    static final class MemtableRows extends EntrySource {
        private final RocksIterator iterator;
        private final KeyRange range;
        private boolean started;

        MemtableRows(RocksIterator iterator, KeyRange range) {
            this.iterator = iterator;
            this.range = range;
            sequence = Long.MAX_VALUE - 2;
        }

        @Override
        boolean advance() throws RocksDBException {
            if (started) {
                iterator.next();
            } else {
                iterator.seek(range.start());
                started = true;
            }
            if (!iterator.isValid()) {
                iterator.status();
                return false;
            }
            key = iterator.key();
            return range.contains(key);
        }

        @Override
        ByteBuffer getValue() {
            return ByteBuffer.wrap(iterator.value());
        }
    }
}
