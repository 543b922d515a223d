package io.shardfence.transport;

import io.netty.channel.EventLoop;
import io.shardfence.protocol.env.Scheduler;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Divides an event loop's time into turns: the input that is ready, then the deferred tasks, then one flush. */
final class EventLoopScheduler implements Scheduler {
    /** Deferred tasks that keep deferring more yield to network input after this long. */
    private static final long MAX_TURN_NS = 2_000_000;

    private final EventLoop eventLoop;
    private final Consumer<Throwable> onFailure;
    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> flushTasks = new ArrayDeque<>();
    private final Runnable turn = this::finishTurn;
    private final long originNs = System.nanoTime();
    private boolean turnRequested;
    private volatile boolean stopped;

    EventLoopScheduler(EventLoop eventLoop, Consumer<Throwable> onFailure) {
        this.eventLoop = eventLoop;
        this.onFailure = onFailure;
    }

    @Override
    public long getNowUs() {
        return (System.nanoTime() - originNs) / 1_000;
    }

    @Override
    public long getWallTimeUs() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable task) {
        Future<?> future = eventLoop.schedule(() -> runLogic(task), delayMs, TimeUnit.MILLISECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public void defer(Runnable task) {
        enqueue(deferredTasks, task);
    }

    @Override
    public <T> void computeInBackground(Supplier<T> computation, Consumer<T> callback) {
        CompletableFuture<T> result = CompletableFuture.supplyAsync(computation);
        var unused =
                result.whenCompleteAsync((value, failure) -> runLogic(() -> callback.accept(result.join())), eventLoop);
    }

    /** Runs {@code task} after this turn's deferred tasks. */
    void deferFlush(Runnable task) {
        enqueue(flushTasks, task);
    }

    void runLogic(Runnable task) {
        if (stopped) {
            return;
        }
        try {
            task.run();
        } catch (Throwable failure) {
            stop();
            onFailure.accept(failure);
        }
    }

    void stop() {
        stopped = true;
    }

    private void enqueue(ArrayDeque<Runnable> queue, Runnable task) {
        if (!eventLoop.inEventLoop()) {
            throw new IllegalStateException("logic must run on the event loop, but runs on thread "
                    + Thread.currentThread().getName());
        }
        queue.add(task);
        if (!turnRequested && !stopped) {
            turnRequested = true;
            // An executed task would precede the clients' input and the timers of this poll, which would then need a
            // second flush.
            schedule(0, turn);
        }
    }

    private void finishTurn() {
        long startNs = System.nanoTime();
        do {
            runQueuedTasks(deferredTasks);
        } while (!deferredTasks.isEmpty() && System.nanoTime() - startNs < MAX_TURN_NS);
        runQueuedTasks(flushTasks);
        turnRequested = !deferredTasks.isEmpty() || !flushTasks.isEmpty();
        if (turnRequested) {
            // Unlike an executed task, a scheduled one runs only after the next poll for input.
            schedule(0, turn);
        }
    }

    private void runQueuedTasks(ArrayDeque<Runnable> queue) {
        for (int count = queue.size(); count > 0; count--) {
            runLogic(queue.remove());
        }
    }
}
