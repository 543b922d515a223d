package io.shardfence.fakes;

import io.shardfence.protocol.env.Scheduler.Cancellable;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a process whose messages have a {@link MessageCost}. Input, timers and disk completions run in the order in
 * which they became ready, and each waits until the processor time of its predecessors has passed.
 */
final class RunQueue {
    private final FakeScheduler scheduler;
    private final FakeProcess process;
    private final ArrayDeque<Task> readyTasks = new ArrayDeque<>();

    private static final class Task {
        /** Null once the task is cancelled. */
        @Nullable
        Runnable action;
    }

    RunQueue(FakeScheduler scheduler, FakeProcess process) {
        this.scheduler = scheduler;
        this.process = process;
    }

    Cancellable scheduleUs(long delayUs, Runnable action) {
        Task task = new Task();
        task.action = action;
        scheduler.enqueue(process, delayUs, () -> {
            readyTasks.add(task);
            if (readyTasks.size() == 1) {
                scheduleFirstTask();
            }
        });
        return () -> task.action = null;
    }

    private void scheduleFirstTask() {
        scheduler.enqueue(process, process.getBusyUs(), () -> {
            Runnable action = readyTasks.remove().action;
            if (action != null) {
                action.run();
            }
            if (!readyTasks.isEmpty()) {
                scheduleFirstTask();
            }
        });
    }
}
