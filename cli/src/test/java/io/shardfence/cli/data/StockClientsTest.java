package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.ShardfenceException;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.params.SetParams;

/**
 * Each client, in its default configuration, writes and checks rows while every chunk changes its owner several times.
 * A conditional write that was applied twice would find its own row and report failure.
 */
@Timeout(300)
class StockClientsTest {
    private static final String HOST = "127.0.0.1";
    private static final int KEY_COUNT = 100;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(4).setChunkCount(64)));

    @TempDir
    static Path nodeDirectory;

    private interface Round {
        void run(List<String> keys, String pattern) throws Exception;
    }

    @BeforeAll
    static void installNodeClients() throws Exception {
        NodePackages.installInto(nodeDirectory);
    }

    @Test
    void javaClientWorksWhileChunksMove() throws Exception {
        ShardfenceClient client = TestRows.connectClient(CLUSTER);
        try (client) {
            runWhileChunksMove("java", (names, pattern) -> {
                List<byte[]> keys =
                        names.stream().map(name -> name.getBytes(UTF_8)).toList();
                assertThat(keys.stream()
                                .map(key -> client.setIfAbsent(key, key))
                                .toList())
                        .allMatch(CompletableFuture::join);
                assertThat(client.get(keys.get(0)).join()).contains(keys.get(0));
                assertThat(client.setIfPresent(keys.get(0), new byte[0]).join()).isTrue();
                assertThat(keys.stream().map(client::delete).toList()).allMatch(CompletableFuture::join);
                assertThat(client.exists(keys.get(0)).join()).isFalse();
            });
        }
        assertThatThrownBy(client.get(new byte[1])::join).hasCauseInstanceOf(ShardfenceException.class);
    }

    @Test
    void javaClientKeepsPendingWritesOfOneKeyInOrderWhileChunksMove() throws Exception {
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            runWhileChunksMove("order", (names, pattern) -> {
                List<CompletableFuture<Boolean>> matches = new ArrayList<>();
                for (int index = 0; index < 5 * KEY_COUNT; index++) {
                    byte[] key = names.get(index % KEY_COUNT).getBytes(UTF_8);
                    matches.add(client.setIfAbsent(key, key));
                    matches.add(client.set(key, key).thenApply(written -> true));
                    matches.add(client.delete(key));
                }
                assertThat(matches).allMatch(CompletableFuture::join);
            });
        }
    }

    @Test
    void jedisWorksWhileChunksMove() throws Exception {
        try (RedisClient jedis = RedisClient.create(HOST, getRespPort())) {
            runWhileChunksMove("jedis", (keys, pattern) -> {
                try (Pipeline pipeline = jedis.pipelined()) {
                    var replies = keys.stream()
                            .map(key ->
                                    pipeline.set(key, key, SetParams.setParams().nx()))
                            .toList();
                    pipeline.sync();
                    assertThat(replies).allMatch(reply -> "OK".equals(reply.get()));
                }
                assertThat(jedis.mget(keys.toArray(String[]::new))).isEqualTo(keys);
                List<String> scannedKeys = new ArrayList<>();
                String cursor = ScanParams.SCAN_POINTER_START;
                do {
                    var page =
                            jedis.scan(cursor, new ScanParams().match(pattern).count(10));
                    scannedKeys.addAll(page.getResult());
                    cursor = page.getCursor();
                } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
                assertThat(scannedKeys).containsExactlyInAnyOrderElementsOf(keys);
                assertThat(jedis.del(keys.toArray(String[]::new))).isEqualTo(KEY_COUNT);
            });
        }
    }

    @Test
    void redisCliWorksWhileChunksMove() throws Exception {
        String port = "" + getRespPort();
        runWhileChunksMove("cli", (keys, pattern) -> {
            String writes = String.join(
                    "", keys.stream().map(key -> "SET " + key + " value NX\n").toList());
            assertThat(runProcess(writes, "redis-cli", "-p", port)).isEqualTo("OK\n".repeat(KEY_COUNT));
            assertThat(runProcess("", "redis-cli", "-p", port, "--scan", "--pattern", pattern)
                            .lines())
                    .containsExactlyInAnyOrderElementsOf(keys);
            assertThat(runProcess("DEL " + String.join(" ", keys) + "\r\n", "redis-cli", "-p", port, "--pipe"))
                    .contains("errors: 0, replies: 1");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"redis", "ioredis"})
    void nodeClientWorksWhileChunksMove(String library) throws Exception {
        Process node = startProcess("node", "stock-clients.js", library, "" + getRespPort());
        try (BufferedReader output = node.inputReader()) {
            runWhileChunksMove(library, (keys, pattern) -> {
                String line = output.readLine();
                if (line == null || !line.startsWith("round")) {
                    throw new AssertionError(
                            line + "\n" + String.join("\n", output.lines().toList()));
                }
            });
            node.getOutputStream().close();
            List<String> lastLines = output.lines().toList();
            assertThat(node.waitFor()).as("%s", lastLines).isZero();
        } finally {
            node.destroyForcibly();
        }
    }

    private static void runWhileChunksMove(String name, Round round) throws Exception {
        runRound(name + ":first:", round);
        CompletableFuture<Void> reshards = CompletableFuture.runAsync(() -> {
            for (String shards : List.of("0-1", "2-3", "0,2", "1,3", "0-3")) {
                CLUSTER.runJson(0, "reshard", "--range", "0%..100%", "--to", shards, "--wait");
            }
        });
        for (int index = 0; !reshards.isDone(); index++) {
            runRound(name + ":" + index + ":", round);
        }
        reshards.join();
    }

    private static void runRound(String prefix, Round round) throws Exception {
        round.run(
                IntStream.range(0, KEY_COUNT).mapToObj(index -> prefix + index).toList(), prefix + "*");
    }

    private static int getRespPort() {
        return CLUSTER.getFirstServer().respPort();
    }

    private static Process startProcess(String... command) throws IOException {
        command[0] = Tools.findProgram(command[0]);
        return new ProcessBuilder(command)
                .directory(nodeDirectory.toFile())
                .redirectErrorStream(true)
                .start();
    }

    private static String runProcess(String input, String... command) throws IOException, InterruptedException {
        Process process = startProcess(command);
        try (var stream = process.getOutputStream()) {
            stream.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
