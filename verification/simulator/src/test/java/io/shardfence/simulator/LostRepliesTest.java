package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.QueryResult;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that gets no reply learns no logical time, so all of its writes wait for their confirmation. */
class LostRepliesTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("row");
    private static final ByteString VALUE = ByteString.copyFrom(new byte[64 << 10]);
    private static final long TIMEOUT_MS = 10_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 16, 1, 8), RuleSet.PRODUCTION, 8);

    /** The first row reaches the server's limit on bytes, and the second its limit on operations. */
    @ParameterizedTest
    @CsvSource({"2, 1000, 65536", "20, 2000, 1"})
    void clientsWhoseRepliesAreLostKeepOutNoOtherClient(int clientCount, int writeCount, int valueBytes) {
        SimulatedClient healthy = simulation.getCluster().startClient();
        simulation.startCluster();
        assertThat(runOperation(healthy, OPERATION_KIND_SET).isFailure()).isFalse();
        for (int clientIndex = 0; clientIndex < clientCount; clientIndex++) {
            SimulatedClient faulty = simulation.getCluster().startClient();
            // The reply names the leader, but has no logical time.
            simulation.<QueryResult>awaitResult(callback -> faulty.client().listChunks(0, TIMEOUT_MS, callback));
            simulation
                    .getCluster()
                    .getNetwork()
                    .addFilter((sender, receiver, lane, message) ->
                            receiver != faulty.address() || !message.hasDataReply());
            for (int index = 0; index < writeCount; index++) {
                ByteString key = ByteString.copyFromUtf8(clientIndex + ":" + index);
                faulty.client()
                        .execute(OPERATION_KIND_SET, key, VALUE.substring(0, valueBytes), TIMEOUT_MS, result -> {});
            }
        }

        for (int round = 0; round < 10; round++) {
            simulation.getScheduler().runFor(300);
            for (OperationKind kind : List.of(OPERATION_KIND_GET, OPERATION_KIND_SET)) {
                assertThat(runOperation(healthy, kind).status()).isEqualTo(DataResult.Status.OK);
            }
        }
    }

    private DataResult runOperation(SimulatedClient client, OperationKind kind) {
        ByteString value = kind == OPERATION_KIND_SET ? VALUE : ByteString.EMPTY;
        return simulation.awaitResult(callback -> client.client().execute(kind, KEY, value, TIMEOUT_MS, callback));
    }
}
