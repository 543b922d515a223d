package io.shardfence.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.NodeRole;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackDetectorTest {
    private final CoordinatorCluster cluster = new CoordinatorCluster(8, 0);

    /** The term after the rollback is above, equal to and below the shards' fences. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void coordinatorsOnOldDisksStopMovingForGoodAndSaySo(int lostTermCount) {
        cluster.releaseInitialHold();
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.waitUntilBalanced();
        changeLeaders(lostTermCount);
        Directive fence = cluster.shards.getList(0);

        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(10_000);
        changeLeaders(100);
        cluster.restartCoordinators(cluster.copyDisks());
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.shards.getList(0)).isEqualTo(fence);
        assertThat(cluster.getView().getMapVersion()).isZero();
        assertThat(cluster.getStatus().getIdleReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
        Command addition = Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(99, NodeRole.NODE_ROLE_SERVER)));
        assertThat(cluster.runCommand(addition).getOutcome().getReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
        cluster.runSuccessfully(Commands.createStop("backup"));
    }

    private void changeLeaders(int termCount) {
        for (int term = 0; term < termCount; term++) {
            cluster.stepDown();
            cluster.scheduler.runFor(1_000);
        }
    }
}
