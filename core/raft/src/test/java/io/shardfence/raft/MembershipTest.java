package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.raft.host.RaftGroup;
import io.shardfence.raft.log.Payloads;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    @Test
    void loggedPauseBindsALeaderWithAnOlderTarget() {
        TestCluster cluster = TestCluster.createFormed(3);
        TestNode firstLeader = cluster.waitForLeader();
        List<Integer> targets = List.of(1, 2, 3, 4);
        cluster.setTargetVoters(GROUP, targets);
        for (int node = 1; node <= 3; node++) {
            cluster.getReplica(node).setTargetMembers(targets, 0, 1);
        }
        RaftGroup firstReplica = firstLeader.getReplica(GROUP);
        firstReplica.setTargetMembers(targets, 0, 2, true);
        cluster.waitUntil(firstReplica::isMembershipPaused);

        cluster.waitUntil(firstReplica::stepDown);
        cluster.scheduler.runFor(10_000);

        RaftGroup successor = cluster.waitForLeader().getReplica(GROUP);
        assertThat(successor).isNotSameAs(firstReplica);
        assertThat(successor.getVoters()).containsExactlyInAnyOrder(1, 2, 3);
        successor.setTargetMembers(targets, 0, 3);
        cluster.waitUntil(successor::hasTargetMembers);
    }

    private static final int GROUP = TestCluster.GROUP;

    @Test
    void soleVoterStaysWhileItsSuccessorHasAGap() {
        TestCluster cluster = TestCluster.createFormed(1);
        cluster.commitCommands(1);
        cluster.setTargetVoters(GROUP, List.of(1, 2));
        cluster.waitForTargetVoters();
        cluster.waitForConvergence(GROUP);
        cluster.getMachine(2).completeIndex = 1;
        cluster.commitCommands(1);

        cluster.setTargetVoters(GROUP, List.of(2));
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.getReplica(2).getVoters()).containsExactlyInAnyOrder(1, 2);

        cluster.getMachine(2).completeIndex = Long.MAX_VALUE;
        cluster.waitUntil(() -> cluster.getReplica(2).getVoters().equals(List.of(2)));
    }

    @Test
    void replacesDeadVoterOneChangeAtATime() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.crashNode(3);
        cluster.startLoad(GROUP, 5);
        List<RaftMessage> appends = cluster.recordMessages((sender, receiver, message) -> receiver == 2);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 4));
        cluster.waitForTargetVoters();

        assertThat(findMemberships(appends))
                .extracting(membership -> membership.getVotersList() + " " + membership.getLearnersList())
                .containsExactly("[1, 2, 3] [4]", "[1, 2, 3, 4] []", "[1, 2, 4] []", "[1, 2, 4] []");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void recoveryDoesNotWaitForRemovedVoter(long seed) {
        TestCluster cluster = new TestCluster(seed, 4, RaftOptions.DEFAULT);
        cluster.bootstrapGroup(GROUP, List.of(1, 2, 3));
        cluster.commitCommands(1);
        cluster.crashNode(3);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 4));
        cluster.waitForTargetVoters();
        // At this instant no disk holds the commit index.
        List.of(1, 2, 4).forEach(cluster::crashNode);
        List.of(1, 2, 4).forEach(cluster::restartNode);
        cluster.commitCommands(1);

        assertThat(cluster.waitForLeader().getReplica(GROUP).hasTargetMembers()).isTrue();
    }

    @Test
    void keepsVotersWhileTheirReplacementIsDead() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.crashNode(4);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 4));
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.getReplica(1).getVoters()).containsExactly(1, 2, 3);

        cluster.setTargetVoters(GROUP, List.of(1, 2, 3));
        cluster.waitForTargetVoters();

        assertThat(cluster.getReplica(1).log.memberships.getNodes()).containsExactly(1, 2, 3);
    }

    /** The model's race unversioned-convergence: a later leader could still follow the cancelled target. */
    @Test
    void cancelledChangeEndsOnlyWhenAnEntryOfItsVersionCommits() {
        TestCluster cluster = TestCluster.createFormed(3);
        RaftGroup leader = cluster.getReplica(1);

        leader.setTargetMembers(List.of(1, 2, 3), 0, 3);

        assertThat(leader.hasTargetMembers()).isFalse();
        cluster.waitForTargetVoters();
        assertThat(leader.log.memberships.getLatest().getTargetVersion()).isEqualTo(3);
    }

    @Test
    void promotesLearnerOnlyWhenItsRecoveryIsDurable() {
        TestCluster cluster = TestCluster.createFormed(3);
        // The learner recovers only after the leader has an entry that cannot commit yet, which becomes its floor.
        cluster.dropMessages((sender, receiver, message) -> sender == 4
                && message.hasRecoveryRequest()
                && cluster.getReplica(1).log.getLastIndex() < 5);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 3, 4));
        cluster.waitUntil(() -> cluster.getReplica(4).log.getDurableIndex() == 4);
        cluster.getNode(4).disk.stall(1_000);
        cluster.getNode(2).disk.stall(1_000);
        cluster.getNode(3).disk.stall(1_000);
        cluster.getMachine(1).proposeCommand(16);
        cluster.getNode(4).disk.setSyncDelayUs(300_000, 300_000);

        cluster.waitUntil(() -> cluster.getReplica(1).getVoters().contains(4));
        cluster.restartNode(4);

        assertThat(cluster.getReplica(4).state.initialized).isTrue();
    }

    @Test
    void learnerLeadsAsLastResortWithoutItsOwnVoteAndHandsOver() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.dropMessages((sender, receiver, message) -> sender == 4
                && message.getTerm() == 2
                && message.getAppendReply().getRecoveryComplete());
        cluster.setTargetVoters(GROUP, List.of(1, 2, 3, 4));
        cluster.waitUntil(() ->
                cluster.getNode(4).isRecovered() && cluster.getReplica(4).log.getLastIndex() == 4);
        cluster.dropMessages((sender, receiver, message) ->
                sender != 4 && message.getVoteRequest().getPreVote());
        cluster.crashNode(1);
        cluster.isolateNodes(3);
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.getReplica(4).getTerm()).isEqualTo(2);

        cluster.network.unblockAllLinks();

        assertThat(cluster.waitForLeader().id).isEqualTo(4);
        assertThat(cluster.waitForLeaderOtherThan(4).id).isIn(2, 3);
    }

    @Test
    void movesSingleVoterToAnotherNode() {
        TestCluster cluster = TestCluster.createFormed(1);
        cluster.setTargetVoters(GROUP, List.of(2));
        cluster.waitForTargetVoters();
        cluster.crashNode(1);
        cluster.commitCommands(1);

        assertThat(cluster.getReplica(2).getVoters()).containsExactly(2);
    }

    @Test
    void removedVoterDoesNotDisturbTheGroup() {
        TestCluster cluster = TestCluster.createFormed(3);
        cluster.setTargetVoters(GROUP, List.of(1, 2, 4));
        cluster.scheduler.runFor(30_000);

        assertThat(cluster.getReplica(3).getLeader()).isZero();
        assertThat(cluster.getElectionCount()).isEqualTo(1);
    }

    @Test
    void leaderIgnoresATargetThatIsOlderThanItsLog() {
        TestCluster cluster = TestCluster.createFormed(3);
        RaftGroup leader = cluster.getReplica(1);
        leader.setTargetMembers(List.of(1, 2, 3), 0, 3);
        cluster.waitForTargetVoters();

        leader.setTargetMembers(List.of(1, 2), 0, 2);
        cluster.scheduler.runFor(10_000);

        assertThat(leader.getVoters()).containsExactly(1, 2, 3);
    }

    static List<RaftMembership> findMemberships(List<RaftMessage> messages) {
        return messages.stream()
                .flatMap(message -> message.getAppend().getPayloadsList().stream())
                .filter(payload -> Payloads.isMembership(payload.byteAt(0)))
                .map(payload -> Protos.parse(RaftMembership.parser(), Payloads.getBody(payload)))
                .distinct()
                .toList();
    }

    @Test
    void replicaThatWasAddedAgainSurvivesTheLateNewsOfItsRemoval() {
        TestCluster cluster = TestCluster.createFormed(3);
        RaftGroup leader = cluster.getReplica(1);
        cluster.getNode(4).host.joinGroup(GROUP, List.of(1, 2, 3));
        leader.setTargetMembers(List.of(1, 2, 4), 0, 5);
        cluster.waitUntil(leader::hasTargetMembers);
        leader.setTargetMembers(List.of(1, 2, 3), 0, 7);
        cluster.waitUntil(leader::hasTargetMembers);

        cluster.getNode(3).host.removeGroupUnlessAddedAgain(GROUP, 6);
        cluster.getNode(4).host.removeGroupUnlessAddedAgain(GROUP, 8);

        assertThat(cluster.getNode(3).host.hasGroup(GROUP)).isTrue();
        assertThat(cluster.getNode(4).host.hasGroup(GROUP)).isFalse();
    }
}
