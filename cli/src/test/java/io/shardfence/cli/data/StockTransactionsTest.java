package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.Watch;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import io.shardfence.protocol.Limits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.params.SetParams;

@Timeout(300)
class StockTransactionsTest {
    private static final String HOST = "127.0.0.1";
    private static final String KEY = "counter";
    private static final int INCREMENT_COUNT = 150;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(4).setChunkCount(64)));

    @TempDir
    Path directory;

    /** An increment that is lost, or that ran although its reply was null, changes the sum. */
    @Test
    void everyClientIncrementsOneCounterWhileItsChunkMoves() throws Exception {
        NodePackages.installInto(directory);
        String port = "" + getRespPort();
        String count = "" + INCREMENT_COUNT;
        String nodeScript = directory.resolve("stock-counter.js").toString();
        List<Callable<Object>> writers = List.of(
                () -> Tools.runProgram("node", List.of(nodeScript, "ioredis", port, count), ""),
                () -> Tools.runProgram("node", List.of(nodeScript, "redis", port, count), ""),
                () -> Tools.runProgram("redis-py", List.of("src/test/python/stock_counter.py", port, count), ""),
                Executors.callable(StockTransactionsTest::incrementWithJedis),
                Executors.callable(StockTransactionsTest::incrementWithLettuce),
                Executors.callable(StockTransactionsTest::incrementWithJavaClient));
        ExecutorService threads = Executors.newCachedThreadPool();
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            client.set(encodeText(KEY), encodeText("0")).join();

            List<Future<Object>> runs = new ArrayList<>();
            writers.forEach(writer -> runs.add(threads.submit(writer)));
            for (int shard = 0; !runs.stream().allMatch(Future::isDone); shard = (shard + 1) % 4) {
                CLUSTER.runJson(0, "reshard", "--range", "0%..100%", "--to", "" + shard, "--wait");
            }
            for (Future<Object> run : runs) {
                run.get();
            }

            assertThat(client.get(encodeText(KEY)).join()).contains(encodeText("" + writers.size() * INCREMENT_COUNT));
        } finally {
            threads.shutdownNow();
        }
    }

    @Test
    void setReturnsThePreviousValue() {
        byte[] key = encodeText("swapped");
        byte[] largest = new byte[Limits.MAX_VALUE_BYTES];
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER);
                Jedis jedis = new Jedis(HOST, getRespPort())) {
            assertThat(client.getAndSetIfPresent(key, key).join()).isEmpty();
            assertThat(client.getAndSetIfAbsent(key, key).join()).isEmpty();
            assertThat(client.getAndSet(key, largest).join()).contains(key);
            assertThat(jedis.setGet(key, key, SetParams.setParams().nx())).isEqualTo(largest);
            assertThat(jedis.setGet(key, key)).isEqualTo(largest);
            assertThat(client.getAndSetIfAbsent(key, largest).join()).contains(key);

            TestCluster.waitUntil(
                    "a delete whose watch no change of leader fails",
                    () -> client.deleteIfUnchanged(client.watch(key).join()).join());
            assertThat(client.exists(key).join()).isFalse();
        }
    }

    private static void incrementWithJedis() {
        try (Jedis jedis = new Jedis(HOST, getRespPort())) {
            repeatIncrement(() -> {
                jedis.watch(KEY);
                String next = incrementText(jedis.get(KEY));
                Transaction transaction = jedis.multi();
                transaction.set(KEY, next);
                return transaction.exec() != null;
            });
        }
    }

    private static void incrementWithLettuce() {
        try (var lettuce = io.lettuce.core.RedisClient.create("redis://" + HOST + ":" + getRespPort())) {
            var commands = lettuce.connect().sync();
            repeatIncrement(() -> {
                commands.watch(KEY);
                String next = incrementText(commands.get(KEY));
                commands.multi();
                commands.set(KEY, next);
                return !commands.exec().wasDiscarded();
            });
        }
    }

    private static void incrementWithJavaClient() {
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            repeatIncrement(() -> {
                Watch watch = client.watch(encodeText(KEY)).join();
                String value = new String(client.get(encodeText(KEY)).join().orElseThrow(), UTF_8);
                return client.setIfUnchanged(watch, encodeText(incrementText(value)))
                        .join();
            });
        }
    }

    private static void repeatIncrement(BooleanSupplier attempt) {
        for (int doneCount = 0; doneCount < INCREMENT_COUNT; ) {
            doneCount += attempt.getAsBoolean() ? 1 : 0;
        }
    }

    private static String incrementText(String number) {
        return Integer.toString(Integer.parseInt(number) + 1);
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(UTF_8);
    }

    private static int getRespPort() {
        return CLUSTER.getFirstServer().respPort();
    }
}
