package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.DiskCopies;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.Positions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A full pipe blocks the export, and a dead server the import, so that both still run when the cluster is replaced. */
@Timeout(600)
class ReplacedClusterTest {
    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(
            1, 2, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(4));

    @RegisterExtension
    final TestCluster cluster = new TestCluster(OPTIONS);

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();

    enum Replacement {
        RECREATED,
        /** Every disk returns to a copy without a marker, which keeps the history id. */
        ROLLED_BACK,
        RESTORED_VOLUMES,
        RECOVERED_COORDINATORS
    }

    @AfterEach
    void killCommands() {
        processes.forEach(Process::destroyForcibly);
    }

    @ParameterizedTest
    @EnumSource
    void exportAndImportExitWith75(Replacement replacement) throws Exception {
        DiskCopies disks = new DiskCopies(cluster, directory.resolve("volumes"));
        if (replacement == Replacement.RESTORED_VOLUMES) {
            cluster.runJson(0, "stop", "--id", "volumes", "--volume-snapshots");
            disks.saveDisks();
            cluster.runJson(0, "recover", "--resume-history");
        } else {
            disks.saveDisks();
        }
        TestRows.writeRows(cluster, TestRows.createRows(10_000));

        Path executable = Cli.writeExecutable(directory.resolve("bin"));
        Process export = startCommand(executable, "export", "--output=-");
        assertThat(export.getInputStream().read()).isEqualTo('{');
        cluster.killNode(cluster.getAdmin().getShards().getShards(1).getLeader());
        Process importer = startImport(executable);
        signalCommands("STOP");
        replaceCluster(replacement, disks);
        signalCommands("CONT");

        export.getInputStream().transferTo(OutputStream.nullOutputStream());
        assertThat(export.waitFor()).isEqualTo(75);
        assertThat(importer.waitFor()).isEqualTo(75);
        for (String command : List.of("export", "import")) {
            assertThat(cluster.readLog(command))
                    .as(command)
                    .contains(
                            replacement == Replacement.ROLLED_BACK
                                    ? "no longer contains an entry"
                                    : "created again, restored or recovered");
        }
    }

    private void replaceCluster(Replacement replacement, DiskCopies disks) throws IOException {
        switch (replacement) {
            case RECREATED -> {
                cluster.getLocalCluster().killNodes();
                PathUtils.deleteDirectory(cluster.getDirectory().resolve("data"));
                Files.createFile(cluster.getDirectory().resolve("bootstrap-pending"));
                LocalCluster.startCluster(cluster.getDirectory(), OPTIONS);
            }
            case ROLLED_BACK -> disks.restoreDisks();
            case RESTORED_VOLUMES -> {
                disks.restoreDisks();
                cluster.runJson(0, "restore", "--volumes");
            }
            case RECOVERED_COORDINATORS -> {
                cluster.getLocalCluster().killNodes();
                PathUtils.deleteDirectory(cluster.getDataDirectory("coordinator-1"));
                List.of("coordinator-1", "server-1", "server-2").forEach(cluster.getLocalCluster()::startNode);
                cluster.runJson(0, "recover", "--coordinators", "--timeout", "2m");
            }
        }
    }

    /** Returns once shard 0 has acknowledged a row, which the second write of its key proves. The last row waits for shard 1. */
    private Process startImport(Path executable) throws IOException {
        String key = findKey(0);
        Path file = Files.write(
                directory.resolve("rows.jsonl"),
                List.of(formatRow(key, "first"), formatRow(key, "second"), formatRow(findKey(1), "last")));
        Process importer = startCommand(executable, "import", file.toString(), "--overwrite");
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            TestCluster.waitUntil(
                    "the second write",
                    () -> client.get(key.getBytes(UTF_8))
                            .get()
                            .filter(value -> new String(value, UTF_8).equals("second"))
                            .isPresent());
        }
        return importer;
    }

    /** Each of the two shards owns one half of the positions. */
    private static String findKey(int shard) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "imported" + index)
                .filter(key -> Positions.hashKey(key.getBytes(UTF_8)) >>> (Long.SIZE - 1) == shard)
                .findFirst()
                .orElseThrow();
    }

    private static String formatRow(String key, String value) {
        return "{\"key\":\"" + key + "\",\"value\":\"" + value + "\"}";
    }

    private Process startCommand(Path executable, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(executable.toString()));
        command.addAll(List.of(arguments));
        command.add("--cluster=" + cluster.getLocalCluster().getClusterFilePath());
        command.add("--timeout=5m");
        Process process = new ProcessBuilder(command)
                .redirectError(cluster.getDirectory()
                        .resolve("logs/" + arguments[0] + ".log")
                        .toFile())
                .start();
        processes.add(process);
        return process;
    }

    private void signalCommands(String signal) throws IOException, InterruptedException {
        for (Process process : processes) {
            assertThat(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + process.pid())
                            .start()
                            .waitFor())
                    .isZero();
        }
    }
}
