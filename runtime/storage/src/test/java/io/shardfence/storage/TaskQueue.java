package io.shardfence.storage;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Makes the calling thread a store's logic thread. */
public final class TaskQueue implements Executor {
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    /** Runs the next task, and returns false if none arrived within {@code timeoutNs}. */
    public boolean runNextTask(long timeoutNs) {
        try {
            Runnable task = tasks.poll(timeoutNs, TimeUnit.NANOSECONDS);
            if (task != null) {
                task.run();
            }
            return task != null;
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    public void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (!runNextTask(TimeUnit.MINUTES.toNanos(1))) {
                throw new AssertionError("no callback arrived within the timeout");
            }
        }
    }

    /** Starts an operation such as {@code store::sync} and waits for its callback. */
    public void waitForCallback(Consumer<Runnable> operation) {
        AtomicBoolean called = new AtomicBoolean();
        operation.accept(() -> called.set(true));
        waitUntil(called::get);
    }
}
