package io.shardfence.raft;

import static io.shardfence.raft.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.log.Payloads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link GroupHistory} fails a test as soon as a leader serves a state without a command that was served after the restore. */
class DivergenceTest {
    private final Map<Integer, FakeDisk> disks = new TreeMap<>();
    private TestCluster cluster;

    /** The late replica's term is below, equal to and above the restored group's, and its log is shorter and longer. */
    @ParameterizedTest
    @CsvSource({"0, 5, 50", "0, 50, 5", "1, 5, 50", "1, 50, 5", "6, 5, 50", "6, 50, 5"})
    void lateReplicaOfFiveIsRebuilt(int electionCount, int lostCount, int newCount) {
        cluster = TestCluster.createFormed(5, TestCluster.TINY_OPTIONS);
        List.of(1, 2, 3, 4).forEach(this::copyDisk);
        restoreAfterLostCommands(electionCount, lostCount, 5);
        startNodes(1, 2, 3, 4);
        cluster.commitCommands(newCount);

        startNodes(5);

        cluster.waitForEqualStates();
        assertThat(cluster.getNode(5).disk.getArchiveNames()).hasSize(1);
        assertThat(cluster.getProbeCount(RaftProbe.DIVERGED_LOG_REPLACED)).isOne();
    }

    @Test
    void lateReplicaLosesAfterManyElectionsBesideAnAbsentMember() {
        cluster = TestCluster.createFormed(5, TestCluster.TINY_OPTIONS);
        List.of(1, 2, 3, 4).forEach(this::copyDisk);
        long digest = cluster.getHistory(GROUP).getServedDigest();
        List.of(1, 2, 3, 4, 5).forEach(cluster::crashNode);
        List.of(2, 3, 4, 5).forEach(cluster::restartNode);
        changeLeader(Limits.MAX_BRANCH_COUNT + 16);
        cluster.restartNode(1);
        cluster.commitCommands(50);
        cluster.scheduler.runFor(20_000);
        copyDisk(5);
        cluster.prepareVolumeRestore(digest);
        startNodes(1, 2, 3, 4);
        cluster.commitCommands(1);

        List.of(2, 3).forEach(cluster::crashNode);
        cluster.scheduler.runFor(2_000);
        startNodes(5);
        List.of(2, 3).forEach(cluster::restartNode);
        cluster.commitCommands(1);
        cluster.waitForEqualStates();

        assertThat(cluster.getProbeCount(RaftProbe.DIVERGED_LOG_REPLACED)).isOne();
    }

    @Test
    void lateReplicaLosesAfterManyRestartsBesideAnAbsentMember() {
        cluster = TestCluster.createFormed(5, TestCluster.TINY_OPTIONS);
        List.of(1, 2, 3, 4).forEach(this::copyDisk);
        long digest = cluster.getHistory(GROUP).getServedDigest();
        cluster.crashNode(1);
        evictBranches(2, 3, 4, 5);
        cluster.restartNode(1);
        cluster.commitCommands(50);
        cluster.scheduler.runFor(20_000);
        copyDisk(5);
        cluster.prepareVolumeRestore(digest);
        startNodes(1, 2, 3, 4);
        cluster.commitCommands(1);

        List.of(2, 3).forEach(cluster::crashNode);
        cluster.scheduler.runFor(2_000);
        startNodes(5);
        List.of(2, 3).forEach(cluster::restartNode);
        cluster.commitCommands(1);
        cluster.waitForEqualStates();

        assertThat(cluster.getProbeCount(RaftProbe.DIVERGED_LOG_REPLACED)).isOne();
    }

