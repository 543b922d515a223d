package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest {
    private static final int GROUP = TestCluster.GROUP;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void electsOnceAndSurvivesWholeClusterRestart(int voterCount) {
        TestCluster cluster = TestCluster.createFormed(voterCount);
        cluster.commitCommands(100);
        assertThat(cluster.getElectionCount()).isEqualTo(1);

        IntStream.rangeClosed(1, voterCount).forEach(cluster::crashNode);
        IntStream.rangeClosed(1, voterCount).forEach(cluster::restartNode);
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getElectionCount()).isEqualTo(2);
    }

    @Test
    void formsWhenFoundersBootstrapSecondsApart() {
        TestCluster cluster = new TestCluster(1, 3, RaftOptions.DEFAULT);
        for (int id = 3; id >= 1; id--) {
            cluster.scheduler.runFor(4_000);
            cluster.getNode(id).host.bootstrapGroup(GROUP, List.of(1, 2, 3));
        }
        cluster.commitCommands(1);

        assertThat(cluster.getElectionCount()).isEqualTo(1);
    }

    @Test
    void replacesKilledLeaderWithoutWaitingForFailureTimeout() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.crashNode(1);

        assertThat(cluster.scheduler.runUntil(
                        () -> cluster.findLeader(GROUP) != null, cluster.options.heartbeatIntervalMs()))
                .isTrue();
    }

    @Test
    void voterThatNoticesTheDeathLateGrantsThePreVoteThatItRefused() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.scheduler.runFor(1_000);
        cluster.network.setProfile(1, 3, LinkProfile.LAN.withDelayUs(5_000, 5_000));
        List<RaftMessage> replies =
                cluster.recordMessages((sender, receiver, message) -> sender == 3 && message.hasVoteReply());
        cluster.crashNode(1);

        assertThat(cluster.waitForLeader().id).isEqualTo(2);
        assertThat(replies.get(0).getVoteReply().getGranted()).isFalse();
        assertThat(replies.get(1).getVoteReply())
                .isEqualTo(replies.get(0).getVoteReply().toBuilder()
                        .setGranted(true)
                        .build());
    }

    @Test
    void longestRunningSurvivorSucceedsKilledLeader() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.startLoad(GROUP, 100);
        List<Integer> leaders = new ArrayList<>();
        for (int round = 0; round < 7; round++) {
            cluster.scheduler.runFor(3_050);
            int killed = cluster.waitForLeader().id;
            cluster.crashNode(killed);
            leaders.add(cluster.waitForLeader().id);
            cluster.restartNode(killed);
        }

        // Nodes 2 and 3 started together, so either may be first.
        assertThat(leaders).isIn(List.of(2, 3, 1, 2, 3, 1, 2), List.of(3, 2, 1, 3, 2, 1, 3));
    }

    @Test
    void isolatedLeaderResignsAndFailsItsReads() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.isolateNodes(1);
        List<Boolean> results = new ArrayList<>();
        cluster.getMachine(1).confirmRead(results::add);

        cluster.waitForLeaderOtherThan(1);
        cluster.waitUntil(() -> !results.isEmpty());

        assertThat(results).containsExactly(false);
        assertThat(cluster.getReplica(1).isLeader()).isFalse();
    }

    @Test
    void returningFollowerDoesNotDeposeLeader() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.isolateNodes(3);
        cluster.scheduler.runFor(10_000);
        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> cluster.getReplica(3).getLeader() == 1);

        assertThat(cluster.getReplica(3).getTerm()).isEqualTo(2);
        assertThat(cluster.getElectionCount()).isEqualTo(1);
    }

    @Test
    void pausedProcessesDoNotSuspectTheirPeers() {
        TestCluster cluster = TestCluster.createFormed(3);
        List<RaftMessage> requests = cluster.recordMessages((sender, receiver, message) -> message.hasVoteRequest());
        cluster.nodes.values().forEach(node -> node.process.pause());
        cluster.scheduler.runFor(5_000);
        cluster.nodes.values().forEach(node -> node.process.resume());
        cluster.scheduler.runFor(5_000);

        assertThat(requests).isEmpty();
        assertThat(cluster.getProbeCount(RaftProbe.OWN_PAUSE_DETECTED)).isEqualTo(4);
    }

    @Test
    void followersNoticeLeaderThatDroppedTheGroupSilently() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.getNode(1).host.removeGroup(GROUP);

        assertThat(cluster.waitForLeader().id).isNotEqualTo(1);
    }

    @Test
    void stepDownAnswersProposalsInFlightAndRefusesNewOnes() {
        TestCluster cluster = TestCluster.createFormed(5);
        DigestMachine.Proposal inFlight = cluster.getMachine(1).proposeCommand(16);

        assertThat(cluster.getReplica(1).stepDown()).isTrue();
        assertThat(cluster.getMachine(1).proposeCommand(16).accepted).isFalse();
        cluster.waitForLeaderOtherThan(1);

        assertThat(inFlight.applied).isTrue();
        assertThat(cluster.getProbeCount(RaftProbe.TRANSFER_ABORTED)).isZero();
    }

    @Test
    void stepDownIsRefusedWithoutAnotherVoter() {
        assertThat(TestCluster.createFormed(1).getReplica(1).stepDown()).isFalse();
    }

    @Test
    void leadershipReturnsToPreferredLeaderUnlessItShutsDown() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.preferredLeader = 3;
        cluster.setTargetVoters(GROUP, List.of(1, 2, 3));
        cluster.waitUntil(() -> cluster.getNode(3).isLeader(GROUP));

        cluster.getNode(3).host.handOverAll();
        cluster.scheduler.runFor(20_000);

        assertThat(cluster.getNode(3).host.getLeaderCount()).isZero();
        assertThat(cluster.getElectionCount()).isEqualTo(3);
        assertThat(cluster.getProbeCount(RaftProbe.TRANSFER_ABORTED)).isZero();
    }

    @Test
    void restartedPreferredLeaderLeadsOnlyAfterWarmingUp() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.preferredLeader = 3;
        cluster.setTargetVoters(GROUP, List.of(1, 2, 3));
        cluster.waitUntil(() -> cluster.getNode(3).isLeader(GROUP));
        cluster.crashNode(3);
        cluster.waitForLeaderOtherThan(3);

        cluster.restartNode(3);
        cluster.scheduler.runFor(20_000);

        assertThat(cluster.getNode(3).isLeader(GROUP)).isFalse();
        cluster.waitUntil(() -> cluster.getNode(3).isLeader(GROUP));
    }

    @Test
    void idleLeaderWithNearlyFullDiskHandsOverUntilSpaceIsFreed() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.preferredLeader = 1;
        cluster.setTargetVoters(GROUP, List.of(1, 2, 3));
        cluster.scheduler.runFor(10_000);

        cluster.getNode(1).disk.setCongested(true);
        cluster.scheduler.runFor(1_000);
        assertThat(cluster.getNode(1).isLeader(GROUP)).isFalse();
        cluster.scheduler.runFor(60_000);
        assertThat(cluster.getElectionCount()).isEqualTo(2);

        cluster.getNode(1).disk.setCongested(false);
        cluster.waitUntil(() -> cluster.getNode(1).isLeader(GROUP));
    }

    @Test
    void groupWhoseDisksAreAllNearlyFullKeepsItsLeaderAndCanStillReplaceIt() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.nodes.values().forEach(node -> node.disk.setCongested(node != cluster.getNode(1)));
        cluster.scheduler.runFor(1_000);
        cluster.getNode(1).disk.setCongested(true);
        cluster.scheduler.runFor(60_000);
        assertThat(cluster.getElectionCount()).isEqualTo(1);

        assertThat(cluster.getReplica(1).stepDown()).isTrue();
        cluster.waitUntil(() -> cluster.getNode(2).isLeader(GROUP));
        cluster.crashNode(2);
        cluster.waitForLeaderOtherThan(2);
    }

    @Test
    void leaderWithHungDiskHandsOverAlthoughApplyingIsPaused() {
        TestCluster cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);
        cluster.getNode(1).disk.stall(2 * TestCluster.TIMEOUT_MS);
        IntStream.range(0, 10_000).forEach(unused -> cluster.getMachine(1).proposeCommand(16));

        cluster.waitForLeaderOtherThan(1);

        assertThat(cluster.getReplica(1).getUnappliedByteCount()).isPositive();
    }

    @Test
    void leaderWithHungDiskKeepsCommittingAndThenHandsOver() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.getNode(1).disk.stall(2 * TestCluster.TIMEOUT_MS);
        cluster.commitCommands(1);
        assertThat(cluster.getElectionCount()).isEqualTo(1);

        cluster.waitForLeaderOtherThan(1);

        assertThat(cluster.getProbeCount(RaftProbe.LEADER_DISK_HUNG)).isEqualTo(1);
    }
}
