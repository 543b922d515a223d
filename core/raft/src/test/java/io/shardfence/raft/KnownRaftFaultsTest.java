package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.RaftMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Eight faults that a trial found in another Raft library. */
class KnownRaftFaultsTest {
    private static final int GROUP = TestCluster.GROUP;

    @Test
    void twoOfFourVotersDoNotCommitWhileAnUncommittedRemovalElectsTheOthers() {
        TestCluster cluster = TestCluster.createFormed(4);
        // Leader 1 appends the removal of node 4, and nobody else gets it.
        cluster.dropMessages((sender, receiver, message) -> message.hasAppend() && message.getTerm() == 2);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 3));
        cluster.waitUntil(() -> cluster.getReplica(1).getVoters().size() == 3);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 3, 4));
        cluster.isolateNodes(1);
        // Node 2 wins with four voters, but its entries reach only node 4.
        cluster.dropMessages((sender, receiver, message) -> sender == 2 && receiver != 4 && message.hasAppend());
        cluster.waitUntil(() -> cluster.getReplica(2).getLeaderRole() != null);
        cluster.network.unblockAllLinks();
        cluster.isolateNodes(2, 4);
        DigestMachine.Proposal proposal = cluster.getMachine(2).proposeCommand(16);

        cluster.waitUntil(() ->
                cluster.getNode(1).isLeader(GROUP) && cluster.getReplica(1).getTerm() > 3);
        cluster.commitCommands(1);

        assertThat(proposal.accepted).isTrue();
        assertThat(proposal.applied).isFalse();
    }

    @Test
    void leaderNeverRemovesItselfAndSoNeverCountsAsNonVoter() {
        TestCluster cluster = TestCluster.createFormed(3);
        List<RaftMessage> appends = cluster.recordMessages((sender, receiver, message) -> sender == 1);
        cluster.setTargetVoters(GROUP, List.of(2, 3, 4));
        cluster.waitForTargetVoters();

        assertThat(MembershipTest.findMemberships(appends))
                .isNotEmpty()
                .allMatch(membership -> membership.getVotersList().contains(1));
        assertThat(Quorums.hasQuorum(List.of(2, 3), node -> node <= 2)).isFalse();
    }

    @Test
    void higherTermInPreVoteRejectionIsAdopted() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.scheduler.runFor(100);
        // Node 2 gets a higher term from a failed transfer, and node 3 then gets a longer log.
        Runnable stopDropping =
                cluster.dropMessages((sender, receiver, message) -> sender == 2 && message.getTerm() > 2);
        cluster.getReplica(1).stepDown();
        cluster.waitUntil(() -> cluster.getReplica(2).getTerm() == 3);
        cluster.waitUntil(() -> !cluster.getReplica(1).isTransferring());
        cluster.commitCommands(1);
        cluster.crashNode(1);
        assertThat(cluster.getReplica(3).getTerm()).isEqualTo(2);
        stopDropping.run();

        assertThat(cluster.waitForLeader().id).isEqualTo(3);
    }

    @Test
    void restartsFromSnapshotThatShowsItsPromotion() {
        TestCluster cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 3, 4));
        cluster.waitUntil(() -> cluster.getReplica(1).getVoters().contains(4));
        cluster.crashNode(4);
        assertThat(cluster.getReplica(4).getVoters()).doesNotContain(4);
        while (cluster.getReplica(1).log.getBaseIndex() < 100) {
            cluster.commitCommands(50);
        }
        cluster.restartNode(4);
        cluster.waitForConvergence(GROUP);
        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_INSTALLED)).isEqualTo(1);

        cluster.restartNode(4);
        assertThat(cluster.getReplica(4).getVoters()).containsExactly(1, 2, 3, 4);
        cluster.waitForConvergence(GROUP);
        cluster.crashNode(3);
        cluster.commitCommands(1);
    }

    @Test
    void leaderResumesWhenTransferTargetIsRemoved() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.scheduler.runFor(100);
        cluster.dropMessages((sender, receiver, message) -> message.hasSignal());
        assertThat(cluster.getReplica(1).stepDown()).isTrue();
        cluster.setTargetVoters(GROUP, List.of(1, 3, 4));
        cluster.waitForTargetVoters();
        cluster.commitCommands(1);

        assertThat(cluster.getProbeCount(RaftProbe.TRANSFER_ABORTED)).isEqualTo(1);
        assertThat(cluster.getElectionCount()).isEqualTo(1);
    }

    @Test
    void divergentReplicaCatchesUpInFewRoundTrips() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.isolateNodes(1);
        IntStream.range(0, 3_000).forEach(unused -> cluster.getMachine(1).proposeCommand(16));
        TestNode successor = cluster.waitForLeaderOtherThan(1);
        cluster.commitCommands(3_000);
        successor.getReplica(GROUP).stepDown();
        cluster.waitForLeaderOtherThan(successor.id);
        cluster.network.unblockAllLinks();
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getProbeCount(RaftProbe.LOG_TRUNCATED)).isEqualTo(1);
        assertThat(cluster.getProbeCount(RaftProbe.APPEND_REJECTED)).isBetween(1, 3);
    }

    @Test
    void leaderLowersMatchIndexOfReplicaThatLostEntries() {
        TestCluster cluster = TestCluster.createFormed(3);
        FakeDisk oldDisk = cluster.getNode(3).disk.copy();
        cluster.commitCommands(3_000);
        cluster.waitForConvergence(GROUP);
        cluster.startNode(3, oldDisk);
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getElectionCount()).isEqualTo(1);
        assertThat(cluster.getProbeCount(RaftProbe.APPEND_REJECTED)).isBetween(1, 3);
    }

    @Test
    void snapshotThatOutlastsManyFlushesIsSentOnce() {
        TestCluster cluster = SnapshotTest.createWithLaggingNode();
        cluster.startLoad(GROUP, 5);
        cluster.getNode(3).disk.setWriteStalled(true);
        cluster.restartNode(3);
        cluster.scheduler.runFor(50 * RaftLimits.TINY.flushIntervalMs());
        cluster.getNode(3).disk.setWriteStalled(false);
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getProbeCount(RaftProbe.SNAPSHOT_INSTALLED)).isEqualTo(1);
        cluster.waitUntil(() -> cluster.getReplica(1).log.getBaseIndex() > 5_000);
    }

    @Test
    void diskStallsCauseNoElectionIn400Groups() {
        TestCluster cluster = new TestCluster(1, 16, RaftOptions.DEFAULT);
        for (int group = 0; group < 400; group++) {
            cluster.bootstrapGroup(group, List.of(group % 16 + 1, (group + 1) % 16 + 1, (group + 2) % 16 + 1));
            cluster.startLoad(group, 100);
        }
        cluster.scheduler.waitUntil(() -> cluster.scheduler.getNowMs() > 1_000, TestCluster.TIMEOUT_MS);
        assertThat(cluster.getElectionCount()).isEqualTo(400);

        for (int round = 0; round < 5; round++) {
            cluster.nodes.values().forEach(node -> node.disk.stall(300));
            cluster.scheduler.runFor(600);
        }

        assertThat(cluster.getElectionCount()).isEqualTo(400);
    }
}
