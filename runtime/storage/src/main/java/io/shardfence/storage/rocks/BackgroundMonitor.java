package io.shardfence.storage.rocks;

import io.shardfence.storage.StorageException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Watches the state database from its own thread, because RocksDB's properties take the database mutex. It reports
 * finished flushes and congestion, and paces background writes so that they do not saturate the disk in bursts.
 */
final class BackgroundMonitor implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MS = 250;
    private static final long FLUSH_POLL_INTERVAL_MS = 2;
    private static final long MIN_BYTES_PER_SECOND = 24 << 20;
    private static final long UNLIMITED_BYTES_PER_SECOND = 4L << 30;
    private static final long REFILL_PERIOD_US = 10_000;

    /** Background writes may run this many times faster than the foreground, which covers write amplification. */
    private static final int RATE_MULTIPLIER = 4;

    private static final int UNPACED_LEVEL0_FILE_COUNT = 16;
    private static final int CONGESTED_LEVEL0_FILE_COUNT = 40;

    private final Path directory;
    private final DiskSpaceGuard spaceGuard;
    private final RocksDB database;
    private final RateLimiter rateLimiter;
    private final Executor logicExecutor;
    private final ScheduledExecutorService executor;
    private final AtomicLong writtenByteCount = new AtomicLong();
    private double writeBytesPerSecond;
    private volatile boolean diskNearlyFull;
    private volatile boolean congested;

    BackgroundMonitor(
            Path directory,
            RocksDB database,
            RateLimiter rateLimiter,
            DiskSpaceGuard spaceGuard,
            Executor logicExecutor) {
        this.directory = directory;
        this.spaceGuard = spaceGuard;
        this.database = database;
        this.rateLimiter = rateLimiter;
        this.logicExecutor = logicExecutor;
        this.executor = new ScheduledThreadPoolExecutor(
                1, BackgroundMonitor::createThread, new ThreadPoolExecutor.DiscardPolicy());
        schedule(0, this::takeSample);
    }

    static RateLimiter createRateLimiter() {
        return new RateLimiter(MIN_BYTES_PER_SECOND, REFILL_PERIOD_US);
    }

    void recordWrite(int byteCount) {
        writtenByteCount.addAndGet(byteCount);
    }

    boolean isDiskNearlyFull() {
        return diskNearlyFull;
    }

    boolean isCongested() {
        return congested;
    }

    /** RocksDB drops an immutable memtable only after its table file and the manifest are synced. */
    void awaitFlush(Runnable onDurable) {
        schedule(FLUSH_POLL_INTERVAL_MS, () -> {
            if (database.getLongProperty("rocksdb.num-immutable-mem-table") == 0) {
                logicExecutor.execute(onDurable);
            } else {
                awaitFlush(onDurable);
            }
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
        try {
            executor.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void takeSample() throws RocksDBException {
        checkBackgroundErrors();
        double sampleBytesPerSecond = writtenByteCount.getAndSet(0) * 1000.0 / SAMPLE_INTERVAL_MS;
        writeBytesPerSecond = Math.max(sampleBytesPerSecond, 0.9 * writeBytesPerSecond);
        int level0FileCount = Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"));
        rateLimiter.setBytesPerSecond(
                level0FileCount >= UNPACED_LEVEL0_FILE_COUNT
                        ? UNLIMITED_BYTES_PER_SECOND
                        : MIN_BYTES_PER_SECOND + (long) (RATE_MULTIPLIER * writeBytesPerSecond));
        spaceGuard.checkFreeSpace(database);
        diskNearlyFull = spaceGuard.isNearlyFull();
        congested = diskNearlyFull || level0FileCount >= CONGESTED_LEVEL0_FILE_COUNT;
        schedule(SAMPLE_INTERVAL_MS, this::takeSample);
    }

    /** Polled, because RocksJava's error listener throws on the reason that a flush without a log reports. */
    private void checkBackgroundErrors() throws RocksDBException {
        if (database.getLongProperty("rocksdb.background-errors") > 0) {
            // After most errors an empty write fails too, and names the cause.
            try (WriteOptions options = new WriteOptions().setDisableWAL(true);
                    WriteBatch emptyBatch = new WriteBatch()) {
                database.write(options, emptyBatch);
            }
            throw new RocksDBException("the file LOG there has the cause");
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failure.
    private void schedule(long delayMs, Task task) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RocksDBException | RuntimeException e) {
                logicExecutor.execute(() -> {
                    throw new StorageException("a flush or compaction failed in " + directory, e);
                });
            }
        };
        executor.schedule(guardedTask, delayMs, TimeUnit.MILLISECONDS);
    }

    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(task, "shardfence-state");
        thread.setDaemon(true);
        return thread;
    }

    private interface Task {
        void run() throws RocksDBException;
    }
}
