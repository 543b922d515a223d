package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Inserts beside a job whose copies compete for one server rate, without a fault. */
class QueuedScanTest {
    private static final int CHUNK_COUNT = 8;
    private static final int LARGE_VALUE_BYTES = 10_000;
    private static final long ROUTER_TIMEOUT_MS = 1_800;
    private static final long COMMIT_TIMEOUT_MS = 300_000;

    private Simulation simulation;
    private int keyCount;

    @Test
    void insertsFarBelowTheServerRateSucceed() {
        beginJob(2, 64 << 10, Commands.createDrain("job", 0));
        // Each chunk grows by over 1 MiB, so its scan begins to slow writes. Some of these inserts may fail.
        insertRows(130 * CHUNK_COUNT, LARGE_VALUE_BYTES, 1);

        assertSlowInsertsSucceedUntil(2, 600);
    }

    @Test
    void insertsFarBelowTheServerRateSucceedWhileCopiesCatchUp() {
        beginJob(4, 512 << 10, Commands.createReshard("job", "0%..100%", List.of(1, 2, 3)));
        insertRows(100 * CHUNK_COUNT, LARGE_VALUE_BYTES, 1);
        simulation.waitWhile(() -> {
            simulation.getScheduler().runFor(500);
            return Optional.of("a copy is scanning")
                    .filter(unused -> simulation.readJob("job").getProgress().getChunksDone() < CHUNK_COUNT);
        });
        simulation.getScheduler().runFor(500);
        // These exhaust the credits of the copies that wait for the oldest to catch up.
        insertRows(30 * CHUNK_COUNT, LARGE_VALUE_BYTES, 1);

        assertSlowInsertsSucceedUntil(1, 1);
    }

    private void beginJob(int shardCount, int serverBytesPerSecond, Command job) {
        ClusterShape shape = ClusterShape.createStopped(3 * shardCount, shardCount, CHUNK_COUNT, 1, CHUNK_COUNT);
        simulation = new Simulation(1, shape, RuleSet.PRODUCTION, 1);
        simulation.startCluster();
        insertRows(20 * CHUNK_COUNT, LARGE_VALUE_BYTES, 1);
        Settings.Builder settings = Settings.newBuilder().setServerBytesPerSecond(serverBytesPerSecond);
        simulation.requireOutcome(Commands.createSettingsUpdate("rate", settings), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(1_000);
        simulation.requireOutcome(job, OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(1_000);
    }

    /** Inserts 10 kB/s until the map has {@code mapVersion} and at least {@code minRowCount} rows were sent. */
    private void assertSlowInsertsSucceedUntil(long mapVersion, int minRowCount) {
        long deadlineMs = simulation.getScheduler().getNowMs() + COMMIT_TIMEOUT_MS;
        List<DataResult> results = new ArrayList<>();
        while (simulation.getCommittedState().getMapVersion() < mapVersion || results.size() < minRowCount) {
            results.addAll(insertRows(100, 1_000, 100));
            assertThat(simulation.getScheduler().getNowMs()).isLessThan(deadlineMs);
        }
        List<DataResult> failures =
                results.stream().filter(DataResult::isFailure).toList();
        assertThat(failures).isEmpty();
    }

    private List<DataResult> insertRows(int rowCount, int valueBytes, long intervalMs) {
        ByteString value = ByteString.copyFrom(new byte[valueBytes]);
        List<DataResult> results = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            ByteString key = ByteString.copyFromUtf8("row" + keyCount++);
            simulation
                    .getOperator()
                    .getClient()
                    .client()
                    .execute(OPERATION_KIND_SET, key, value, ROUTER_TIMEOUT_MS, results::add);
            simulation.getScheduler().runFor(intervalMs);
        }
        simulation.waitUntil("the results of all inserts", () -> results.size() == rowCount);
        return results;
    }
}
