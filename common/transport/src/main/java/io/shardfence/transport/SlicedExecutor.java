package io.shardfence.transport;

import io.netty.util.concurrent.EventExecutor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs tasks from any thread on an event loop, in order, and in the slices of a {@link TurnQueue}. Netty itself runs tasks for
 * up to a second between two polls, so callers that outrun the loop would keep it from sending or reading anything.
 */
final class SlicedExecutor implements Executor {
    private static final int MAX_TURN_TASK_COUNT = 64;

    private final EventExecutor eventLoop;
    /** The callers bound it. */
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean isTurnRequested = new AtomicBoolean();
    private final Runnable turnTrigger;

    SlicedExecutor(EventExecutor eventLoop) {
        this.eventLoop = eventLoop;
        turnTrigger = new TurnQueue(eventLoop).createTrigger(this::runTurn);
    }

    /** {@code task} must not throw. */
    @Override
    public void execute(Runnable task) {
        if (eventLoop.isShuttingDown()) {
            throw new RejectedExecutionException("the event loop is closed");
        }
        tasks.add(task);
        if (isTurnRequested.compareAndSet(false, true)) {
            eventLoop.execute(turnTrigger);
        }
    }

    private void runTurn() {
        for (int count = 0; count < MAX_TURN_TASK_COUNT && !tasks.isEmpty(); count++) {
            tasks.remove().run();
        }
        isTurnRequested.set(false);
        if (!tasks.isEmpty() && isTurnRequested.compareAndSet(false, true)) {
            turnTrigger.run();
        }
    }
}
