package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One coordinator and one shard on three servers. The coordinator's old disk must not cost the shard a write. */
class SoleCoordinatorTokenTest {
    private static final long STEP_MS = 10_000;
    private static final List<Integer> KEYS = List.of(0);

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(1, 3, 1, 3, 4, 1, 1, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final SimulatedNode coordinator = cluster.getNode(1);
    private final List<SimulatedNode> servers = List.of(cluster.getNode(2), cluster.getNode(3), cluster.getNode(4));

    /** Servers of earlier releases, and those whose topology has three coordinators, leave a token in any case. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesFromACleanShutdownLoseNoAcknowledgedWrite(boolean serversLeaveTokens) {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, KEYS);
        for (SimulatedNode node : cluster.getAllNodes()) {
            if (serversLeaveTokens && !node.isCoordinator()) {
                node.getProcess().schedule(100, () -> node.getRaftHost().sealReplicas(() -> {}));
            }
            NodeFaults.shutDown(node, 400);
        }
        simulation.getScheduler().runFor(STEP_MS);
        FakeDisk oldCoordinatorDisk = coordinator.getDisk().copy();
        FakeDisk oldServerDisk = servers.get(1).getDisk().copy();
        cluster.allowRollback();

        List.of(coordinator, servers.get(0), servers.get(1)).forEach(SimulatedNode::start);
        simulation.runOperations(OperationType.SET, KEYS);
        servers.get(0).getProcess().crash();
        coordinator.replaceDisk(oldCoordinatorDisk);
        servers.get(1).replaceDisk(oldServerDisk);
        List.of(coordinator, servers.get(1), servers.get(2)).forEach(SimulatedNode::start);
        simulation.runOperations(OperationType.GET, KEYS);

        servers.get(0).start();
        simulation.getScheduler().runFor(STEP_MS);
        simulation.checkHistory();
    }

    @Test
    void serverThatWasShutDownCleanlyIsRevokedSoThatAnotherCanRestart() {
        simulation.startCluster();
        NodeFaults.shutDown(servers.get(0), 400);
        simulation.getScheduler().runFor(STEP_MS);

        NodeFaults.crashNode(servers.get(1)).run();

        assertThat(simulation.runOperations(OperationType.SET, KEYS))
                .extracting(DataResult::status)
                .containsExactly(DataResult.Status.OK);
    }
}
