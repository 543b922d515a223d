package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.ShardfenceException;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.wire.OperationKind;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster of one coordinator and two single replicas is bootstrapped again. */
@Timeout(600)
class SecondBootstrapTest {
    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(
            1, 2, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(4));

    @RegisterExtension
    final TestCluster cluster = new TestCluster(OPTIONS);

    @Test
    void noEmptyShardHidesTheRowsOfAServerThatStartsLate() throws IOException {
        Map<String, String> rows = TestRows.createRows(50);
        TestRows.writeRows(cluster, rows);
        cluster.runJson(0, "reshard", "--range", "0%..100%", "--to", "1", "--wait");
        cluster.runJson(0, "stop", "--wait-cleanup");
        cluster.getLocalCluster().killNodes();
        Files.createFile(cluster.getDirectory().resolve("bootstrap-pending"));
        for (String node : List.of("coordinator-1", "server-1")) {
            PathUtils.deleteDirectory(cluster.getDataDirectory(node));
            cluster.getLocalCluster().startNode(node);
        }
        assertThat(cluster.runJson(75, "status", "--timeout=3s").toString()).contains("start server-2");
        assertThat(cluster.runCli("status", "--timeout=3s").expectExitCode(75).out())
                .contains("start server-2")
                .doesNotContain("--lost-nodes");
        cluster.getLocalCluster().startNode("server-2");

        TestCluster.waitUntil(
                "status names the remedy",
                () -> cluster.runJson(75, "status", "--timeout=3s").toString().contains("recover --coordinators"));
        try (ShardfenceClient client = ShardfenceClient.connect(
                ClusterFile.load(cluster.getLocalCluster().getClusterFilePath()), Duration.ofSeconds(2))) {
            for (CompletableFuture<DataResult> result : rows.keySet().stream()
                    .map(key -> client.execute(
                            OperationKind.OPERATION_KIND_GET, ByteString.copyFromUtf8(key), ByteString.EMPTY))
                    .toList()) {
                assertThat(result.join().status()).isEqualTo(Status.UNAVAILABLE);
            }
        }
    }

    @Test
    void clientFailsOnceTheClusterIsCreatedAgain() throws IOException {
        byte[] key = "key".getBytes(UTF_8);
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            client.set(key, key).join();
            assertThat(cluster.runJson(0, "status").get("history_id").asText())
                    .isEqualTo(Histories.formatId(client.getHistoryId()));

            cluster.getLocalCluster().killNodes();
            PathUtils.deleteDirectory(cluster.getDirectory().resolve("data"));
            Files.createFile(cluster.getDirectory().resolve("bootstrap-pending"));
            LocalCluster.startCluster(cluster.getDirectory(), OPTIONS);

            assertHistoryChanged(client.get(key));
            assertHistoryChanged(client.set(key, key));
            assertHistoryChanged(client.listChunks(0));
        }
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            assertThat(client.get(key).join()).isEmpty();
        }
    }

    private static void assertHistoryChanged(CompletableFuture<?> result) {
        assertThatThrownBy(result::join)
                .cause()
                .isInstanceOfSatisfying(
                        ShardfenceException.class,
                        e -> assertThat(e.getStatus()).isEqualTo(Status.HISTORY_CHANGED));
    }
}
