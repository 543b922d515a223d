package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Monitoring tools read a missing field as 0, so each must report the rows that were written. */
@Timeout(300)
class StockToolsTest {
    private static final int ROW_COUNT = 1_000;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setReplicaCount(1).setShardCount(4).setChunkCount(64)));

    @TempDir
    Path directory;

    @BeforeAll
    static void writeRows() {
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            IntStream.rangeClosed(1, ROW_COUNT)
                    .mapToObj(index -> client.set(("row" + index).getBytes(UTF_8), new byte[index]))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(client.estimateRowCount().join()).isEqualTo(ROW_COUNT);
        }
    }

    @Test
    void bigkeysFindsTheLargestRow() throws Exception {
        assertThat(Tools.runProgram("redis-cli", List.of("-p", getPort(), "--bigkeys"), ""))
                .contains("Sampled 1000 keys", "row1000", "has 1000 bytes");
    }

    @Test
    void statShowsRowsMemoryClientsAndRequests() throws Exception {
        Path output = directory.resolve("stat.txt");
        // Its output is buffered, so a short interval fills the buffer soon.
        Process process = startProcess(output, "redis-cli", "-p", getPort(), "--stat", "-i", "0.01");
        try {
            TestCluster.waitUntil(
                    "a line with the rows",
                    () -> Files.readString(output)
                            .lines()
                            .anyMatch(line -> line.matches(
                                    "1000 +[0-9.]+[MG] +[1-9] +0 +[1-9][0-9]* \\(\\+[1-9][0-9]*\\) +[1-9][0-9]* *")));
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void exporterPublishesTheRows() throws Exception {
        String address = Ports.LOOPBACK_HOST + ":" + Ports.findFreeRange(1);
        Process process = startProcess(
                directory.resolve("exporter.log"),
                "prometheus-redis-exporter",
                "-redis.addr=" + Ports.LOOPBACK_HOST + ":" + getPort(),
                "-web.listen-address=" + address);
        try {
            TestCluster.waitUntil(
                    "a scrape with the rows",
                    () -> scrapeMetrics(address).contains("redis_db_keys{db=\"db0\"} 1000\n"));

            assertThat(scrapeMetrics(address))
                    .contains("redis_up 1\n", "redis_exporter_last_scrape_error{err=\"\"} 0")
                    .containsPattern("redis_commands_processed_total [1-9]")
                    .containsPattern("redis_memory_used_bytes [1-9]");
        } finally {
            process.destroyForcibly();
        }
    }

    private static String scrapeMetrics(String address) throws InterruptedException {
        try {
            return HttpClient.newHttpClient()
                    .send(
                            HttpRequest.newBuilder(URI.create("http://" + address + "/metrics"))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body();
        } catch (IOException notListening) {
            return "";
        }
    }

    private static Process startProcess(Path output, String... command) throws IOException {
        command[0] = Tools.findProgram(command[0]);
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
    }

    private static String getPort() {
        return "" + CLUSTER.getFirstServer().respPort();
    }
}
