package io.shardfence.transport;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the turns of client connections round-robin, after the input that is ready has been read, and for a limited time
 * between two polls. Messages from nodes and timers never queue here, so they go first.
 *
 * <p>While turns wait, a slice lasts as long as the loop's other work since the previous one. With a fixed slice, a busy
 * loop would take seconds for one round, and its clients would time out.
 */
public final class TurnQueue {
    private static final long MIN_SLICE_NS = 2_000_000;
    private static final long MAX_SLICE_NS = 25_000_000;

    private final EventExecutor executor;
    /** Holds each turn at most once. */
    private final ArrayDeque<Turn> turns = new ArrayDeque<>();

    private final Runnable sliceTask = this::runSlice;
    private boolean sliceRequested;
    /** When the previous slice ended, if it left turns waiting. */
    private @Nullable Long interruptionNs;

    public TurnQueue(EventExecutor executor) {
        this.executor = executor;
    }

    /** Returns a function that requests one run of {@code task}, which must do a bounded amount of work. */
    public Runnable createTrigger(Runnable task) {
        return new Turn(task)::request;
    }

    private void runSlice() {
        long startNs = executor.ticker().nanoTime();
        long otherWorkNs = interruptionNs == null ? 0 : startNs - interruptionNs;
        long sliceNs = Math.max(MIN_SLICE_NS, Math.min(otherWorkNs, MAX_SLICE_NS));
        try {
            while (!turns.isEmpty() && executor.ticker().nanoTime() - startNs < sliceNs) {
                Turn turn = turns.remove();
                turn.requested = false;
                turn.task.run();
            }
        } finally {
            sliceRequested = !turns.isEmpty();
            interruptionNs = sliceRequested ? executor.ticker().nanoTime() : null;
            if (sliceRequested) {
                // Unlike an executed task, a scheduled one runs only after the next poll for input.
                var unused = executor.schedule(sliceTask, 0, TimeUnit.NANOSECONDS);
            }
        }
    }

    private final class Turn {
        final Runnable task;
        boolean requested;

        Turn(Runnable task) {
            this.task = task;
        }

        void request() {
            if (!requested) {
                requested = true;
                turns.add(this);
            }
            if (!sliceRequested) {
                sliceRequested = true;
                executor.execute(sliceTask);
            }
        }
    }
}
