package io.shardfence.api.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ParallelTasksTest {
    /** With two threads, task 2 starts only after task 1 has completed, and task 0 waits for that. */
    @Test
    void resultsHaveTheOrderOfTheInputs() throws Exception {
        CountDownLatch lastTaskStarted = new CountDownLatch(1);

        List<Integer> results = ParallelTasks.runTasks(List.of(0, 1, 2), 2, index -> {
            if (index == 0) {
                lastTaskStarted.await();
            } else if (index == 2) {
                lastTaskStarted.countDown();
            }
            return index;
        });

        assertThat(results).containsExactly(0, 1, 2);
    }
}
