package io.shardfence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The life cycle of a local cluster with one coordinator and one server. */
class LocalCommandsTest {
    @TempDir
    private Path directory;

    @AfterEach
    void killNodes() {
        if (LocalCluster.exists(directory)) {
            LocalCluster.open(directory).killNodes();
        }
    }

    @Test
    void clusterKeepsItsStateAcrossKillsAndRestarts() {
        String clusterFile = runUp("--stopped")
                .expectExitCode(0)
                .parseJson()
                .get("cluster_file")
                .asText();
        JsonNode nodes = runLocal("nodes").parseJson();
        long firstPid = nodes.at("/0/pid").asLong();
        assertThat(nodes.get(0).fieldNames())
                .toIterable()
                .startsWith("name", "role", "pid", "data_directory", "http", "resp");
        assertThat(nodes.at("/0/resp").isNull()).isTrue();
        assertThat(nodes.at("/1/resp").asText()).matches("127.0.0.1:[0-9]+");
        assertThat(runLocal("start", "coordinator-1").parseJson().get("pid").asLong())
                .isEqualTo(firstPid);

        ProcessHandle.of(firstPid).orElseThrow().destroyForcibly();
        assertThat(runLocal("start", "coordinator-1")
                        .expectExitCode(0)
                        .parseJson()
                        .get("pid")
                        .asLong())
                .isPositive()
                .isNotEqualTo(firstPid);

        assertThat(runLocal("down").parseJson().get("nodes_stopped").asInt()).isEqualTo(2);
        assertThat(runLocal("nodes").parseJson())
                .allMatch(node -> node.get("pid").isNull());
        Cli.runCommand("stop", "--timeout", "200ms", "--cluster", clusterFile).expectExitCode(75);

        runLocal("up").expectExitCode(0);
        JsonNode status =
                Cli.runCommand("status", "--json", "--cluster", clusterFile).parseJson();
        assertThat(status.findValuesAsText("name")).containsExactly("default");
    }

    @Test
    void upBootstrapsADirectoryThatInitHasWritten() {
        String basePort = String.valueOf(Ports.findFreeRange(33));
        Cli.runCommand(
                        "init",
                        "--dir",
                        directory.toString(),
                        "--hosts",
                        "127.0.0.1",
                        "--replicas",
                        "1",
                        "--base-port",
                        basePort)
                .expectExitCode(0);

        runLocal("up").expectExitCode(0);

        assertThat(runLocal("nodes").parseJson())
                .hasSize(2)
                .noneMatch(node -> node.get("pid").isNull());
    }

    @Test
    void portClashFailsAndLeavesNoCluster() throws IOException {
        int basePort = Ports.findFreeRange(5);
        try (ServerSocket conflictingSocket = new ServerSocket(basePort + 4, 1, InetAddress.getLoopbackAddress())) {
            CliResult result = runUp("--base-port", String.valueOf(basePort)).expectExitCode(1);

            assertThat(result.err()).contains("server-1", conflictingSocket.getLocalPort() + " is already in use");
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void nodeThatCannotStartIsReportedWithItsLogAndTheOthersEnd() throws IOException {
        runUp().expectExitCode(0);
        LocalCluster cluster = LocalCluster.open(directory);
        cluster.killNodes();
        Path dataDirectory = cluster.getNode("server-1").dataDirectory();
        Files.move(dataDirectory, directory.resolve("moved"));
        Files.writeString(dataDirectory, "not a directory");

        CliResult result = runLocal("up").expectExitCode(1);

        assertThat(result.err()).contains("server-1 exited", dataDirectory.toString());
        assertThat(cluster.getNodes()).hasSize(2).allMatch(node -> node.process() == null);
        assertThat(cluster.getNode("coordinator-1").dataDirectory()).isNotEmptyDirectory();
    }

    @Test
    void statusNamesBootstrapWhenNoCoordinatorHasALog() {
        int port = Ports.findFreeRange(7);
        Path clusterFile = directory.resolve(LocalCluster.CLUSTER_FILE);
        new ClusterFileBuilder(clusterFile)
                .addNode(NodeEntry.Role.COORDINATOR, "127.0.0.1", "", port, port + 1, 0)
                .addNode(NodeEntry.Role.COORDINATOR, "127.0.0.1", "", port + 2, port + 3, 0)
                .addNode(NodeEntry.Role.SERVER, "127.0.0.1", "", port + 4, port + 5, port + 6)
                .setReplicaCount(1)
                .build()
                .save();
        runLocal("start", "coordinator-1").expectExitCode(0);
        runLocal("start", "coordinator-2").expectExitCode(0);

        JsonNode status = Cli.runCommand("status", "--json", "--cluster", clusterFile.toString())
                .expectExitCode(75)
                .parseJson();

        assertThat(status.findValuesAsText("remedy")).isNotEmpty().allMatch(remedy -> remedy.contains("--bootstrap"));
    }

    private CliResult runUp(String... options) {
        Stream<String> shape = Stream.of("up", "--coordinators=1", "--servers=1", "--replicas=1", "--shards=2");
        return runLocal(Stream.concat(shape, Stream.of(options)).toArray(String[]::new));
    }

    private CliResult runLocal(String... arguments) {
        return Cli.runCommand(
                Stream.of(Stream.of("local"), Stream.of(arguments), Stream.of("--json", "--dir=" + directory))
                        .flatMap(part -> part)
                        .toArray(String[]::new));
    }
}
