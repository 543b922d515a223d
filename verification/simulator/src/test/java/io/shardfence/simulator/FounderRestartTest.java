package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One coordinator of a new cluster is down while a second one loses its disk. See journal/bugs/seed-399.md. */
class FounderRestartTest {
    private static final long OBSERVATION_MS = 20_000;

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(3, 3, 3, 3, 16, 3, 8, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<SimulatedNode> nodes = cluster.getAllNodes();
    private final SimulatedNode founder = nodes.get(0);

    @Test
    void founderThatHasJoinedTheHistoryRecoversBesideAnEmptyDisk() {
        simulation.startCluster();
        cluster.getScheduler().runFor(OBSERVATION_MS);
        founder.getProcess().crash();

        restartFounderBesideAnEmptyDisk();

        assertCoordinatorsHaveRecovered();
    }

    @Test
    void founderThatHasMissedTheHistoryRecoversBesideAnEmptyDisk() {
        foundGroup();
        beginHistoryWithoutFounder();

        restartFounderBesideAnEmptyDisk();

        assertCoordinatorsHaveRecovered();
    }

    /** The founder's real disk may have acknowledged entries that the third coordinator lacks. */
    @Test
    void diskOfAnotherFoundingCountsAsEmpty() {
        foundGroup();
        FakeDisk otherDisk = founder.getDisk().copy();
        nodes.subList(0, 3).forEach(node -> node.replaceDisk(new FakeDisk(cluster.getScheduler())));
        cluster.getScheduler().runFor(1_000);
        nodes.subList(0, 3).forEach(SimulatedNode::startWithBootstrap);
        cluster.getScheduler().runFor(OBSERVATION_MS);
        beginHistoryWithoutFounder();
        founder.replaceDisk(otherDisk);

        restartFounderBesideAnEmptyDisk();

        assertThat(cluster.findCoordinatorLeader()).isEmpty();
        founder.getProcess().defer(founder.getRaftHost()::trustDisks);
        nodes.get(1).getProcess().defer(nodes.get(1).getRaftHost()::trustDisks);
        cluster.getScheduler().runFor(OBSERVATION_MS);
        assertCoordinatorsHaveRecovered();
    }

    /** The coordinators found their group, but begin no history until the last server has answered. */
    private void foundGroup() {
        nodes.subList(0, 5).forEach(SimulatedNode::start);
        cluster.getScheduler().runFor(OBSERVATION_MS);
    }

    private void beginHistoryWithoutFounder() {
        assertThat(nodes.subList(0, 3)).anyMatch(node -> node.getRaftHost().getLeaderCount() == 1);
        founder.getProcess().crash();
        nodes.get(5).start();
        cluster.getScheduler().runFor(OBSERVATION_MS);
        assertThat(founder.getHistory().getId()).isZero();
        assertThat(nodes.get(2).getHistory().getId()).isNotZero();
    }

    private void restartFounderBesideAnEmptyDisk() {
        nodes.get(1).replaceDisk(new FakeDisk(cluster.getScheduler()));
        cluster.getScheduler().runFor(1_000);
        nodes.subList(0, 2).forEach(SimulatedNode::start);
        cluster.getScheduler().runFor(OBSERVATION_MS);
    }

    private void assertCoordinatorsHaveRecovered() {
        assertThat(nodes.subList(0, 3)).allMatch(node -> node.isRecovered(cluster.getTopology()));
        assertThat(cluster.findCoordinatorLeader()).isPresent();
    }
}
