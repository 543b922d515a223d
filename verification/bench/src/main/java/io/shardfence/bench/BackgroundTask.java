package io.shardfence.bench;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A thread whose exception is thrown to the thread that waits for it. */
final class BackgroundTask implements AutoCloseable {
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Thread thread;

    private BackgroundTask(String name, Runnable body) {
        thread = new Thread(
                () -> {
                    try {
                        body.run();
                        completion.complete(null);
                    } catch (RuntimeException | Error e) {
                        completion.completeExceptionally(e);
                    }
                },
                name);
        thread.setDaemon(true);
    }

    static BackgroundTask start(String name, Runnable body) {
        BackgroundTask task = new BackgroundTask(name, body);
        task.thread.start();
        return task;
    }

    /** Returns whether the task has finished, or throws its exception. */
    boolean checkDone() {
        if (!completion.isDone()) {
            return false;
        }
        join();
        return true;
    }

    void join() {
        try {
            completion.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof BenchException cause ? cause : e;
        }
    }

    /** Interrupts the task, without waiting for it. */
    @Override
    public void close() {
        thread.interrupt();
    }
}
