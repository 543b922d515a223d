package io.shardfence.coordinator.leader;

import static io.shardfence.coordinator.fixture.FullClusters.CHUNKS_PER_SHARD;
import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.context.OperationRates;
import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.coordinator.space.DiskSizes;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The backoffs and waiting periods of the balancer and the placement outlast a leadership. */
class LeaderTimersTest {
    private static final long LEADERSHIP_MS = 3_000;

    @Test
    void backoffAfterAStalledFreezeOutlastsTheLeader() {
        CoordinatorCluster cluster =
                new CoordinatorCluster(Specs.createSpec(3, 8, 0).setStopped(true));
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());
        cluster.scheduler.runFor(7_000);
        cluster.shards.prepares = true;

        changeLeadersFor(cluster, 9_000);
        assertThat(cluster.getChunkCounts()).containsExactly(8, 0);

        changeLeadersFor(cluster, 12_000);
        assertThat(cluster.getChunkCounts()).containsOnly(4);
    }

    @Test
    void nextLeaderBalancesWithOtherChunksThanASeparatedHotOne() {
        CoordinatorCluster cluster = FullClusters.createCluster(6, 12, 1, 0.3);
        cluster.shards.operationRatesByChunk.put(0, 40_000L);
        cluster.shards.operationRatesByChunk.put(1, 50_000L);
        cluster.scheduler.runFor(8 * OperationRates.PERIOD_MS);
        int recipient = cluster.getView().getOwner(0);
        assertThat(recipient).isNotZero();
        cluster.shards.operationRatesByChunk.clear();
        cluster.stepDown();
        long mapVersion = cluster.getView().getMapVersion();

        IntStream.range(recipient * CHUNKS_PER_SHARD, (recipient + 1) * CHUNKS_PER_SHARD)
                .forEach(chunk -> cluster.shards.bytesByChunk.computeIfPresent(chunk, (unused, bytes) -> 2 * bytes));
        cluster.scheduler.runFor(60_000);

        assertThat(cluster.getView().getMapVersion()).isGreaterThan(mapVersion);
        assertThat(cluster.getView().getOwner(0)).isEqualTo(recipient);
    }

    @Test
    void lastingLossOfUsableSpaceIsRecordedUnderLeaderChanges() {
        CoordinatorCluster cluster = FullClusters.createCluster(4, 4, 1, 0.1);
        cluster.shards.otherBytesByServer.put(FIRST_SERVER, cluster.shards.diskBytesByServer.get(FIRST_SERVER) * 2 / 3);

        changeLeadersFor(cluster, DiskSizes.QUIET_PERIOD_MS / 2);
        assertThat(cluster.shards.getRebuiltBytes()).isZero();

        changeLeadersFor(cluster, DiskSizes.QUIET_PERIOD_MS);
        assertThat(cluster.countReplicas(FIRST_SERVER)).isLessThan(3);
    }

    private static void changeLeadersFor(CoordinatorCluster cluster, long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += LEADERSHIP_MS) {
            cluster.stepDown();
            cluster.scheduler.runFor(LEADERSHIP_MS);
        }
    }
}
