package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.ShardReportBatch;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shard 1 loses the upper half of the positions. Shard 2 owns nothing. */
class LossAcceptanceEndTest {
    private final LostNodesScript script = new LostNodesScript(1, ClusterShape.createStopped(3, 3, 8, 1, 4));
    private int silentShard = 2;

    @Test
    void commandWaitsUntilItsEndIsLogged() {
        loseMove();
        silentShard = 1;
        FakeNetwork.MessageFilter dropReports = this::passOtherReports;
        script.cluster.getNetwork().addFilter(dropReports);
        restartCoordinators();
        List<String> ranges = List.of("8000000000000000..100%");

        assertThat(script.acceptLoss("accept", ranges).getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);

        script.cluster.getNetwork().removeFilter(dropReports);
        assertThat(script.acceptLoss("accept", ranges).getStatus()).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(script.countKeysNotFound()).isPositive();
    }

    @Test
    void acceptanceEndsAlthoughAnUnrelatedShardHasNeverReported() {
        loseMove();
        script.cluster.getNetwork().addFilter(this::passOtherReports);
        restartCoordinators();
        List<FakeDisk> oldDisks = script.copyServerDisks();
        assertThat(script.acceptLoss("accept", List.of("8000000000000000..100%"))
                        .getStatus())
                .isEqualTo(OUTCOME_STATUS_OK);
        script.simulation.getScheduler().runFor(3_000);

        script.startServersOnDisks(oldDisks);
        restartCoordinators();

        assertThat(script.countKeysNotFound()).isZero();
    }

    private void loseMove() {
        script.simulation.getScheduler().runFor(3_000);
        List<FakeDisk> oldDisks = script.copyServerDisks();
        script.simulation.requireOutcome(Commands.createReshard("lower", "0%..50%", 0), OUTCOME_STATUS_OK);
        script.simulation.requireOutcome(Commands.createReshard("upper", "50%..100%", 1), OUTCOME_STATUS_OK);
        script.simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        script.simulation.getScheduler().runFor(10_000);
        script.simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        script.startServersOnDisks(oldDisks);
    }

    private void restartCoordinators() {
        script.restartNodes(script.cluster.getMembers().stream()
                .filter(SimulatedNode::isCoordinator)
                .toList());
        script.simulation.getScheduler().runFor(10_000);
    }

    private boolean passOtherReports(int sender, int receiver, Lane lane, Envelope message) {
        List<ShardReport> batch = message.getShardReportBatch().getReportsList();
        List<ShardReport> others = batch.stream()
                .filter(report -> report.getShard() != silentShard)
                .toList();
        if (others.size() < batch.size()) {
            Envelope.Builder remainder = message.toBuilder()
                    .setShardReportBatch(ShardReportBatch.newBuilder().addAllReports(others));
            script.cluster.getNetwork().injectMessage(sender, receiver, remainder.build(), 0);
            return false;
        }
        return message.getShardReport().getShard() != silentShard;
    }
}
