package io.shardfence.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.Commands;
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

    private static final long MAX_ADDED_BYTES = (long) Integer.BYTES * SHARD_COUNT * RULE_COUNT;
    private static final ChunkSpace SPACE = new ChunkSpace(CHUNKS_PER_SHARD * SHARD_COUNT);
    private static final List<Integer> ALL_SHARDS =
            IntStream.range(0, SHARD_COUNT).boxed().toList();

    private final CoordinatorCluster cluster = new CoordinatorCluster(
            IntStream.range(0, SHARD_COUNT).map(shard -> CHUNKS_PER_SHARD).toArray());

    @Test
    void noEventOfAnIdleLeaderVisitsEveryShardOfEveryRule() {
        cluster.releaseInitialHold();
        long baselineByteCount = measureMaxEventAllocation();
        addRules();

        assertThat(measureMaxEventAllocation() - baselineByteCount).isLessThan(MAX_ADDED_BYTES);
    }

    @Test
    void rulesOfAnUnevenClusterAreSearchedInBatchesThatReachTheLast() {
        cluster.releaseInitialHold();
        long baselineByteCount = measureMaxEventAllocation();
        addRules();
        // One shard stays so heavy that every rule needs a search, but only the last rule allows a move.
        addRule("single", RULE_COUNT, RULE_COUNT + 100, List.of(2));
        addRule("last", RULE_COUNT + 100, RULE_COUNT + 140, List.of(0, 1));
        cluster.waitUntilCommitted("single");
        cluster.waitUntilCommitted("last");
        cluster.waitUntilBalanced();
        IntStream.range(RULE_COUNT + 100, RULE_COUNT + 120)
                .forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, 1L << 20));
        cluster.scheduler.runFor(1_000);

        long addedByteCount = measureMaxEventAllocation() - baselineByteCount;

        assertThat(addedByteCount).isLessThan(MAX_ADDED_BYTES);
        assertThat(cluster.shards.getRowBytes(1)).isGreaterThan(8L << 20);
    }

    private void addRules() {
        // A hold keeps the balancer from searching during the setup. At most 64 jobs are active.
        for (int firstRule = 0; firstRule < RULE_COUNT; firstRule += 50) {
            cluster.runSuccessfully(Commands.createStop("stop-" + firstRule));
            IntStream.range(firstRule, firstRule + 50)
                    .forEach(rule -> addRule("job-" + rule, rule, rule + 1, ALL_SHARDS));
            cluster.runSuccessfully(Commands.createStart("start-" + firstRule));
            IntStream.range(firstRule, firstRule + 50).forEach(rule -> cluster.waitUntilCommitted("job-" + rule));
        }
    }

    private void addRule(String id, int startChunk, int endChunk, List<Integer> shards) {
        String range = Positions.formatHex(SPACE.getFirstPosition(startChunk)) + ".."
                + Positions.formatHex(SPACE.getFirstPosition(endChunk));
        cluster.runSuccessfully(Commands.createReshard(id, range, shards));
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
