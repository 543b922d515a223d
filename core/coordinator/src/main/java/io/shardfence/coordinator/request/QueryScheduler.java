package io.shardfence.coordinator.request;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Scheduler;
import java.util.ArrayDeque;
import java.util.List;

/** Runs the steps of queries in short slices that take at most half of the thread. See journal/decisions/query-load.md. */
final class QueryScheduler {
    private static final long MAX_SLICE_MS = 2;

    /** Bounds a slice in which the clock does not advance, as in a simulation. */
    private static final int MAX_STEPS_PER_SLICE = 64;

    private static final int MAX_QUEUE_LENGTH = 4_096;

    private final Scheduler scheduler;
    private final DeferredTask sliceTask;

    /** The two queues take turns, so that a status never waits for the pages ahead of it. */
    private final List<ArrayDeque<Step>> queues = List.of(new ArrayDeque<>(), new ArrayDeque<>());

    private int queueIndex;
    private boolean pausing;

    /** The next part of one query's work. */
    interface Step {
        /** Returns whether the query has ended. */
        boolean run();
    }

    QueryScheduler(Scheduler scheduler) {
        this.scheduler = scheduler;
        sliceTask = new DeferredTask(scheduler, this::runSlice);
    }

    /** Returns false if the queue is full. */
    boolean submitQuery(boolean isLarge, Step step) {
        ArrayDeque<Step> queue = queues.get(isLarge ? 1 : 0);
        if (queue.size() >= MAX_QUEUE_LENGTH) {
            return false;
        }
        queue.add(step);
        if (!pausing) {
            sliceTask.request();
        }
        return true;
    }

    private void runSlice() {
        long startMs = scheduler.getNowMs();
        int stepCount = 0;
        pausing = true;
        while (hasWork() && stepCount < MAX_STEPS_PER_SLICE && scheduler.getNowMs() - startMs < MAX_SLICE_MS) {
            queueIndex = (queueIndex + 1) % queues.size();
            ArrayDeque<Step> queue = queues.get(queueIndex);
            if (!queue.isEmpty()) {
                stepCount++;
                if (queue.element().run()) {
                    queue.remove();
                }
            }
        }
        long elapsedMs = scheduler.getNowMs() - startMs;
        pausing = hasWork() || elapsedMs >= MAX_SLICE_MS;
        if (pausing) {
            scheduler.schedule(Math.max(1, elapsedMs), sliceTask::request);
        }
    }

    private boolean hasWork() {
        return !queues.stream().allMatch(ArrayDeque::isEmpty);
    }
}
