package io.shardfence.transport;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Runs the turns of client connections round-robin, after the input that is ready has been read, and for a limited time
 * between two polls. Messages from nodes and timers never queue here, so they go first.
 */
public final class TurnQueue {
    private static final long MAX_SLICE_NS = 2_000_000;

    private final EventExecutor executor;
    /** Holds each turn at most once. */
    private final ArrayDeque<Turn> turns = new ArrayDeque<>();

    private final Runnable sliceTask = this::runSlice;
    private boolean sliceRequested;

    public TurnQueue(EventExecutor executor) {
        this.executor = executor;
    }

    /** Returns a function that requests one run of {@code task}, which must do a bounded amount of work. */
    public Runnable createTrigger(Runnable task) {
        return new Turn(task)::request;
    }

    private void runSlice() {
        long startNs = executor.ticker().nanoTime();
        try {
            while (!turns.isEmpty() && executor.ticker().nanoTime() - startNs < MAX_SLICE_NS) {
                Turn turn = turns.remove();
                turn.requested = false;
                turn.task.run();
            }
        } finally {
            sliceRequested = !turns.isEmpty();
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
