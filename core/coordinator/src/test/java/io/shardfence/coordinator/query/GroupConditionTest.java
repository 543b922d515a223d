package io.shardfence.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.Severity;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupConditionTest {
    @ParameterizedTest
    @CsvSource({"true, SEVERITY_NO_SPARE", "false, SEVERITY_UNAVAILABLE"})
    void rebuildingVotersCompleteAQuorumButAllowNoRestart(boolean acknowledgesWrites, Severity expectedSeverity) {
        MemberHealth.Builder voter = MemberHealth.newBuilder().setVoter(true);
        MemberHealth leader =
                voter.setNode(1).setState(ReplicaState.REPLICA_STATE_USABLE).build();
        voter.setState(ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT).setAcknowledgesWrites(acknowledgesWrites);
        GroupCondition group = new GroupCondition(
                0, List.of(leader, voter.setNode(2).build(), voter.setNode(3).build()), List.of(), null);
        assertThat(group.describeProblem(String::valueOf).getSeverity()).isEqualTo(expectedSeverity);
        assertThat(group.listVoters()).noneMatch(node -> group.keepsQuorumWithout(Set.of(node), group.listVoters()));
    }

    @ParameterizedTest
    @CsvSource({"3, REPLICA_STATE_USABLE, false", "5, REPLICA_STATE_USABLE, true", "3, REPLICA_STATE_UNREACHABLE, true"
    })
    void usableVoterMayRestartOnlyWithLinksToAQuorumOfTheOthers(int voterCount, ReplicaState state, boolean expected) {
        List<MemberHealth.Builder> members = IntStream.rangeClosed(1, voterCount)
                .mapToObj(node -> MemberHealth.newBuilder()
                        .setNode(node)
                        .setVoter(true)
                        .setState(node == 2 ? state : ReplicaState.REPLICA_STATE_USABLE))
                .toList();
        members.get(2).addSuspectedMembers(2);
        GroupCondition group = new GroupCondition(
                0, members.stream().map(MemberHealth.Builder::build).toList(), List.of(), null);

        assertThat(group.keepsQuorumWithout(Set.of(2), group.listVoters())).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"3, 0, false", "5, 0, true", "5, 2, true", "5, 3, false"})
    void twoVotersMayRestartTogetherOnlyBesideAQuorum(int voterCount, int unreachableNode, boolean expected) {
        List<MemberHealth> members = IntStream.rangeClosed(1, voterCount)
                .mapToObj(node -> MemberHealth.newBuilder()
                        .setNode(node)
                        .setVoter(true)
                        .setState(
                                node == unreachableNode
                                        ? ReplicaState.REPLICA_STATE_UNREACHABLE
                                        : ReplicaState.REPLICA_STATE_USABLE)
                        .build())
                .toList();
        GroupCondition group = new GroupCondition(0, members, List.of(), null);

        assertThat(group.keepsQuorumWithout(Set.of(1, 2, 99), group.listVoters()))
                .isEqualTo(expected);
    }

    @Test
    void voterAndItsSuccessorMayNotRestartTogether() {
        List<MemberHealth> members = IntStream.rangeClosed(1, 4)
                .mapToObj(node -> MemberHealth.newBuilder()
                        .setNode(node)
                        .setVoter(node < 4)
                        .setState(ReplicaState.REPLICA_STATE_USABLE)
                        .build())
                .toList();
        GroupCondition group = new GroupCondition(0, members, List.of(), null);

        assertThat(group.keepsQuorumWithout(Set.of(1), List.of(2, 3, 4))).isTrue();
        assertThat(group.keepsQuorumWithout(Set.of(1, 4), List.of(2, 3, 4))).isFalse();
    }

    @Test
    void voterMayNotRestartWithoutACommitWitness() {
        List<MemberHealth> members = IntStream.rangeClosed(1, 3)
                .mapToObj(node -> MemberHealth.newBuilder()
                        .setNode(node)
                        .setVoter(true)
                        .setState(ReplicaState.REPLICA_STATE_USABLE)
                        .build())
                .toList();
        GroupCondition group = new GroupCondition(0, members, List.of(4, 5), null);

        assertThat(group.keepsCommitWitnessWithout(Set.of(1, 4), node -> true)).isTrue();
        assertThat(group.keepsCommitWitnessWithout(Set.of(4, 5), node -> true)).isTrue();
        assertThat(group.keepsCommitWitnessWithout(Set.of(1, 4, 5), node -> true))
                .isFalse();
        assertThat(group.keepsCommitWitnessWithout(Set.of(1, 4), node -> node != 5))
                .isFalse();
    }
}
