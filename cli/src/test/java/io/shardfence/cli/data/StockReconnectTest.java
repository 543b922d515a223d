package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchRuntimeException;

import io.lettuce.core.ClientOptions;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;

/**
 * Each library attempts one watched write with the settings of the manual. A proxy cuts its connection at the second WATCH or at the
 * SET, and another client then writes the watched row. The proxy serves every later connection.
 */
@Timeout(300)
class StockReconnectTest {
    private static final String HOST = "127.0.0.1";
    private static final String KEY = "{tag}row";
    private static final String SECOND_KEY = "{tag}second";
    private static final String STALE_VALUE = "stale";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(1).setChunkCount(4)));

    @TempDir
    static Path directory;

    private final ShardfenceClient client = TestRows.connectClient(CLUSTER);
    private final ExecutorService threads = Executors.newCachedThreadPool();

    @BeforeAll
    static void installClients() throws Exception {
        NodePackages.installInto(directory);
        String goProgram = directory.resolve("stock_reconnect").toString();
        Tools.runProgram("go-redis", List.of("build", "-o", goProgram, "src/test/go/stock_reconnect.go"), "");
    }

    @AfterEach
    void closeClient() {
        client.close();
        threads.shutdownNow();
    }

    static Stream<Arguments> listCases() {
        return Stream.of("Jedis", "Lettuce", "ioredis", "redis", "redis-py", "go-redis")
                .flatMap(library -> Stream.of(Arguments.of(library, SECOND_KEY), Arguments.of(library, STALE_VALUE)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void interruptedTransactionDoesNotUndoALaterWrite(String library, String cutArgument) throws Exception {
        client.set(KEY.getBytes(UTF_8), "first".getBytes(UTF_8)).join();

        // On an overloaded machine an attempt can time out before it reaches the cut, so each has its own proxy.
        TestCluster.waitUntil("an attempt that was cut", () -> {
            AtomicBoolean isCut = new AtomicBoolean();
            try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
                var unused = threads.submit(() -> acceptConnections(proxy, cutArgument, isCut));
                attemptWrite(library, proxy.getLocalPort());
            }
            return isCut.get();
        });

        assertThat(client.get(KEY.getBytes(UTF_8)).join()).contains("later".getBytes(UTF_8));
    }

    private static void attemptWrite(String library, int port) throws Exception {
        switch (library) {
            case "Jedis" -> System.out.println(catchRuntimeException(() -> writeWithJedis(port)));
            case "Lettuce" -> System.out.println(catchRuntimeException(() -> writeWithLettuce(port)));
            case "redis-py" -> Tools.runProgram(library, List.of("src/test/python/stock_reconnect.py", "" + port), "");
            case "go-redis" ->
                Tools.runProgram(directory.resolve("stock_reconnect").toString(), List.of("" + port), "");
            default ->
                Tools.runProgram(
                        "node", List.of(directory.resolve("stock-reconnect.js").toString(), library, "" + port), "");
        }
    }

    private static void writeWithJedis(int port) {
        try (Jedis jedis = new Jedis(HOST, port)) {
            jedis.watch(KEY);
            jedis.get(KEY);
            jedis.watch(SECOND_KEY);
            Transaction transaction = jedis.multi();
            transaction.set(KEY, STALE_VALUE);
            transaction.exec();
        }
    }

    private static void writeWithLettuce(int port) {
        try (var lettuce = io.lettuce.core.RedisClient.create("redis://" + HOST + ":" + port)) {
            lettuce.setOptions(ClientOptions.builder().autoReconnect(false).build());
            var commands = lettuce.connect().sync();
            commands.watch(KEY);
            commands.get(KEY);
            commands.watch(SECOND_KEY);
            commands.multi();
            commands.set(KEY, STALE_VALUE);
            commands.exec();
        }
    }

    private Void acceptConnections(ServerSocket proxy, String cutArgument, AtomicBoolean isCut) throws IOException {
        while (true) {
            Socket accepted = proxy.accept();
            var unused = threads.submit(() -> relayRequests(accepted, cutArgument, isCut));
        }
    }

    private Void relayRequests(Socket accepted, String cutArgument, AtomicBoolean isCut) throws IOException {
        try (accepted;
                Socket router = new Socket(
                        InetAddress.getLoopbackAddress(),
                        CLUSTER.getFirstServer().respPort())) {
            var unused = threads.submit(() -> router.getInputStream().transferTo(accepted.getOutputStream()));
            StringBuilder received = new StringBuilder();
            byte[] buffer = new byte[4_096];
            for (int byteCount; (byteCount = accepted.getInputStream().read(buffer)) > 0; ) {
                received.append(new String(buffer, 0, byteCount, UTF_8));
                if (received.indexOf(cutArgument) >= 0 && !isCut.get()) {
                    client.set(KEY.getBytes(UTF_8), "later".getBytes(UTF_8)).join();
                    isCut.set(true);
                    break;
                }
                router.getOutputStream().write(buffer, 0, byteCount);
            }
        }
        return null;
    }
}
