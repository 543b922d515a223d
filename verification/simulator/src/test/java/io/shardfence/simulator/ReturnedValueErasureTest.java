package io.shardfence.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.ClusterShape;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router has received the reply to a GETDEL, so it will not retry that write. */
class ReturnedValueErasureTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");
    private static final String VALUE = "value-to-erase";

    private final LostNodesScript script = new LostNodesScript(1, ClusterShape.createStopped(3, 1, 8, 1, 4));
    private final ClusterClient client = script.cluster.startClient().client();

    @BeforeEach
    void getAndDeleteRow() {
        execute(OperationKind.OPERATION_KIND_SET, ByteString.copyFromUtf8(VALUE));
        Transaction getAndDelete = Transaction.newBuilder()
                .addSteps(Steps.createStep(OperationKind.OPERATION_KIND_DELETE, KEY).toBuilder()
                        .setReturnsValue(true))
                .build();
        DataResult result = execute(OperationKind.OPERATION_KIND_TRANSACTION, getAndDelete.toByteString());
        assertThat(result.value().toStringUtf8()).contains(VALUE);
    }

    @Test
    void valueLeavesTheStoreWhileTheRouterIsIdle() {
        script.simulation.getScheduler().runFor(300_000);

        assertThat(listEntriesWithValue()).isEmpty();
    }

    @Test
    void valueStaysForRetriesUntilTheSecondExpiry() {
        script.simulation.getScheduler().runFor(180_000);

        assertThat(listEntriesWithValue()).hasSize(3);
    }

    @Test
    void valueLeavesTheStoreWithTheNextWriteOfTheRouter() {
        script.simulation.getScheduler().runFor(60_000);
        execute(OperationKind.OPERATION_KIND_SET, ByteString.copyFromUtf8("other"));
        script.simulation.getScheduler().runFor(60_000);

        assertThat(listEntriesWithValue()).isEmpty();
    }

    /** Returns the keys of the live entries, which no compaction removes. */
    private List<String> listEntriesWithValue() {
        KeyRange range = RaftHost.getGroupRange(0);
        List<String> keys = new ArrayList<>();
        script.listServers()
                .forEach(node -> node.getStateStore()
                        .scan(
                                range.start(),
                                range.end(),
                                (key, value) -> !new String(value, ISO_8859_1).contains(VALUE)
                                        || keys.add(new String(key, ISO_8859_1))));
        return keys;
    }

    private DataResult execute(OperationKind kind, ByteString value) {
        DataResult result =
                script.simulation.awaitResult(callback -> client.execute(kind, KEY, value, 30_000, callback));
        assertThat(result.status()).isEqualTo(DataResult.Status.OK);
        return result;
    }
}
