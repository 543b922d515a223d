package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Recovered coordinators have no record of the shutdown tokens that their predecessors granted. */
class TokenAfterRecoveryTest {
    private static final long STEP_MS = 10_000;

    private final RecoveryScript script = new RecoveryScript(
            1, new ClusterShape(3, 3, 1, 3, 4, 1, 1, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION);
    private final SimulatedCluster cluster = script.getCluster();

    @Test
    void usedTokenStaysVoidAfterFurtherRestarts() {
        List<SimulatedNode> servers = script.listServers();
        SimulatedNode current = servers.get(0);
        SimulatedNode rolledBack = servers.get(1);
        SimulatedNode lagging = servers.get(2);
        servers.forEach(server -> NodeFaults.shutDown(server, 400));
        runStep();
        FakeDisk oldDisk = rolledBack.getDisk().copy();
        current.start();
        rolledBack.start();
        runStep();
        script.restartCoordinators(script.createEmptyDisks());
        assertThat(script.recoverCoordinators().getRecoverCoordinators().getHeld())
                .isTrue();
        runStep();

        long historyId = current.getHistory().getId();
        current.getProcess().crash();
        rolledBack.replaceDisk(oldDisk);
        for (SimulatedNode server : List.of(rolledBack, lagging)) {
            server.start();
            // The new history is durable at once, and the log erases the token only later.
            script.getSimulation()
                    .waitUntil("the server follows", () -> server.getHistory().getId() == historyId);
            server.getProcess().crash();
        }
        rolledBack.start();
        lagging.start();
        runStep();

        assertThat(cluster.findShardLeader(0))
                .as("a leader without the entries that the crashed server has committed")
                .isEmpty();
        current.start();
        script.waitUntilRecovered();
    }

    private void runStep() {
        script.getSimulation().getScheduler().runFor(STEP_MS);
    }
}
