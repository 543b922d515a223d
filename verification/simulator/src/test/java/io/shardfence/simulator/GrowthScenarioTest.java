package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import org.junit.jupiter.api.Test;

/** One server for each shard, at two sizes. Nothing may grow with the square of the node count. */
class GrowthScenarioTest {
    @Test
    void trafficForEachServerDoesNotGrowUpToAThousandServers() {
        Traffic small = measureTrafficPerServer(250);
        Traffic large = measureTrafficPerServer(1_000);

        assertThat(large.messageCount()).isLessThan(1.25 * small.messageCount());
        assertThat(large.byteCount()).isLessThan(1.25 * small.byteCount());
    }

    /** Counts all traffic during a start, some moves, a leader change and a stop. */
    private static Traffic measureTrafficPerServer(int shardCount) {
        Simulation simulation = new Simulation(
                1,
                ClusterShape.createStopped(
                        shardCount, shardCount, 4_500 * shardCount, shardCount / 4, shardCount * 5 / 8),
                RuleSet.PRODUCTION,
                1);
        simulation.startCluster();
        long[] totals = new long[2];
        simulation.getCluster().getNetwork().addFilter((sender, receiver, lane, message) -> {
            totals[0]++;
            totals[1] += message.getSerializedSize();
            return true;
        });
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        long term = simulation.readStatus().getTerm();
        simulation.getOperator().requestStepDown(3_000);
        simulation.waitUntil(
                "moves commit", () -> simulation.getCommittedState().getMapVersion() >= 10L * shardCount);
        simulation.requireOutcome(Commands.createStop("stop", "backup", true), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(2_000);
        assertThat(simulation.readStatus().getTerm()).isGreaterThan(term);
        return new Traffic((double) totals[0] / shardCount, (double) totals[1] / shardCount);
    }

    private record Traffic(double messageCount, double byteCount) {}
}
