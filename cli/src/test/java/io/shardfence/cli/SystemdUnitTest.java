package io.shardfence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell command of the unit's ExecStart, with {@code echo} instead of the launcher. */
class SystemdUnitTest {
    private static final Path UNIT_FILE = Path.of("src/main/dist/share/systemd/shardfence@.service");

    @TempDir
    private Path stateDirectory;

    @Test
    void markerFileBootstrapsItsNodeUntilThatDeletesIt() throws Exception {
        Path marker = Files.createFile(stateDirectory.resolve("coordinator-1.bootstrap"));

        assertThat(runExecStart("server-1")).isEqualTo("server --node server-1");
        assertThat(runExecStart("coordinator-1"))
                .isEqualTo("coordinator --node coordinator-1 --bootstrap-marker " + marker);
        assertThat(marker).exists();
        Files.delete(marker);
        assertThat(runExecStart("coordinator-1")).isEqualTo("coordinator --node coordinator-1");
    }

    @Test
    void unitRetriesEveryFailureWithoutALimit() throws Exception {
        assertThat(Files.readAllLines(UNIT_FILE))
                .containsSubsequence("[Unit]", "StartLimitIntervalSec=0", "[Service]", "Restart=on-failure")
                .noneMatch(line -> line.startsWith("RestartPreventExitStatus"));
    }

    @Test
    void markerOutlivesAFailedStartAndIsDeletedWhenTheClusterHasFormed() throws Exception {
        Path marker = Files.createFile(stateDirectory.resolve("coordinator-1.bootstrap"));
        int port = Ports.findFreeRange(5);
        ClusterFileBuilder builder = new ClusterFileBuilder(stateDirectory.resolve("cluster.yaml")).setReplicaCount(1);
        builder.addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", port, port + 1, 0);
        builder.addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, "", port + 2, port + 3, port + 4);
        ClusterFile file = builder.build().save();
        ProcessBuilder coordinator = new ProcessBuilder(
                        Cli.writeExecutable(stateDirectory).toString(),
                        "coordinator",
                        "--node=coordinator-1",
                        "--cluster=" + file.path(),
                        "--bootstrap-marker=" + marker)
                .redirectErrorStream(true)
                .redirectOutput(stateDirectory.resolve("output.log").toFile());
        Path obstacle = Files.createFile(
                file.getDataDirectory(file.getNode("coordinator-1")).getParent());

        assertThat(coordinator.start().waitFor()).isNotZero();
        assertThat(marker).exists();

        Files.delete(obstacle);
        Process process = coordinator.start();
        Process server = new ProcessBuilder(
                        coordinator.command().get(0), "server", "--node=server-1", "--cluster=" + file.path())
                .redirectErrorStream(true)
                .redirectOutput(stateDirectory.resolve("server.log").toFile())
                .start();
        try (AdminClient admin = AdminClient.connect(file)) {
            TestCluster.waitUntil("the marker is deleted", () -> !Files.exists(marker));
            assertThat(admin.getStatus().getLeader()).isEqualTo("coordinator-1");
        } finally {
            process.destroyForcibly().waitFor();
            server.destroyForcibly().waitFor();
        }
    }

    private String runExecStart(String nodeName) throws Exception {
        Matcher execStart = Pattern.compile("ExecStart=/bin/sh -c '([^']*)' %i").matcher(Files.readString(UNIT_FILE));
        assertThat(execStart.find()).isTrue();
        String script = execStart
                .group(1)
                .replace("\\\n", " ")
                .replace("$$", "$")
                .replace("%%", "%")
                .replace("/opt/shardfence/bin/shardfence", "echo");
        return Tools.runProgram("env", List.of("STATE_DIRECTORY=" + stateDirectory, "sh", "-c", script, nodeName), "")
                .strip();
    }
}
