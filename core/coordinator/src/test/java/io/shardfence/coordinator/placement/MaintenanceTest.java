package io.shardfence.coordinator.placement;

import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OutcomeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaintenanceTest {
    private static final long DURATION_MS = 12 * FullClusters.REPAIR_TIMEOUT_MS;

    private final CoordinatorCluster cluster = FullClusters.createCluster(4, 8, 1, 0.3);

    @Test
    void rebootInMaintenanceCostsNoRebuildAndLeadershipReturnsAfterIt() {
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.runSuccessfully(Commands.createMaintenance("begin", "node-4", DURATION_MS));
        cluster.waitUntil(() -> cluster.countLeaders(FIRST_SERVER) == 0);
        cluster.runSuccessfully(Commands.createStart("start"));

        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.stepDown();
        cluster.scheduler.runFor(DURATION_MS / 2);
        cluster.shards.deadServers.clear();
        cluster.scheduler.runFor(2_000);

        assertThat(cluster.countLeaders(FIRST_SERVER)).isZero();
        assertThat(cluster.getStatus().getPlacementWarningsList())
                .singleElement()
                .asString()
                .startsWith("node-4 is in maintenance");
        cluster.runSuccessfully(Commands.createMaintenance("end", "node-4", 0));
        cluster.scheduler.runFor(2_000);
        assertThat(cluster.countLeaders(FIRST_SERVER)).isEqualTo(2);
        assertThat(cluster.shards.getRebuiltBytes()).isZero();
    }

    @Test
    void serverThatOutlastsItsMaintenanceIsRepaired() {
        cluster.runSuccessfully(Commands.createMaintenance("begin", "node-4", DURATION_MS));
        cluster.shards.deadServers.add(FIRST_SERVER);

        cluster.scheduler.runFor(DURATION_MS + 5_000);

        assertThat(cluster.countReplicas(FIRST_SERVER)).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "absent, 1, does not exist",
        "node-1, 1, is a coordinator",
        "node-4, -1, duration_ms",
        "node-4, 604800001, duration_ms"
    })
    void invalidMaintenanceIsRefused(String node, long durationMs, String expectedReason) {
        assertThat(cluster.runCommand(Commands.createMaintenance("begin", node, durationMs))
                        .getOutcome()
                        .getReason())
                .contains(expectedReason);
    }

    @Test
    void shardIsNotAddedWhileTooFewServersAreOutsideMaintenance() {
        Command add = Command.newBuilder()
                .setId("add")
                .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                .build();
        cluster.runSuccessfully(Commands.createMaintenance("first", "node-4", DURATION_MS));
        cluster.runSuccessfully(Commands.createMaintenance("second", "node-5", DURATION_MS));

        assertThat(cluster.runCommand(add).getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);

        cluster.runSuccessfully(Commands.createMaintenance("end", "node-5", 0));
        cluster.runSuccessfully(add);
        assertThat(cluster.getView().getTopology().getShards(8).getReplicasList())
                .doesNotContain(FIRST_SERVER);
    }
}
