package io.shardfence.backup.job;

import io.shardfence.protocol.env.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Bounds the running tasks of each repository, so that a hung repository delays no other. A waiting task has no thread. A cancelled task
 * frees its slot at once, because its thread may hang for ever on a mount that has since been replaced. Only for the logic thread.
 */
final class TaskQueues {
    /** Each task holds one decoded layer, and checks its files on up to 64 threads. */
    static final int MAX_RUNNING_COUNT = 4;

    private final Executor logicExecutor;
    private final Map<String, Queue> queuesByLocation = new HashMap<>();

    private static final class Queue {
        final Set<Task> waitingTasks = new LinkedHashSet<>();
        final Set<Task> runningTasks = new LinkedHashSet<>();
    }

    private static final class Task {
        final Function<Runnable, Scheduler.Cancellable> starter;
        Scheduler.Cancellable work = () -> {};

        Task(Function<Runnable, Scheduler.Cancellable> starter) {
            this.starter = starter;
        }
    }

    TaskQueues(Executor logicExecutor) {
        this.logicExecutor = logicExecutor;
    }

    /** Calls {@code starter} once {@code location} has a free slot. Its argument frees that slot, and must run when the work ends. */
    Scheduler.Cancellable addTask(String location, Function<Runnable, Scheduler.Cancellable> starter) {
        Task task = new Task(starter);
        queuesByLocation
                .computeIfAbsent(location, unused -> new Queue())
                .waitingTasks
                .add(task);
        startTasks(location);
        return () -> {
            task.work.cancel();
            removeTask(location, task);
        };
    }

    private void removeTask(String location, Task task) {
        Queue queue = queuesByLocation.get(location);
        if (queue != null && (queue.waitingTasks.remove(task) || queue.runningTasks.remove(task))) {
            // A job cancels all its tasks in one turn, and each would otherwise start the next.
            logicExecutor.execute(() -> startTasks(location));
        }
    }

    private void startTasks(String location) {
        Queue queue = queuesByLocation.get(location);
        if (queue == null) {
            return;
        }
        while (queue.runningTasks.size() < MAX_RUNNING_COUNT && !queue.waitingTasks.isEmpty()) {
            Task task = queue.waitingTasks.iterator().next();
            queue.waitingTasks.remove(task);
            queue.runningTasks.add(task);
            task.work = task.starter.apply(() -> removeTask(location, task));
        }
        if (queue.runningTasks.isEmpty()) {
            queuesByLocation.remove(location);
        }
    }
}
