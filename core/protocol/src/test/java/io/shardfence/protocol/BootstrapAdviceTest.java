package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.WaitingGroup;
import io.shardfence.protocol.wire.WaitingReplica;
import java.util.List;
import org.junit.jupiter.api.Test;

class BootstrapAdviceTest {
    private final WaitingGroup emptyCoordinator = new RecoveryAdvice(node -> "node-" + node, node -> true)
            .describeWait(
                    1,
                    WaitingReplica.newBuilder()
                            .setGroup(Groups.COORDINATOR)
                            .addAllEmptyNodes(List.of(1, 2, 3))
                            .addAllMissingNodes(List.of(2, 3))
                            .build());

    @Test
    void historyOnTheServersReplacesTheAdviceToBootstrap() {
        Outcome outcome = Outcome.newBuilder()
                .setReason("run " + RecoveryAdvice.COORDINATORS_COMMAND)
                .build();
        WaitingGroup shard = WaitingGroup.newBuilder().setRemedy("start node-4").build();

        assertThat(RecoveryAdvice.replaceBootstrapAdvice(List.of(emptyCoordinator, shard), outcome.getReason()))
                .extracting(WaitingGroup::getRemedy)
                .containsExactly(outcome.getReason(), "start node-4");
    }

    @Test
    void newClusterKeepsTheAdviceToBootstrap() {
        assertThat(RecoveryAdvice.replaceBootstrapAdvice(List.of(emptyCoordinator), ""))
                .singleElement()
                .matches(group -> group.getRemedy().contains("--bootstrap"));
    }
}
