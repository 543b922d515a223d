package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Inserts beside a drain whose scans compete for one server rate, without a fault. */
class QueuedScanTest {
    private static final int CHUNK_COUNT = 8;
    private static final int SERVER_BYTES_PER_SECOND = 64 << 10;
    private static final int LARGE_VALUE_BYTES = 10_000;
    private static final long ROUTER_TIMEOUT_MS = 1_800;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(6, 2, CHUNK_COUNT, 1, CHUNK_COUNT), RuleSet.PRODUCTION, 1);
    private int keyCount;

    @Test
    void insertsFarBelowTheServerRateSucceed() {
        simulation.startCluster();
        insertRows(20 * CHUNK_COUNT, LARGE_VALUE_BYTES, 1);
        Settings.Builder settings = Settings.newBuilder().setServerBytesPerSecond(SERVER_BYTES_PER_SECOND);
        simulation.requireOutcome(Commands.createSettingsUpdate("rate", settings), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(1_000);
        simulation.requireOutcome(Commands.createDrain("job", 0), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(1_000);
        // Each chunk grows by over 1 MiB, so its scan begins to slow writes. Some of these inserts may fail.
        insertRows(130 * CHUNK_COUNT, LARGE_VALUE_BYTES, 1);

        // 10 kB/s, a sixth of the server rate.
        List<DataResult> results = insertRows(600, 1_000, 100);

        List<DataResult> failures =
                results.stream().filter(DataResult::isFailure).toList();
        assertThat(failures)
                .allMatch(result ->
                        result.status() == Status.UNAVAILABLE && result.reason().contains("--server-rate"));
        KnownBugs.expectFailure("credit-1", () -> assertThat(failures).isEmpty());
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
