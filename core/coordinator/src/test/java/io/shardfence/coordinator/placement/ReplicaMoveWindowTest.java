package io.shardfence.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Settings;
import org.junit.jupiter.api.Test;

class ReplicaMoveWindowTest {
    private static final int ADDED_SERVER = 7;

    @Test
    void optionalReplicaMovesWaitForTheDailyWindow() {
        CoordinatorCluster cluster = FullClusters.createCluster(3, 4, 1, 0.1);

        addServerBeforeWindow(cluster, Specs.createNode(ADDED_SERVER, NodeRole.NODE_ROLE_SERVER));

        assertThat(cluster.countReplicas(ADDED_SERVER)).isZero();
        assertThat(cluster.getStatus().getPendingReplicaWorkList())
                .containsExactly("optional replica moves wait for the next daily window");
        cluster.scheduler.runFor(600_000);
        cluster.waitUntilBalanced();
        assertThat(cluster.countReplicas(ADDED_SERVER)).isEqualTo(3);
    }

    @Test
    void overfullServersDoNotWaitForTheDailyWindow() {
        CoordinatorCluster cluster = FullClusters.createCluster(3, 4, 1, 0.1);
        cluster.shards.diskBytesByServer.replaceAll((server, byteCount) -> byteCount * 10 / 93);

        addServerBeforeWindow(cluster, Specs.createNode(ADDED_SERVER, NodeRole.NODE_ROLE_SERVER));

        assertThat(cluster.countReplicas(ADDED_SERVER)).isPositive();
    }

    @Test
    void movesThatSpreadAShardDoNotWaitForTheDailyWindow() {
        CoordinatorCluster cluster = FullClusters.createCluster(3, 4, 2, 0.1);

        addServerBeforeWindow(
                cluster,
                Specs.createNode(ADDED_SERVER, NodeRole.NODE_ROLE_SERVER).toBuilder()
                        .setZone("third-zone")
                        .build());

        assertThat(cluster.countReplicas(ADDED_SERVER)).isEqualTo(4);
    }

    /** The fake clock begins at 08:00 UTC, so the window is still closed when this returns. */
    private static void addServerBeforeWindow(CoordinatorCluster cluster, NodeInfo server) {
        cluster.runSuccessfully(Commands.createSettingsUpdate(
                "windows",
                Settings.newBuilder().setSchedule(DailyWindows.newBuilder().addWindows("08:10-09:00"))));
        cluster.runSuccessfully(
                Commands.createNodeChange("add", ChangeNodeCommand.newBuilder().setNode(server)));
        cluster.scheduler.runFor(120_000);
    }
}
