package io.shardfence.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.ShardsQuery;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Stops and backups need the quorum of a retired shard too. */
class RetiredShardTest {
    /** Node 5 is the only server of its zone. */
    private static final int SOLE_SERVER = 5;

    private final CoordinatorCluster cluster = FullClusters.createCluster(4, 3, 3, 0.1);

    RetiredShardTest() {
        cluster.runSuccessfully(Commands.createDrain("drain", 0));
        cluster.waitUntilCommitted("drain");
        cluster.shards.deadServers.add(SOLE_SERVER);
        cluster.waitUntil(() -> cluster.countReplicas(SOLE_SERVER) == 0);
    }

    @Test
    void retiredShardSpreadsOverTheZonesAgain() {
        cluster.shards.deadServers.clear();
        cluster.scheduler.runFor(600);
        cluster.waitUntilBalanced();

        assertThat(countZones()).containsOnly(3L);
    }

    @Test
    void warningCountsTheRetiredShard() {
        assertThat(cluster.getStatus().getPlacementWarningsList())
                .anyMatch(warning -> warning.endsWith("3 shards depend on one zone"));
    }

    @Test
    void checkOfZonesCountsARetiredShardThatIsNoWitness() {
        ClusterSpec.Builder spec = Specs.createZonedSpec(3, 2, new int[] {1, 1});
        spec.getTopologyBuilder().addWitnessShards(1);
        CoordinatorCluster zoned = new CoordinatorCluster(spec);
        zoned.shards.describedShards.addAll(List.of(0, 1));
        zoned.runSuccessfully(Commands.createDrain("drain", 0));
        zoned.releaseInitialHold();
        zoned.waitUntilCommitted("drain");
        zoned.scheduler.runFor(1_000);

        assertThat(zoned.runRequest(AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()))
                        .getShards()
                        .getZoneDependentGroupCount())
                .isEqualTo(3);
    }

    @Test
    void holdWithholdsTheMove() {
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.shards.deadServers.clear();
        cluster.scheduler.runFor(20_000);

        assertThat(countZones()).containsOnly(2L);
    }

    /** Node n is in zone n % 3. */
    private LongStream countZones() {
        return cluster.getView().getTopology().getShardsList().stream()
                .mapToLong(shard -> shard.getReplicasList().stream()
                        .map(node -> node % 3)
                        .distinct()
                        .count());
    }
}
