package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes restart, and some have the marker of a snapshot window that has closed. Nodes 1 to 3 are the coordinators. */
class LeftoverMarkerTest extends OutageScenario {
    @BeforeEach
    void openWindow() {
        startCluster(ClusterShape.createStopped(3, 2, 4, 1, 4));
        requireOk(Commands.createVolumeStop("night-1"));
    }

    @ParameterizedTest(name = "node {0}, old disk: {1}")
    @CsvSource({"3, false", "3, true", "6, false", "6, true"})
    void oneMarkedNodeRejoinsWithoutACommand(int nodeId, boolean hasOldDisk) {
        SimulatedNode node = cluster.getNode(nodeId);
        FakeDisk markedDisk = node.getDisk().copy();
        if (!hasOldDisk) {
            node.getProcess().powerOff();
        }
        closeWindow();
        NodeFaults.powerOff(cluster.getAllNodes());
        if (hasOldDisk) {
            node.replaceDisk(markedDisk);
        }

        cluster.getAllNodes().forEach(SimulatedNode::start);

        requireService();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void resumeOfALaterWindowAlsoReleasesTheNodeThatMissedIt(int nodeId) {
        cluster.getNode(nodeId).getProcess().powerOff();
        closeWindow();
        requireOk(Commands.createVolumeStop("night-2"));

        script.restartNodes(cluster.getAllNodes());
        requireOk(Commands.createHistoryResume("resume"));

        requireService();
    }

    /** The operator may be about to restore the other volumes too. */
    @ParameterizedTest
    @CsvSource({"2, 3", "5, 6"})
    void restoredMajorityOfAGroupStaysParked(int firstNode, int secondNode) {
        List<SimulatedNode> restored = getNodes(firstNode, secondNode);
        List<FakeDisk> volumes =
                restored.stream().map(node -> node.getDisk().copy()).toList();
        closeWindow();
        NodeFaults.powerOff(cluster.getAllNodes());
        restored.forEach(node -> node.replaceDisk(volumes.get(restored.indexOf(node))));

        cluster.getAllNodes().forEach(SimulatedNode::start);
        cluster.getScheduler().runFor(TIMEOUT_MS);

        assertThat(restored).allMatch(SimulatedNode::isParked);
    }

    private void closeWindow() {
        requireOk(Commands.createStartByStopId("start-1", "night-1"));
        script.writeAllKeys();
        cluster.getScheduler().runFor(3_000);
    }

    private void requireService() {
        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(KEY_COUNT);
        assertThat(script.countLostWrites()).isZero();
        script.waitUntilHealthy();
    }
}
