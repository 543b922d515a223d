package io.shardfence.raft;

import static io.shardfence.raft.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.replication.Leader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 3 are the voters, of which 1 leads. Nodes 4 and 5 are the commit witnesses, and 6 is a further candidate. */
class CommitWitnessTest {
    private static final long OBSERVATION_MS = 20_000;

    private final TestCluster cluster = new TestCluster(1, 6, RaftOptions.DEFAULT);

    @BeforeEach
    void formGroup() {
        cluster.witnessCandidates = List.of(4, 5, 6);
        cluster.bootstrapGroup(GROUP, List.of(1, 2, 3));
        cluster.waitForWitnesses(4, 5);
        cluster.commitCommands(5);
        cluster.scheduler.runFor(2_000);
        assertThat(cluster.waitForLeader().id).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void resumesAfterAPowerCutUnderLoadThatOneNodeDoesNotSurvive(int deadNode) {
        cluster.startLoad(GROUP, 1);
        cluster.scheduler.runFor(100);

        cluster.cutPower();
        cluster.restartAllExcept(deadNode);

        cluster.commitCommands(1);
    }

    @Test
    void recordsNoEntryThatOnlyTheLeaderHolds() {
        Runnable stopDropping = cluster.dropMessages((sender, receiver, message) -> message.hasAppend());
        cluster.getMachine(1).proposeCommand(16);
        cluster.scheduler.runFor(1_500);

        cluster.cutPower();
        stopDropping.run();
        cluster.restartAllExcept(1);

        cluster.commitCommands(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForTheOnlyHolderOfACommitBesideAWrongDisk(boolean isEmpty) {
        FakeDisk wrongDisk = isEmpty
                ? new FakeDisk(cluster.scheduler)
                : cluster.getNode(2).disk.copy();
        long commitIndex = commitWithoutThirdVoter();
        cluster.cutPower();
        cluster.startNode(2, wrongDisk);
        cluster.restartAllExcept(1);

        assertThat(observeWait(2).getUnreachedWitnessIndex()).isEqualTo(commitIndex);

        cluster.restartNode(1);
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);
    }

    /** A commit needs only one witness, so the other proves nothing. */
    @Test
    void witnessThatMissedACommitDoesNotReplaceItsOnlyHolder() {
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        cluster.crashNode(5);
        commitWithoutThirdVoter();
        assertThat(cluster.getNode(1).host.getCommitWitnesses(GROUP)).containsExactly(4, 5);
        cluster.cutPower();
        cluster.startNode(2, oldDisk);
        List.of(3, 5, 6).forEach(cluster::restartNode);

        assertThat(observeWait(2).getMissingNodesList()).containsExactly(1);

        cluster.restartNode(1);
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);
    }

    /** The third voter would recover through the former witnesses, which must therefore know of the change. */
    @Test
    void newWitnessAloneDoesNotCommitTheChangeOfWitnesses() {
        cluster.crashNode(3);
        cluster.crashNode(4);
        Runnable stopDropping =
                cluster.dropMessages((sender, receiver, message) -> receiver == 5 && isSixthNodeAWitness());
        cluster.waitUntil(this::isSixthNodeAWitness);
        long changeIndex = cluster.getReplica(1).log.memberships.getLatest().getIndex();

        cluster.scheduler.runFor(OBSERVATION_MS);

        assertThat(cluster.getHistory(GROUP).getLastIndex()).isLessThan(changeIndex);
        assertThat(cluster.getReplica(1).state.commitIndex).isLessThan(changeIndex);
        stopDropping.run();
        cluster.waitForWitnesses(5, 6);
    }

    @Test
    void reportsTheLossOfTwoOldDisksAndGoesOnOnlyAfterAnOverride() {
        List<FakeDisk> oldDisks =
                List.of(cluster.getNode(1).disk.copy(), cluster.getNode(2).disk.copy());
        long digest = cluster.getMachine(1).digest;
        long commitIndex = commitWithoutThirdVoter();
        cluster.cutPower();
        cluster.startNode(1, oldDisks.get(0));
        cluster.startNode(2, oldDisks.get(1));
        cluster.restartAllExcept(0);

        WaitingReplica waiting = observeWait(3);
        assertThat(waiting.getUnreachedWitnessIndex()).isEqualTo(commitIndex);
        assertThat(waiting.getTrustResumes()).isTrue();

        cluster.getHistory(GROUP).allowLossAfter(digest);
        cluster.nodes.values().forEach(node -> node.host.trustDisks());
        cluster.commitCommands(1);

        cluster.cutPower();
        cluster.restartAllExcept(1);
        cluster.commitCommands(1);
    }

    @Test
    void twoOldDisksRecoverFromTheThirdVoterWhatNoWitnessHasRecorded() {
        List<FakeDisk> oldDisks =
                List.of(cluster.getNode(1).disk.copy(), cluster.getNode(2).disk.copy());
        Runnable stopDropping = cluster.dropMessages((sender, receiver, message) -> message.hasWitnessRequest());
        cluster.commitCommands(5);
        cluster.cutPower();
        stopDropping.run();
        cluster.startNode(1, oldDisks.get(0));
        cluster.startNode(2, oldDisks.get(1));
        cluster.restartAllExcept(0);
        cluster.getNode(3).disk.stall(2_000);

        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);
    }

