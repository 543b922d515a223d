package io.shardfence.storage.rocks;

import io.shardfence.storage.rocks.database.MoveActivity;
import io.shardfence.storage.rocks.database.StateStoreOptions;
import io.shardfence.storage.rocks.monitor.StoreDisk;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Opens stores that take their disk for a small one, so that a few MiB make several files and levels. */
public final class SmallStores {
    public static final long CAPACITY_BYTES = 64 << 20;
    static final long MEMORY_BUDGET_BYTES = 8 << 20;

    private static final long RECLAIM_INTERVAL_MS = 10;

    private SmallStores() {}

    /** The disk seems to stay empty. */
    public static RocksStateStore open(Path dataDirectory, Executor logicExecutor) {
        return open(dataDirectory, logicExecutor, () -> CAPACITY_BYTES);
    }

    public static RocksStateStore open(Path dataDirectory, Executor logicExecutor, LongSupplier freeBytes) {
        return open(dataDirectory, logicExecutor, freeBytes, RECLAIM_INTERVAL_MS, 2 * RECLAIM_INTERVAL_MS);
    }

    /** After its first ingestion, moves seem to run for a day. */
    static RocksStateStore openWithEndlessMoves(Path dataDirectory, Executor logicExecutor, LongSupplier freeBytes) {
        return open(dataDirectory, logicExecutor, freeBytes, RECLAIM_INTERVAL_MS, TimeUnit.DAYS.toMillis(1));
    }

    /** Its first round of reclamation is a day later, so that none reads a damaged file before the test does. */
    static RocksStateStore openWithoutReclamation(Path dataDirectory, Executor logicExecutor) {
        return open(
                dataDirectory, logicExecutor, () -> CAPACITY_BYTES, TimeUnit.DAYS.toMillis(1), 2 * RECLAIM_INTERVAL_MS);
    }

    private static RocksStateStore open(
            Path dataDirectory,
            Executor logicExecutor,
            LongSupplier freeBytes,
            long reclaimIntervalMs,
            long moveTimeoutMs) {
        StoreDisk disk = new StoreDisk() {
            @Override
            public long getCapacityBytes() {
                return CAPACITY_BYTES;
            }

            @Override
            public long getFreeBytes() {
                return freeBytes.getAsLong();
            }

            /** Some tests link table files to /dev/full, which cannot be opened for direct I/O. */
            @Override
            public boolean supportsDirectIo() {
                return false;
            }
        };
        return new RocksStateStore(
                dataDirectory.resolve("state"),
                new StateStoreOptions(MEMORY_BUDGET_BYTES, true),
                logicExecutor,
                disk,
                reclaimIntervalMs,
                new MoveActivity(moveTimeoutMs));
    }
}
