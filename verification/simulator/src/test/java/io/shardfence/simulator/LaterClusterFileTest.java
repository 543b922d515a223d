package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A sole coordinator and three servers are restored from marked volumes, but their cluster file names a later coordinator, which is off. */
class LaterClusterFileTest extends OutageScenario {
    private static final int LATER_COORDINATOR_ID = 5;

    @Test
    void restartAfterTheRestoreDoesNotWaitForTheLaterCoordinator() {
        startCluster(new ClusterShape(1, 3, 2, 3, 4, 2, 4, true, 256, 4096, RaftOptions.DEFAULT));
        List<SimulatedNode> restoredNodes = List.copyOf(cluster.getAllNodes());
        requireOk(Commands.createVolumeStop("night"));
        Map<SimulatedNode, FakeDisk> snapshots = new LinkedHashMap<>();
        restoredNodes.forEach(node -> snapshots.put(node, node.getDisk().copy()));
        requireOk(Commands.createStartByStopId("start", "night"));
        NodeInfo later = ClusterShape.createNode(LATER_COORDINATOR_ID, NodeRole.NODE_ROLE_COORDINATOR);
        requireOk(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(later.toBuilder().clearId())));
        cluster.addNode(later).start();
        cluster.getScheduler().runFor(5_000);

        NodeFaults.powerOff(cluster.getAllNodes());
        snapshots.forEach(SimulatedNode::replaceDisk);
        script.restartNodes(restoredNodes);
        requireOk(Commands.createVolumeRestore("restore", false));
        assertThat(countReadableRows()).isEqualTo(LostNodesScript.KEY_COUNT);
        cluster.getScheduler().runFor(5_000);

        script.restartNodes(restoredNodes);

        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(LostNodesScript.KEY_COUNT);
        requireOk(Commands.createStop("after-restart"));
    }
}
