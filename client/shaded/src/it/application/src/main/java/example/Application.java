package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.lettuce.core.RedisClient;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.api.sync.RedisCommands;
import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.RangeQuery;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.Watch;
import io.shardfence.api.data.WriteBatch;
import io.shardfence.client.DataResult;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RowCursor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Uses every operation of the client beside Lettuce. Its arguments are a cluster file, a user, and a file with the password. */
public final class Application {
    private static final byte[] KEY = encode("{m17}:payment");
    private static final byte[] COUNTER = encode("{m17}:count");

    private Application() {}

    public static void main(String[] arguments) throws Exception {
        ClusterFile file = ClusterFile.load(Path.of(arguments[0]));
        String password = Files.readString(Path.of(arguments[2])).strip();
        NodeEntry server = file.getNodes(NodeEntry.Role.SERVER).get(0);
        RedisClient lettuce = RedisClient.create(RedisURI.Builder.redis(server.host(), server.respPort())
                .withSsl(true)
                .withAuthentication(arguments[1], password.toCharArray())
                .build());
        SslOptions tls = SslOptions.builder().trustManager(file.getCredentials().getFile("ca.crt").toFile()).build();
        lettuce.setOptions(ClientOptions.builder().sslOptions(tls).build());
        try (ShardfenceClient client = ShardfenceClient.connect(file, Duration.ofMinutes(1), password);
                AdminClient admin = AdminClient.connect(file.path())) {
            RedisCommands<String, String> commands = lettuce.connect().sync();
            commands.del("{m17}:payment", "{m17}:count");
            useOperationsOfRelease062(client);
            useNewOperations(client);
            check("Lettuce's GET", commands.get("{m17}:count"), "3");
            check("stop", admin.stop("stop-" + System.nanoTime()).getSafeToSnapshot(), true);
        } finally {
            lettuce.shutdown();
        }
        Class<?> epoll = Class.forName("io.shardfence.shaded.io.netty.channel.epoll.Epoll");
        check("the native transport's failure", String.valueOf(epoll.getMethod("unavailabilityCause").invoke(null)), "null");
    }

    private static void useOperationsOfRelease062(ShardfenceClient client) {
        check("setIfAbsent", client.setIfAbsent(KEY, encode("a")).join(), true);
        check("setIfPresent", client.setIfPresent(KEY, encode("b")).join(), true);
        client.set(KEY, encode("c")).join();
        check("get", decode(client.get(KEY).join()), "c");
        DataResult result = client.execute(OperationKind.OPERATION_KIND_GET, ByteString.copyFrom(KEY), ByteString.EMPTY).join();
        check("execute", result.value().toStringUtf8(), "c");
        int keyCount = 0;
        for (Optional<RowCursor> cursor = Optional.of(KeyPage.FIRST); cursor.isPresent(); ) {
            KeyPage page = client.scanKeys(cursor.get(), 1_000).join();
            keyCount += page.keys().size();
            cursor = page.next();
        }
        check("scanKeys", keyCount, 1);
        check("delete", client.delete(KEY).join(), true);
        check("exists", client.exists(KEY).join(), false);
    }

    private static void useNewOperations(ShardfenceClient client) {
        check("write", client.write(new WriteBatch().setIfAbsent(KEY, encode("a")).increment(COUNTER, 1)).join(), true);
        check("increment", client.increment(COUNTER, 2).join(), 3L);
        check("setIfEqual", client.setIfEqual(KEY, encode("a"), encode("b")).join(), true);
        check("getAndSet", decode(client.getAndSet(KEY, encode("c")).join()), "b");
        check("getAndSetIfAbsent", decode(client.getAndSetIfAbsent(KEY, encode("x")).join()), "c");
        check("getAndSetIfPresent", decode(client.getAndSetIfPresent(KEY, encode("d")).join()), "c");
        Watch watch = client.watch(KEY).join();
        check("setIfUnchanged", client.setIfUnchanged(watch, encode("e")).join(), true);
        check("deleteIfUnchanged", client.deleteIfUnchanged(watch).join(), false);
        check("getAll", client.getAll(List.of(COUNTER, KEY)).join().stream().map(Application::decode).toList(), List.of("3", "e"));
        check("readRange", client.readRange(RangeQuery.between(encode("{m17}:"), encode("{m17};"))).join().size(), 2);
        check("estimateRowCount", client.estimateRowCount().join(), 2L);
        check("deleteIfEqual", client.deleteIfEqual(KEY, encode("x")).join(), false);
        check("getAndDelete", decode(client.getAndDelete(KEY).join()), "e");
    }

    private static void check(String operation, Object actual, Object expected) {
        if (!expected.equals(actual)) {
            throw new AssertionError(operation + " gave " + actual + ", but " + expected + " was expected");
        }
    }

    private static byte[] encode(String text) {
        return text.getBytes(UTF_8);
    }

    private static String decode(Optional<byte[]> value) {
        return new String(value.orElseThrow(), UTF_8);
    }
}
