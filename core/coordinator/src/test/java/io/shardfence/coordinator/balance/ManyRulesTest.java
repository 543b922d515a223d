package io.shardfence.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Simulated time does not advance with computation, so the bytes that one event allocates stand for its work. */
class ManyRulesTest {
    private static final int SHARD_COUNT = 500;
    private static final int RULE_COUNT = 1_000;
    private static final int CHUNKS_PER_SHARD = 3;

    private final CoordinatorCluster cluster = new CoordinatorCluster(
            IntStream.range(0, SHARD_COUNT).map(shard -> CHUNKS_PER_SHARD).toArray());

    @Test
    void noEventOfAnIdleLeaderVisitsEveryShardOfEveryRule() {
        cluster.releaseInitialHold();
        long baselineByteCount = measureMaxEventAllocation();
        List<Integer> shards = IntStream.range(0, SHARD_COUNT).boxed().toList();
        ChunkSpace space = new ChunkSpace(CHUNKS_PER_SHARD * SHARD_COUNT);
        // A hold keeps the balancer from searching during the setup. At most 64 jobs are active.
        for (int firstRule = 0; firstRule < RULE_COUNT; firstRule += 50) {
            cluster.runSuccessfully(Commands.createStop("stop-" + firstRule));
            for (int rule = firstRule; rule < firstRule + 50; rule++) {
                String range = Positions.formatHex(space.getFirstPosition(rule)) + ".."
                        + Positions.formatHex(space.getFirstPosition(rule + 1));
                cluster.runSuccessfully(Commands.createReshard("job-" + rule, range, shards));
            }
            cluster.runSuccessfully(Commands.createStart("start-" + firstRule));
            IntStream.range(firstRule, firstRule + 50).forEach(rule -> cluster.waitUntilCommitted("job-" + rule));
        }

        long addedByteCount = measureMaxEventAllocation() - baselineByteCount;

        KnownBugs.expectFailure(
                "limits-4",
                () -> assertThat(addedByteCount).isLessThan((long) Integer.BYTES * SHARD_COUNT * RULE_COUNT));
    }

    private long measureMaxEventAllocation() {
        cluster.waitUntilBalanced();
        cluster.scheduler.runFor(2_000);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        AtomicLong totalByteCount = new AtomicLong(threads.getCurrentThreadAllocatedBytes());
        AtomicLong maxByteCount = new AtomicLong();
        // The scheduler evaluates the condition after each event.
        cluster.scheduler.runUntil(
                () -> {
                    long byteCount = threads.getCurrentThreadAllocatedBytes();
                    maxByteCount.accumulateAndGet(byteCount - totalByteCount.getAndSet(byteCount), Math::max);
                    return false;
                },
                2_000);
        return maxByteCount.get();
    }
}
