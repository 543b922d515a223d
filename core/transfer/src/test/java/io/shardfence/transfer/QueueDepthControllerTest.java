package io.shardfence.transfer;

import static io.shardfence.protocol.env.DiskPacer.MAX_QUEUE_DEPTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class QueueDepthControllerTest {
    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final Pacer pacer = new Pacer(scheduler);
    private int depth = 1;

    QueueDepthControllerTest() {
        pacer.start(rate -> {});
    }

    @Test
    void serialDiskGetsAShortQueue() {
        assertThat(measureMaxDepth(queueDepth -> 600L * queueDepth)).isEqualTo(2);
    }

    @Test
    void slowParallelDiskGetsTheWholeDepth() {
        assertThat(measureMaxDepth(unused -> 3_000)).isEqualTo(MAX_QUEUE_DEPTH);
    }

    @Test
    void depthFallsToOneWhenOthersSaturateTheDisk() {
        measureMaxDepth(unused -> 3_000);

        measureMaxDepth(unused -> 10_000);

        assertThat(depth).isEqualTo(1);
    }

    @Test
    void unlimitedBudgetAllowsTheWholeDepth() {
        pacer.setClusterBudgetUs(Pacer.UNLIMITED_BUDGET_US);
        scheduler.runFor(1_000);

        assertThat(measureMaxDepth(queueDepth -> 600L * queueDepth)).isEqualTo(MAX_QUEUE_DEPTH);
    }

    /** A write takes twice as long as a read. */
    private int measureMaxDepth(IntToLongFunction readDurationUs) {
        int maxDepth = 0;
        for (int index = 0; index < 20 * QueueDepthController.ROUND_BLOCK_COUNT; index++) {
            boolean isWrite = index % 2 == 0;
            depth = pacer.disk
                    .pacer
                    .queueDepth()
                    .recordBlock(isWrite, (isWrite ? 2 : 1) * readDurationUs.applyAsLong(depth));
            maxDepth = Math.max(maxDepth, depth);
        }
        return maxDepth;
    }
}
