package io.shardfence.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread that makes all waiting batches durable with one fsync and then runs their callbacks, in order, on the logic
 * thread. Raft's flow control bounds the queue. After a failure nothing is retried or acknowledged, because a second
 * fsync can succeed although the kernel has dropped the dirty pages; the exception is thrown on the logic thread.
 */
public final class GroupCommitter<B> implements AutoCloseable {
    private final BlockingQueue<Submission<B>> queue = new LinkedBlockingQueue<>();
    private final Consumer<List<B>> committer;
    private final Executor logicExecutor;
    private final Thread thread = new Thread(this::runThread, "shardfence-log");
    private volatile LongConsumer commitListener = durationUs -> {};
    private volatile boolean closed;

    /** {@code committer} writes and syncs a non-empty list of batches, or throws. */
    public GroupCommitter(Consumer<List<B>> committer, Executor logicExecutor) {
        this.committer = committer;
        this.logicExecutor = logicExecutor;
        thread.setDaemon(true);
        thread.start();
    }

    public void setCommitListener(LongConsumer listener) {
        commitListener = listener;
    }

    /** With a null {@code batch}, the callback only waits for the earlier batches. */
    public void submit(@Nullable B batch, @Nullable Runnable onDurable) {
        queue.add(new Submission<>(batch, onDurable));
    }

    @Override
    public void close() {
        closed = true;
        submit(null, null);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runThread() {
        try {
            while (!closed) {
                List<Submission<B>> submissions = new ArrayList<>();
                submissions.add(queue.take());
                queue.drainTo(submissions);
                commitSubmissions(submissions);
            }
        } catch (Throwable failure) {
            logicExecutor.execute(() -> {
                throw StorageException.forFailure("the log writer failed", failure);
            });
        }
    }

    private void commitSubmissions(List<Submission<B>> submissions) {
        List<B> batches = new ArrayList<>();
        List<Runnable> callbacks = new ArrayList<>();
        for (Submission<B> submission : submissions) {
            if (submission.batch() != null) {
                batches.add(submission.batch());
            }
            if (submission.onDurable() != null) {
                callbacks.add(submission.onDurable());
            }
        }
        if (!batches.isEmpty()) {
            long startNs = System.nanoTime();
            committer.accept(batches);
            commitListener.accept((System.nanoTime() - startNs) / 1000);
        }
        if (!callbacks.isEmpty() && !closed) {
            logicExecutor.execute(() -> callbacks.forEach(Runnable::run));
        }
    }

    private record Submission<B>(
            @Nullable B batch, @Nullable Runnable onDurable) {}
}
