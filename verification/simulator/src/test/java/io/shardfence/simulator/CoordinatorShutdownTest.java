package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts after a clean shutdown of the coordinators 1 to 3 and the servers 4 to 6. */
class CoordinatorShutdownTest {
    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 4, 1, 1), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();

    @BeforeEach
    void startAndShutDownCluster() {
        simulation.startCluster();
        simulation.getScheduler().runFor(5_000);
        cluster.getMembers().forEach(node -> NodeFaults.shutDown(node, 200));
        simulation.getScheduler().runFor(5_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anyTwoCoordinatorsResume(int missingNode) {
        startNodes(
                IntStream.rangeClosed(1, 6).filter(node -> node != missingNode).toArray());

        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);

        startNodes(missingNode);
        assertThat(cluster.getNode(missingNode).isRecovered(cluster.getTopology()))
                .isTrue();
    }

    @Test
    void copyOfAResumedDiskWaitsAlthoughEveryServerHasLostItsDiskInTurn() {
        FakeDisk oldDisk = cluster.getNode(2).getDisk().copy();
        startNodes(2, 3, 4, 5, 6);
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        for (int server = 4; server <= 6; server++) {
            emptyDisk(server);
            startNodes(server);
        }
        cluster.getNode(3).getProcess().crash();
        cluster.getNode(2).replaceDisk(oldDisk);

        startNodes(1, 2);

        assertThat(cluster.findCoordinatorLeader()).isEmpty();
        startNodes(3);
        simulation.requireOutcome(Commands.createStartByStopId("start", "stop"), OUTCOME_STATUS_OK);
    }

    /** That start needs no grant, because all three answer. */
    @Test
    void everyStartUsesItsTokenUp() {
        List<FakeDisk> oldDisks = List.of(
                cluster.getNode(1).getDisk().copy(),
                cluster.getNode(2).getDisk().copy());
        startNodes(1, 2, 3);
        startNodes(4, 5, 6);
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        cluster.getNode(3).getProcess().crash();
        cluster.getNode(1).replaceDisk(oldDisks.get(0));
        cluster.getNode(2).replaceDisk(oldDisks.get(1));

        startNodes(1, 2);

        assertThat(cluster.getNode(1).getRaftHost().getWaitingReplicas()).isNotEmpty();
        assertThat(cluster.getNode(2).getRaftHost().getWaitingReplicas()).isNotEmpty();
    }

    @Test
    void coordinatorReturnsAfterBothPeersWereReplaced() {
        ClusterSpec oldFile = cluster.getClusterFile();
        startNodes(2, 3, 4, 5, 6);
        for (int node : List.of(2, 3)) {
            NodeInfo added = ClusterShape.createNode(node + 5, NodeRole.NODE_ROLE_COORDINATOR);
            changeNode(
                    "add-" + node,
                    ChangeNodeCommand.newBuilder().setNode(added.toBuilder().clearId()));
            cluster.addNode(added);
            startNodes(added.getId());
            changeNode("remove-" + node, ChangeNodeCommand.newBuilder().setRemove("coordinator-" + node));
            simulation.waitUntil("it has left", () -> !cluster.getMembers().contains(cluster.getNode(node)));
            cluster.getNode(node).retire();
        }
        cluster.setClusterFile(oldFile);

        startNodes(1);

        simulation.waitUntil("it has recovered", () -> cluster.getNode(1).isRecovered(cluster.getTopology()));
    }

    /** The shard needs the coordinators' grants here, so they must not wait for its grants. */
    @Test
    void clusterResumesWithAnEmptyCoordinatorAndAnEmptyServer() {
        emptyDisk(3);
        emptyDisk(6);

        startNodes(1, 2, 3, 4, 5, 6);

        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
    }

    /** The damaged log is the only fault, so the tokens of its peers must make an operator unnecessary. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void clusterResumesWithOneLogWhoseEndIsUnreadable(int damagedNode) {
        SimulatedNode node = cluster.getNode(damagedNode);
        node.getDisk().corruptLogEnd();
        node.replaceDisk(node.getDisk().moveStoresAside());

        startNodes(1, 2, 3, 4, 5, 6);

        simulation.waitUntil(node + " has recovered", () -> node.isRecovered(cluster.getTopology()));
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
    }

    @Test
    void machineCrashesBesideOneThatIsShutDown() {
        startNodes(1, 2, 3, 4, 5, 6);
        IntStream.of(3, 6).forEach(node -> NodeFaults.shutDown(cluster.getNode(node), 200));
        simulation.getScheduler().runFor(5_000);
        IntStream.of(2, 5).forEach(node -> cluster.getNode(node).getProcess().crash());

        startNodes(2, 5);

        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        assertThat(cluster.findShardLeader(0)).isPresent();
    }

    private void changeNode(String id, ChangeNodeCommand.Builder change) {
        simulation.requireOutcome(
                Command.newBuilder().setId(id).setChangeNode(change).build(), OUTCOME_STATUS_OK);
    }

    private void emptyDisk(int node) {
        cluster.getNode(node).replaceDisk(new FakeDisk(simulation.getScheduler()));
    }

    private void startNodes(int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.getNode(node).start());
        simulation.getScheduler().runFor(10_000);
    }
}
