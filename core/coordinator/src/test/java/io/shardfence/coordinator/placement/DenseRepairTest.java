package io.shardfence.coordinator.placement;

import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static io.shardfence.coordinator.fixture.FullClusters.REPAIR_TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DenseRepairTest {
    private static final int SHARD_COUNT = 400;

    /** Each of the three survivors has 300 replicas, and takes those of the 100 shards that it lacks. */
    @ParameterizedTest
    @CsvSource({"1, 27", "9, 12"})
    void denseServersTakeMoreSmallReplicasAtOnce(long shardMib, int expectedChangeCount) {
        CoordinatorCluster cluster = new CoordinatorCluster(Specs.createSpec(
                4, IntStream.range(0, SHARD_COUNT).map(shard -> 1).toArray()));
        IntStream.range(0, SHARD_COUNT).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, shardMib << 20));
        cluster.shards.rebuildDurationMs = Integer.MAX_VALUE;

        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.waitUntil(() -> !listChangingShards(cluster).isEmpty());
        cluster.scheduler.runFor(2_000);

        assertThat(listChangingShards(cluster)).hasSize(expectedChangeCount);
    }

    @Test
    void noOptionalMoveBeginsWhileRepairsWaitForTheirTurn() {
        CoordinatorCluster cluster = FullClusters.createCluster(6, 120, 1, 0.3);
        cluster.shards.rebuildDurationMs = 10_000;

        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.scheduler.runFor(REPAIR_TIMEOUT_MS);

        cluster.waitUntil(() -> {
            assertThat(listChangingShards(cluster)).noneMatch(ShardInfo::getRebalancing);
            return cluster.getView().getTopology().getShardsList().stream()
                    .noneMatch(shard -> shard.getTargetReplicasList().contains(FIRST_SERVER));
        });
    }

    private static List<ShardInfo> listChangingShards(CoordinatorCluster cluster) {
        return cluster.getView().getTopology().getShardsList().stream()
                .filter(Topologies::isChangingReplicas)
                .toList();
    }
}
