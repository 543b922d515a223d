package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlicedExecutorTest {
    private static final int TASK_COUNT = 10_000;

    /** Each call of runPendingTasks stands for the time between two polls. */
    @Test
    void backlogOfTasksRunsInOrderAndLetsTheLoopPoll() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        SlicedExecutor executor = new SlicedExecutor(channel.eventLoop());
        List<Integer> indexes = new ArrayList<>();
        IntStream.range(0, TASK_COUNT)
                .forEach(index -> executor.execute(() -> {
                    indexes.add(index);
                    channel.advanceTimeBy(10, TimeUnit.MICROSECONDS);
                }));

        channel.runPendingTasks();
        assertThat(indexes).hasSizeBetween(1, TASK_COUNT / 10);

        IntStream.range(0, TASK_COUNT).forEach(poll -> channel.runPendingTasks());
        assertThat(indexes).hasSize(TASK_COUNT).isSorted();
    }
}
