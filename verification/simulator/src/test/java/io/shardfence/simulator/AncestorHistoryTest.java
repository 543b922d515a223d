package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.LostNodesRecord;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has missed one or more runs of {@code recover --coordinators} starts on its own disk. */
class AncestorHistoryTest {
    private final RecoveryScript script =
            new RecoveryScript(1, ClusterShape.createStopped(3, 3, 16, 1, 4), RuleSet.PRODUCTION);
    private final SimulatedCluster cluster = script.getCluster();
    private final SimulatedNode server = script.listServers().get(0);

    /** known-34. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void serverRejoinsOnItsOwnDisk(int recoveryCount) {
        server.getProcess().crash();
        recoverCoordinators(recoveryCount);

        server.start();

        script.waitUntilRecovered();
        assertThat(server.getHistory().getId())
                .isEqualTo(cluster.getNode(1).getHistory().getId());
        assertThat(server.getHistory().isVerified()).isTrue();
        script.checkOwnersAndRows();
    }

    /** recovery-5. The former coordinators run on, so the lost server hears a leader and follows no other history. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void lostServerLearnsItsLossFromALaterHistory(int recoveryCount) {
        server.getProcess().crash();
        Map<SimulatedNode, FakeDisk> formerDisks = script.copyCoordinatorDisks();
        script.requireOk(Command.newBuilder()
                .setId("lost")
                .setLostNodes(
                        LostNodesRecord.newBuilder().addNodes(server.getInfo().getName()))
                .build());
        cluster.getScheduler().runFor(3_000);
        recoverCoordinators(recoveryCount);
        script.restartCoordinators(formerDisks);
        cluster.getScheduler().runFor(10_000);

        server.start();
        cluster.getScheduler().runFor(2_000);

        assertThat(server.getServer().explainUnreadiness()).contains("`recover --lost-nodes` has named it");
    }

    private void recoverCoordinators(int recoveryCount) {
        for (int count = 0; count < recoveryCount; count++) {
            script.restartCoordinators(script.createEmptyDisks());
            assertThat(script.recoverCoordinators().getRecoverCoordinators().getHeld())
                    .isTrue();
        }
    }
}
