package io.shardfence.api.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs a blocking task for each input on a few threads. */
public final class ParallelTasks {
    /** Each holds a few megabytes of buffers. More than the cores, because the tasks wait for replies and fsyncs. */
    public static final int THREAD_COUNT = 16;

    private static final long CANCEL_TIMEOUT_SECONDS = 30;

    private ParallelTasks() {}

    public interface Task<I, R> {
        R runTask(I input) throws IOException, InterruptedException;
    }

    /** Returns the results in the order of {@code inputs}. The first failure interrupts the other tasks and is rethrown. */
    public static <I, R> List<R> runTasks(List<I> inputs, Task<I, R> task) throws IOException, InterruptedException {
        return runTasks(inputs, THREAD_COUNT, task);
    }

    public static <I, R> List<R> runTasks(List<I> inputs, int threadCount, Task<I, R> task)
            throws IOException, InterruptedException {
        // Unlike those of the default factory, the threads inherit the low priority of a server's background work.
        ExecutorService executor = Executors.newFixedThreadPool(threadCount, Thread::new);
        try {
            CompletionService<R> completions = new ExecutorCompletionService<>(executor);
            List<Future<R>> futures = inputs.stream()
                    .map(input -> completions.submit(() -> task.runTask(input)))
                    .toList();
            for (int completedCount = 0; completedCount < futures.size(); completedCount++) {
                awaitTask(completions.take());
            }
            List<R> results = new ArrayList<>();
            for (Future<R> future : futures) {
                results.add(awaitTask(future));
            }
            return results;
        } finally {
            executor.shutdownNow();
            executor.awaitTermination(CANCEL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** Returns the task's result, or rethrows its failure. */
    public static <R> R awaitTask(Future<R> task) throws IOException, InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }
}
