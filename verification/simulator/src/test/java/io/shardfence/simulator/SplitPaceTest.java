package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Each of three servers has a replica of all 30 shards, which have 2,000 chunks each after the split. */
class SplitPaceTest {
    private static final int SHARD_COUNT = 30;
    private static final int CHUNK_COUNT = 1_000 * SHARD_COUNT;

    private final SplittingRules rules = new SplittingRules();
    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, SHARD_COUNT, CHUNK_COUNT, SHARD_COUNT, 8), rules, 600);
    private final SimulatedCluster cluster = simulation.getCluster();

    SplitPaceTest() {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(3_000);
        rules.isDue = true;
        simulation.waitUntil(
                "the chunks have split", () -> cluster.getTopology().getChunkCount() > CHUNK_COUNT);
        rules.isDue = false;
    }

    @Test
    void replicasOfOneServerApplyASplitAFewAtATimeAndServeMeanwhile() {
        simulation.getScheduler().runFor(200);
        assertThat(countSplitShards()).isBetween(1L, 8L);
        assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);

        simulation.waitUntil("every shard has split", () -> countSplitShards() == SHARD_COUNT);

        simulation.runOperations(OperationType.GET, simulation.getAllKeys());
        simulation.checkHistory();
    }

    @Test
    void nextLeaderContinuesAtThatPace() {
        simulation.getOperator().requestStepDown(3_000);

        // The witness shards get a list from each leader at once.
        int witnessCount = simulation.readStatus().getWitnessShardsCount();
        simulation.getScheduler().runFor(200);
        assertThat(countSplitShards()).isLessThanOrEqualTo(witnessCount + 10);

        simulation.waitUntil("every shard has split", () -> countSplitShards() == SHARD_COUNT);
    }

    private long countSplitShards() {
        return cluster.getTopology().getShardsList().stream()
                .map(shard -> cluster.getNode(shard.getReplicas(0)).findShardState(shard.getId()))
                .filter(state -> state.getSpace().chunkCount() > CHUNK_COUNT)
                .count();
    }
}
