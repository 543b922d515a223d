package io.shardfence.storage.rocks.database;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The flushes and compactions of all open databases, which share the process's native thread pools. */
public final class BackgroundWork {
    private static final List<RocksDB> OPEN_DATABASES = new ArrayList<>();

    private BackgroundWork() {}

    /**
     * Must precede {@link Runtime#halt}, which joins RocksDB's threads after it has stopped the JVM. A flush or compaction
     * that failed then would block for ever in its call to a Java listener, and the process would never exit.
     */
    public static synchronized void cancelAndWait() {
        OPEN_DATABASES.forEach(database -> database.cancelAllBackgroundWork(true));
    }

    /** Keeps the lock, so that no database opens before the process ends. */
    public static synchronized void cancelAndHalt(int exitCode) {
        try {
            cancelAndWait();
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }

    /** A cancellation waits for this, because RocksDB begins to compact before the database is open. */
    static synchronized RocksDB openDatabase(Options options, Path directory) throws RocksDBException {
        RocksDB database = RocksDB.open(options, directory.toString());
        OPEN_DATABASES.add(database);
        return database;
    }

    static synchronized void removeDatabase(RocksDB database) {
        OPEN_DATABASES.remove(database);
    }
}
