package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 is the sole coordinator, and 2 to 4 are servers. The coordinators 5 and 6 are added, and have not started. */
class UnstartedCoordinatorTest extends OutageScenario {
    private static final List<Integer> SERVERS = List.of(2, 3, 4);
    private static final List<Integer> ADDED_NODES = List.of(5, 6);
    private static final long OBSERVATION_MS = 20_000;

    private SimulatedNode founder;

    @BeforeEach
    void addCoordinators() {
        startCluster(new ClusterShape(1, 3, 3, 3, 16, 1, 8, true, 256, 4_096, RaftOptions.DEFAULT));
        founder = cluster.getNode(1);
        for (int node : ADDED_NODES) {
            NodeInfo info = ClusterShape.createNode(node, NodeRole.NODE_ROLE_COORDINATOR);
            requireOk(Commands.createNodeChange(
                    "add-" + node,
                    ChangeNodeCommand.newBuilder().setNode(info.toBuilder().clearId())));
            cluster.addNode(info);
        }
        cluster.getScheduler().runFor(OBSERVATION_MS);
    }

    @Test
    void clusterRestartsWithoutThemAndGrowsLater() {
        script.restartNodes(getNodes(1, 2, 3, 4));
        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(KEY_COUNT);

        startAddedNodes();

        script.waitUntilHealthy();
    }

    @Test
    void firstStartCausesNoElection() {
        long electionCount = founder.getRaftHost().getElectionCount();

        startAddedNodes();

        assertThat(founder.getRaftHost().getElectionCount()).isEqualTo(electionCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskFromBeforeTheirStartDoesNotElectItself(boolean reachesServers) {
        FakeDisk oldDisk = founder.getDisk().copy();
        startAddedNodes();

        founder.replaceDisk(oldDisk);
        (reachesServers ? ADDED_NODES : SERVERS)
                .forEach(node -> cluster.getNetwork().blockLink(node, 1));
        ADDED_NODES.forEach(node -> cluster.getNetwork().blockLink(1, node));
        founder.start();
        cluster.getScheduler().runFor(OBSERVATION_MS);

        assertThat(founder.getRaftHost().getElectionCount()).isZero();
        assertThat(founder.getRaftHost().getWaitingReplicas().get(0).getMissingNodesList())
                .containsAll(ADDED_NODES);
        cluster.getNetwork().unblockAllLinks();
        script.waitUntilHealthy();
    }

    /** Server 3 has an old disk too, and server 4 has missed the start. The witness shards have logged it. */
    @Test
    void diskFromBeforeTheirStartAcknowledgesNoStopBesideOutdatedServers() {
        FakeDisk oldDisk = founder.getDisk().copy();
        FakeDisk oldServerDisk = cluster.getNode(3).getDisk().copy();
        cluster.getNetwork().isolateNodes(List.of(4));
        // Otherwise the leader would reach that server through the added coordinators.
        ADDED_NODES.forEach(node -> cluster.getNetwork().blockLink(node, 4));
        startAddedNodes();
        founder.replaceDisk(oldDisk);
        cluster.getNode(3).replaceDisk(oldServerDisk);
        OperatorClient operator = script.simulation.startOperator();
        cluster.getNetwork().unblockAllLinks();
        List.of(2, 5, 6).forEach(node -> cluster.getNetwork().isolateNodes(List.of(node)));
        getNodes(1, 3).forEach(SimulatedNode::start);
        script.simulation.waitUntil(
                "the founder leads", () -> founder.getCoordinator().isLeader());

        CommandReply reply = script.simulation.awaitResult(callback ->
                operator.sendCommand(Commands.createStop("stop", "audit"), OperatorClient.MAX_TIMEOUT_MS, callback));

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
    }

    /** A rollback is detected by the decisions that the witness shards have logged. */
    @Test
    void theirStartIsADecision() {
        var decision = cluster.getTopology().getPlacementDecision();

        startAddedNodes();

        assertThat(cluster.getTopology().getPlacementDecision()).isNotEqualTo(decision);
    }

    private void startAddedNodes() {
        ADDED_NODES.forEach(node -> cluster.getNode(node).start());
        script.simulation.waitUntil(
                "all are voters",
                () -> founder.getRaftHost().describeLedGroups().stream()
                                .flatMap(group -> group.getMembersList().stream())
                                .filter(MemberHealth::getVoter)
                                .count()
                        == 3);
        cluster.getScheduler().runFor(5_000);
    }
}
