package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands begin while the only server is down, so that they still run when the cluster is replaced. */
@Timeout(600)
class ReplacedClusterTest {
    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1).setChunkCount(4));

    @RegisterExtension
    final TestCluster cluster = new TestCluster(OPTIONS);

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void killCommands() {
        processes.forEach(Process::destroyForcibly);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportAndSnapshotFailAndWriteNoFile(boolean restoresVolumes) throws Exception {
        Path data = cluster.getDirectory().resolve("data");
        cluster.runJson(0, "stop", "--id", "volumes");
        cluster.getLocalCluster().killNodes();
        PathUtils.copyDirectory(data, directory.resolve("volumes"));
        LocalCluster.startCluster(cluster.getDirectory(), OPTIONS);
        cluster.runJson(0, "start", "--stop-id", "volumes");
        TestRows.writeRows(cluster, TestRows.createRows(50));
        cluster.runJson(0, "stop");
        cluster.killNode("server-1");
        Path outputDirectory = Files.createDirectory(directory.resolve("output"));
        Path executable = Cli.writeExecutable(directory.resolve("bin"));
        startCommand(executable, outputDirectory, "export");
        startCommand(executable, outputDirectory, "snapshot", "--shard=0");
        TestCluster.waitUntil("both have begun their files", () -> countFiles(outputDirectory) == 2);

        signalCommands("STOP");
        cluster.getLocalCluster().killNodes();
        PathUtils.deleteDirectory(data);
        if (restoresVolumes) {
            PathUtils.copyDirectory(directory.resolve("volumes"), data);
        } else {
            Files.createFile(cluster.getDirectory().resolve("bootstrap-pending"));
        }
        LocalCluster.startCluster(cluster.getDirectory(), OPTIONS);
        signalCommands("CONT");

        Process export = processes.get(0);
        assertThat(new String(export.getInputStream().readAllBytes(), UTF_8))
                .contains(restoresVolumes ? "restored from volumes" : "created again");
        assertThat(export.waitFor()).isEqualTo(75);
        assertThat(processes.get(1).waitFor()).isNotZero();
        assertThat(outputDirectory).isEmptyDirectory();
    }

    private void startCommand(Path executable, Path outputDirectory, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(executable.toString()));
        command.addAll(List.of(arguments));
        command.add("--output=" + outputDirectory.resolve(arguments[0]));
        command.add("--cluster=" + cluster.getLocalCluster().getClusterFilePath());
        command.add("--timeout=5m");
        processes.add(new ProcessBuilder(command).redirectErrorStream(true).start());
    }

    private void signalCommands(String signal) throws IOException, InterruptedException {
        for (Process process : processes) {
            assertThat(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + process.pid())
                            .start()
                            .waitFor())
                    .isZero();
        }
    }

    private static long countFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.count();
        }
    }
}