    /** The position stands for one of a log that an operator has given up. No voter reaches it, so it would block every recovery. */
    @Test
    void leaderReplacesAWitnessedPositionBeyondItsLog() {
        List<RaftMessage> requests =
                cluster.recordMessages((sender, receiver, message) -> receiver == 4 && message.hasWitnessRequest());
        cluster.waitUntil(() -> !requests.isEmpty());
        RaftMessage.Builder request = requests.get(0).toBuilder();
        request.getWitnessRequestBuilder().setEntryIndex(1_000);
        cluster.deliverMessage(1, 4, request);
        cluster.scheduler.runFor(OBSERVATION_MS);

        assertThat(cluster.waitForLeader().host.getCommitWitnesses(GROUP)).containsExactly(4, 5);
        cluster.cutPower();
        cluster.restartAllExcept(1);
        cluster.commitCommands(1);
    }

    @Test
    void healthyGroupSendsEachWitnessOneRequestASecond() {
        List<RaftMessage> requests =
                cluster.recordMessages((sender, receiver, message) -> receiver == 4 && message.hasWitnessRequest());
        long firstIndex = cluster.getHistory(GROUP).getLastIndex();
        cluster.startLoad(GROUP, 5);
        cluster.scheduler.runFor(5_000);

        assertThat(cluster.getHistory(GROUP).getLastIndex() - firstIndex).isGreaterThan(900);
        assertThat(requests).hasSizeBetween(4, 10);
    }

