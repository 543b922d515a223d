package io.shardfence.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.Severity;
import java.util.List;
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
                0, List.of(leader, voter.setNode(2).build(), voter.setNode(3).build()), null);
        assertThat(group.describeProblem(String::valueOf).getSeverity()).isEqualTo(expectedSeverity);
        assertThat(group.listVoters()).noneMatch(node -> group.keepsQuorumWithout(node, group.listVoters()));
    }
}
