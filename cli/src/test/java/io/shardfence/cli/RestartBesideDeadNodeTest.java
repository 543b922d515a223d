package io.shardfence.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalNode;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(600)
class RestartBesideDeadNodeTest {
    private static final byte[] KEY = "key".getBytes(UTF_8);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(layout -> layout.setShardCount(1));

    @Test
    void survivorsOfADeadMachineRecoverFromACrash() {
        replaceValue(null, "first");
        waitUntilHealthy();
        cluster.killNode("coordinator-3");
        cluster.killNode("server-3");
        List<String> survivors = List.of("coordinator-1", "coordinator-2", "server-1", "server-2");
        for (String name : survivors) {
            Path logFile = cluster.getLocalCluster().getNode(name).logFile();
            TestCluster.waitUntil(
                    name + " has the proof", () -> Files.readString(logFile).contains("no longer needs node"));
        }
        replaceValue("first", "second");
        cluster.runJson(0, "stop");

        survivors.forEach(cluster::killNode);
        survivors.forEach(cluster.getLocalCluster()::startNode);

        replaceValue("second", "third");
        assertThat(cluster.getAdmin().getStatus().getHoldsList()).hasSize(1);
    }

    @Test
    void cleanShutdownResumesWithoutAServerButACopyOfItsDiskDoesNot() throws IOException {
        replaceValue(null, "first");
        waitUntilHealthy();
        cluster.getLocalCluster().stopNodes();
        LocalNode server = cluster.getLocalCluster().getNode("server-1");
        Path oldDisk = cluster.getDirectory().resolve("old-disk");
        PathUtils.copyDirectory(server.dataDirectory(), oldDisk);

        List.of("coordinator-1", "coordinator-2", "coordinator-3", "server-1", "server-2")
                .forEach(cluster.getLocalCluster()::startNode);
        replaceValue("first", "second");

        List.of("server-1", "server-2").forEach(cluster::killNode);
        PathUtils.delete(server.dataDirectory());
        Files.move(oldDisk, server.dataDirectory());
        List.of("server-1", "server-3").forEach(cluster.getLocalCluster()::startNode);
        TestCluster.waitUntil(
                "status shows the old disk",
                () -> cluster.runCli("status").out().matches("(?s).*server-1: the log ends[^\n]*an old copy.*"));

        cluster.getLocalCluster().startNode("server-2");
        replaceValue("second", "third");
    }

    @Test
    void clientThatReadsNoRepliesDoesNotPreventTheShutdownToken() throws IOException {
        String value = "x".repeat(100_000);
        replaceValue(null, value);
        waitUntilHealthy();
        NodeEntry server = cluster.getLocalCluster().getClusterFile().getNode("server-1");
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.respPort())) {
            socket.getOutputStream().write("GET key\r\n".repeat(500).getBytes(UTF_8));
            assertThat(socket.getInputStream().readNBytes(20 * value.length())).startsWith((byte) '$');
            waitUntilHealthy();

            cluster.getLocalCluster().stopNodes();
        }

        List.of("coordinator-1", "coordinator-2", "coordinator-3", "server-1", "server-2")
                .forEach(cluster.getLocalCluster()::startNode);
        replaceValue(value, "second");
    }

    private void waitUntilHealthy() {
        TestCluster.waitUntil(
                "the cluster is healthy", () -> cluster.runCli("health").exitCode() == 0);
    }

    private void replaceValue(String expected, String value) {
        try (ShardfenceClient client =
                ShardfenceClient.connect(cluster.getLocalCluster().getClusterFile(), Duration.ofMinutes(2))) {
            assertThat(client.get(KEY)
                            .join()
                            .map(bytes -> new String(bytes, UTF_8))
                            .orElse(null))
                    .isEqualTo(expected);
            client.set(KEY, value.getBytes(UTF_8)).join();
        }
    }
}
