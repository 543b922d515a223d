package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cluster that began with one coordinator, node 1, and one server, node 2. */
class SoleCoordinatorTest {
    private static final List<Integer> ADDED_NODES = List.of(3, 4);

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(1, 1, 2, 1, 16, 1, 8, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final SimulatedNode founder = cluster.getNode(1);
    private boolean hasCrashedPeer;

    enum Evidence {
        CLUSTER_FILE,
        COORDINATORS,
        SERVER,
        NONE
    }

    @ParameterizedTest
    @EnumSource
    void diskFromBeforeTheGrowthDoesNotElectItself(Evidence evidence) {
        simulation.startCluster();
        simulation.getScheduler().runFor(20_000);
        FakeDisk oldDisk = founder.getDisk().copy();
        ClusterSpec oldFile = cluster.getClusterFile();
        addCoordinators();
        ClusterSpec newFile = cluster.getClusterFile();

        founder.replaceDisk(oldDisk);
        List<Integer> unreachableNodes = switch (evidence) {
            case CLUSTER_FILE, NONE -> List.of(2, 3, 4);
            case COORDINATORS -> List.of(2);
            case SERVER -> ADDED_NODES;
        };
        unreachableNodes.forEach(node -> cluster.getNetwork().blockLink(node, 1));
        ADDED_NODES.forEach(node -> cluster.getNetwork().blockLink(1, node));
        cluster.setClusterFile(evidence == Evidence.CLUSTER_FILE ? newFile : oldFile);
        founder.start();
        simulation.getScheduler().runFor(20_000);

        assertThat(founder.getRaftHost().getElectionCount()).isZero();
        cluster.getNetwork().unblockAllLinks();
        cluster.setClusterFile(newFile);
        restartFounderAndStop();
    }

    /** Witness shards would only detect this loss. The founder's vote must not elect the coordinator that lacks the stop. */
    @Test
    void diskFromBeforeTheGrowthVotesForNoLaggingCoordinator() {
        simulation.startCluster();
        simulation.getScheduler().runFor(20_000);
        FakeDisk oldDisk = founder.getDisk().copy();
        ClusterSpec oldFile = cluster.getClusterFile();
        addCoordinators();
        for (int count = 0; count < 3; count++) {
            simulation.getOperator().requestStepDown(5_000);
            simulation.getScheduler().runFor(5_000);
        }
        cluster.getNetwork().isolateNodes(List.of(4));
        simulation.requireOutcome(Commands.createStop("first-stop", "night"), OUTCOME_STATUS_OK);
        cluster.getNetwork().unblockAllLinks();
        cluster.getNetwork().isolateNodes(List.of(3));
        ClusterSpec newFile = cluster.getClusterFile();
        cluster.setClusterFile(oldFile);
        founder.replaceDisk(oldDisk);
        founder.start();
        simulation.getScheduler().runFor(20_000);

        cluster.setClusterFile(newFile);
        cluster.getNetwork().unblockAllLinks();
        simulation.requireOutcome(Commands.createStartByStopId("start", "first-stop"), OUTCOME_STATUS_OK);
    }

    @Test
    void serverThatHearsNoCoordinatorNamesThoseOfItsDisk() {
        simulation.startCluster();
        simulation.getScheduler().runFor(20_000);
        FakeDisk oldDisk = founder.getDisk().copy();
        ClusterSpec oldFile = cluster.getClusterFile();
        addCoordinators();

        founder.replaceDisk(oldDisk);
        cluster.getNode(2).getProcess().powerOff();
        cluster.getNetwork().isolateNodes(List.of(1, 2));
        cluster.setClusterFile(oldFile);
        founder.start();
        cluster.getNode(2).start();
        simulation.getScheduler().runFor(20_000);

        assertThat(founder.getRaftHost().getElectionCount()).isZero();
    }

    /** The outdated server lets the founder elect itself. The third server has missed the growth, and is no quorum of any shard. */
    @Test
    void diskFromBeforeTheGrowthAcknowledgesNoStopBesideOutdatedServers() {
        Simulation larger = new Simulation(
                1, new ClusterShape(1, 3, 3, 3, 16, 1, 8, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 1);
        SimulatedCluster nodes = larger.getCluster();
        larger.startCluster();
        larger.getScheduler().runFor(20_000);
        FakeDisk oldDisk = nodes.getNode(1).getDisk().copy();
        FakeDisk oldServerDisk = nodes.getNode(3).getDisk().copy();
        ClusterSpec oldFile = nodes.getClusterFile();
        nodes.getNetwork().isolateNodes(List.of(4));
        // Otherwise the leader would reach that server through the added coordinators.
        List.of(5, 6).forEach(node -> nodes.getNetwork().blockLink(node, 4));
        List.of(5, 6).forEach(node -> addCoordinator(larger, node));
        nodes.allowRollback();
        nodes.getNode(1).replaceDisk(oldDisk);
        nodes.getNode(3).replaceDisk(oldServerDisk);
        nodes.setClusterFile(oldFile);
        OperatorClient outdatedOperator = larger.startOperator();
        nodes.getNetwork().unblockAllLinks();
        List.of(2, 5, 6).forEach(node -> nodes.getNetwork().isolateNodes(List.of(node)));
        nodes.getNode(1).start();
        nodes.getNode(3).start();
        larger.waitUntil(
                "the founder leads", () -> nodes.getNode(1).getCoordinator().isLeader());

        CommandReply reply = larger.awaitResult(callback -> outdatedOperator.sendCommand(
                Commands.createStop("stop", "audit"), OperatorClient.MAX_TIMEOUT_MS, callback));

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
        assertThat(reply.getOutcome().getReason()).contains("witness shards");
    }

    @Test
    void secondVoterWaitsUntilTheWitnessShardsHaveItsAddition() {
        simulation.startCluster();
        FakeNetwork.MessageFilter dropDirectives = (sender, receiver, lane, message) -> !message.hasDirective();
        cluster.getNetwork().addFilter(dropDirectives);
        addCoordinators();
        assertThat(countVoters()).isOne();

        cluster.getNetwork().removeFilter(dropDirectives);
        simulation.waitUntil("all are voters", () -> countVoters() == 3);
    }

    @Test
    void secondVoterWaitsUntilTheServerKnowsIt() {
        simulation.startCluster();
        cluster.getNetwork().isolateNodes(List.of(2));
        // Otherwise the leader would reach the server through the added coordinators.
        ADDED_NODES.forEach(node -> cluster.getNetwork().blockLink(node, 2));
        addCoordinators();
        assertThat(countVoters()).isOne();

        cluster.getNetwork().unblockAllLinks();
        simulation.waitUntil("all are voters", () -> countVoters() == 3);
    }

    @Test
    void restartNamesTheServerThatItWaitsFor() {
        simulation.startCluster();
        cluster.getNode(2).getProcess().crash();
        founder.getProcess().crash();
        founder.start();
        simulation.getScheduler().runFor(20_000);
        assertThat(founder.getRaftHost().getWaitingReplicas())
                .singleElement()
                .matches(waiting -> waiting.getMissingNodesList().equals(List.of(2)) && waiting.getTrustResumes());

        founder.getRaftHost().trustDisks();
        simulation.requireOutcome(
                Commands.createSettingsUpdate("set", Settings.newBuilder().setMaxConcurrentMoves(2)),
                OUTCOME_STATUS_OK);
    }

    @Test
    void founderWaitsForTheServerToo() {
        founder.start();
        simulation.getScheduler().runFor(20_000);
        assertThat(founder.getRaftHost().getElectionCount()).isZero();

        simulation.startCluster();
    }

    @Test
    void trustEndsTheWaitForAnAddedCoordinatorThatFailsBeforeItsPromotion() {
        simulation.startCluster();
        var info = ClusterShape.createNode(3, NodeRole.NODE_ROLE_COORDINATOR);
        changeNode(
                "add", ChangeNodeCommand.newBuilder().setNode(info.toBuilder().clearId()));
        cluster.addNode(info).start();
        simulation.waitUntil(
                "it is listed as started", () -> cluster.getTopology().getUnstartedCoordinatorsCount() == 0);
        cluster.getNode(3).getProcess().crash();
        simulation.getScheduler().runFor(5_000);
        founder.getProcess().crash();
        founder.start();
        simulation.getScheduler().runFor(5_000);
        assertThat(founder.getRaftHost().getElectionCount()).isZero();

        founder.getRaftHost().trustDisks();

        changeNode("remove", ChangeNodeCommand.newBuilder().setRemove(info.getName()));
    }

    @Test
    void removedCoordinatorsInTheClusterFileAreNotAwaited() {
        simulation.startCluster();
        addCoordinators();
        for (int node : ADDED_NODES) {
            removeCoordinator(node);
            cluster.getNode(node).retire();
        }

        restartFounderAndStop();
    }

    @Test
    void oldDiskFormsNoGroupWithARemovedCoordinator() {
        simulation.startCluster();
        addCoordinators();
        FakeDisk oldDisk = founder.getDisk().copy();
        removeCoordinator(4);
        cluster.getNode(4).retire();
        removeCoordinator(3);
        List.of(5, 6).forEach(this::addCoordinator);

        founder.replaceDisk(oldDisk);
        cluster.getNetwork().isolateNodes(List.of(5, 6));
        long electionCount = cluster.getNode(3).getRaftHost().getElectionCount();
        founder.start();
        simulation.getScheduler().runFor(10_000);

        assertThat(founder.getRaftHost().getElectionCount()).isZero();
        assertThat(cluster.getNode(3).getRaftHost().getElectionCount()).isEqualTo(electionCount);
        cluster.getNetwork().unblockAllLinks();
        restartFounderAndStop();
    }

    @Test
    void emptyDiskDoesNotRecoverFromAPeerThatMissedTheThirdVoter() {
        simulation.startCluster();
        addCoordinator(3);
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (sender == founder.getId() && countVoters() == 3 && !hasCrashedPeer) {
                hasCrashedPeer = true;
                cluster.getNode(3).getProcess().crash();
            }
            return true;
        });
        addCoordinator(4);
        simulation.requireOutcome(Commands.createStop("first-stop", "night"), OUTCOME_STATUS_OK);

        cluster.getNode(4).getProcess().crash();
        founder.replaceDisk(new FakeDisk(cluster.getScheduler()));
        founder.start();
        cluster.getNode(3).start();
        simulation.getScheduler().runFor(10_000);

        assertThat(hasCrashedPeer).isTrue();
        assertThat(cluster.findCoordinatorLeader()).isEmpty();
        cluster.getNode(4).start();
        restartFounderAndStop();
    }

