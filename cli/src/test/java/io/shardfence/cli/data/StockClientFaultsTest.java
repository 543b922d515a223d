package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.api.sync.RedisCommands;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.RedisClient;

/**
 * Writers of six libraries, with their default timeouts and retries, each send DEL and then SET of a new key, and repeat
 * a command until it succeeds. An abandoned DEL that landed late would remove an acknowledged row.
 */
@Timeout(300)
class StockClientFaultsTest {
    private static final String HOST = "127.0.0.1";
    private static final int LIBRARY_COUNT = 6;
    private static final int WRITER_COUNT = 8;
    private static final long COMMAND_INTERVAL_MS = 20;
    /** Above the default timeouts of Jedis, go-redis, redis-py and node-redis. */
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(6);

    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(1, 3, null, layout -> {});

    @RegisterExtension
    final TestCluster cluster = new TestCluster(OPTIONS);

    @TempDir
    Path directory;

    private final Queue<String> acknowledgedKeys = new ConcurrentLinkedQueue<>();
    /** By library and writer. */
    private final Map<String, Integer> roundCounts = new ConcurrentHashMap<>();

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<AutoCloseable> resources = new ArrayList<>();

    @AfterEach
    void stopWriters() throws Exception {
        threads.shutdownNow();
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void noAcknowledgedWriteIsUndone() throws Exception {
        startWriters("" + cluster.getFirstServer().respPort());
        waitForProgress();

        pauseNodes("server-2", "server-3");
        pauseNodes("server-1");
        restartNodes(OUTAGE_DURATION, "server-2", "server-3");
        restartNodes(Duration.ZERO, "server-1");

        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            assertThat(List.copyOf(acknowledgedKeys).parallelStream()
                            .filter(key -> !client.exists(key.getBytes(UTF_8)).join()))
                    .isEmpty();
        }
    }

    private void pauseNodes(String... names) throws Exception {
        for (String name : names) {
            cluster.signalNode(name, "STOP");
        }
        TimeUnit.MILLISECONDS.sleep(OUTAGE_DURATION.toMillis());
        for (String name : names) {
            cluster.signalNode(name, "CONT");
        }
        waitForProgress();
    }

    private void restartNodes(Duration downtime, String... names) throws InterruptedException {
        List.of(names).forEach(cluster::killNode);
        TimeUnit.MILLISECONDS.sleep(downtime.toMillis());
        LocalCluster.startCluster(cluster.getDirectory(), OPTIONS);
        waitForProgress();
    }

    private void waitForProgress() {
        Map<String, Integer> startCounts = Map.copyOf(roundCounts);
        TestCluster.waitUntil(
                "every writer has finished ten more rounds",
                () -> roundCounts.size() == LIBRARY_COUNT * WRITER_COUNT
                        && roundCounts.entrySet().stream()
                                .allMatch(
                                        entry -> entry.getValue() >= startCounts.getOrDefault(entry.getKey(), 0) + 10));
    }

    private void startWriters(String port) throws Exception {
        NodePackages.installInto(directory);
        String goProgram = directory.resolve("stock_writers").toString();
        Tools.runProgram("go-redis", List.of("build", "-o", goProgram, "src/test/go/stock_writers.go"), "");
        String nodeScript = directory.resolve("stock-writers.js").toString();
        String count = "" + WRITER_COUNT;
        startProcess(goProgram, port, count);
        startProcess(Tools.findProgram("redis-py"), "src/test/python/stock_writers.py", port, count);
        startProcess("node", nodeScript, "redis", port, count);
        startProcess("node", nodeScript, "ioredis", port, count);

        RedisClient jedis = RedisClient.create(HOST, Integer.parseInt(port));
        resources.add(jedis);
        var lettuce = io.lettuce.core.RedisClient.create("redis://" + HOST + ":" + port);
        resources.add(lettuce);
        for (int index = 0; index < WRITER_COUNT; index++) {
            RedisCommands<String, String> commands = lettuce.connect().sync();
            startThread("jedis:" + index, jedis::del, key -> jedis.set(key, key));
            startThread("lettuce:" + index, commands::del, key -> commands.set(key, key));
        }
    }

    /** The process prints each key whose SET was acknowledged. */
    private void startProcess(String... command) throws IOException {
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        resources.add(process::destroyForcibly);
        threads.execute(() -> process.inputReader().lines().forEach(this::recordKey));
    }

    private void startThread(String writer, Consumer<String> deleteKey, Consumer<String> setKey) {
        var unused = threads.submit(() -> {
            for (int round = 0; ; round++) {
                String key = writer + ":" + round;
                runUntilOk(deleteKey, key);
                runUntilOk(setKey, key);
                recordKey(key);
            }
        });
    }

    private static void runUntilOk(Consumer<String> command, String key) throws InterruptedException {
        while (true) {
            TimeUnit.MILLISECONDS.sleep(COMMAND_INTERVAL_MS);
            try {
                command.accept(key);
                return;
            } catch (redis.clients.jedis.exceptions.JedisException | io.lettuce.core.RedisException e) {
                // An application repeats the command.
            }
        }
    }

    private void recordKey(String key) {
        acknowledgedKeys.add(key);
        roundCounts.merge(key.substring(0, key.lastIndexOf(':')), 1, Integer::sum);
    }
}
