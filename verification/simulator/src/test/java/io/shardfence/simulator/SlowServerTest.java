package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SlowServerTest {
    private static final long HANDOVER_TIMEOUT_MS = 10_000;
    private static final long OBSERVATION_MS = 60_000;
    private static final LinkProfile DELAYED_LINK = LinkProfile.LAN.withDelayUs(100_000, 101_000);
    /** TCP turns a lost packet into a late message. */
    private static final LinkProfile LOSSY_LINK = LinkProfile.LAN.withReordering(0.1, 250_000);

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(3, 3, 1, 3, 8, 1, 4, false, 256, 4_096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 8);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<SimulatedNode> servers;
    private final SimulatedNode leader;

    private enum Slowness {
        DELAY,
        LOSS,
        DISK
    }

    SlowServerTest() {
        simulation.startCluster();
        runWrites(HANDOVER_TIMEOUT_MS);
        servers = cluster.getMembers().stream()
                .filter(node -> !node.isCoordinator())
                .toList();
        leader = cluster.findShardLeader(0).orElseThrow();
    }

    @ParameterizedTest
    @EnumSource
    void slowLeaderHandsOverOnceAndLeadsAgainAfterItRecovers(Slowness slowness) {
        long electionCount = countElections();
        slowNode(leader, slowness);
        runWrites(HANDOVER_TIMEOUT_MS);

        assertThat(cluster.findShardLeader(0).orElseThrow()).isNotSameAs(leader);
        StatusReply status = simulation.readStatus();
        assertThat(slowness == Slowness.DISK ? status.getSlowDiskNodesList() : status.getSlowNetworkNodesList())
                .containsExactly(leader.getInfo().getName());
        runWrites(OBSERVATION_MS);
        assertThat(countElections()).isEqualTo(electionCount + 1);

        servers.forEach(peer -> cluster.getNetwork().clearProfile(leader.getId(), peer.getId()));
        leader.getDisk().setSyncDelayUs(200, 1_000);
        runWrites(OBSERVATION_MS);
        assertThat(cluster.findShardLeader(0)).containsSame(leader);
    }

    @ParameterizedTest
    @EnumSource
    void slownessOfAllServersCausesNoElection(Slowness slowness) {
        servers.forEach(node -> slowNode(node, slowness));

        assertNoElection();
    }

    /** It leads at the start, after 30 s, and after another 2 minutes. The next delay is 8 minutes. */
    @Test
    void serverThatIsSlowOnlyWhileItLeadsTakesItsShardBackEverMoreRarely() {
        int leadershipCount = 0;
        boolean wasLeading = false;
        for (int second = 0; second < 600; second++) {
            boolean isLeading = cluster.findShardLeader(0).orElse(null) == leader;
            if (isLeading && !wasLeading) {
                leadershipCount++;
                slowNode(leader, Slowness.DELAY);
            } else if (!isLeading) {
                servers.forEach(peer -> cluster.getNetwork().clearProfile(leader.getId(), peer.getId()));
            }
            wasLeading = isLeading;
            cluster.getScheduler().runFor(1_000);
        }

        assertThat(leadershipCount).isEqualTo(3);
    }

    @Test
    void oneSlowLinkCausesNoElection() {
        SimulatedNode follower = servers.get((servers.indexOf(leader) + 1) % servers.size());
        cluster.getNetwork().setProfile(leader.getId(), follower.getId(), DELAYED_LINK);

        assertNoElection();
    }

    private void assertNoElection() {
        long electionCount = countElections();
        runWrites(OBSERVATION_MS);
        assertThat(countElections()).isEqualTo(electionCount);
    }

    private void slowNode(SimulatedNode node, Slowness slowness) {
        if (slowness == Slowness.DISK) {
            node.getDisk().setSyncDelayUs(80_000, 120_000);
        } else {
            LinkProfile profile = slowness == Slowness.DELAY ? DELAYED_LINK : LOSSY_LINK;
            servers.forEach(peer -> cluster.getNetwork().setProfile(node.getId(), peer.getId(), profile));
        }
    }

    private long countElections() {
        return servers.stream()
                .mapToLong(node -> node.getRaftHost().getElectionCount())
                .sum();
    }

    private void runWrites(long durationMs) {
        long endMs = cluster.getScheduler().getNowMs() + durationMs;
        while (cluster.getScheduler().getNowMs() < endMs) {
            simulation.runOperations(OperationType.SET, simulation.getAllKeys());
            cluster.getScheduler().runFor(100);
        }
    }
}
