package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TurnQueueTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private int turnCount;

    /** Each turn takes 1 ms. */
    @ParameterizedTest
    @CsvSource({"0, 2", "10, 10", "1000, 25"})
    void sliceLastsAsLongAsTheOtherWorkBeforeItWithinItsLimits(long otherWorkMs, int expectedTurnCount) {
        channel.freezeTime();
        TurnQueue queue = new TurnQueue(channel.eventLoop());
        for (int index = 0; index < 100; index++) {
            queue.createTrigger(() -> {
                        turnCount++;
                        channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
                    })
                    .run();
        }
        channel.runPendingTasks();
        turnCount = 0;

        channel.advanceTimeBy(otherWorkMs, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();

        assertThat(turnCount).isEqualTo(expectedTurnCount);
    }
}
