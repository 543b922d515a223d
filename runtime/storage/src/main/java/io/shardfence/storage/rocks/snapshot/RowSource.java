package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.view.RowCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractTableFilter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/** The unchanging rows that a {@link RocksSnapshot} reads, from any thread. */
interface RowSource {
    /** Returns the key that {@code visitor} refused, or null if it took all. It closes {@code options}. */
    byte @Nullable [] visitRows(KeyRange range, boolean reverse, ReadOptions options, RowCursor.Visitor visitor)
            throws RocksDBException;

    /** Returns a filter that skips the table files without rows of {@code minVersion} or later, or null if none is known. */
    default @Nullable AbstractTableFilter createFilter(int minVersion) throws RocksDBException {
        return null;
    }

    /** Returns null if only {@link #visitRows} can read {@code ranges}, or if that is cheaper. */
    default @Nullable BlockScan openBlockScan(List<KeyRange> ranges, BulkScan scan) throws RocksDBException {
        return null;
    }

    /** Runs after the last read, and does not block. */
    void close();

    /** The rows cannot be read, for a reason that does not concern the store's database. */
    final class UnreadableException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnreadableException(String message) {
            super(message);
        }
    }
}
