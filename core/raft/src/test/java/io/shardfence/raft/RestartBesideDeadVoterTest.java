package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.raft.context.PeerMonitor;
import io.shardfence.raft.host.RaftGroup;
import io.shardfence.raft.log.MembershipHistory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestartBesideDeadVoterTest {
    private static final int GROUP = TestCluster.GROUP;
    private static final long REVOCATION_MS = 2_500;

    private final TestCluster cluster = TestCluster.createFormed(3);

    @ParameterizedTest
    @CsvSource({"1, own", "1, old", "2, old", "1, empty", "2, empty"})
    void bothSurvivorsCrashAndOneReturnsWithAnyDisk(int node, String diskKind) {
        cluster.crashNode(3);
        cluster.scheduler.runFor(REVOCATION_MS);
        FakeDisk disk = switch (diskKind) {
            case "own" -> cluster.getNode(node).disk;
            case "old" -> cluster.getNode(node).disk.copy();
            default -> new FakeDisk(cluster.scheduler);
        };
        cluster.commitCommands(5);

        cluster.startNode(node, disk);
        cluster.restartNode(3 - node);

        expectProgress();
        cluster.restartNode(3);
        expectProgress();
    }

    /** The four entries add the learner, promote it, remove the dead voter and repeat the membership. */
    @ParameterizedTest
    @CsvSource({
        "1, 1, false",
        "1, 2, true",
        "2, 1, false",
        "2, 1, true",
        "2, 2, false",
        "2, 2, true",
        "2, 4, false",
        "3, 1, false",
        "3, 2, true",
        "3, 4, false",
        "4, 1, false",
        "4, 2, true"
    })
    void survivorCrashesDuringTheReplacementOfARevokedVoter(int entryCount, int node, boolean hasOldDisk) {
        cluster.crashNode(3);
        cluster.scheduler.runFor(REVOCATION_MS);
        FakeDisk disk = hasOldDisk ? cluster.getNode(node).disk.copy() : cluster.getNode(node).disk;
        cluster.commitCommands(5);
        long index = cluster.getReplica(1).log.getLastIndex() + entryCount;
        cluster.setTargetVoters(GROUP, List.of(1, 2, 4));
        cluster.waitUntil(() -> cluster.getReplica(2).log.getDurableIndex() >= index);

        cluster.startNode(node, disk);

        cluster.waitForTargetVoters();
        expectProgress();
    }

    @Test
    void restartAmongFourVotersWaitsForTheDeadOne() {
        TestCluster fourVoters = TestCluster.createFormed(4);
        fourVoters.crashNode(4);
        fourVoters.scheduler.runFor(REVOCATION_MS);
        fourVoters.commitCommands(5);

        fourVoters.restartNode(3);
        fourVoters.scheduler.runFor(10_000);

        assertThat(fourVoters.findLeader(GROUP)).isNull();
        assertThat(fourVoters.getNode(3).host.getWaitingReplicas())
                .singleElement()
                .matches(waiting -> waiting.getMissingNodesList().equals(List.of(4)) && waiting.getTrustResumes());
        fourVoters.getNode(3).host.trustDisks();
        fourVoters.commitCommands(1);
        fourVoters.waitForEqualStates();
    }

    @Test
    void proofEndsWhenTheRevokedVoterIsRemoved() {
        cluster.crashNode(3);
        cluster.scheduler.runFor(REVOCATION_MS);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 4));
        cluster.waitForTargetVoters();
        RaftGroup replica = cluster.getReplica(1);

        assertThat(MembershipHistory.getOriginIndex(replica.log.memberships.getLatest()))
                .isGreaterThan(replica.state.revocation.getMembershipIndex());
    }

    @Test
    void replicaThatIsShutDownDuringItsRebuildResumes() {
        cluster.getReplica(2).requestRebuild();
        cluster.commitCommands(5);
        cluster.waitUntil(() -> !cluster.getReplica(2).applier.hasState());
        cluster.isolateNodes(2);
        cluster.scheduler.runFor(100);
        assertThat(cluster.getReplica(2).snapshotReceiver.needsSnapshot()).isTrue();
        List.of(2, 3, 1).forEach(cluster::sealNode);
        cluster.network.unblockAllLinks();

        for (int node : List.of(1, 2)) {
            cluster.restartNode(node);
            cluster.redeemTokens(node);
        }

        expectProgress();
    }

    @Test
    void voterThatIsSilentForLongIsRevoked() {
        cluster.getNode(3).process.powerOff();
        cluster.scheduler.runFor(PeerMonitor.DEAD_AFTER_SILENCE_MS + REVOCATION_MS);

        cluster.restartNode(1);

        expectProgress();
    }

    @Test
    void voterThatWasPausedForAMinuteStillReplacesADeadLeader() {
        cluster.getNode(3).process.pause();
        cluster.scheduler.runFor(60_000);

        cluster.crashNode(1);
        cluster.getNode(3).process.resume();

        expectProgress();
    }

    @Test
    void proofEndsWhenTheRevokedVoterReturns() {
        cluster.crashNode(3);
        cluster.scheduler.runFor(REVOCATION_MS);
        FakeDisk oldDisk = cluster.getNode(1).disk.copy();
        cluster.restartNode(3);
        expectProgress();
        cluster.isolateNodes(2);
        cluster.commitCommands(1);

        cluster.crashNode(3);
        cluster.startNode(1, oldDisk);
        cluster.network.unblockAllLinks();

        expectWait(1, 3);
    }

    @Test
    void returningVoterNeedsANewAnswerFromASurvivorThatHasForgottenIt() {
        cluster.crashNode(3);
        cluster.scheduler.runFor(REVOCATION_MS);
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        cluster.network.blockLink(3, 1);
        cluster.network.blockLink(2, 1);
        cluster.restartNode(3);
        cluster.waitUntil(() -> cluster.getReplica(3).recovery.getMissingNodes().equals(List.of(1)));
        cluster.isolateNodes(3);
        cluster.scheduler.runFor(10);
        cluster.startNode(2, oldDisk);
        cluster.network.unblockLink(2, 1);
        cluster.waitUntil(cluster.getNode(2)::isRecovered);

        cluster.network.unblockAllLinks();
        cluster.isolateNodes(2);
        cluster.scheduler.runFor(5_000);

        assertThat(cluster.getReplica(3).recovery.getMissingNodes()).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anyTwoResumeAfterACleanShutdownOfAll(int missingNode) {
        for (int node : List.of(3, 2, 1)) {
            cluster.sealNode(node);
            cluster.scheduler.runFor(2 * PeerMonitor.DEAD_AFTER_SILENCE_MS);
        }

        for (int node : List.of(1, 2, 3)) {
            if (node != missingNode) {
                cluster.restartNode(node);
                cluster.redeemTokens(node);
            }
        }

        expectProgress();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyOfACleanlyShutDownDiskDoesNotResume(boolean firstStartRedeems) {
        FakeDisk oldDisk = cluster.sealNode(2);
        cluster.isolateNodes(3);
        cluster.restartNode(2);
        if (firstStartRedeems) {
            cluster.redeemTokens(2);
        } else {
            cluster.network.unblockAllLinks();
        }
        cluster.waitUntil(cluster.getNode(2)::isRecovered);
        cluster.isolateNodes(3);
        cluster.commitCommands(1);

        cluster.crashNode(1);
        cluster.startNode(2, oldDisk);
        cluster.redeemTokens(2);
        cluster.network.unblockAllLinks();

        expectWait(2, 1);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void survivorCrashesBesideAVoterThatWasShutDownCleanly(int node, boolean hasOldDisk) {
        FakeDisk disk = hasOldDisk ? cluster.getNode(node).disk.copy() : cluster.getNode(node).disk;
        cluster.sealNode(3);
        cluster.scheduler.runFor(REVOCATION_MS);
        cluster.commitCommands(5);

        startAndRedeemTokens(node, disk);

        expectProgress();
        startAndRedeemTokens(3, cluster.getNode(3).disk);
        expectProgress();
    }

    @Test
    void voterThatWasShutDownForLongReplacesADeadOneAndEndsTheProof() {
        cluster.sealNode(3);
        cluster.scheduler.runFor(2 * PeerMonitor.DEAD_AFTER_SILENCE_MS);
        FakeDisk oldDisk = cluster.getNode(1).disk.copy();
        cluster.isolateNodes(2);
        startAndRedeemTokens(3, cluster.getNode(3).disk);
        cluster.commitCommands(1);

        cluster.crashNode(3);
        cluster.crashNode(1);
        cluster.scheduler.runFor(REVOCATION_MS);
        cluster.network.unblockAllLinks();
        startAndRedeemTokens(1, oldDisk);

        expectWait(1, 3);
    }

    @Test
    void voterWhoseTokenWasCancelledDoesNotVouchForAnOldDisk() {
        cluster.sealNode(3);
        cluster.scheduler.runFor(REVOCATION_MS);
        FakeDisk oldDisk = cluster.sealNode(2);
        startAndRedeemTokens(2, new FakeDisk(cluster.scheduler));
        expectProgress();

        cluster.crashNode(1);
        startAndRedeemTokens(2, oldDisk);
        startAndRedeemTokens(3, cluster.getNode(3).disk);

        assertThat(cluster.getNode(2).isRecovered()).isFalse();
        expectWait(2, 1);
    }

    private void startAndRedeemTokens(int node, FakeDisk disk) {
        cluster.startNode(node, disk);
        cluster.scheduler.runFor(REVOCATION_MS);
        cluster.redeemTokens(node);
        cluster.scheduler.runFor(REVOCATION_MS);
    }

    private void expectProgress() {
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);
    }

    private void expectWait(int waitingNode, int missingNode) {
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.getReplica(waitingNode).recovery.getMissingNodes()).containsExactly(missingNode);
        assertThat(cluster.findLeader(GROUP)).isNull();
        cluster.restartNode(missingNode);
        expectProgress();
    }

    /** With {@code sealedNodeReturns} the token must still be valid. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderThatMissedAShutdownLearnsItsTokenFromTheFollower(boolean sealedNodeReturns) {
        cluster.scheduler.repeat(100, () -> List.of(1, 2, 3).forEach(cluster::redeemTokens));
        cluster.network.blockLink(3, 1);
        cluster.sealNode(3);
        cluster.network.unblockAllLinks();
        cluster.scheduler.runFor(20_000);

        cluster.crashNode(2);
        cluster.restartNode(sealedNodeReturns ? 3 : 2);

        cluster.commitCommands(1);
    }

    /** With {@code hadToken} the peers still know the token of an earlier shutdown. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voterThatShutsDownWithoutATokenIsRevoked(boolean hadToken) {
        cluster.scheduler.repeat(100, () -> List.of(1, 2, 3).forEach(cluster::redeemTokens));
        if (hadToken) {
            cluster.sealNode(3);
        } else {
            cluster.crashNode(3);
        }
        cluster.commitCommands(5);
        cluster.dropMessages((sender, receiver, message) -> receiver == 3 && message.hasAppend());
        cluster.restartNode(3);
        cluster.waitUntil(() -> cluster.getReplica(3).recovery.hasEnoughAnswers());
        assertThat(cluster.getReplica(3).recovery.isComplete()).isFalse();
        cluster.sealNode(3);
        cluster.scheduler.runFor(20_000);

        cluster.restartNode(2);

        cluster.commitCommands(1);
    }

    /** Node 1 leads. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void survivorThatMissedARestartLearnsThatTheTokenIsObsolete(int cutNode) {
        cluster.scheduler.repeat(100, () -> List.of(1, 2, 3).forEach(cluster::redeemTokens));
        cluster.sealNode(3);
        cluster.scheduler.runFor(REVOCATION_MS);
        cluster.network.blockLink(3, cutNode);
        cluster.restartNode(3);
        cluster.waitUntil(() -> cluster.getReplica(3).recovery.isComplete());
        cluster.crashNode(3);
        cluster.network.unblockAllLinks();
        cluster.scheduler.runFor(20_000);

        cluster.restartNode(2);

        cluster.commitCommands(1);
    }
}
