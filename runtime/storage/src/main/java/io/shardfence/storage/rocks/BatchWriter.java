package io.shardfence.storage.rocks;

import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Executes a batch of the {@link WriteQueue} against the database. */
final class BatchWriter implements Consumer<List<PendingWrite>> {
    private final RocksInstance instance;
    private final RocksDB database;
    private final ReadOptions readOptions;
    private final WriteOptions writeOptions;

    BatchWriter(RocksInstance instance, RocksDB database, WriteOptions writeOptions) {
        this.instance = instance;
        this.database = database;
        this.readOptions = instance.registerResource(new ReadOptions());
        this.writeOptions = writeOptions;
    }

    @Override
    public void accept(List<PendingWrite> writes) {
        try {
            readPreviousValues(writes);
            writeValues(writes);
        } catch (RocksDBException e) {
            throw instance.createError("write", e);
        }
    }

    /** A write has a listener only if the database had every earlier write of its key when it was queued. */
    private void readPreviousValues(List<PendingWrite> writes) throws RocksDBException {
        for (PendingWrite write : writes) {
            if (write.listener != null) {
                // Not multiGetAsList, which reports a failed read as a missing key.
                write.listenerTask = write.listener.createTask(database.get(readOptions, write.key));
            }
        }
    }

    private void writeValues(List<PendingWrite> writes) throws RocksDBException {
        int byteCount = 0;
        for (PendingWrite write : writes) {
            byteCount += write.getByteCount() + Long.BYTES;
        }
        try (WriteBatch batch = new WriteBatch(byteCount)) {
            for (PendingWrite write : writes) {
                if (write.superseded) {
                    continue;
                }
                if (write.value == null) {
                    batch.delete(write.key);
                } else {
                    batch.put(write.key, write.value);
                }
            }
            database.write(writeOptions, batch);
        }
    }
}
