package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The waits that journal/bugs/stalls-7.md proves necessary. Coordinator n and server n + 3 share a machine. */
class TwoOfThreeWaitTest extends OutageScenario {
    @BeforeEach
    void startThreeMachines() {
        startCluster(ClusterShape.createStopped(3, 2, 4, 2, 4));
    }

    @Test
    void crashSoonAfterASilentDeathWaitsForTheDeadServer() {
        cluster.getNode(6).getProcess().powerOff();
        cluster.getScheduler().runFor(60_000);

        script.restartNodes(getNodes(5));

        requireWaitFor(getNodes(6));
    }

    @Test
    void twoMachinesWaitForTheThirdAfterACleanShutdown() {
        cluster.getMembers().forEach(node -> NodeFaults.shutDown(node, 200));
        cluster.getScheduler().runFor(5_000);

        getNodes(1, 2, 4, 5).forEach(SimulatedNode::start);

        requireWaitFor(getNodes(3, 6));
    }

    private void requireWaitFor(List<SimulatedNode> missingNodes) {
        assertThat(countReadableRows()).isZero();
        missingNodes.forEach(SimulatedNode::start);
        assertThat(script.countLostWrites()).isZero();
    }
}
