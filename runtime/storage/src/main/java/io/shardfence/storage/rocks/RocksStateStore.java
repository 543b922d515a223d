package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.table.DiskTableFiles;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * RocksDB without a write-ahead log, configured to flush only in {@link #checkpoint}. The empty key is reserved for a
 * marker that is clean exactly at checkpoints, so a flush at any other time is detected at the next open.
 */
public final class RocksStateStore implements StateStore, AutoCloseable {
    /** RocksDB's maximum, so that no memtable fills. */
    private static final long WRITE_BUFFER_BYTES = 64L << 30;

    /** Without a limit, one write that omits disableWAL would preallocate 1.1 times WRITE_BUFFER_BYTES on disk. */
    private static final long MAX_WAL_BYTES = 1 << 20;

    private static final long MEMTABLE_FILTER_BYTES = 512 << 10;
    private static final long BLOCK_CACHE_BYTES = 32 << 20;
    private static final int SORTED_RUN_TRIGGER = 10;
    private static final int ENTRY_OVERHEAD_BYTES = 32;
    private static final long MAX_DIRTY_BYTES = 512L << 20;
    private static final byte[] MARKER_KEY = {};
    private static final byte[] FIRST_USER_KEY = {0};
    private static final byte[] MARKER_CLEAN = {0};
    private static final byte[] MARKER_DIRTY = {1};

    private final RocksInstance instance;
    private final RocksDB database;
    private final RocksReader reader;
    private final WriteOptions writeOptions;
    private final FlushOptions flushOptions;
    private final BackgroundMonitor monitor;
    private final WriteQueue queue;
    private final DiskTableFiles tableFiles;
    private final boolean queuesWrites;
    private long dirtyByteCount;
    private boolean checkpointRunning;

    /** Callbacks and background failures go to {@code logicExecutor}. */
    public RocksStateStore(Path directory, Executor logicExecutor) {
        // On one core the write queue only adds CPU time. See journal/write-path.md.
        this(directory, logicExecutor, Runtime.getRuntime().availableProcessors() > 1);
    }

    RocksStateStore(Path directory, Executor logicExecutor, boolean queuesWrites) {
        this.queuesWrites = queuesWrites;
        instance = new RocksInstance(directory);
        RateLimiter rateLimiter = instance.registerResource(BackgroundMonitor.createRateLimiter());
        configureOptions(instance, rateLimiter);
        writeOptions = instance.registerResource(new WriteOptions()).setDisableWAL(true);
        // With these two, flush() switches the memtable and returns without waiting for anything.
        flushOptions = instance.registerResource(new FlushOptions())
                .setWaitForFlush(false)
                .setAllowWriteStall(true);
        DiskSpaceGuard spaceGuard = new DiskSpaceGuard(directory.toFile(), instance.getOptions());
        database = instance.openDatabase();
        reader = new RocksReader(instance, database, null);
        if (Arrays.equals(reader.get(MARKER_KEY), MARKER_DIRTY)) {
            reader.close();
            instance.close();
            throw StorageException.forCorruption(directory + " was flushed between two checkpoints");
        }
        monitor = new BackgroundMonitor(directory, database, rateLimiter, spaceGuard, logicExecutor);
        queue = new WriteQueue(new BatchWriter(instance, database, writeOptions), logicExecutor);
        tableFiles = new DiskTableFiles(directory.resolve("tables"), logicExecutor);
    }

    /** Universal compaction rewrites uniformly hashed keys far less often than leveled compaction does. */
    static void configureOptions(RocksInstance instance, RateLimiter rateLimiter) {
        instance.getOptions()
                .setWriteBufferSize(WRITE_BUFFER_BYTES)
                .setMaxTotalWalSize(MAX_WAL_BYTES)
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio((double) MEMTABLE_FILTER_BYTES / WRITE_BUFFER_BYTES)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setLevel0FileNumCompactionTrigger(SORTED_RUN_TRIGGER)
                .setCompactionOptionsUniversal(instance.registerResource(new CompactionOptionsUniversal())
                        .setSizeRatio(20)
                        .setMinMergeWidth(4))
                .setMaxBackgroundJobs(3)
                .setRateLimiter(rateLimiter)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockSize(8 << 10)
                        .setBlockCache(instance.registerResource(new LRUCache(BLOCK_CACHE_BYTES, 2)))
                        .setFilterPolicy(instance.registerResource(new BloomFilter(10))));
    }

    @Override
    public DiskTableFiles getTableFiles() {
        return tableFiles;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        PendingWrite write = queue.findWrite(checkKey(key));
        return write == null ? reader.get(key) : write.value;
    }

    @Override
    public void scan(byte[] start, byte[] end, Visitor visitor) {
        queue.drainRange(start, end);
        reader.scan(skipMarker(start), end, visitor);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        writeValue(key, value, null);
    }

    @Override
    public void exchange(byte[] key, byte[] value, ExchangeListener listener) {
        writeValue(key, value, listener);
    }

    @Override
    public void finishExchanges() {
        queue.drainAll();
        queue.runListeners();
    }

    @Override
    public void delete(byte[] key) {
        writeValue(key, null, null);
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        if (Arrays.compareUnsigned(skipMarker(start), end) >= 0) {
            return;
        }
        recordWrite(start.length + end.length);
        queue.drainRange(start, end);
        try {
            database.deleteRange(writeOptions, skipMarker(start), end);
        } catch (RocksDBException e) {
            throw instance.createError("write", e);
        }
    }

    @Override
    public StoreSnapshot openSnapshot() {
        queue.drainAll();
        RocksReader snapshot = new RocksReader(instance, database, database.getSnapshot());
        return new StoreSnapshot() {
            @Override
            public byte @Nullable [] get(byte[] key) {
                return snapshot.get(checkKey(key));
            }

            @Override
            public void scan(byte[] start, byte[] end, Visitor visitor) {
                snapshot.scan(skipMarker(start), end, visitor);
            }

            @Override
            public void close() {
                tableFiles.close();
                snapshot.close();
            }
        };
    }

    @Override
    public void checkpoint(Runnable onDurable) {
        if (checkpointRunning) {
            throw new IllegalStateException("the previous checkpoint has not completed");
        }
        checkpointRunning = true;
        queue.drainAll();
        try {
            if (dirtyByteCount > 0) {
                database.put(writeOptions, MARKER_KEY, MARKER_CLEAN);
                database.flush(flushOptions);
                dirtyByteCount = 0;
            }
        } catch (RocksDBException e) {
            throw instance.createError("checkpoint", e);
        }
        monitor.awaitFlush(() -> {
            checkpointRunning = false;
            onDurable.run();
        });
    }

    @Override
    public long getDirtyByteCount() {
        return dirtyByteCount;
    }

    @Override
    public boolean isDiskNearlyFull() {
        return monitor.isDiskNearlyFull();
    }

    @Override
    public boolean isCongested() {
        return dirtyByteCount > MAX_DIRTY_BYTES || monitor.isCongested();
    }

    /** As in a crash, the writes since the last checkpoint are lost. */
    @Override
    public void close() {
        queue.close();
        monitor.close();
        reader.close();
        instance.close();
    }

    /** Flushes as a misconfigured RocksDB would, for the test of the marker. */
    void flushWithoutCheckpoint() throws RocksDBException {
        queue.drainAll();
        try (FlushOptions options = new FlushOptions()) {
            database.flush(options);
        }
    }

    private void writeValue(byte[] key, byte @Nullable [] value, @Nullable ExchangeListener listener) {
        PendingWrite write = new PendingWrite(checkKey(key), value);
        recordWrite(write.getByteCount());
        if (queuesWrites) {
            queue.addWrite(write, listener);
            return;
        }
        if (listener != null) {
            listener.createTask(reader.get(key)).run();
        }
        try {
            if (value == null) {
                database.delete(writeOptions, key);
            } else {
                database.put(writeOptions, key, value);
            }
        } catch (RocksDBException e) {
            throw instance.createError("write", e);
        }
    }

    private void recordWrite(int byteCount) {
        if (dirtyByteCount == 0) {
            try {
                database.put(writeOptions, MARKER_KEY, MARKER_DIRTY);
            } catch (RocksDBException e) {
                throw instance.createError("write", e);
            }
        }
        dirtyByteCount += byteCount + ENTRY_OVERHEAD_BYTES;
        monitor.recordWrite(byteCount + ENTRY_OVERHEAD_BYTES);
    }

    private static byte[] checkKey(byte[] key) {
        if (key.length == 0) {
            throw new IllegalArgumentException("the empty key is reserved");
        }
        return key;
    }

    private static byte[] skipMarker(byte[] start) {
        return start.length == 0 ? FIRST_USER_KEY : start;
    }
}
