package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplyingTest {
    private final TestCluster cluster = TestCluster.createFormed(3);

    @Test
    void pausedLeaderAppliesWithTheProposalContextAfterResuming() {
        DigestMachine machine = cluster.getMachine(1);
        machine.prepared = false;
        DigestMachine.Proposal proposal = machine.proposeCommand(16);
        cluster.waitUntil(() -> cluster.getMachine(2).lastIndex > machine.lastIndex);
        machine.prepared = true;
        cluster.scheduler.runFor(100);
        assertThat(proposal.applied).isFalse();

        machine.replica.resumeApplying();
        cluster.waitUntil(() -> proposal.applied);

        assertThat(cluster.getElectionCount()).isEqualTo(1);
    }

    @Test
    void leaderThatStaysPausedHandsOverToTheVoterThatIsAhead() {
        cluster.getMachine(1).prepared = false;
        cluster.getMachine(2).prepared = false;
        cluster.getMachine(1).proposeCommand(16);

        assertThat(cluster.waitForLeaderOtherThan(1).id).isEqualTo(3);
    }

    @Test
    void leaderWhoseStateStoreTakesNoWritesHandsOver() {
        cluster.getNode(1).disk.setWriteStalled(true);
        cluster.getMachine(1).proposeCommand(16);

        cluster.scheduler.runFor(5_000);

        assertThat(cluster.waitForLeader().id).isNotEqualTo(1);
        cluster.commitCommands(1);
    }

    @Test
    void leaderStaysIfNoStateStoreTakesWrites() {
        List.of(1, 2, 3).forEach(node -> cluster.getNode(node).disk.setWriteStalled(true));
        cluster.getMachine(1).proposeCommand(16);

        cluster.scheduler.runFor(30_000);

        assertThat(cluster.getElectionCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replicaWhoseFlushHangsIsNotUsable(int node) {
        cluster.getNode(node).disk.setFlushHung(true);
        cluster.commitCommands(1);

        cluster.scheduler.runFor(30_000);

        assertThat(cluster.getReplica(1).describeMembers())
                .filteredOn(member -> member.getState() == ReplicaState.REPLICA_STATE_DISK_HUNG)
                .map(MemberHealth::getNode)
                .containsExactly(node);
        cluster.getNode(node).disk.setFlushHung(false);
        cluster.waitUntil(() -> cluster.getReplica(1).describeMembers().stream()
                .allMatch(member -> member.getState() == ReplicaState.REPLICA_STATE_USABLE));
    }

    @Test
    void restartedReplicaIsNotUsableUntilItHasAppliedItsRecoveredLog() {
        cluster.commitCommands(5);
        cluster.restartNode(3);
        DigestMachine machine = cluster.getMachine(3);
        machine.prepared = false;
        cluster.waitUntil(() -> cluster.getNode(3).isRecovered());
        cluster.scheduler.runFor(500);
        assertThat(cluster.getReplica(1).areAllVotersUsable()).isFalse();

        machine.prepared = true;
        machine.replica.resumeApplying();

        cluster.waitUntil(() -> cluster.getReplica(1).areAllVotersUsable());
    }

    @Test
    void retainedIndexWaitsForTheFlushOfEveryMember() {
        cluster.scheduler.runFor(10_000);
        cluster.getMachine(3).prepared = false;
        cluster.commitCommands(5);
        long index = cluster.getMachine(1).lastIndex;
        cluster.getReplica(1).requestStateFlush();
        cluster.getReplica(2).requestStateFlush();
        cluster.scheduler.runFor(1_500);
        assertThat(cluster.getReplica(2).getDurableAppliedIndex()).isEqualTo(index);
        assertThat(cluster.getReplica(2).log.getBaseIndex()).isEqualTo(index - 5);

        cluster.getMachine(3).prepared = true;
        cluster.getReplica(3).resumeApplying();
        cluster.getReplica(3).requestStateFlush();
        cluster.scheduler.runFor(1_500);

        assertThat(cluster.getReplica(2).log.getBaseIndex()).isEqualTo(index);
    }
}
