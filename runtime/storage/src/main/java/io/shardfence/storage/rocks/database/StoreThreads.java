package io.shardfence.storage.rocks.database;

import io.shardfence.storage.StorageException;
import io.shardfence.storage.table.ThreadCounters;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The background threads of a state store. A task that fails stops the logic, and no later task runs. */
public final class StoreThreads {
    /** Enough reads in flight to keep a solid-state disk busy. */
    public static final int READER_THREAD_COUNT = 16;

    private static final int PAGE_THREAD_COUNT = 2;
    private static final int EXPORT_THREAD_COUNT =
            Math.max(2, Math.min(6, Runtime.getRuntime().availableProcessors() / 2));
    private static final long IDLE_TIMEOUT_S = 30;
    private static final long FAILURE_POLL_INTERVAL_MS = 100;

    /** Runs tasks in order, and is the only thread that writes to the database. */
    public final Pool writer = new Pool("write", 1);

    public final Pool readers = new Pool("read", READER_THREAD_COUNT);
    final Pool pageReaders = new Pool("page", PAGE_THREAD_COUNT);
    public final PageReads pageReads = new PageReads(this);
    public final Pool bulkReaders = new Pool("bulk", EXPORT_THREAD_COUNT, Thread.MIN_PRIORITY);
    public final Pool exporters = new Pool("export", EXPORT_THREAD_COUNT, Thread.MIN_PRIORITY);
    public final Pool reclaimer = new Pool("reclaim", 1);
    public final Pool compactor = new Pool("compact", 1);
    public final Pool renewer = new Pool("renew", 1);
    public final Pool linker = new Pool("link", 1);
    public final Pool checkpointer = new Pool("checkpoint", 1);
    public final Pool monitor = new Pool("monitor", 1);

    private final RocksInstance instance;
    private final Executor logicExecutor;
    private volatile @Nullable StorageException failure;
    private volatile boolean closed;

    public StoreThreads(RocksInstance instance, Executor logicExecutor) {
        this.instance = instance;
        this.logicExecutor = logicExecutor;
    }

    @SuppressWarnings("ThreadPriorityCheck")
    static void lowerPriority() {
        Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
    }

    public void runOnLogicThread(Runnable task) {
        logicExecutor.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }

    void reportFailure(Throwable cause) {
        StorageException error = cause instanceof RocksDBException e
                ? instance.createError("access", e)
                : StorageException.forFailure("the state store failed", cause);
        if (failure == null && !closed) {
            failure = error;
            runOnLogicThread(() -> {
                throw error;
            });
        }
    }

    /** Throws instead of waiting for ever for a task that will not run. */
    public <T> T awaitResult(Future<T> future) {
        while (true) {
            try {
                return future.get(FAILURE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                checkRunning();
            } catch (ExecutionException | InterruptedException e) {
                throw new IllegalStateException("the wait for a task of the state store ended", e);
            }
        }
    }

    /** Runs {@code call} on the writer thread and waits for it. A RocksDB error is thrown here, and stops nothing. */
    public <T> T callOnWriter(Call<T> call) throws RocksDBException, IOException {
        CompletableFuture<Call<T>> outcome = new CompletableFuture<>();
        writer.submit(() -> {
            try {
                T result = call.run();
                outcome.complete(() -> result);
            } catch (RocksDBException e) {
                outcome.complete(() -> {
                    throw e;
                });
            }
        });
        return awaitResult(outcome).run();
    }

    public void sleep(long durationMs) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(durationMs));
        checkRunning();
    }

    public void checkRunning() {
        StorageException error = failure;
        if (closed) {
            throw new IllegalStateException("the state store is closed");
        } else if (error != null) {
            throw error;
        }
    }

    /** Discards the queued tasks, runs {@code cancellation}, and waits for the running tasks. */
    public void close(Runnable cancellation) {
        closed = true;
        List<Pool> pools = List.of(
                writer,
                readers,
                pageReaders,
                bulkReaders,
                exporters,
                reclaimer,
                compactor,
                renewer,
                linker,
                checkpointer,
                monitor);
        pools.forEach(pool -> pool.executor.shutdownNow());
        cancellation.run();
        try {
            for (Pool pool : pools) {
                // Native code would crash on a closed database, so there is no timeout.
                pool.executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted while closing the state store", e);
        }
    }

    public interface Task {
        void run() throws RocksDBException, IOException;
    }

    public interface Call<T> {
        T run() throws RocksDBException, IOException;
    }

    public final class Pool {
        private final ThreadPoolExecutor executor;

        private Pool(String name, int threadCount) {
            this(name, threadCount, Thread.NORM_PRIORITY);
        }

        @SuppressWarnings("ThreadPriorityCheck") // node-jvm.options maps the priority to a nice value.
        private Pool(String name, int threadCount, int priority) {
            ThreadFactory factory = task -> {
                Thread thread = new Thread(ThreadCounters.wrapThreadBody(task), "state-" + name);
                thread.setDaemon(true);
                thread.setPriority(priority);
                return thread;
            };
            executor = new ThreadPoolExecutor(
                    threadCount,
                    threadCount,
                    IDLE_TIMEOUT_S,
                    TimeUnit.SECONDS,
                    new LinkedBlockingQueue<>(),
                    factory,
                    new ThreadPoolExecutor.DiscardPolicy());
            executor.allowCoreThreadTimeOut(true);
        }

        public void submit(Task task) {
            executor.execute(() -> {
                try {
                    if (failure == null && !closed) {
                        task.run();
                    }
                } catch (Throwable e) {
                    reportFailure(e);
                }
            });
        }

        public void schedule(long delayMs, Task task) {
            CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> submit(task));
        }

        /** Runs {@code task} after {@code intervalMs}, and again that long after each run. */
        public void repeat(long intervalMs, Task task) {
            schedule(intervalMs, () -> {
                task.run();
                repeat(intervalMs, task);
            });
        }

        /** Like {@link #repeat}, at the lowest priority. */
        public void repeatInBackground(long intervalMs, Task task) {
            repeat(intervalMs, () -> {
                lowerPriority();
                task.run();
            });
        }
    }
}
