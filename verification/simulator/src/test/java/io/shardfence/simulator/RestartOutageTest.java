package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every node that has ever run restarts on its own disk, so the cluster must serve without {@code recover --trust-disks}. */
class RestartOutageTest extends OutageScenario {
    @ParameterizedTest(name = "between the {0}")
    @CsvSource({"coordinators, 1, 2", "servers, 4, 5"})
    void coldStartToleratesOneCutLink(String unusedRole, int firstNode, int secondNode) {
        startCluster(ClusterShape.createStopped(3, 1, 4, 1, 4));
        cluster.getNetwork().blockLink(firstNode, secondNode);
        cluster.getNetwork().blockLink(secondNode, firstNode);
        assertThat(countReadableRows()).isEqualTo(KEY_COUNT);

        script.restartNodes(cluster.getAllNodes());

        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(KEY_COUNT);
        cluster.getNetwork().unblockAllLinks();
        assertThat(countReadableRows()).isEqualTo(KEY_COUNT);
    }

    /** Seed 61,001,284 of release 0.7.0 ends in this state. */
    @Test
    void coldStartReleasesAServerWithTheMarkerOfAnEarlierWindow() {
        startCluster(ClusterShape.createStopped(3, 1, 4, 1, 4));
        requireOk(Commands.createVolumeStop("night-1"));
        cluster.getNode(6).getProcess().powerOff();
        requireOk(Commands.createStartByStopId("start-1", "night-1"));
        requireOk(Commands.createVolumeStop("night-2"));
        requireOk(Commands.createStartByStopId("start-2", "night-2"));
        cluster.getScheduler().runFor(3_000);

        script.restartNodes(cluster.getAllNodes());

        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(KEY_COUNT);
        script.waitUntilHealthy();
    }

    @Test
    void soleCoordinatorDoesNotAwaitAnAddedOneThatHasNeverRun() {
        startCluster(new ClusterShape(1, 1, 1, 1, 4, 1, 4, true, 256, 4_096, RaftOptions.DEFAULT));
        NodeInfo added = ClusterShape.createNode(3, NodeRole.NODE_ROLE_COORDINATOR);
        requireOk(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(added.toBuilder().clearId())));
        cluster.getScheduler().runFor(5_000);

        script.restartNodes(cluster.getAllNodes());

        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(KEY_COUNT);
        requireOk(Commands.createNodeChange(
                "remove", ChangeNodeCommand.newBuilder().setRemove(added.getName())));
        script.simulation.waitUntil(
                "the added node has left", () -> cluster.getTopology().getNodesCount() == 2);
        assertThat(cluster.getTopology().getUnstartedCoordinatorsList()).isEmpty();
    }

    @Test
    void soleCoordinatorRestartsJustAfterAnAdditionThatItsClusterFileHas() {
        startCluster(new ClusterShape(1, 1, 1, 1, 4, 1, 4, true, 256, 4_096, RaftOptions.DEFAULT));
        NodeInfo added = ClusterShape.createNode(3, NodeRole.NODE_ROLE_COORDINATOR);
        requireOk(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(added.toBuilder().clearId())));
        ClusterSpec.Builder file = cluster.getClusterFile().toBuilder();
        file.getTopologyBuilder().addNodes(added);
        cluster.setClusterFile(file.build());

        script.restartNodes(cluster.getAllNodes());

        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(KEY_COUNT);
    }
}
