package io.shardfence.backup.job;

import static io.shardfence.backup.job.TaskQueues.MAX_RUNNING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskQueuesTest {
    private static final int TASK_COUNT = 100;

    private final Queue<Runnable> laterTurns = new ArrayDeque<>();
    private final TaskQueues queues = new TaskQueues(laterTurns::add);
    private final List<Runnable> endCallbacks = new ArrayList<>();
    private int cancelledCount;

    @Test
    void eachEndStartsOneWaitingTask() {
        addTasks("/dense", TASK_COUNT);

        for (int endedCount = 0; endedCount < TASK_COUNT; endedCount++) {
            assertThat(endCallbacks).hasSize(Math.min(TASK_COUNT, endedCount + MAX_RUNNING_COUNT));
            endCallbacks.get(endedCount).run();
            runLaterTurns();
        }
    }

    @Test
    void hungRepositoryDelaysNoOther() {
        addTasks("/hung", TASK_COUNT);
        addTasks("/working", 1);

        assertThat(endCallbacks).hasSize(MAX_RUNNING_COUNT + 1);
    }

    @Test
    void cancelledJobStartsNoWaitingTaskAndFreesTheSlotsOfHungOnes() {
        addTasks("/hung", TASK_COUNT).forEach(Scheduler.Cancellable::cancel);
        runLaterTurns();
        assertThat(endCallbacks).hasSize(MAX_RUNNING_COUNT);
        assertThat(cancelledCount).isEqualTo(MAX_RUNNING_COUNT);

        addTasks("/hung", TASK_COUNT);

        assertThat(endCallbacks).hasSize(2 * MAX_RUNNING_COUNT);
    }

    private List<Scheduler.Cancellable> addTasks(String location, int taskCount) {
        return Stream.generate(() -> queues.addTask(location, onEnd -> {
                    endCallbacks.add(onEnd);
                    return () -> cancelledCount++;
                }))
                .limit(taskCount)
                .toList();
    }

    private void runLaterTurns() {
        while (!laterTurns.isEmpty()) {
            laterTurns.remove().run();
        }
    }
}
