package io.shardfence.coordinator.balance;

import static io.shardfence.coordinator.fixture.FullClusters.CHUNKS_PER_SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.context.OperationRates;
import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.fakes.Commands;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadBalancingTest {
    private static final long HOT_RATE = 50_000;
    private static final long SETTLING_MS = 8 * OperationRates.PERIOD_MS;

    private final CoordinatorCluster cluster = FullClusters.createCluster(6, 12, 1, 0.3);

    @Test
    void serverWithOneHotChunkLeadsNoOtherShardUntilTheLoadEnds() {
        cluster.shards.operationRatesByChunk.put(0, HOT_RATE);
        cluster.scheduler.runFor(SETTLING_MS);

        assertThat(cluster.countLeaders(getLeaderOfChunk(0))).isEqualTo(1);
        assertThat(cluster.getView().getMapVersion()).isZero();

        cluster.shards.operationRatesByChunk.clear();
        cluster.waitUntil(() -> cluster.getView().getTopology().getShards(0).getExtraLeaderWeight() == 0);
    }

    @Test
    void hotShardsOfOneServerAreSeparatedByLeadershipAlone() {
        List<Integer> chunks = IntStream.range(0, 12)
                .map(shard -> shard * CHUNKS_PER_SHARD)
                .filter(chunk -> getLeaderOfChunk(chunk) == getLeaderOfChunk(0))
                .boxed()
                .toList();
        chunks.forEach(chunk -> cluster.shards.operationRatesByChunk.put(chunk, HOT_RATE));

        cluster.scheduler.runFor(SETTLING_MS);

        assertThat(chunks).map(this::getLeaderOfChunk).hasSize(2).doesNotHaveDuplicates();
        assertThat(cluster.getView().getMapVersion()).isZero();
    }

    @Test
    void hotChunksOfOneShardMoveOnceEachDespiteNoiseButNotUnderAHold() {
        List<Integer> chunks = List.of(0, 1, 2, 3);
        Random random = new Random(1);
        cluster.scheduler.repeat(
                500,
                () -> chunks.forEach(chunk -> cluster.shards.operationRatesByChunk.put(
                        chunk, random.nextLong(HOT_RATE * 8 / 10, HOT_RATE * 12 / 10))));
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.scheduler.runFor(SETTLING_MS);
        assertThat(cluster.getView().getMapVersion()).isZero();
        assertThat(cluster.countLeaders(getLeaderOfChunk(0))).isEqualTo(2);

        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.scheduler.runFor(2 * SETTLING_MS);

        assertThat(chunks).map(this::getLeaderOfChunk).doesNotHaveDuplicates();
        // The balancer may send one cold chunk back for each hot one.
        assertThat(cluster.getView().getMovesCommitted()).isBetween(3L, 6L);
    }

    @Test
    void hotChunksAreSeparatedWithALeaderChangeEveryThreeSeconds() {
        List<Integer> chunks = List.of(0, 1, 2, 3);
        chunks.forEach(chunk -> cluster.shards.operationRatesByChunk.put(chunk, HOT_RATE));

        for (long elapsedMs = 0; elapsedMs < 2 * SETTLING_MS; elapsedMs += 3_000) {
            cluster.stepDown();
            cluster.scheduler.runFor(3_000);
        }

        assertThat(chunks).map(this::getLeaderOfChunk).doesNotHaveDuplicates();
        assertThat(cluster.getView().getMovesCommitted()).isBetween(3L, 6L);
    }

    @Test
    void shortBurstChangesNothing() {
        long expectedVersion = cluster.getView().getTopology().getVersion();

        cluster.shards.operationRatesByChunk.putAll(Map.of(0, HOT_RATE, 1, HOT_RATE));
        cluster.scheduler.runFor(OperationRates.PERIOD_MS * 2 / 3);
        cluster.shards.operationRatesByChunk.clear();
        cluster.scheduler.runFor(SETTLING_MS);

        assertThat(cluster.getView().getTopology().getVersion()).isEqualTo(expectedVersion);
        assertThat(cluster.getView().getMapVersion()).isZero();
    }

    private int getLeaderOfChunk(int chunk) {
        return cluster.getView()
                .getTopology()
                .getShards(cluster.getView().getOwner(chunk))
                .getTargetReplicas(0);
    }
}
