package io.shardfence.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A second process starts from a copy of a running server's directory. See journal/bugs/clone-1.md. */
@Timeout(600)
class DuplicateProcessTest {
    private static final int WRITE_COUNT = 30;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(3).setStopped(true)));

    @Test
    void copyExitsAndTheOriginalAnswersEveryWrite(@TempDir Path copyDirectory) throws Exception {
        NodeEntry server = cluster.getFirstServer();
        // The restart raises the router's timeout, which a loaded machine could exceed.
        cluster.killNode(server.name());
        cluster.startNodesFromShell("true").expectExitCode(0);
        TestCluster.waitUntil("the first writes succeed", this::tryWrites);
        cluster.pauseNode(server.name());
        PathUtils.copyDirectory(
                cluster.getDataDirectory(server.name()),
                Files.createDirectories(copyDirectory.resolve("data").resolve(server.name())));
        cluster.signalNode(server.name(), "CONT");
        TestCluster.waitUntil("the writes after the pause succeed", this::tryWrites);
        Path logFile = copyDirectory.resolve("copy.log");

        Process copy = new ProcessBuilder(
                        Cli.writeExecutable(copyDirectory.resolve("bin")).toString(),
                        "server",
                        "--node",
                        server.name(),
                        "--cluster",
                        writeFileWithOtherPorts(server, copyDirectory).toString())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            TestCluster.waitUntil("the copy exits", () -> {
                boolean hasExited = !copy.isAlive();
                assertThat(sendWrites()).hasSize(WRITE_COUNT).containsOnly("+OK");
                return hasExited;
            });
        } finally {
            copy.destroyForcibly().waitFor();
        }

        assertThat(copy.exitValue()).isOne();
        assertThat(logFile).content().contains("another process runs as this node");
        TestCluster.waitUntil(
                "the cluster is healthy", () -> cluster.getAdmin().checkHealth().getOk());
    }

    private Path writeFileWithOtherPorts(NodeEntry server, Path directory) throws IOException {
        String text = Files.readString(cluster.getLocalCluster().getClusterFilePath());
        int nextPort = Ports.findFreeRange(server.getPorts().size());
        for (int port : server.getPorts()) {
            text = text.replaceAll("port: " + port + "\\b", "port: " + nextPort++);
        }
        return Files.writeString(directory.resolve("cluster.yaml"), text);
    }

    private boolean tryWrites() throws IOException {
        return sendWrites().stream().allMatch("+OK"::equals);
    }

    /** Returns the replies of the original server. */
    private List<String> sendWrites() throws IOException {
        NodeEntry server = cluster.getFirstServer();
        try (Socket socket = new Socket(server.host(), server.respPort())) {
            String commands = IntStream.range(0, WRITE_COUNT)
                    .mapToObj(index -> "SET row:" + index + " value\r\n")
                    .collect(Collectors.joining("", "", "QUIT\r\n"));
            socket.getOutputStream().write(commands.getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII)
                    .lines()
                    .limit(WRITE_COUNT)
                    .toList();
        }
    }
}
