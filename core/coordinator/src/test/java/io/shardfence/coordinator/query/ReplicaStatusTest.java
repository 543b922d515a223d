package io.shardfence.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Forecast;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Severity;
import io.shardfence.protocol.wire.ShardSummary;
import io.shardfence.protocol.wire.ShardsQuery;
import io.shardfence.protocol.wire.StatusReply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaStatusTest {
    private static final long REBUILD_DURATION_MS = 60_000;

    private final CoordinatorCluster cluster = FullClusters.createCluster(6, 6, 1, 0.3);

    @Test
    void deadServerIsPendingWorkBeforeItsRepairBegins() {
        cluster.shards.deadServers.add(FullClusters.FIRST_SERVER);
        cluster.scheduler.runFor(4_000);

        StatusReply status = cluster.getStatus();

        assertThat(status.getBalanced()).isFalse();
        assertThat(status.getPendingReplicaWorkList())
                .anyMatch(text -> text.matches("the repair of server node-4 begins in [34] s unless it returns"));
    }

    @Test
    void statusAndShardListCoverTheShardsOfEveryStep() {
        int shardCount = 2 * HealthQueries.SHARDS_PER_STEP + 1;
        CoordinatorCluster large = new CoordinatorCluster(
                IntStream.range(0, shardCount).map(shard -> 1).toArray());
        large.shards.silentShards.addAll(List.of(100, shardCount - 1));
        large.scheduler.runFor(4_000);

        StatusReply status = large.getStatus();
        List<ShardSummary> shards = large.runRequest(
                        AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()))
                .getShards()
                .getShardsList();

        assertThat(status.getServingShardCount()).isEqualTo(shardCount - 2);
        assertThat(status.hasScrub()).isTrue();
        assertThat(shards)
                .hasSize(shardCount)
                .filteredOn(shard -> !shard.getAvailable())
                .extracting(ShardSummary::getShard)
                .containsExactly(100, shardCount - 1);
    }

    @Test
    void repairEndsAtItsForecastTime() {
        cluster.shards.rebuildDurationMs = REBUILD_DURATION_MS;
        cluster.shards.reportsRebuiltBytes = true;
        cluster.shards.deadServers.add(FullClusters.FIRST_SERVER);
        cluster.scheduler.runFor(REBUILD_DURATION_MS / 2);

        Forecast forecast = cluster.getStatus().getReplicaForecast();
        cluster.waitUntil(() -> cluster.countReplicas(FullClusters.FIRST_SERVER) == 0);

        assertThat(forecast.getBytesPerSecond()).isPositive();
        assertThat(forecast.getFinishTimeUs()).isCloseTo(cluster.getStatus().getTimeUs(), within(5_000_000L));
    }

    @Test
    void removalOfAHealthyServerIsNeverAProblem() {
        cluster.shards.rebuildDurationMs = 5_000;
        cluster.runSuccessfully(Commands.createNodeChange(
                "remove", ChangeNodeCommand.newBuilder().setRemove("node-4")));

        for (int step = 0; step < 100; step++) {
            assertThat(cluster.getStatus().getProblemsList())
                    .noneMatch(problem -> problem.getSeverity() == Severity.SEVERITY_DEGRADED);
            cluster.scheduler.runFor(100);
        }

        assertThat(cluster.getJob("remove").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
    }
}
