package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.DiskEvidence;
import io.shardfence.protocol.wire.DiskStatus;
import io.shardfence.protocol.wire.RaftAppend;
import io.shardfence.protocol.wire.RaftBatch;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftSignal;
import io.shardfence.protocol.wire.RaftVoteReply;
import io.shardfence.protocol.wire.RaftVoteRequest;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.host.RaftGroup;
import io.shardfence.raft.log.Incarnations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private static final int GROUP = TestCluster.GROUP;
    static final RecoveryRules TRUSTING_RULES = new RecoveryRules() {
        @Override
        public boolean hasEnoughAnswers(int self, List<RaftMembership> memberships, Set<Integer> answeredNodes) {
            return true;
        }
    };

    @Test
    void oldDiskWaitsForThePeerThatHoldsItsLostEntry() {
        TestCluster cluster = restoreOldDiskWhileLeaderIsDown(RaftOptions.DEFAULT);
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.findLeader(GROUP)).isNull();
        assertThat(cluster.getNode(2).host.getWaitingReplicas())
                .containsExactly(WaitingReplica.newBuilder()
                        .setGroup(GROUP)
                        .setRequestId(cluster.getReplica(2).getIncarnation(2))
                        .addMissingNodes(1)
                        .addSilentNodes(1)
                        .setTrustResumes(true)
                        .addDisks(DiskEvidence.newBuilder()
                                .setNode(2)
                                .setLastIndex(3)
                                .setLastTerm(2))
                        .addDisks(DiskEvidence.newBuilder()
                                .setNode(3)
                                .setLastIndex(3)
                                .setLastTerm(2)
                                .setStatus(DiskStatus.DISK_STATUS_RECOVERED))
                        .build());

        cluster.restartNode(1);
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);
    }

    /** The later incarnation is that of a second process of node 2, which may have voted for another candidate. */
    @Test
    void voteIsNotGrantedIfItsIncarnationEndsBeforeItIsDurable() {
        TestCluster cluster = TestCluster.createFormed(3);
        RaftGroup voter = cluster.getReplica(2);
        List<RaftMessage> replies = cluster.recordMessages(
                (sender, receiver, message) -> message.getVoteReply().getBallotId() == 7);
        Incarnations incarnations = new Incarnations(voter.state.incarnations.toMessage());
        incarnations.createIncarnation(2, 1);

        cluster.deliverMessage(
                3,
                2,
                voter.createMessage()
                        .setTerm(voter.getTerm() + 1)
                        .setVoteRequest(RaftVoteRequest.newBuilder()
                                .setBallotId(7)
                                .setLastIndex(voter.getLastLogIndex())
                                .setLastTerm(voter.getLastLogLeadershipId())));
        assertThat(voter.state.votedFor).isEqualTo(3);
        cluster.deliverMessage(
                1,
                2,
                voter.createMessage()
                        .setIncarnations(incarnations.toMessage())
                        .setSignal(RaftSignal.RAFT_SIGNAL_STALE_INCARNATION));

        cluster.waitUntil(() -> !replies.isEmpty());
        assertThat(replies).noneMatch(reply -> reply.getVoteReply().getGranted());
    }

    @Test
    void oldDiskLosesEntryWithoutRecoveryRule() {
        TestCluster cluster = restoreOldDiskWhileLeaderIsDown(RaftOptions.DEFAULT.withRecoveryRules(TRUSTING_RULES));

        assertThatThrownBy(() -> cluster.commitCommands(1)).hasMessageContaining("applied command");
    }

    @Test
    void recoveringReplicaCountsForNeitherCommitsNorReads() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.crashNode(3);
        cluster.restartNode(2);
        DigestMachine.Proposal proposal = cluster.getMachine(1).proposeCommand(16);
        List<Boolean> reads = new ArrayList<>();
        cluster.getMachine(1).confirmRead(reads::add);
        cluster.waitUntil(() -> !reads.isEmpty());

        assertThat(cluster.getReplica(2).log.getDurableIndex())
                .isEqualTo(cluster.getReplica(1).log.getLastIndex());
        assertThat(proposal.applied).isFalse();
        assertThat(reads).containsExactly(false);
    }

    @Test
    void removedVoterWithOldDiskDoesNotRestoreFormerMembership() {
        TestCluster cluster = new TestCluster(1, 6, RaftOptions.DEFAULT);
        cluster.bootstrapGroup(GROUP, List.of(1, 2, 3));
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        cluster.isolateNodes(3);
        cluster.setTargetVoters(GROUP, List.of(1, 4, 5));
        cluster.waitForTargetVoters();
        cluster.commitCommands(1);
        // Node 2 hears of the new membership, but as a removed voter it never gets the log.
        cluster.startNode(2, oldDisk);
        cluster.scheduler.runFor(1_000);

        cluster.network.unblockAllLinks();
        cluster.isolateNodes(4, 5);
        cluster.restartWithEmptyDisk(1);
        cluster.getNode(1).host.joinGroup(GROUP, List.of(1, 2, 3, 4, 5));
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.findLeader(GROUP).id).isIn(4, 5);
        assertThat(cluster.getReplica(1).recovery.hasEnoughAnswers()).isFalse();
        assertThat(cluster.getReplica(3).getLeaderRole()).isNull();
    }

    @Test
    void trustDisksEndsTheWait() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.crashNode(1);
        cluster.restartNode(2);
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.findLeader(GROUP)).isNull();

        cluster.getNode(2).host.trustDisks();
        cluster.commitCommands(1);

        assertThat(cluster.getNode(2).host.getWaitingReplicas()).isEmpty();
    }

    @Test
    void replicaThatReturnsAfterTrustedLossIsRebuilt() {
        TestCluster cluster = restoreOldDiskWhileLeaderIsDown(RaftOptions.DEFAULT);
        cluster.scheduler.runFor(1_000);
        cluster.getHistory(GROUP).allowLossAfter(0);
        cluster.getNode(2).host.trustDisks();
        cluster.commitCommands(3);
        cluster.restartNode(1);

        cluster.waitForEqualStates();
        assertThat(cluster.getProbeCount(RaftProbe.DIVERGED_LOG_REPLACED)).isOne();
    }

    @Test
    void restartKeepsTermOfCheckpointThatIsAheadOfLogStore() {
        TestCluster cluster = TestCluster.createFormed(3);
        TestNode node = cluster.getNode(3);
        cluster.getReplica(1).stepDown();
        cluster.waitForLeaderOtherThan(1);
        long term = cluster.getReplica(2).getTerm();
        cluster.getReplica(3).enterTerm(term + 5);
        cluster.getReplica(3).applier.saveState();
        node.logStore.saveMetadata(GROUP, ByteString.EMPTY);
        node.host.requestFlush(node.process::crash);
        cluster.waitUntil(node.process::isCrashed);
        cluster.restartNode(3);

        assertThat(cluster.getReplica(3).getTerm()).isEqualTo(term + 5);
    }

    @Test
    void fiveVotersRecoverWithOneDead() {
        TestCluster cluster = TestCluster.createFormed(5);
        cluster.crashNode(1);
        cluster.restartWithEmptyDisk(2);
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.getNode(2).host.getWaitingReplicas()).isEmpty();
    }

    @Test
    void wholeClusterRestartsWithOneEmptyDisk() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.crashNode(3);
        cluster.commitCommands(10);
        cluster.crashNode(2);
        cluster.restartWithEmptyDisk(1);
        cluster.restartNode(2);
        cluster.restartNode(3);

        assertThat(cluster.waitForLeader().id).isEqualTo(2);
        cluster.waitForConvergence(GROUP);
    }

    @Test
    void twoEmptyDisksDoNotOutvoteAnAbsentReplica() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.crashNode(3);
        cluster.restartWithEmptyDisk(1);
        cluster.restartWithEmptyDisk(2);
        cluster.restartNode(3);
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.findLeader(GROUP)).isNull();

        cluster.nodes.values().forEach(node -> node.host.trustDisks());
        cluster.scheduler.runFor(2_000);
        cluster.nodes.values().forEach(node -> node.host.trustDisks());

        assertThat(cluster.waitForLeader().id).isEqualTo(3);
        cluster.waitForConvergence(GROUP);
    }

    @Test
    void repeatedBootstrapOnWipedDiskLosesNothing() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.commitCommands(10);
        cluster.getNode(1).host.removeGroup(GROUP);
        cluster.getNode(1).host.bootstrapGroup(GROUP, List.of(1, 2, 3));
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);

        assertThat(cluster.waitForLeader().id).isNotEqualTo(1);
    }

    @Test
    void acknowledgementOfEarlierIncarnationDoesNotCommit() {
        TestCluster cluster = TestCluster.createFormed(5);
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        Runnable stopDropping = cluster.dropMessages((sender, receiver, message) -> sender == 1 && receiver >= 3);
        DigestMachine.Proposal proposal = cluster.getMachine(1).proposeCommand(16);
        cluster.scheduler.runFor(20);

        // Node 2 has acknowledged. It forgets the entry and recovers from 3, 4 and 5, which lack it.
        cluster.network.blockLink(1, 2);
        cluster.network.blockLink(2, 1);
        cluster.startNode(2, oldDisk);
        cluster.waitUntil(cluster.getNode(2)::isRecovered);
        stopDropping.run();
        cluster.dropMessages((sender, receiver, message) -> sender == 1 && receiver >= 4);
        cluster.waitUntil(() -> cluster.getReplica(3).log.getDurableIndex()
                == cluster.getReplica(1).log.getLastIndex());
        cluster.scheduler.runFor(100);

        assertThat(proposal.applied).as("only nodes 1 and 3 hold the entry").isFalse();
    }

    @Test
    void neverVotesInRecoveredTerm() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.restartWithEmptyDisk(3);
        cluster.waitForConvergence(GROUP);
        List<RaftMessage> replies = cluster.recordMessages((sender, receiver, message) -> message.hasVoteReply());
        RaftVoteRequest.Builder request = RaftVoteRequest.newBuilder()
                .setLastTerm(cluster.getReplica(2).getAppliedLeadershipId())
                .setLastIndex(100);
        RaftMessage.Builder message = cluster.getReplica(2).createMessage().setVoteRequest(request);

        cluster.getNode(3)
                .host
                .onMessage(2, RaftBatch.newBuilder().addMessages(message).build());
        cluster.waitUntil(() -> !replies.isEmpty());

        assertThat(replies.get(0).getVoteReply().getGranted()).isFalse();
    }

    @Test
    void answersToAnEarlierIncarnationDoNotEndARecovery() {
        TestCluster cluster = TestCluster.createFormed(3);
        List<RaftMessage> fromNode1 =
                cluster.recordMessages((sender, receiver, message) -> sender == 1 && message.hasRecoveryReply());
        List<RaftMessage> fromNode2 =
                cluster.recordMessages((sender, receiver, message) -> sender == 2 && message.hasRecoveryReply());
        cluster.restartNode(3);
        cluster.waitForConvergence(GROUP);
        cluster.isolateNodes(3);
        cluster.restartNode(3);

        cluster.deliverMessage(1, 3, fromNode1.get(0).toBuilder());
        cluster.deliverMessage(2, 3, fromNode2.get(0).toBuilder());

        assertThat(cluster.getReplica(3).recovery.hasEnoughAnswers()).isFalse();
    }

    @Test
    void recoveryEndsOnlyWhenTheFloorIsDurable() {
        TestCluster cluster = TestCluster.createFormed(3);
        Runnable stopDropping =
                cluster.dropMessages((sender, receiver, message) -> receiver == 3 && message.hasAppend());
        cluster.commitCommands(5);
        cluster.restartNode(3);
        RaftGroup replica = cluster.getReplica(3);
        cluster.waitUntil(replica.recovery::hasEnoughAnswers);
        cluster.scheduler.runFor(100);
        cluster.getNode(3).disk.stall(10_000);
        stopDropping.run();
        cluster.waitUntil(
                () -> replica.log.getLastIndex() == cluster.getReplica(1).log.getLastIndex());

        replica.onLogDurable();

        assertThat(replica.recovery.isComplete()).isFalse();
        cluster.waitUntil(replica.recovery::isComplete);
    }

    @Test
    void voteOfAnEarlierIncarnationDoesNotElect() {
        TestCluster cluster = TestCluster.createFormed(5);
        List<RaftMessage> requests =
                cluster.recordMessages((sender, receiver, message) -> sender == 2 && message.hasVoteRequest());
        cluster.dropMessages((sender, receiver, message) -> sender == 2 || receiver == 2);
        RaftGroup candidate = cluster.getReplica(2);
        candidate.election.onTimeoutNow();
        cluster.scheduler.runFor(20);
        RaftVoteReply.Builder grant = RaftVoteReply.newBuilder()
                .setGranted(true)
                .setBallotId(requests.get(0).getVoteRequest().getBallotId());
        cluster.deliverMessage(
                3, 2, cluster.getReplica(3).createMessageWithIncarnations().setVoteReply(grant));
        cluster.restartNode(3);
        cluster.waitUntil(cluster.getNode(3)::isRecovered);

        cluster.deliverMessage(
                4, 2, cluster.getReplica(4).createMessageWithIncarnations().setVoteReply(grant));
        assertThat(candidate.getLeaderRole()).isNull();
        cluster.deliverMessage(
                5, 2, cluster.getReplica(5).createMessageWithIncarnations().setVoteReply(grant));
        assertThat(candidate.getLeaderRole()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void requiresMajorityWithoutItself(int voterCount) {
        List<Integer> voters = IntStream.rangeClosed(1, voterCount).boxed().toList();
        List<RaftMembership> memberships =
                List.of(RaftMembership.newBuilder().addAllVoters(voters).build());
        int majority = voterCount / 2 + 1;

        assertThat(RecoveryRules.DEFAULT.hasEnoughAnswers(1, memberships, new TreeSet<>(voters.subList(1, majority))))
                .isFalse();
        assertThat(RecoveryRules.DEFAULT.hasEnoughAnswers(
                        1, memberships, new TreeSet<>(voters.subList(1, majority + 1))))
                .isTrue();
    }

    /** Nodes 1 and 2 commit an entry. Then node 1 is down, and node 2 has a disk from before that entry. */
    private static TestCluster restoreOldDiskWhileLeaderIsDown(RaftOptions options) {
        TestCluster cluster = TestCluster.createFormed(3, options);
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        cluster.isolateNodes(3);
        cluster.commitCommands(1);
        cluster.getNode(1).host.requestFlush(() -> cluster.crashNode(1));
        cluster.waitUntil(cluster.getNode(1).process::isCrashed);
        cluster.startNode(2, oldDisk);
        cluster.network.unblockAllLinks();
        return cluster;
    }

    @Test
    void contradictionThatCausesNoRebuildFailsATestThatAllowsNoLoss() {
        TestCluster cluster = TestCluster.createFormed(3);
        RaftGroup leader = cluster.getReplica(1);
        RaftAppend.Builder append = RaftAppend.newBuilder()
                .setLeadershipId(leader.getAppliedLeadershipId())
                .setPreviousIndex(leader.getAppliedIndex())
                .setPreviousTerm(leader.getAppliedLeadershipId() ^ 1);

        assertThatThrownBy(() -> {
                    cluster.deliverMessage(1, 2, leader.createMessage().setAppend(append));
                    cluster.scheduler.runFor(1);
                })
                .hasMessage("a leader contradicts a committed entry of node 2");
    }

    @Test
    void contradictedCommitFailsATestThatAllowsNoLoss() {
        TestCluster cluster = TestCluster.createFormed(3);
        RaftGroup follower = cluster.getReplica(2);

        assertThatThrownBy(() -> follower.divergence.confirm(follower.applier.getAppliedState()))
                .hasMessage("a leader contradicts a committed entry");
    }
}
