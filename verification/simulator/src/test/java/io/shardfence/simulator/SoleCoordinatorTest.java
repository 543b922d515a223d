package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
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

    @Test
    void diskFromBeforeTheGrowthDoesNotElectItselfBesideAnOutdatedServer() {
        simulation.startCluster();
        simulation.getScheduler().runFor(20_000);
        SimulatedNode server = cluster.getNode(2);
        FakeDisk oldDisk = founder.getDisk().copy();
        FakeDisk oldServerDisk = server.getDisk().copy();
        ClusterSpec oldFile = cluster.getClusterFile();
        addCoordinators();
        assertThat(countVoters()).isEqualTo(3);

        founder.replaceDisk(oldDisk);
        server.replaceDisk(oldServerDisk);
        cluster.getNetwork().isolateNodes(List.of(1, 2));
        cluster.setClusterFile(oldFile);
        founder.start();
        server.start();

        boolean isElected =
                simulation.getScheduler().runUntil(() -> founder.getRaftHost().getElectionCount() > 0, 20_000);
        KnownBugs.expectFailure("core-3", () -> assertThat(isElected).isFalse());
    }

    @Test
    void secondVoterWaitsUntilTheServerKnowsIt() {
        simulation.startCluster();
        cluster.getNetwork().isolateNodes(List.of(2));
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
        simulation.requireOutcome(Commands.createStop("stop", "audit"), OUTCOME_STATUS_OK);
    }

    @Test
    void founderWaitsForTheServerToo() {
        founder.start();
        simulation.getScheduler().runFor(20_000);
        assertThat(founder.getRaftHost().getElectionCount()).isZero();

        simulation.startCluster();
    }

    @Test
    void trustEndsTheWaitForAnAddedCoordinatorThatNeverStarts() {
        simulation.startCluster();
        var info = ClusterShape.createNode(3, NodeRole.NODE_ROLE_COORDINATOR);
        changeNode(
                "add", ChangeNodeCommand.newBuilder().setNode(info.toBuilder().clearId()));
        cluster.addNode(info);
        simulation.getScheduler().runFor(5_000);
        founder.getProcess().crash();
        founder.start();
        simulation.getScheduler().runFor(5_000);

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
        var info = ClusterShape.createNode(node, NodeRole.NODE_ROLE_COORDINATOR);
        changeNode(
                "add-" + node,
                ChangeNodeCommand.newBuilder().setNode(info.toBuilder().clearId()));
        cluster.addNode(info).start();
        simulation.getScheduler().runFor(5_000);
    }

    private void changeNode(String id, ChangeNodeCommand.Builder change) {
        simulation.requireOutcome(
                Command.newBuilder().setId(id).setChangeNode(change).build(), OUTCOME_STATUS_OK);
    }
}