    @Test
    void jitterOfAllLinksMakesFewCommitsAskTheWitnesses() {
        cluster.network.setDefaultProfile(LinkProfile.LAN.withDelayUs(1_000, 8_000));
        cluster.startLoad(GROUP, 50);
        cluster.scheduler.runFor(5_000);
        List<RaftMessage> requests =
                cluster.recordMessages((sender, receiver, message) -> receiver == 4 && message.hasWitnessRequest());
        long firstIndex = cluster.getHistory(GROUP).getLastIndex();

        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getHistory(GROUP).getLastIndex() - firstIndex).isGreaterThan(190);
        assertThat(requests).hasSizeLessThan(60);
    }

    @Test
    void asksTheWitnessesAsSoonAsTheLeadersOwnSyncCompletesTheMajority() {
        commitWithoutThirdVoter();
        for (int count = 0; count < 20; count++) {
            cluster.scheduler.runFor(7);
            cluster.getNode(1).disk.stall(5);
            DigestMachine.Proposal proposal = cluster.getMachine(1).proposeCommand(16);
            cluster.scheduler.runFor(10);

            assertThat(proposal.applied).isTrue();
        }
    }

    @Test
    void replacesASilentWitnessBesideADeadVoterAndPrefersItWhenItReturns() {
        cluster.crashNode(3);
        cluster.crashNode(4);
        cluster.waitForWitnesses(5, 6);

        cluster.restartNode(4);
        cluster.waitForWitnesses(4, 5);
    }

    @Test
    void dropsTheWitnessesIfTwoDoNotReply() {
        cluster.crashNode(4);
        cluster.crashNode(5);
        cluster.waitUntil(() -> IntStream.of(1, 2, 3)
                .noneMatch(id -> cluster.getReplica(id).witnessQuorum.hasWitnesses()));

        cluster.crashNode(1);
        cluster.commitCommands(1);
    }

    @Test
    void witnessIsReplacedBeforeItBecomesAVoter() {
        List<RaftMessage> appends = cluster.recordMessages((sender, receiver, message) -> message.hasAppend());
        cluster.setTargetVoters(GROUP, List.of(1, 2, 4));
        cluster.waitForTargetVoters();

        cluster.waitForWitnesses(5, 6);
        assertThat(MembershipTest.findMemberships(appends))
                .isNotEmpty()
                .noneMatch(membership ->
                        membership.getVotersList().stream().anyMatch(membership.getCommitWitnessesList()::contains));
    }

    @Test
    void confirmsNeitherWriteNorReadWithoutAVoterAndBothWitnessesUntilAnOverride() {
        List.of(3, 4, 5).forEach(cluster::crashNode);
        DigestMachine.Proposal proposal = cluster.getMachine(1).proposeCommand(16);
        List<Boolean> confirmations = new ArrayList<>();
        cluster.getMachine(1).confirmRead(confirmations::add);
        cluster.scheduler.runFor(OBSERVATION_MS);

        assertThat(proposal.applied).isFalse();
        assertThat(confirmations).containsExactly(false);
        assertThat(IntStream.of(1, 2).boxed().flatMap(id -> cluster.getNode(id).host.getWaitingReplicas().stream()))
                .isNotEmpty()
                .allMatch(waiting -> waiting.getLacksCommitWitness()
                        && waiting.getMissingCommitWitnessesList().equals(List.of(4, 5)));

        List.of(1, 2).forEach(id -> cluster.getNode(id).host.trustDisks());
        cluster.commitCommands(1);
        cluster.waitForWitnesses();
    }

    @Test
    void emptiedWitnessDoesNotCommitForALeaderThatWasReplaced() {
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        Runnable stopDropping =
                cluster.dropMessages((sender, receiver, message) -> sender == 1 && receiver != 2 && receiver != 6);
        DigestMachine.Proposal proposal = cluster.getMachine(1).proposeCommand(16);
        Leader leader = cluster.getReplica(1).getLeaderRole();
        cluster.waitUntil(
                () -> leader.getCountedIndex(2) == cluster.getReplica(1).log.getLastIndex());
        cluster.getNode(1).process.pause();
        cluster.isolateNodes(1);
        stopDropping.run();
        cluster.startNode(2, oldDisk);
        cluster.commitCommands(3);

        cluster.network.unblockAllLinks();
        cluster.isolateNodes(1, 4);
        cluster.restartWithEmptyDisk(4);
        cluster.getNode(1).process.resume();
        cluster.scheduler.runFor(OBSERVATION_MS);

        assertThat(proposal.applied).isFalse();
    }

    @Test
    void revocationDoesNotOutliveARecoveryThroughTheWitnesses() {
        cluster.crashNode(3);
        cluster.waitUntil(() -> IntStream.of(1, 2)
                .allMatch(id -> cluster.getReplica(id).state.revocation.getNode() == 3));
        cluster.scheduler.runFor(100);
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        cluster.crashNode(1);
        cluster.restartNode(3);
        cluster.commitCommands(5);

        cluster.cutPower();
        cluster.startNode(2, oldDisk);
        cluster.restartNode(1);

        assertThat(observeWait(2).getMissingNodesList()).containsExactly(3);
    }

    /** Any rule that let two replicas commit without both witnesses would make this shard wait. See journal/bugs/known-29.md. */
    @Test
    void resumesWithALongDeadVoterAfterAPowerCutThatAnotherVoterDoesNotSurvive() {
        commitWithoutThirdVoter();
        cluster.scheduler.runFor(OBSERVATION_MS);
        cluster.commitCommands(5);

        cluster.cutPower();
        cluster.restartAllExcept(1);

        cluster.commitCommands(1);
    }

    private boolean isSixthNodeAWitness() {
        return cluster.getReplica(1)
                .log
                .memberships
                .getLatest()
                .getCommitWitnessesList()
                .contains(6);
    }

    private long commitWithoutThirdVoter() {
        cluster.crashNode(3);
        cluster.commitCommands(5);
        return cluster.getReplica(1).state.commitIndex;
    }

    private WaitingReplica observeWait(int node) {
        cluster.scheduler.runFor(OBSERVATION_MS);
        assertThat(cluster.findLeader(GROUP)).isNull();
        return cluster.getNode(node).host.getWaitingReplicas().get(0);
    }
}