    /** The disks look as if nodes 2 and 3 had been restored, and node 1 were late. */
    @Test
    void oldDiskAndAbsentMemberDoNotIgnoreAnUndecidableLog() {
        commitBranchOnThreeNodes(TestCluster.TINY_OPTIONS);
        copyDisk(2);
        evictBranchesWithoutThirdNode();
        cluster.crashNode(2);
        cluster.scheduler.runFor(2_000);

        startNodes(2);
        cluster.restartNode(3);
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.findLeader(GROUP)).isNull();
        allowDivergence();
        List.of(2, 3)
                .forEach(node -> assertThat(cluster.getNode(node).host.getWaitingReplicas())
                        .singleElement()
                        .matches(waiting -> waiting.getRebuildSource() == 1
                                && waiting.getMissingNodesList().equals(List.of(1))));
        List.of(2, 3).forEach(node -> cluster.getNode(node).host.trustDisks());
        cluster.scheduler.runFor(5_000);
        List.of(2, 3).forEach(node -> cluster.getNode(node).host.trustDisks());
        cluster.commitCommands(1);
        cluster.waitForEqualStates();
    }

    @Test
    void restoredReplicasWaitBesideAnUndecidableLogUntilItsNodeIsEmptied() {
        commitBranchOnThreeNodes(TestCluster.TINY_OPTIONS);
        long digest = cluster.getHistory(GROUP).getServedDigest();
        List.of(2, 3).forEach(this::copyDisk);
        cluster.commitCommands(50);
        evictBranchesWithoutThirdNode();
        copyDisk(1);
        cluster.prepareVolumeRestore(digest);
        startNodes(2, 3);
        cluster.scheduler.runFor(2_000);
        List.of(2, 3).forEach(node -> cluster.getNode(node).host.trustDisks());
        cluster.commitCommands(1);
        List.of(2, 3).forEach(cluster::crashNode);

        startNodes(1);
        List.of(2, 3).forEach(cluster::restartNode);
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.findLeader(GROUP)).isNull();
        WaitingReplica waiting = cluster.getNode(2).host.getWaitingReplicas().get(0);
        assertThat(waiting.getTrustResumes()).isFalse();
        assertThat(new RecoveryAdvice(node -> "node-" + node, node -> true)
                        .describeWait(2, waiting)
                        .getRemedy())
                .contains("diverged from that of node-1", "empty the data directory");
        cluster.restartWithEmptyDisk(1);
        cluster.commitCommands(1);
        cluster.waitForEqualStates();
    }

    @Test
    void electionsThatCommitNothingEvictNoBranch() {
        commitBranchOnThreeNodes(RaftOptions.DEFAULT);
        revokeThirdNode();
        Runnable restoreAppends = cluster.dropMessages((sender, receiver, message) -> message.hasAppend());
        List.of(1, 2).forEach(cluster::crashNode);
        List.of(1, 2).forEach(cluster::restartNode);
        while (cluster.getProbeCount(RaftProbe.BRANCH_STARTED) < Limits.MAX_BRANCH_COUNT + 16) {
            int branchCount = cluster.getProbeCount(RaftProbe.BRANCH_STARTED);
            cluster.waitUntil(() -> cluster.getProbeCount(RaftProbe.BRANCH_STARTED) > branchCount);
        }

        restoreAppends.run();

        cluster.commitCommands(1);
    }

    /** Only a leader that has discarded the member's entries must treat it as diverged. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatWasAbsentForAllBranchesRejoins(boolean discardsLog) {
        commitBranchOnThreeNodes(discardsLog ? TestCluster.TINY_OPTIONS : RaftOptions.DEFAULT);
        evictBranchesWithoutThirdNode();
        if (discardsLog) {
            cluster.commitCommands(50);
            cluster.scheduler.runFor(20_000);
            allowDivergence();
        }

        cluster.restartNode(3);

        cluster.waitForEqualStates();
        assertThat(cluster.getProbeCount(RaftProbe.DIVERGED_LOG_REPLACED)).isEqualTo(discardsLog ? 1 : 0);
        cluster.crashNode(cluster.waitForLeader().id);
        cluster.commitCommands(1);
    }

    @Test
    void undecidableLeaderThatResumesAfterTrustedLossServesNothing() {
        commitBranchOnThreeNodes(TestCluster.TINY_OPTIONS);
        List.of(1, 2, 3).forEach(this::copyDisk);
        cluster.commitCommands(50);
        evictBranchesWithoutThirdNode();
        allowDivergence();
        cluster.restartNode(3);
        cluster.waitForEqualStates();
        cluster.scheduler.runFor(20_000);

        TestNode oldLeader = resumeLeaderAfterTrustedLoss();
        List<Boolean> reads = new ArrayList<>();
        oldLeader.getMachine(GROUP).confirmRead(reads::add);
        DigestMachine.Proposal proposal = oldLeader.getMachine(GROUP).proposeCommand(1);
        cluster.scheduler.runFor(10_000);

        assertThat(reads).containsExactly(false);
        assertThat(proposal.applied).isFalse();
        cluster.restartWithEmptyDisk(oldLeader.id);
        cluster.commitCommands(1);
        cluster.waitForEqualStates();
    }

    /** No replica has flushed a commit index, and the recovery of each needs the late replica's answer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 6})
    void restartedQuorumDoesNotFollowTheLateReplica(int electionCount) {
        restoreTwoOfThree(electionCount);
        cluster.commitCommands(1);
        cluster.getNode(1).process.powerOff();
        cluster.getNode(2).process.powerOff();

        startNodes(3);
        cluster.restartNode(1);
        cluster.restartNode(2);

        cluster.commitCommands(1);
        cluster.waitForEqualStates();
        assertThat(cluster.getProbeCount(RaftProbe.DIVERGED_LOG_REPLACED)).isOne();
    }

    @Test
    void committedBranchesTellTheHistoriesApart() {
        restoreTwoOfThree(0);
        cluster.commitCommands(1);
        cluster.isolateNodes(3);

        startNodes(3);

        assertThat(cluster.getReplica(1).getCommittedBranches())
                .isNotEmpty()
                .isNotEqualTo(cluster.getReplica(3).getCommittedBranches());
    }

    @Test
    void twoLateReplicasDoNotWinTheVoteOfAThird() {
        cluster = TestCluster.createFormed(5);
        List.of(1, 2, 3).forEach(node -> disks.put(node, cluster.sealNode(node)));
        List.of(1, 2, 3).forEach(cluster::restartNode);
        restoreAfterLostCommands(6, 50, 4, 5);
        startNodes(1, 2, 3);
        cluster.commitCommands(1);
        int leader = cluster.waitForLeader().id;
        cluster.crashNode(leader);

        startNodes(4, 5);
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.findLeader(GROUP)).isNull();

        cluster.restartNode(leader);
        cluster.commitCommands(1);
        cluster.waitForEqualStates();
        assertThat(cluster.getProbeCount(RaftProbe.DIVERGED_LOG_REPLACED)).isEqualTo(2);
    }

    @Test
    void branchIsNotServedBeforeAQuorumKnowsThatItIsCommitted() {
        restoreTwoOfThree(1);
        cluster.dropMessages((sender, receiver, message) ->
                message.getAppend().getPayloadsList().contains(Payloads.BRANCH_CONFIRMATION));
        cluster.waitUntil(() -> cluster.getReplica(1).getLeader() != 0);
        int leader = cluster.getReplica(1).getLeader();
        List<Boolean> reads = new ArrayList<>();

        assertThat(cluster.getMachine(leader).proposeCommand(1).accepted).isFalse();
        cluster.getMachine(leader).confirmRead(reads::add);
        cluster.scheduler.runFor(200);

        assertThat(cluster.getReplica(leader).getLeaderRole().awaitsBranchCommit())
                .isFalse();
        assertThat(cluster.findLeader(GROUP)).isNull();
        assertThat(reads).isEmpty();
    }

    @Test
    void emptyDiskDoesNotChooseBetweenTwoHistories() {
        restoreTwoOfThree(6);
        cluster.commitCommands(1);
        cluster.crashNode(1);

        startNodes(3);
        cluster.restartWithEmptyDisk(1);
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.findLeader(GROUP)).isNull();

        cluster.crashNode(3);
        cluster.scheduler.runFor(2_000);
        cluster.getNode(1).host.trustDisks();
        cluster.getNode(2).host.trustDisks();
        cluster.commitCommands(1);
        cluster.restartNode(3);
        cluster.waitForEqualStates();
    }

    /** The paused leader's term is equal to and above that of the trusted replicas' leader. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void leaderThatResumesAfterTrustedLossServesNothingAndIsRebuilt(int electionCount) {
        cluster = TestCluster.createFormed(3);
        List.of(1, 2, 3).forEach(this::copyDisk);
        changeLeader(electionCount);
        cluster.commitCommands(20);

        TestNode oldLeader = resumeLeaderAfterTrustedLoss();
        List<Boolean> reads = new ArrayList<>();
        oldLeader.getMachine(GROUP).confirmRead(reads::add);
        DigestMachine.Proposal proposal = oldLeader.getMachine(GROUP).proposeCommand(1);

        cluster.waitForEqualStates();
        assertThat(reads).containsExactly(false);
        assertThat(proposal.applied).isFalse();
        assertThat(cluster.getProbeCount(RaftProbe.DIVERGED_LOG_REPLACED)).isOne();
    }

    /** The late replica's term is below, equal to and above the restored group's. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 6})
    void trustedLateReplicaYieldsToTheOnlySurvivor(int electionCount) {
        startLateReplicaBesideDeadVoter(electionCount);
        assertThat(cluster.getNode(3).host.getWaitingReplicas())
                .singleElement()
                .matches(waiting -> waiting.getRebuildSource() == 2 && waiting.getTrustResumes());

        cluster.getNode(3).host.trustDisks();

        cluster.commitCommands(1);
        cluster.waitForEqualStates();
        assertThat(cluster.getNode(3).disk.getArchiveNames()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 6})
    void trustIsRefusedIfBothHistoriesHaveRestarted(int electionCount) {
        startLateReplicaBesideDeadVoter(electionCount);
        cluster.restartNode(2);
        cluster.scheduler.runFor(5_000);

        assertThat(cluster.getNode(2).host.canTrustDisk(GROUP)).isFalse();
        assertThat(cluster.getNode(3).host.canTrustDisk(GROUP)).isFalse();
        assertThat(cluster.getNode(3).host.getWaitingReplicas().get(0).getDivergedNodesList())
                .containsExactly(2);

        cluster.restartWithEmptyDisk(3);
        cluster.scheduler.runFor(5_000);
        List.of(2, 3).forEach(node -> cluster.getNode(node).host.trustDisks());
        cluster.commitCommands(1);
        cluster.waitForEqualStates();
    }

    @Test
    void restoredGroupWhoseLatestVolumeIsFromARebuildResumesByItself() {
        restoreVolumeFromARebuild();

        startNodes(1, 2, 3);
        List.of(1, 2, 3).forEach(node -> cluster.getNode(node).host.setDiskTrust(group -> DiskTrust.RESTORED));

        cluster.commitCommands(1);
        cluster.waitForEqualStates();
    }

    @Test
    void divergedOutdatedDiskAnswersOnceAllPeersHaveAnsweredIt() {
        restoreTwoOfThree(0);
        cluster.commitCommands(1);
        cluster.crashNode(2);
        startNodes(3);
        cluster.getNode(3).host.setDiskTrust(group -> DiskTrust.OUTDATED);
        cluster.scheduler.runFor(5_000);

        cluster.restartNode(2);

        cluster.commitCommands(1);
        cluster.waitForEqualStates();
    }

    @Test
    void restoredVolumeFromARebuildIsNoPartOfAMajority() {
        restoreVolumeFromARebuild();

        startNodes(2, 3);
        List.of(2, 3).forEach(node -> cluster.getNode(node).host.setDiskTrust(group -> DiskTrust.RESTORED));
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.findLeader(GROUP)).isNull();
    }

    /** The digits are the nodes that trust their disks, in that order. */
    @ParameterizedTest
    @ValueSource(strings = {"3", "12", "123", "321"})
    void groupWhoseLatestVolumeIsFromARebuildResumesWhenTrusted(String trustingNodes) {
        restoreVolumeFromARebuild();
        startNodes(1, 2, 3);
        cluster.scheduler.runFor(5_000);
        assertThat(cluster.getNode(3).host.getWaitingReplicas())
                .singleElement()
                .matches(waiting -> waiting.getLacksSource() && waiting.getTrustResumes());

        trustingNodes.chars().forEach(digit -> cluster.getNode(digit - '0').host.trustDisks());

        cluster.commitCommands(1);
        cluster.waitForEqualStates();
    }

    @Test
    void replicaInARebuildIsNotTrustedWhileItsSourceMayBeDown() {
        restoreVolumeFromARebuild();
        startNodes(2, 3);
        cluster.scheduler.runFor(5_000);

        assertThat(cluster.getNode(3).host.canTrustDisk(GROUP)).isFalse();
    }

    @Test
    void electionWithEveryMemberPresentStartsNoBranch() {
        cluster = TestCluster.createFormed(3);
        changeLeader(3);
        cluster.crashNode(cluster.waitForLeader().id);
        cluster.commitCommands(1);

        assertThat(cluster.getProbeCount(RaftProbe.BRANCH_STARTED)).isZero();
    }

    private TestNode resumeLeaderAfterTrustedLoss() {
        TestNode oldLeader = cluster.waitForLeader();
        oldLeader.process.pause();
        disks.remove(oldLeader.id);
        disks.forEach(cluster::startNode);
        cluster.isolateNodes(oldLeader.id);
        cluster.scheduler.runFor(2_000);
        cluster.getHistory(GROUP).allowLossAfter(0);
        disks.keySet().forEach(node -> cluster.getNode(node).host.trustDisks());
        cluster.commitCommands(1);
        cluster.network.unblockAllLinks();
        oldLeader.process.resume();
        return oldLeader;
    }

    private void commitBranchOnThreeNodes(RaftOptions options) {
        cluster = TestCluster.createFormed(3, options);
        revokeThirdNode();
        restartAndCommit(1, 2);
        cluster.restartNode(3);
        cluster.waitForEqualStates();
        cluster.scheduler.runFor(20_000);
    }

    private void evictBranchesWithoutThirdNode() {
        revokeThirdNode();
        evictBranches(1, 2);
    }

    /** Every command that was served must still survive. */
    private void allowDivergence() {
        GroupHistory history = cluster.getHistory(GROUP);
        history.allowLossAfter(history.getServedDigest());
    }

    private void revokeThirdNode() {
        cluster.crashNode(3);
        cluster.scheduler.runFor(5_000);
    }

    private void evictBranches(int... nodes) {
        for (int index = 0; index < Limits.MAX_BRANCH_COUNT + 16; index++) {
            restartAndCommit(nodes);
        }
    }

    private void restartAndCommit(int... nodes) {
        IntStream.of(nodes).forEach(cluster::crashNode);
        IntStream.of(nodes).forEach(cluster::restartNode);
        cluster.commitCommands(1);
    }

    private void startLateReplicaBesideDeadVoter(int electionCount) {
        restoreTwoOfThree(electionCount);
        cluster.commitCommands(5);
        cluster.waitForEqualStates();
        cluster.crashNode(1);
        cluster.scheduler.runFor(3_000);
        startNodes(3);
        cluster.scheduler.runFor(5_000);
    }

    private void restoreVolumeFromARebuild() {
        cluster = TestCluster.createFormed(3, TestCluster.TINY_OPTIONS);
        long digest = cluster.getHistory(GROUP).getServedDigest();
        List.of(1, 2).forEach(this::copyDisk);
        cluster.commitCommands(50);
        cluster.scheduler.runFor(20_000);
        cluster.dropMessages(
                (sender, receiver, message) -> message.getSnapshotRequest().hasPull() && disks.size() < 3);
        cluster.getReplica(3).requestRebuild();
        cluster.waitUntil(() -> !cluster.getReplica(3).applier.hasState());
        cluster.scheduler.runFor(500);
        copyDisk(3);
        cluster.prepareVolumeRestore(digest);
    }

    /** Nodes 1 and 2 start from disks that hold a revocation of node 3, whose disk is newer. */
    private void restoreTwoOfThree(int electionCount) {
        cluster = TestCluster.createFormed(3);
        cluster.crashNode(3);
        cluster.waitUntil(() -> cluster.getReplica(2).state.revocation.getIncarnation() != 0);
        cluster.scheduler.runFor(100);
        List.of(1, 2).forEach(this::copyDisk);
        cluster.restartNode(3);
        cluster.waitForConvergence(GROUP);
        restoreAfterLostCommands(electionCount, 50, 3);
        startNodes(1, 2);
    }

    private void restoreAfterLostCommands(int electionCount, int commandCount, int... lateNodes) {
        long digest = cluster.getHistory(GROUP).getServedDigest();
        changeLeader(electionCount);
        cluster.commitCommands(commandCount);
        cluster.waitForConvergence(GROUP);
        // The late replicas flush their states, and so know these commands to be committed.
        cluster.scheduler.runFor(20_000);
        for (int node : lateNodes) {
            disks.put(node, cluster.sealNode(node));
        }
        cluster.prepareVolumeRestore(digest);
    }

    private void changeLeader(int count) {
        for (int index = 0; index < count; index++) {
            TestNode leader = cluster.waitForLeader();
            cluster.waitUntil(leader.getReplica(GROUP)::stepDown);
            cluster.waitForLeaderOtherThan(leader.id);
        }
    }

    private void copyDisk(int node) {
        disks.put(node, cluster.getNode(node).disk.copy());
    }

    private void startNodes(int... nodes) {
        for (int node : nodes) {
            cluster.startNode(node, disks.get(node));
            cluster.redeemTokens(node);
        }
    }
}
