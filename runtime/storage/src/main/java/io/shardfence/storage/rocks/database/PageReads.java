package io.shardfence.storage.rocks.database;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.RocksDBException;

/**
 * Runs the page reads of one turn of the logic thread in one task, and returns their results in one turn. The moves of a
 * burst then keep sharing their messages, log syncs and directives. See journal/decisions/small-moves.md.
 */
public final class PageReads {
    /** The reads that remain after this time get a task each, so that large pages use all threads and delay no result. */
    private static final long MAX_BATCH_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(3);

    private final StoreThreads threads;
    private final AtomicInteger waitingCount = new AtomicInteger();
    private List<Read> newReads = new ArrayList<>();

    public interface Read {
        /** Runs on a page thread, and returns the task that passes the result to the logic. */
        Runnable readPage() throws RocksDBException, IOException;
    }

    PageReads(StoreThreads threads) {
        this.threads = threads;
    }

    /** Only the logic thread calls it. */
    public void submitRead(Read read) {
        waitingCount.incrementAndGet();
        newReads.add(read);
        if (newReads.size() == 1) {
            threads.runOnLogicThread(() -> {
                List<Read> reads = newReads;
                newReads = new ArrayList<>();
                threads.pageReaders.submit(() -> runReads(reads));
            });
        }
    }

    /** Returns whether a read has not started yet. Any thread may call it. */
    public boolean hasWaitingRead() {
        return waitingCount.get() > 0;
    }

    private void runReads(List<Read> reads) throws RocksDBException, IOException {
        List<Runnable> results = new ArrayList<>(reads.size());
        // The first read is not timed, because it also waits for the writer to take the snapshots.
        results.add(runRead(reads.get(0)));
        long startNs = System.nanoTime();
        while (results.size() < reads.size() && System.nanoTime() - startNs < MAX_BATCH_DURATION_NS) {
            results.add(runRead(reads.get(results.size())));
        }
        threads.runOnLogicThread(() -> results.forEach(Runnable::run));
        reads.subList(results.size(), reads.size())
                .forEach(read -> threads.pageReaders.submit(() -> runReads(List.of(read))));
    }

    private Runnable runRead(Read read) throws RocksDBException, IOException {
        waitingCount.decrementAndGet();
        return read.readPage();
    }
}
