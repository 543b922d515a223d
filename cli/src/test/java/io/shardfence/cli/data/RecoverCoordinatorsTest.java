package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.cli.fixture.HttpResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Three coordinators lose their disks, or get older ones, beside three servers that keep running. */
@Timeout(600)
class RecoverCoordinatorsTest {
    private static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2", "coordinator-3");
    private static final Map<String, String> ROWS = TestRows.createRows(200);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(2).setChunkCount(16));

    @TempDir
    Path directory;

    @Test
    void emptyCoordinatorsAreRebuiltBesideADeadServerAndBackUpAnAddedShard() throws IOException {
        TestRows.writeRows(cluster, ROWS);
        cluster.runJson(3, "recover", "--coordinators");
        cluster.runJson(0, "shard", "add");
        cluster.runJson(0, "reshard", "--range", "0%..100%", "--to", "2", "--wait");
        cluster.killNode("server-3");
        COORDINATORS.forEach(cluster::killNode);
        for (String node : COORDINATORS) {
            PathUtils.deleteDirectory(cluster.getDataDirectory(node));
        }
        COORDINATORS.forEach(cluster.getLocalCluster()::startNode);
        waitForAdvice();
        TestCluster.waitUntil("the node's own advice names the command", () -> {
            String node = cluster.sendGet("coordinator-1", "/v1/node").body();
            return node.contains("recover --coordinators") && !node.contains("--bootstrap");
        });

        NodeEntry server = cluster.getFirstServer();
        try (Socket socket = new Socket(server.host(), server.respPort())) {
            JsonNode recovery = requireRecovery();
            assertThat(recovery.get("held").asBoolean()).isTrue();
            BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
            TestCluster.waitUntil("the earlier Redis connection is served", () -> {
                socket.getOutputStream().write("EXISTS key1\r\n".getBytes(US_ASCII));
                return replies.readLine().equals(":1");
            });
            assertThat(cluster.runCli("recover", "--coordinators")
                            .expectExitCode(0)
                            .out())
                    .contains("start --stop-id " + recovery.get("stop_id").asText());
            cluster.runJson(0, "start", "--stop-id", recovery.get("stop_id").asText());
        }

        assertThat(cluster.runJson(
                                0,
                                "backup",
                                "--output",
                                directory.resolve("backup").toString())
                        .toString())
                .contains("\"row_count\":" + ROWS.size());
        cluster.getLocalCluster().startNode("server-3");
        checkMovesAndHealth();
    }

    @Test
    void coordinatorsThatLostAStopAreRecoveredInPlace() throws IOException {
        TestRows.writeRows(cluster, ROWS);
        COORDINATORS.forEach(cluster::killNode);
        for (String node : COORDINATORS) {
            PathUtils.copyDirectory(cluster.getDataDirectory(node), directory.resolve(node));
        }
        COORDINATORS.forEach(cluster.getLocalCluster()::startNode);
        cluster.runJson(0, "stop", "--id", "lost", "--timeout", "2m");
        COORDINATORS.forEach(cluster::killNode);
        for (String node : COORDINATORS) {
            PathUtils.deleteDirectory(cluster.getDataDirectory(node));
            PathUtils.copyDirectory(directory.resolve(node), cluster.getDataDirectory(node));
        }
        COORDINATORS.forEach(cluster.getLocalCluster()::startNode);
        waitForAdvice();
        assertThat(cluster.runJson(3, "stop").toString()).contains("recover --coordinators");

        String stopId = requireRecovery().get("stop_id").asText();

        HttpResult repetition = cluster.sendPost("coordinator-2", "/v1/recover/coordinators", "{}");
        assertThat(repetition.body()).contains(stopId);
        cluster.runJson(3, "start", "--stop-id", "lost");
        cluster.runJson(0, "start", "--stop-id", stopId);
        checkMovesAndHealth();
    }

    private void waitForAdvice() {
        TestCluster.waitUntil(
                "status names the command",
                () -> cluster.runCli("status", "--timeout", "2s", "--json")
                        .out()
                        .contains("recover --coordinators"));
        assertThat(cluster.runCli("status", "--timeout", "2s").out())
                .contains("recover --coordinators")
                .doesNotContain("--bootstrap", "--lost-nodes");
    }

    private JsonNode requireRecovery() {
        return cluster.runJson(0, "recover", "--coordinators", "--timeout", "2m");
    }

    private void checkMovesAndHealth() {
        cluster.runJson(0, "reshard", "--range", "0%..100%", "--to", "0", "--wait");
        assertThat(TestRows.readRows(cluster)).isEqualTo(ROWS);
        TestCluster.waitUntil(
                "the cluster is healthy", () -> cluster.getAdmin().checkHealth().getOk());
    }
}
