package io.shardfence.storage.rocks.write;

import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.view.DeletedRanges;
import io.shardfence.storage.rocks.view.SnapshotViews;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;

/** Switches memtables and reports durable flushes, one flush at a time. Only the writer thread uses it. */
public final class Flusher {
    private static final long POLL_INTERVAL_MS = 2;
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final StateDatabase database;
    private final StoreThreads threads;
    private final DeletedRanges deletedRanges;
    private final SnapshotViews views;
    private final FlushOptions options;
    private List<Runnable> waitingCallbacks = new ArrayList<>();
    private List<Runnable> runningCallbacks = List.of();
    private long runningSequence;
    private long durableSequence;
    private long startTimeNs;
    private boolean pollScheduled;

    public Flusher(StateDatabase database, StoreThreads threads, DeletedRanges deletedRanges, SnapshotViews views) {
        this.views = views;
        this.deletedRanges = deletedRanges;
        this.database = database;
        this.threads = threads;
        // With these two, flush() switches the memtable and returns without waiting for anything.
        options = database.instance
                .registerResource(new FlushOptions())
                .setWaitForFlush(false)
                .setAllowWriteStall(true);
    }

    /** Runs {@code onDurable} on the writer thread, once all that the database has now is durable. */
    public void request(Runnable onDurable) throws RocksDBException {
        waitingCallbacks.add(onDurable);
        poll();
    }

    public void flushAndWait() throws RocksDBException {
        AtomicBoolean durable = new AtomicBoolean();
        request(() -> durable.set(true));
        while (!durable.get()) {
            waitBriefly();
        }
    }

    /** Starts a flush if the memtable is full, and waits while a second one is full too. */
    void awaitMemtableSpace() throws RocksDBException {
        while (database.rocks.getLongProperty("rocksdb.cur-size-active-mem-table")
                >= database.sizes.getMemtableBytes()) {
            if (waitingCallbacks.isEmpty()) {
                request(() -> {});
            } else {
                waitBriefly();
            }
        }
    }

    /** Keeps flushes going while the writer thread waits for something else. */
    void waitBriefly() throws RocksDBException {
        threads.sleep(POLL_INTERVAL_MS);
        poll();
    }

    /** Returns the RocksDB sequence number up to which writes are known to be durable. */
    public long getDurableSequence() {
        return durableSequence;
    }

    /** RocksDB drops an immutable memtable only after its table file and the manifest are synced. */
    public void poll() throws RocksDBException {
        boolean flushing = database.rocks.getLongProperty("rocksdb.num-immutable-mem-table") > 0;
        if (!flushing) {
            if (!runningCallbacks.isEmpty()) {
                // They let the log discard the flushed entries.
                database.manifestMarker.saveSyncedEnd();
            }
            durableSequence = runningSequence;
            views.recordFlushEnd();
            runningCallbacks.forEach(Runnable::run);
            runningCallbacks = List.of();
            long sequence = database.rocks.getLatestSequenceNumber();
            if (!waitingCallbacks.isEmpty() && startFlush()) {
                runningSequence = sequence;
                views.recordFlushStart();
                runningCallbacks = waitingCallbacks;
                waitingCallbacks = new ArrayList<>();
            }
        } else if (System.nanoTime() - startTimeNs > RETRY_INTERVAL_NS
                && database.rocks.getLongProperty("rocksdb.num-running-flushes") == 0) {
            // RocksDB does not repeat a flush that failed. The writer and the reclaimer may both be waiting for it.
            unlinkDeletedFiles();
            startFlush();
        }
        if (!pollScheduled && (flushing || !runningCallbacks.isEmpty() || !waitingCallbacks.isEmpty())) {
            pollScheduled = true;
            threads.writer.schedule(POLL_INTERVAL_MS, () -> {
                pollScheduled = false;
                poll();
            });
        }
    }

    private void unlinkDeletedFiles() throws RocksDBException {
        try {
            deletedRanges.unlinkFiles(durableSequence);
        } catch (RocksDBException e) {
            if (!StateDatabase.isDiskFull(e.getStatus())) {
                throw e;
            }
        }
    }

    /** Returns false while a full disk has stopped the database, which resumes by itself. */
    private boolean startFlush() throws RocksDBException {
        startTimeNs = System.nanoTime();
        try {
            database.rocks.flush(options);
            return true;
        } catch (RocksDBException e) {
            if (!StateDatabase.isDiskFull(e.getStatus())) {
                throw e;
            }
            return false;
        }
    }
}
