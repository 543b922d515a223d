package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.data.RangeQuery;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.ShardfenceException;
import io.shardfence.api.data.Watch;
import io.shardfence.api.data.WriteBatch;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.client.DataResult.Status;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.Jedis;

@Timeout(300)
class JavaTransactionsTest {
    private static final byte[] ONE = encodeText("1");
    private static final byte[] TWO = encodeText("2");

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(4).setChunkCount(64)));

    private final ShardfenceClient client = TestRows.connectClient(CLUSTER);

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void conditionalWritesCompareTheValue() {
        byte[] key = encodeText("conditional");

        assertThat(client.setIfEqual(key, new byte[0], ONE).join()).isFalse();
        assertThat(client.increment(key, 1).join()).isEqualTo(1);
        assertThat(client.deleteIfEqual(key, TWO).join()).isFalse();
        assertThat(client.setIfEqual(key, ONE, TWO).join()).isTrue();
        assertThat(client.getAndDelete(key).join()).contains(TWO);
        assertThat(client.setIfAbsent(key, key).join()).isTrue();
        assertInvalid(client.increment(key, 1), "not an integer");
        assertThat(client.deleteIfEqual(key, key).join()).isTrue();
    }

    @Test
    void batchAppliesWhollyOrNotAtAll() {
        byte[] first = encodeText("{batch}a");
        byte[] second = encodeText("{batch}b");
        byte[] absent = encodeText("{batch}c");

        assertThat(client.write(new WriteBatch()
                                .delete(absent)
                                .setIfAbsent(first, ONE)
                                .increment(second, 1)
                                .increment(second, 1))
                        .join())
                .isTrue();
        assertThat(client.write(new WriteBatch().set(absent, ONE).setIfEqual(second, ONE, ONE))
                        .join())
                .isFalse();
        assertInvalid(client.write(new WriteBatch().delete(first).increment(second, Long.MAX_VALUE)), "overflow");
        assertInvalid(client.write(new WriteBatch().delete(first).set(ONE, ONE)), "{tag}");
        Watch watch = client.watch(absent, first).join();
        client.set(first, ONE).join();
        assertThat(client.writeIfUnchanged(watch, new WriteBatch().delete(second))
                        .join())
                .isFalse();

        assertThat(client.getAll(List.of(first, second, absent)).join())
                .map(value -> value.map(bytes -> new String(bytes, UTF_8)).orElse("absent"))
                .containsExactly("1", "2", "absent");
    }

    @Test
    void pendingIncrementsApplyOnceAndInOrderWhileTheirChunkMoves() {
        byte[] counter = encodeText("{moving}counter");
        byte[] mirror = encodeText("{moving}mirror");
        CompletableFuture<Void> reshards = CompletableFuture.runAsync(() -> List.of("0", "1", "2", "3")
                .forEach(shard -> CLUSTER.runJson(0, "reshard", "--range", "0%..100%", "--to", shard, "--wait")));
        for (long count = 0; !reshards.isDone(); count += 2) {
            CompletableFuture<Boolean> batch =
                    client.write(new WriteBatch().increment(mirror, 2).increment(counter, 1));
            CompletableFuture<Long> sum = client.increment(counter, 1);

            assertThat(batch.join()).isTrue();
            assertThat(sum.join()).isEqualTo(count + 2);
            assertThat(client.get(mirror).join()).contains(encodeText("" + sum.join()));
        }
        reshards.join();
    }

    @Test
    void concurrentIncrementsLieBetweenTheWritesAroundThem() {
        byte[] key = encodeText("burst");
        CompletableFuture<Void> reset = client.set(key, ONE);
        List<CompletableFuture<Integer>> sums = IntStream.range(0, 500)
                .mapToObj(index -> client.increment(key, 1).thenApply(Long::intValue))
                .toList();

        assertThat(client.getAndDelete(key).join()).contains(encodeText("501"));
        assertThat(sums)
                .map(CompletableFuture::join)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(2, 501).boxed().toList());
        reset.join();
    }

    @Test
    void readsOfATagSpanManyPages() {
        List<byte[]> keys = IntStream.range(100, 200)
                .mapToObj(index -> encodeText("{range}" + index))
                .toList();
        keys.stream()
                .map(key -> client.set(key, Arrays.copyOf(key, 100_000)))
                .toList()
                .forEach(CompletableFuture::join);
        RangeQuery query = RangeQuery.between(keys.get(10), keys.get(90));

        assertThat(client.readRange(query).join())
                .map(row -> row.getKey().toByteArray())
                .containsExactlyElementsOf(keys.subList(10, 90));
        assertThat(client.readRange(
                                query.reversed().after(keys.get(50)).limit(30).withValues())
                        .join())
                .map(row -> row.getValue().toStringUtf8().trim())
                .isEqualTo(IntStream.range(0, 30)
                        .mapToObj(index -> "{range}" + (149 - index))
                        .toList());
        assertInvalid(client.getAll(keys), "4 MiB");
        try (Jedis jedis =
                new Jedis(Ports.LOOPBACK_HOST, CLUSTER.getFirstServer().respPort())) {
            assertThat(jedis.mget(keys.toArray(byte[][]::new)))
                    .containsExactlyElementsOf(keys.stream()
                            .map(key -> Arrays.copyOf(key, 100_000))
                            .toList());
        }
    }

    private static void assertInvalid(CompletableFuture<?> result, String reason) {
        assertThatThrownBy(result::join)
                .cause()
                .hasMessageContaining(reason)
                .isInstanceOfSatisfying(
                        ShardfenceException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(Status.INVALID));
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(UTF_8);
    }
}
