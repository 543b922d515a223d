package io.shardfence.raft;

import static io.shardfence.raft.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.RaftMessage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes. Node 4 is to replace the voter 3, but that move is paused, so it is a learner and, beside node 5, a commit witness. */
class LearnerWitnessTest {
    private static final List<Integer> TARGET_VOTERS = List.of(1, 2, 4);
    private static final long OBSERVATION_MS = 20_000;

    private final TestCluster cluster = new TestCluster(1, 5, RaftOptions.DEFAULT);
    private final List<RaftMessage> appends =
            cluster.recordMessages((sender, receiver, message) -> message.hasAppend());

    @BeforeEach
    void pauseMove() {
        cluster.witnessCandidates = List.of(1, 2, 3, 4, 5);
        cluster.bootstrapGroup(GROUP, List.of(1, 2, 3));
        cluster.waitForWitnesses(4, 5);
        publishTarget(true);
        cluster.commitCommands(5);
        cluster.scheduler.runFor(OBSERVATION_MS);
        assertThat(cluster.getReplica(1).log.memberships.getLatest().getLearnersList())
                .containsExactly(4);
        assertThat(cluster.getNode(1).host.getCommitWitnesses(GROUP)).containsExactly(4, 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void resumesAfterAPowerCutThatOneNodeDoesNotSurvive(int deadNode) {
        cluster.startLoad(GROUP, 1);
        cluster.scheduler.runFor(100);

        cluster.cutPower();
        cluster.restartAllExcept(deadNode);

        cluster.commitCommands(1);
    }

    @Test
    void waitsForTheOnlyHolderOfACommitBesideAnOldDisk() {
        FakeDisk oldDisk = cluster.getNode(2).disk.copy();
        cluster.crashNode(3);
        var unused = cluster.dropMessages((sender, receiver, message) -> receiver == 4 && message.hasAppend());
        cluster.commitCommands(5);
        cluster.cutPower();
        cluster.startNode(2, oldDisk);
        cluster.restartAllExcept(1);

        cluster.scheduler.runFor(OBSERVATION_MS);

        assertThat(cluster.findLeader(GROUP)).isNull();
        assertThat(cluster.getNode(2).host.getWaitingReplicas().get(0).getUnreachedWitnessIndex())
                .isPositive();
    }

    @Test
    void learnerIsSelectedAgainAfterTheOtherWitnessHasBeenDown() {
        cluster.crashNode(5);
        cluster.waitForWitnesses();

        cluster.restartNode(5);

        cluster.waitForWitnesses(4, 5);
    }

    @Test
    void resumedMoveEndsUnderLoadAndNoVoterIsEverAWitness() {
        cluster.startLoad(GROUP, 1);
        publishTarget(false);

        cluster.waitForTargetVoters();

        cluster.waitForWitnesses(3, 5);
        assertThat(MembershipTest.findMemberships(appends))
                .anyMatch(membership -> membership.getVotersCount() == 4)
                .noneMatch(membership ->
                        membership.getVotersList().stream().anyMatch(membership.getCommitWitnessesList()::contains));
    }

    @Test
    void pauseBeforeThePromotionRestoresTheWitnesses() {
        publishTarget(false);
        cluster.waitUntil(
                () -> cluster.getNode(1).host.getCommitWitnesses(GROUP).isEmpty());

        publishTarget(true);

        cluster.waitForWitnesses(4, 5);
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("raft.seedCount", 8));
    }

    /** Of the six nodes of the run only five are candidates, so most changes of the voters leave too few other ones. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryCommitUnderRandomFaults(long seed) {
        RandomFaultRun run = new RandomFaultRun(seed, TestCluster.TINY_OPTIONS);
        run.hasRestartFaults = seed % 2 == 0;
        run.cluster.witnessCandidates = List.of(1, 2, 3, 4, 5);

        run.run();

        assertThat(run.cluster.getElectionCount()).isPositive();
    }

    private void publishTarget(boolean isPaused) {
        cluster.targetVersion++;
        cluster.isTargetPaused = isPaused;
        cluster.setTargetVoters(GROUP, TARGET_VOTERS);
    }
}