    private long countVoters() {
        return founder.getRaftHost().describeLedGroups().stream()
                .flatMap(group -> group.getMembersList().stream())
                .filter(MemberHealth::getVoter)
                .count();
    }

    private void restartFounderAndStop() {
        founder.getProcess().crash();
        founder.start();
        simulation.waitWhile(simulation::findUnrecoveredPart);
        simulation.requireOutcome(Commands.createStop("stop", "audit"), OUTCOME_STATUS_OK);
    }

    private void removeCoordinator(int node) {
        changeNode("remove-" + node, ChangeNodeCommand.newBuilder().setRemove("coordinator-" + node));
        simulation.waitUntil("it has left", () -> !cluster.getMembers().contains(cluster.getNode(node)));
    }

    private void addCoordinators() {
        ADDED_NODES.forEach(this::addCoordinator);
    }

    private void addCoordinator(int node) {
        addCoordinator(simulation, node);
    }

    private static void addCoordinator(Simulation simulation, int node) {
        var info = ClusterShape.createNode(node, NodeRole.NODE_ROLE_COORDINATOR);
        simulation.requireOutcome(
                Commands.createNodeChange(
                        "add-" + node,
                        ChangeNodeCommand.newBuilder().setNode(info.toBuilder().clearId())),
                OUTCOME_STATUS_OK);
        simulation.getCluster().addNode(info).start();
        simulation.getScheduler().runFor(5_000);
    }

    private void changeNode(String id, ChangeNodeCommand.Builder change) {
        simulation.requireOutcome(
                Command.newBuilder().setId(id).setChangeNode(change).build(), OUTCOME_STATUS_OK);
    }
}
