package io.shardfence.protocol.env;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Time and deferred work for logic that runs on one thread. Every task runs on that thread. */
public interface Scheduler {
    /** Returns a monotonic time with an arbitrary origin. Any thread may call it. */
    long getNowUs();

    default long getNowMs() {
        return getNowUs() / 1000;
    }

    /** Returns the wall clock, which may be skewed and may step in either direction. */
    long getWallTimeUs();

    /** Runs {@code task} once, after at least {@code delayMs}. If a deferred task calls this, input is polled first. */
    Cancellable schedule(long delayMs, Runnable task);

    /** Runs {@code task} after the input that is ready now has been handled, so that it can batch the results. */
    void defer(Runnable task);

    /**
     * Runs {@code computation} on another thread, and then {@code callback} as a task. The computation must be deterministic, and
     * share no mutable state with the logic.
     */
    <T> void computeInBackground(Supplier<T> computation, Consumer<T> callback);

    /** Runs {@code task} for ever, with {@code intervalMs} between runs. */
    default void repeat(long intervalMs, Runnable task) {
        schedule(intervalMs, () -> {
            repeat(intervalMs, task);
            task.run();
        });
    }

    /** A scheduled task. */
    interface Cancellable {
        void cancel();
    }
}
