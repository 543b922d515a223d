package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.state.CoordinatorView;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CopyRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrentDrainsTest {
    private static final int CHUNKS_PER_SHARD = 450;
    private static final int SLOT_COUNT = 250;

    @Test
    void drainsShareTheSlotsEvenly() {
        CoordinatorCluster cluster = createEvenCluster(20);
        cluster.shards.catchesUp = false;
        beginDrains(cluster, 5);

        cluster.scheduler.runFor(1_000);

        assertThat(countCopiesByJob(cluster).values()).containsExactly(50L, 50L, 50L, 50L, 50L);
    }

    @Test
    void slotsThatOneDrainCannotUseGoToTheOthers() {
        CoordinatorCluster cluster = createEvenCluster(20);
        cluster.shards.catchesUp = false;
        cluster.shards.silentShards.add(0);
        cluster.scheduler.runFor(3_000);
        cluster.stepDown();
        beginDrains(cluster, 3);

        cluster.scheduler.runFor(1_000);

        assertThat(countCopiesByJob(cluster)).containsOnlyKeys("job-1", "job-2");
        assertThat(cluster.getView().getCopies()).hasSize(SLOT_COUNT);
    }

    @Test
    void drainsAmongManyEvenShardsKeepRunsTogetherAndLeaveNothingToTheBalancer() {
        int shardCount = 500;
        int drainCount = 8;
        CoordinatorCluster cluster = createEvenCluster(shardCount);
        beginDrains(cluster, drainCount);

        IntStream.range(0, drainCount).forEach(shard -> cluster.waitUntilCommitted("job-" + shard));

        CoordinatorView view = cluster.getView();
        int drainedCount = drainCount * CHUNKS_PER_SHARD;
        long runCount = IntStream.range(1, drainedCount)
                .filter(chunk -> view.getOwner(chunk) != view.getOwner(chunk - 1))
                .count();
        assertThat(runCount).isLessThan(drainedCount / 12);
        assertThat(view.getMovesCommitted()).isLessThan(drainedCount / 6);
        assertThat(cluster.getChunkCounts().subList(drainCount, shardCount))
                .allMatch(chunkCount -> chunkCount <= CHUNKS_PER_SHARD * 1.05);
    }

    @Test
    void drainsDoNotOverfillTheSameEmptyShard() {
        int[] chunkCounts = new int[500];
        Arrays.fill(chunkCounts, 0, 499, CHUNKS_PER_SHARD);
        CoordinatorCluster cluster = new CoordinatorCluster(chunkCounts);
        beginDrains(cluster, 16);

        cluster.waitUntil(() -> {
            assertThat(cluster.getView().getChunkCount(499)).isLessThan(CHUNKS_PER_SHARD * 11 / 10);
            return IntStream.range(0, 16).allMatch(shard -> cluster.getView().getChunkCount(shard) == 0);
        });
    }

    private static CoordinatorCluster createEvenCluster(int shardCount) {
        return new CoordinatorCluster(
                IntStream.range(0, shardCount).map(shard -> CHUNKS_PER_SHARD).toArray());
    }

    private static void beginDrains(CoordinatorCluster cluster, int drainCount) {
        IntStream.range(0, drainCount)
                .forEach(shard -> cluster.runSuccessfully(Commands.createDrain("job-" + shard, shard)));
        cluster.releaseInitialHold();
    }

    private static Map<String, Long> countCopiesByJob(CoordinatorCluster cluster) {
        List<CopyRecord> copies = cluster.getView().getCopies();
        return copies.stream().collect(Collectors.groupingBy(CopyRecord::getJob, Collectors.counting()));
    }
}
