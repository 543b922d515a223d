package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.routing.QueryResult;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The estimate of DBSIZE after shards are added or retired. With few rows and shards it is exact. */
class RowCountEstimateTest {
    private static final int SHARD_COUNT = 2;
    private static final int ROW_COUNT = 101;
    private static final long TIMEOUT_MS = 10_000;

    private Simulation simulation;
    private SimulatedClient client;

    private void startCluster(int shardCount, int rowCount) {
        simulation = new Simulation(
                1, ClusterShape.createStopped(3, shardCount, 8 * shardCount, shardCount, 8), RuleSet.PRODUCTION, 8);
        client = simulation.getCluster().startClient();
        simulation.startCluster();
        // Every run begins at 08:00, so only jobs move chunks.
        simulation.requireOutcome(Commands.createScheduleUpdate("window", "20:00-20:01"), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        for (int index = 0; index < rowCount; index++) {
            ByteString key = ByteString.copyFromUtf8("row" + index);
            DataResult result = simulation.awaitResult(
                    callback -> client.client().execute(OPERATION_KIND_SET, key, key, TIMEOUT_MS, callback));
            assertThat(result.status()).isEqualTo(DataResult.Status.OK);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0%..50%", "0%..100%"})
    void clientWithAnOlderTopologyCountsTheRowsOfAnAddedShard(String range) {
        startCluster(SHARD_COUNT, ROW_COUNT);
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("add")
                        .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                        .build(),
                OUTCOME_STATUS_OK);
        runJob(Commands.createReshard("job", range, SHARD_COUNT));

        assertThat(estimateRowCount(client)).isEqualTo(ROW_COUNT);
        assertThat(estimateRowCount(simulation.getCluster().startClient())).isEqualTo(ROW_COUNT);
    }

    @Test
    void estimateNeedsNoRetiredShard() {
        startCluster(SHARD_COUNT, ROW_COUNT);
        runJob(Commands.createDrain("job", 0));
        client.client().setTopology(simulation.getCluster().getTopology());
        simulation
                .getCluster()
                .getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        !(message.hasShardQuery() && message.getShardQuery().getShard() == 0));

        assertThat(estimateRowCount(client)).isEqualTo(ROW_COUNT);
    }

    /** The 64 sampled shards hold 800 rows, with a standard deviation of 1.6%. */
    @Test
    void largeClusterIsExtrapolated() {
        startCluster(80, 1_000);

        assertThat(estimateRowCount(client)).isBetween(940L, 1_060L);
    }

    private void runJob(Command command) {
        simulation.requireOutcome(command, OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of(simulation.readJob(command.getId()))
                .filter(job -> job.getState() != JobState.JOB_STATE_COMMITTED)
                .map(String::valueOf));
        simulation.getScheduler().runFor(5_000);
    }

    private long estimateRowCount(SimulatedClient reader) {
        QueryResult result = simulation.awaitResult(callback -> reader.client().estimateRowCount(TIMEOUT_MS, callback));
        assertThat(result.isOk()).as(result.reason()).isTrue();
        return result.reply().getRowCount();
    }
}
