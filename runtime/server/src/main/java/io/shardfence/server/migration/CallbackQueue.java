package io.shardfence.server.migration;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** Runs the stores' callbacks on the migrating thread, which has one operation pending at a time. */
final class CallbackQueue implements Executor {
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    /** Starts {@code operation}, and returns when it has called back. Throws a store's background failure. */
    void waitForCallback(Consumer<Runnable> operation) {
        boolean[] done = {false};
        operation.accept(() -> done[0] = true);
        try {
            while (!done[0]) {
                tasks.take().run();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the migration was interrupted", e);
        }
    }
}
