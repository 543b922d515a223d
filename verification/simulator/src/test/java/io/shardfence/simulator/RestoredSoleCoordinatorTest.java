package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One coordinator and three servers are restored from before two coordinators joined, and have acknowledged a stop since. */
class RestoredSoleCoordinatorTest {
    private final Simulation simulation = new Simulation(
            1, new ClusterShape(1, 3, 1, 3, 16, 1, 8, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final SimulatedNode founder = cluster.getNode(1);
    private final List<SimulatedNode> laterNodes = new ArrayList<>();

    @BeforeEach
    void restoreSnapshots() {
        simulation.startCluster();
        simulation.getScheduler().runFor(20_000);
        cluster.allowRollback();
        Map<SimulatedNode, FakeDisk> snapshots = new LinkedHashMap<>();
        cluster.getAllNodes().forEach(node -> snapshots.put(node, node.getDisk().copy()));
        ClusterSpec oldFile = cluster.getClusterFile();
        for (int node : List.of(5, 6)) {
            NodeInfo info = ClusterShape.createNode(node, NodeRole.NODE_ROLE_COORDINATOR);
            submitAddition(info);
            laterNodes.add(cluster.addNode(info));
            startNodes(laterNodes);
        }
        // The discarded history gets the higher term.
        for (int count = 0; count < 6; count++) {
            SimulatedNode leader = cluster.findCoordinatorLeader().orElseThrow();
            leader.getProcess().crash();
            startNodes(List.of(leader));
        }
        cluster.getAllNodes().forEach(node -> node.getProcess().crash());
        snapshots.forEach(SimulatedNode::replaceDisk);
        simulation.getScheduler().runFor(1_000);
        cluster.setClusterFile(oldFile);
        startNodes(List.copyOf(snapshots.keySet()));
        simulation.requireOutcome(Commands.createStop("after-restore", "nightly"), OUTCOME_STATUS_OK);
    }

    @Test
    void laterCoordinatorsDoNotDeposeIt() {
        startNodes(laterNodes);

        assertThat(founder.getCoordinator().isLeader()).isTrue();
        assertThat(founder).matches(LaterNodeTest::hasHoldAfterRestore);
    }

    @Test
    void restartDoesNotWaitForDiscardedCoordinators() {
        startNodes(laterNodes);

        founder.getProcess().powerOff();
        startNodes(List.of(founder));

        assertThat(founder.getCoordinator().isLeader()).isTrue();
        assertThat(founder).matches(LaterNodeTest::hasHoldAfterRestore);
    }

    @Test
    void emptiedCoordinatorsJoinAgainWithTheirIds() {
        startNodes(laterNodes);

        for (SimulatedNode node : laterNodes) {
            node.replaceDisk(new FakeDisk(simulation.getScheduler()));
            submitAddition(node.getInfo());
            startNodes(List.of(node));
        }
        founder.getProcess().crash();

        simulation.waitUntil(
                "an added coordinator leads",
                () -> laterNodes.stream().anyMatch(node -> node.getCoordinator().isLeader()));
        assertThat(laterNodes).allMatch(LaterNodeTest::hasHoldAfterRestore);
    }

    @Test
    void laterCoordinatorsThatFirstStartDuringItsRestartAreRefused() {
        founder.getProcess().crash();

        startNodes(cluster.getAllNodes());

        assertThat(founder.getCoordinator().isLeader()).isTrue();
        assertThat(founder).matches(LaterNodeTest::hasHoldAfterRestore);
    }

    private void submitAddition(NodeInfo info) {
        ChangeNodeCommand.Builder change =
                ChangeNodeCommand.newBuilder().setNode(info.toBuilder().clearId());
        simulation.requireOutcome(Commands.createNodeChange("add-" + info.getId(), change), OUTCOME_STATUS_OK);
    }

    private void startNodes(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(10_000);
    }
}
