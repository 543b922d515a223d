package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.StoreRecord;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import io.shardfence.storage.rocks.view.RowCursor;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Reads one of the {@link Checkpoints} of an earlier process, as a read-only database that the first read opens. */
final class CheckpointRowSource implements RowSource {
    private final Path directory;
    private final Options options;
    private final StoreThreads threads;
    private final SortedOverlay deletedRanges = new SortedOverlay();
    private @Nullable RocksDB database;
    private boolean hasDeletedRanges;
    private volatile boolean unreadable;

    CheckpointRowSource(Path directory, Options options, StoreThreads threads) {
        this.directory = directory;
        this.options = options;
        this.threads = threads;
    }

    @Override
    public byte @Nullable [] visitRows(
            KeyRange range, boolean reverse, ReadOptions readOptions, RowCursor.Visitor visitor) {
        try (readOptions;
                RowCursor cursor = new RowCursor(openDatabase(), readOptions, range, reverse, deletedRanges)) {
            return cursor.visitRows(visitor);
        } catch (RocksDBException e) {
            markUnreadable();
            throw new UnreadableException("cannot read the checkpoint " + directory + ": " + e.getMessage());
        }
    }

    @Override
    public void close() {
        threads.checkpointer.submit(this::closeDatabase);
    }

    void markUnreadable() {
        unreadable = true;
    }

    boolean isUnreadable() {
        return unreadable;
    }

    synchronized void closeDatabase() {
        if (database != null) {
            database.close();
        }
    }

    private synchronized RocksDB openDatabase() throws RocksDBException {
        if (database == null) {
            database = RocksDB.openReadOnly(options, directory.toString());
        }
        if (!hasDeletedRanges) {
            StoreRecord.decode(database.get(StoreRecord.KEY), directory).forEach(deletedRanges::deleteRange);
            hasDeletedRanges = true;
        }
        return database;
    }
}
