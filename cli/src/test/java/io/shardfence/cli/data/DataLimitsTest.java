package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.ShardfenceException;
import io.shardfence.api.data.WriteBatch;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.client.DataResult.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client's documented limits, at their largest values and one above. {@code CommandLimitsTest} has those of RESP. */
@Timeout(300)
class DataLimitsTest {
    private static final int MIB = 1 << 20;
    private static final int KEY_BYTES = 8;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(1, 3, null, layout -> {}));

    private final ShardfenceClient client =
            ShardfenceClient.connect(CLUSTER.getLocalCluster().getClusterFile(), Duration.ofMinutes(2));

    @AfterEach
    void closeClient() {
        client.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 1_024})
    void batchHasFourMibOfKeysAndValues(int rowCount) {
        List<byte[]> keys = createKeys('a', rowCount);
        int valueBytes = 4 * MIB / rowCount - KEY_BYTES;
        // This write shares the frame of the batch if both leave in one turn.
        CompletableFuture<Void> earlierWrite = client.set("{a}other".getBytes(UTF_8), new byte[250_000]);

        assertThat(client.write(createSets(keys, valueBytes, 0)).join()).isTrue();
        assertInvalid(client.write(createSets(keys, valueBytes, 1)), "4194304");
        earlierWrite.join();
    }

    @Test
    void setIfEqualTakesTwoValuesOfTheLargestSize() {
        byte[] key = "large".getBytes(UTF_8);
        client.set(key, new byte[MIB]).join();

        assertThat(client.setIfEqual(key, new byte[MIB], new byte[MIB]).join()).isTrue();
        assertInvalid(client.setIfEqual(key, new byte[MIB], new byte[MIB + 1]), "1048576");
    }

    @Test
    void batchDeletes1024Keys() {
        List<byte[]> keys = createKeys('d', 1_024);
        client.write(createSets(keys.subList(0, 1_000), 1, 0)).join();
        WriteBatch batch = new WriteBatch();
        keys.forEach(batch::delete);

        assertThat(client.write(batch).join()).isTrue();
        assertThat(client.getAll(keys).join()).allMatch(value -> value.isEmpty());
        assertInvalid(client.write(batch.delete("{d}other".getBytes(UTF_8))), "1024");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 4_096})
    void getAllReturnsFourMibOfValues(int rowCount) {
        List<byte[]> keys = createKeys('g', rowCount + 1);
        int valueBytes = 4 * MIB / rowCount;
        int batchRowCount = rowCount / 4;
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (int index = 0; index < rowCount; index += batchRowCount) {
            writes.add(client.write(createSets(keys.subList(index, index + batchRowCount), valueBytes, 0)));
        }
        writes.add(client.set(keys.get(rowCount), new byte[1]));
        writes.forEach(CompletableFuture::join);

        assertThat(client.getAll(keys.subList(0, rowCount)).join())
                .hasSize(rowCount)
                .allMatch(value -> value.orElseThrow().length == valueBytes);
        assertInvalid(client.getAll(keys), "4 MiB");
    }

    private static List<byte[]> createKeys(char tag, int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> ("{" + tag + "}" + (10_000 + index)).getBytes(UTF_8))
                .toList();
    }

    /** The first value is longer by {@code extraBytes}. */
    private static WriteBatch createSets(List<byte[]> keys, int valueBytes, int extraBytes) {
        WriteBatch batch = new WriteBatch().set(keys.get(0), new byte[valueBytes + extraBytes]);
        keys.stream().skip(1).forEach(key -> batch.set(key, new byte[valueBytes]));
        return batch;
    }

    private static void assertInvalid(CompletableFuture<?> result, String reason) {
        assertThatThrownBy(result::join)
                .cause()
                .hasMessageContaining(reason)
                .isInstanceOfSatisfying(
                        ShardfenceException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(Status.INVALID));
    }
}
