package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A drain beside inserts into all of its chunks, at twice the server rate. See journal/bugs/window-1.md. */
class HotChunksDrainTest {
    private static final int CHUNK_COUNT = 8;
    private static final int SERVER_BYTES_PER_SECOND = 2_000_000;
    private static final ByteString VALUE = ByteString.copyFrom(new byte[50_000]);
    private static final long INSERT_INTERVAL_MS = 1_000L * CHUNK_COUNT * VALUE.size() / (2 * SERVER_BYTES_PER_SECOND);
    private static final long ROUTER_TIMEOUT_MS = 1_800;
    private static final int DURATION_SECONDS = 10;
    /** A scan slows no write until its chunk has grown by 1 MiB. */
    private static final long FREE_GROWTH_BYTES = (long) CHUNK_COUNT << 20;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(6, 5, CHUNK_COUNT, 1, CHUNK_COUNT), RuleSet.PRODUCTION, 1);
    private int keyCount;
    private long insertedByteCount;

    @Test
    void scansThatWaitForOthersSlowTheirWriters() {
        simulation.startCluster();
        for (int index = 0; index < 20 * CHUNK_COUNT; index++) {
            simulation.<DataResult>awaitResult(callback -> insertRow("", callback));
        }
        Settings.Builder settings = Settings.newBuilder().setServerBytesPerSecond(SERVER_BYTES_PER_SECOND);
        simulation.requireOutcome(Commands.createSettingsUpdate("rate", settings), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(1_000);
        simulation.requireOutcome(Commands.createDrain("job", 0), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        for (int writer = 0; writer < CHUNK_COUNT; writer++) {
            runWriter("{tag" + writer + "}");
        }

        simulation.getScheduler().runFor(1_000L * DURATION_SECONDS);

        // Otherwise the rows that remain to be copied grow, and each further chunk multiplies the drain's duration.
        assertThat(insertedByteCount)
                .isBetween(FREE_GROWTH_BYTES, FREE_GROWTH_BYTES + (long) SERVER_BYTES_PER_SECOND * DURATION_SECONDS);
    }

    private void runWriter(String keyPrefix) {
        insertRow(keyPrefix, result -> {
            insertedByteCount += result.isFailure() ? 0 : VALUE.size();
            simulation.getScheduler().schedule(INSERT_INTERVAL_MS, () -> runWriter(keyPrefix));
        });
    }

    private void insertRow(String keyPrefix, Consumer<DataResult> callback) {
        ByteString key = ByteString.copyFromUtf8(keyPrefix + keyCount++);
        simulation
                .getOperator()
                .getClient()
                .client()
                .execute(OPERATION_KIND_SET, key, VALUE, ROUTER_TIMEOUT_MS, callback);
    }
}
