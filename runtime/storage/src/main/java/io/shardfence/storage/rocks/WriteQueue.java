package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyValueStore.ExchangeListener;
import io.shardfence.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the state store's writes off the logic thread, which calls every method here. A write stays in the queue and its
 * index until the database has it, so a read that misses the index may go to the database. See journal/write-path.md.
 */
final class WriteQueue implements AutoCloseable {
    /** Above this the logic thread writes a batch itself, which bounds the memory and the duration of a drain. */
    private static final long MAX_QUEUED_COST = 4 << 20;

    private static final long MAX_BATCH_COST = 1 << 20;
    /** The writer polls while writes keep arriving, so that the logic thread needs no system call to wake it. */
    private static final long POLL_INTERVAL_NS = 1_000_000;

    private final Consumer<List<PendingWrite>> batchWriter;
    private final Executor logicExecutor;
    private final Queue<PendingWrite> writes = new ConcurrentLinkedQueue<>();
    private final Map<PendingWrite, PendingWrite> latestWrites = new ConcurrentHashMap<>();
    private final Queue<List<Runnable>> listenerTasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedCost = new AtomicLong();
    /** Fair, so that the logic thread waits for at most one batch. */
    private final Lock batchLock = new ReentrantLock(true);

    private final Thread thread = new Thread(this::runThread, "shardfence-rows");
    private volatile boolean idle;
    private volatile boolean closed;

    /** {@code batchWriter} creates the listeners' tasks and then writes the batch, or throws. */
    WriteQueue(Consumer<List<PendingWrite>> batchWriter, Executor logicExecutor) {
        this.batchWriter = batchWriter;
        this.logicExecutor = logicExecutor;
        thread.setDaemon(true);
        thread.start();
    }

    void addWrite(PendingWrite write, @Nullable ExchangeListener listener) {
        PendingWrite previous = latestWrites.put(write, write);
        if (previous == null) {
            write.listener = listener;
        } else {
            previous.superseded = true;
        }
        long cost = queuedCost.addAndGet(write.getCost());
        writes.add(write);
        if (cost > MAX_QUEUED_COST) {
            writeBatchIfAbove(MAX_QUEUED_COST);
        }
        if (idle) {
            idle = false;
            LockSupport.unpark(thread);
        }
        if (previous != null && listener != null) {
            listener.createTask(previous.value).run();
        }
    }

    /** Returns the latest write of {@code key}, or null if the database has them all. */
    @Nullable
    PendingWrite findWrite(byte[] key) {
        return latestWrites.get(new PendingWrite(key, null));
    }

    /** Returns when the database has every write from {@code start} (inclusive) to {@code end} (exclusive). */
    void drainRange(byte[] start, byte[] end) {
        for (PendingWrite write : writes) {
            if (Arrays.compareUnsigned(start, write.key) <= 0 && Arrays.compareUnsigned(write.key, end) < 0) {
                drainAll();
                return;
            }
        }
    }

    void drainAll() {
        while (queuedCost.get() > 0) {
            writeBatchIfAbove(0);
        }
    }

    /** Runs the listener tasks of the writes that the database has. */
    void runListeners() {
        for (List<Runnable> tasks = listenerTasks.poll(); tasks != null; tasks = listenerTasks.poll()) {
            tasks.forEach(Runnable::run);
        }
    }

    /** Discards the queued writes. */
    @Override
    public void close() {
        // Waits for a running batch, because native code would crash on a closed database.
        batchLock.lock();
        try {
            closed = true;
        } finally {
            batchLock.unlock();
        }
        LockSupport.unpark(thread);
    }

    private void runThread() {
        try {
            while (!closed) {
                if (queuedCost.get() < MAX_BATCH_COST / 4) {
                    LockSupport.parkNanos(POLL_INTERVAL_NS);
                }
                if (writes.isEmpty()) {
                    awaitWrite();
                } else {
                    writeBatchIfAbove(0);
                }
            }
        } catch (Throwable failure) {
            if (!closed) {
                logicExecutor.execute(() -> {
                    throw StorageException.forFailure("the state store's writer failed", failure);
                });
            }
        }
    }

    private void awaitWrite() {
        idle = true;
        if (writes.isEmpty() && !closed) {
            LockSupport.park();
        }
        idle = false;
    }

    /** A batch that fails stays queued, so no checkpoint can omit it. */
    private void writeBatchIfAbove(long allowedCost) {
        batchLock.lock();
        try {
            if (closed) {
                throw new IllegalStateException("the store is closed");
            } else if (queuedCost.get() > allowedCost) {
                writeBatch();
            }
        } finally {
            batchLock.unlock();
        }
    }

    private void writeBatch() {
        List<PendingWrite> batch = new ArrayList<>();
        long cost = 0;
        for (var iterator = writes.iterator(); cost < MAX_BATCH_COST && iterator.hasNext(); ) {
            PendingWrite write = iterator.next();
            batch.add(write);
            cost += write.getCost();
        }
        batchWriter.accept(batch);
        List<Runnable> tasks = new ArrayList<>();
        for (PendingWrite write : batch) {
            removeFromIndex(write);
            writes.remove();
            if (write.listenerTask != null) {
                tasks.add(write.listenerTask);
            }
        }
        if (!tasks.isEmpty()) {
            listenerTasks.add(tasks);
            logicExecutor.execute(this::runListeners);
        }
        // Last, because drainAll takes a cost of 0 to mean that all of the above has happened.
        queuedCost.addAndGet(-cost);
    }

    @SuppressWarnings("ReferenceEquality") // A later write of the same key is equal, and must stay.
    private void removeFromIndex(PendingWrite write) {
        latestWrites.computeIfPresent(write, (key, latest) -> latest == write ? null : latest);
    }
}
