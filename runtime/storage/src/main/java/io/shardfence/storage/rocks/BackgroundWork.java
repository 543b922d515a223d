package io.shardfence.storage.rocks;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDB;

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

    static synchronized void addDatabase(RocksDB database) {
        OPEN_DATABASES.add(database);
    }

    static synchronized void removeDatabase(RocksDB database) {
        OPEN_DATABASES.remove(database);
    }
}
