package io.shardfence.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrentRemovalsTest {
    /** Five servers can hold the rows, but four cannot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondRemovalIsRejectedIfOnlyOneFits(boolean awaitsFirstReply) {
        CoordinatorCluster cluster = FullClusters.createCluster(6, 12, 1, 0.7);
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.setSyncDelayMs(20);

        long first = sendRemoval(cluster, "node-4");
        if (awaitsFirstReply) {
            cluster.waitForReply(first);
        }
        long second = sendRemoval(cluster, "node-5");

        assertThat(cluster.waitForReply(first).getCommand().getOutcome().getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        Outcome outcome = cluster.waitForReply(second).getCommand().getOutcome();
        assertThat(outcome.getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
        assertThat(outcome.getReason()).contains("does not fit", "already leaving");
    }

    private static long sendRemoval(CoordinatorCluster cluster, String name) {
        return cluster.sendRequest(
                cluster.findLeader(),
                AdminRequest.newBuilder()
                        .setCommand(Commands.createNodeChange(
                                "remove-" + name, ChangeNodeCommand.newBuilder().setRemove(name))));
    }
}
