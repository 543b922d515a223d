package io.shardfence.peers;

import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Rewrites rows at a fixed rate. Each write is retried until it succeeds, and timed from its scheduled send. */
final class WriteLoad implements AutoCloseable {
    static final int THREAD_COUNT = 64;

    private static final int MAX_PENDING_WRITES = 100_000;
    private static final double ZIPF_EXPONENT = 0.99;
    private static final int SIGNIFICANT_DIGITS = 3;

    private final Store store;
    private final WriteHistory history;
    private final int writeRate;
    private final DiscreteSampler ranks;
    private final ExecutorService writers = Executors.newFixedThreadPool(THREAD_COUNT);
    private final AtomicInteger lastVersion = new AtomicInteger();

    record Result<T>(T value, Histogram latenciesUs) {}

    WriteLoad(Store store, WriteHistory history, int rowCount, int writeRate) {
        this.store = store;
        this.history = history;
        this.writeRate = writeRate;
        ranks = RejectionInversionZipfSampler.of(new SplittableRandom()::nextLong, rowCount, ZIPF_EXPONENT);
    }

    /** Writes for as long as {@code action} runs, and waits for those writes. */
    <T> Result<T> runBeside(Callable<T> action) throws Exception {
        Histogram latenciesUs = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
        AtomicBoolean isFinished = new AtomicBoolean();
        CompletableFuture<Void> schedule = CompletableFuture.runAsync(
                () -> scheduleWrites(isFinished, latenciesUs), task -> new Thread(task).start());
        T value;
        try {
            value = action.call();
        } finally {
            isFinished.set(true);
        }
        schedule.join();
        return new Result<>(value, latenciesUs);
    }

    @Override
    public void close() {
        writers.shutdownNow();
    }

    private void scheduleWrites(AtomicBoolean isFinished, Histogram latenciesUs) {
        Semaphore permits = new Semaphore(MAX_PENDING_WRITES);
        AtomicReference<RuntimeException> failure = new AtomicReference<>();
        long startNs = System.nanoTime();
        for (long count = 0; writeRate > 0 && !isFinished.get(); count++) {
            long scheduledNs = startNs + count * 1_000_000_000 / writeRate;
            while (System.nanoTime() < scheduledNs) {
                LockSupport.parkNanos(scheduledNs - System.nanoTime());
            }
            int row = ranks.sample() - 1;
            permits.acquireUninterruptibly();
            writers.execute(() -> {
                try {
                    writeRow(row);
                    latenciesUs.recordValue((System.nanoTime() - scheduledNs) / 1_000);
                } catch (RuntimeException e) {
                    failure.set(e);
                } finally {
                    permits.release();
                }
            });
        }
        permits.acquireUninterruptibly(MAX_PENDING_WRITES);
        if (failure.get() != null) {
            throw failure.get();
        }
    }

    private void writeRow(int row) {
        int version = lastVersion.incrementAndGet();
        long sendNs = System.nanoTime();
        Polling.retryAction("a write of row " + row, () -> store.writeRow(row, history.rows.encodeValue(row, version)));
        history.recordWrite(row, version, sendNs, System.nanoTime());
    }
}
