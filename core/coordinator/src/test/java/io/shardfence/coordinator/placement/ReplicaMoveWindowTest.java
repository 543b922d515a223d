package io.shardfence.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Settings;
import org.junit.jupiter.api.Test;

class ReplicaMoveWindowTest {
    private static final int ADDED_SERVER = 7;

    @Test
    void optionalReplicaMovesWaitForTheDailyWindow() {
        CoordinatorCluster cluster = FullClusters.createCluster(3, 4, 1, 0.1);
        // The fake clock begins at 08:00 UTC.
        cluster.runSuccessfully(Commands.createSettingsUpdate(
                "windows",
                Settings.newBuilder().setSchedule(DailyWindows.newBuilder().addWindows("01:00-02:00"))));

        cluster.runSuccessfully(Commands.createNodeChange(
                "add",
                ChangeNodeCommand.newBuilder().setNode(Specs.createNode(ADDED_SERVER, NodeRole.NODE_ROLE_SERVER))));
        cluster.scheduler.runFor(30_000);

        long replicaCount = cluster.countReplicas(ADDED_SERVER);
        KnownBugs.expectFailure("field-2", () -> assertThat(replicaCount).isZero());
    }
}
