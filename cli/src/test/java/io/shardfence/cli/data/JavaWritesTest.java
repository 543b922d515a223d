package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.Watch;
import io.shardfence.api.data.WriteBatch;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Transaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class JavaWritesTest {
    private static final byte[] VALUE = encodeText("1");

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(1).setChunkCount(4)));

    private final ShardfenceClient client = TestRows.connectClient(CLUSTER);

    @AfterEach
    void closeClient() {
        client.close();
    }

    /** A change of leader fails a watch, so each test repeats until the first write has succeeded. */
    @Test
    void oneWatchAdmitsOneWriteOfOtherKeys() {
        byte[] total = encodeText("{once}total");
        WriteBatch increment = new WriteBatch().increment(total, 1);

        TestCluster.waitUntil("a write with a watch", () -> {
            Watch watch = client.watch(encodeText("{once}payment")).join();
            CompletableFuture<Boolean> first = client.writeIfUnchanged(watch, increment);
            assertThat(client.writeIfUnchanged(watch, increment).join()).isFalse();
            if (first.join()) {
                assertThat(client.writeIfUnchanged(watch, increment).join()).isFalse();
            }
            return first.join();
        });

        assertThat(client.get(total).join()).contains(VALUE);
    }

    @Test
    void batchWithoutAnEffectLeavesItsWatchUsable() {
        byte[] key = encodeText("{unused}key");

        TestCluster.waitUntil("a write with a watch", () -> {
            Watch watch = client.watch(encodeText("{unused}watched")).join();
            assertThat(client.writeIfUnchanged(watch, new WriteBatch().setIfPresent(key, VALUE))
                            .join())
                    .isFalse();
            return client.writeIfUnchanged(watch, new WriteBatch()).join()
                    && client.writeIfUnchanged(watch, new WriteBatch().set(key, VALUE))
                            .join();
        });

        assertThat(client.get(key).join()).contains(VALUE);
    }

    /** The first attempt allows only a small result. Its repeat must precede the next write of the key. */
    @Test
    void largeValueIsReturnedAfterSmallOnes() {
        byte[] key = encodeText("swapped");
        byte[] largest = new byte[Limits.MAX_VALUE_BYTES];

        var swaps = List.of(client.getAndSet(key, largest), client.getAndSet(key, VALUE), client.getAndDelete(key));

        assertThat(swaps.get(0).join()).isEmpty();
        assertThat(swaps.get(1).join()).contains(largest);
        assertThat(swaps.get(2).join()).contains(VALUE);
    }

    @Test
    void stepWithoutItsChecksumIsInvalid() {
        ByteString key = ByteString.copyFromUtf8("raw");
        Transaction transaction = Transaction.newBuilder()
                .addSteps(Steps.beginStep(OperationKind.OPERATION_KIND_SET, key, key))
                .build();

        DataResult result = client.execute(OperationKind.OPERATION_KIND_TRANSACTION, key, transaction.toByteString())
                .join();

        assertThat(result.status()).isEqualTo(DataResult.Status.INVALID);
        assertThat(result.reason()).contains("checksum of step 0");
        assertThat(client.get(key.toByteArray()).join()).isEmpty();
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(UTF_8);
    }
}
