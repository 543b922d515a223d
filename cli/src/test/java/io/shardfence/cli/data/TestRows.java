package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.httpapi.Json;
import io.shardfence.protocol.wire.RowCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Writes and reads a whole cluster through the Java client. */
final class TestRows {
    private TestRows() {}

    static ShardfenceClient connectClient(TestCluster cluster) {
        return ShardfenceClient.connect(cluster.getLocalCluster().getClusterFile(), Duration.ofMinutes(1));
    }

    static Map<String, String> createRows(int rowCount) {
        Map<String, String> rows = new TreeMap<>();
        for (int index = 0; index < rowCount; index++) {
            rows.put((index % 10 == 0 ? "{tag}" : "key") + index, "value".repeat(index % 100));
        }
        return rows;
    }

    static void writeRows(TestCluster cluster, Map<String, String> rows) {
        try (ShardfenceClient client = connectClient(cluster)) {
            List<CompletableFuture<Void>> writes = rows.entrySet().stream()
                    .map(row -> client.set(
                            row.getKey().getBytes(UTF_8), row.getValue().getBytes(UTF_8)))
                    .toList();
            writes.forEach(CompletableFuture::join);
        }
    }

    static Map<String, String> readRows(TestCluster cluster) {
        Map<String, String> rows = new TreeMap<>();
        try (ShardfenceClient client = connectClient(cluster)) {
            Optional<RowCursor> cursor = Optional.of(KeyPage.FIRST);
            while (cursor.isPresent()) {
                KeyPage page = client.scanKeys(cursor.get(), 500).join();
                var reads = page.keys().stream()
                        .map(ByteString::toByteArray)
                        .map(client::get)
                        .toList();
                for (int index = 0; index < reads.size(); index++) {
                    rows.put(
                            page.keys().get(index).toStringUtf8(),
                            new String(reads.get(index).join().orElseThrow(), UTF_8));
                }
                cursor = page.next();
            }
        }
        return rows;
    }

    /** Returns {@code path}. The rows must need no escapes. */
    static String writeRowFile(Path path, Map<String, String> rows) throws IOException {
        return Files.write(
                        path,
                        rows.entrySet().stream()
                                .map(row -> "{\"key\":\"" + row.getKey() + "\",\"value\":\"" + row.getValue() + "\"}")
                                .toList())
                .toString();
    }

    static Map<String, String> readRowFile(Path path) throws IOException {
        return Files.readAllLines(path).stream()
                .map(line -> Json.parseObject(line.getBytes(UTF_8)))
                .collect(Collectors.toMap(
                        row -> String.valueOf(row.get("key")), row -> String.valueOf(row.get("value"))));
    }

    static Map<String, String> createIncompressibleRows(int rowCount) {
        Random random = new Random(1);
        Map<String, String> rows = new TreeMap<>();
        byte[] bytes = new byte[3_000];
        for (int index = 0; index < rowCount; index++) {
            random.nextBytes(bytes);
            rows.put("key" + index, Base64.getEncoder().encodeToString(bytes));
        }
        return rows;
    }
}
