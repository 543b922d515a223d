package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.StoreReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** Reads a database at a snapshot, or at its latest state if that is null. */
final class RocksReader implements StoreReader, AutoCloseable {
    private final RocksInstance instance;
    private final RocksDB database;
    private final @Nullable Snapshot snapshot;
    private final ReadOptions getOptions;

    RocksReader(RocksInstance instance, RocksDB database, @Nullable Snapshot snapshot) {
        this.instance = instance;
        this.database = database;
        this.snapshot = snapshot;
        this.getOptions = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        checkOpen();
        try {
            return database.get(getOptions, key);
        } catch (RocksDBException e) {
            throw instance.createError("read", e);
        }
    }

    /** The upper bound keeps the iterator from skipping through deleted keys beyond {@code end}. */
    @Override
    public void scan(byte[] start, byte[] end, Visitor visitor) {
        checkOpen();
        if (Arrays.compareUnsigned(start, end) >= 0) {
            return;
        }
        try (Slice upperBound = new Slice(end);
                ReadOptions options = new ReadOptions()
                        .setSnapshot(snapshot)
                        // Moves seek to adjacent ranges, whereas a snapshot is read once.
                        .setFillCache(snapshot == null)
                        .setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(options)) {
            iterator.seek(start);
            while (iterator.isValid() && visitor.visit(iterator.key(), iterator.value())) {
                iterator.next();
            }
            iterator.status();
        } catch (RocksDBException e) {
            throw instance.createError("scan", e);
        }
    }

    @Override
    public void close() {
        if (snapshot != null && isOpen()) {
            database.releaseSnapshot(snapshot);
        }
        getOptions.close();
    }

    private boolean isOpen() {
        return getOptions.isOwningHandle() && database.isOwningHandle();
    }

    /** Native code would crash the process instead. */
    private void checkOpen() {
        if (!isOpen()) {
            throw new IllegalStateException("the snapshot or its store is closed");
        }
    }
}
