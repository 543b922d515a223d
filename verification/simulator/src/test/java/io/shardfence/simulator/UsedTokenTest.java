package io.shardfence.simulator;

import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shutdown token of server 2 exempts it from revocation exactly until a start has used it. */
class UsedTokenTest {
    private static final long STEP_MS = 10_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 4, 1, 1), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private List<SimulatedNode> servers;

    @BeforeEach
    void startCluster() {
        simulation.startCluster();
        simulation.getScheduler().runFor(STEP_MS);
        servers = cluster.getTopology().getShards(0).getReplicasList().stream()
                .map(cluster::getNode)
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"1, 2, false", "1, 1, true", "2, 1, false"})
    void serverIsRevokedAlthoughSurvivorsMissedItsRestarts(int cutCount, int restartCount, boolean witnessRestarts) {
        SimulatedNode server = servers.get(2);
        for (int restart = 0; restart < restartCount; restart++) {
            shutDown(server);
            servers.subList(2 - cutCount, 2)
                    .forEach(peer -> cluster.getNetwork().blockLink(server.getId(), peer.getId()));
            startNode(server);
        }
        if (witnessRestarts) {
            shutDown(servers.get(0));
            startNode(servers.get(0));
        }
        server.getProcess().crash();
        simulation.getScheduler().runFor(STEP_MS);
        cluster.getNetwork().unblockAllLinks();
        simulation.getScheduler().runFor(STEP_MS);

        NodeFaults.crashNode(servers.get(0)).run();

        waitForRecovery(servers.get(0));
    }

    @Test
    void serverReplacesADeadOneAfterBothSurvivorsHaveRestarted() {
        shutDown(servers.get(2));
        for (SimulatedNode survivor : servers.subList(0, 2)) {
            NodeFaults.shutDown(survivor, 200);
        }
        simulation.getScheduler().runFor(STEP_MS);
        servers.subList(0, 2).forEach(this::startNode);

        servers.get(0).getProcess().crash();
        servers.get(2).start();

        waitForRecovery(servers.get(2));
    }

    private void shutDown(SimulatedNode node) {
        NodeFaults.shutDown(node, 200);
        simulation.getScheduler().runFor(STEP_MS);
    }

    private void startNode(SimulatedNode node) {
        node.start();
        simulation.getScheduler().runFor(STEP_MS);
    }

    private void waitForRecovery(SimulatedNode node) {
        simulation.waitUntil(node + " has recovered", () -> node.isRecovered(cluster.getTopology()));
    }
}
