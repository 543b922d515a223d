package io.shardfence.cli.data;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.backup.Backup;
import io.shardfence.api.backup.BackupCut;
import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.SnapshotRestore;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StopCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

@Timeout(300)
class BackupRestoreTest {
    private static final Map<String, String> ROWS = TestRows.createRows(3_000);

    @RegisterExtension
    static final TestCluster SOURCE = new TestCluster(new LocalClusterOptions(
            1,
            3,
            null,
            layout -> layout.setShardCount(4).setInitialShardCount(2).setChunkCount(64)));

    @RegisterExtension
    static final TestCluster TARGET = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(3).setReplicaCount(1).setChunkCount(10)));

    @TempDir
    Path directory;

    @BeforeAll
    static void loadSource() {
        TestRows.writeRows(SOURCE, ROWS);
        // Some tests pause every server, and then a stop must have nothing to drain.
        waitUntil("the source is balanced", () -> {
            var status = SOURCE.getAdmin().getStatus();
            return status.getBalanced() && status.getMovesInFlight() == 0;
        });
    }

    @Test
    void interruptedRestoreResumesIntoAnotherShapeAndNeverOverwrites() throws Exception {
        SOURCE.runJson(0, "backup", "--output", directory.toString());
        assertThat(SOURCE.runJson(3, "restore", directory.toString()).toString())
                .contains("not empty");

        try (SnapshotRestore backup = RestoreSources.openSnapshots(RestoreSources.createJobs(TARGET), directory)) {
            RestoreSource interrupted = RestoreSources.runBeforeLoad(backup, () -> {
                throw new IOException("interrupted");
            });
            assertThatThrownBy(() -> RestoreSources.restoreBackup(TARGET, interrupted))
                    .isInstanceOf(IOException.class);
        }
        TARGET.getLocalCluster().killNodes();
        LocalCluster.startCluster(TARGET.getDirectory(), LocalClusterOptions.DEFAULT);
        expectUnfinishedRestore();

        assertThat(TARGET.runJson(0, "restore", directory.toString())
                        .get("result")
                        .asText())
                .isEqualTo("resumed");
        assertThat(TestRows.readRows(TARGET)).isEqualTo(ROWS);
        assertThat(getHoldNames(TARGET)).isEmpty();
        assertThat(TARGET.runJson(0, "restore", directory.toString())
                        .get("result")
                        .asText())
                .isEqualTo("already_restored");
        Files.write(directory.resolve("shard-0.unconfirmed"), new byte[0]);
        assertThat(TARGET.runJson(0, "restore", directory.toString()).get("unconfirmed_shards"))
                .hasToString("[0]");

        TestRows.writeRows(TARGET, Map.of("extra", "row"));
        TARGET.runJson(3, "restore", directory.toString());
        TestRows.writeRows(TARGET, Map.of("key1", "newer"));
        assertThat(TARGET.runJson(3, "restore", directory.toString()).toString())
                .contains("key1");
        assertThat(TestRows.readRows(TARGET)).containsEntry("key1", "newer");
    }

    @Test
    void restoreThatIsAbandonedWithItsDataLossLetsTheClusterServeAgain() {
        SOURCE.runJson(3, "restore", "--abandon");
        SOURCE.getAdmin().executeCommand(Commands.createRestoreBegin("begin", "lost-backup", 0));
        SOURCE.runJson(3, "backup", "--output", directory.toString());

        SOURCE.runJson(0, "restore", "--abandon", "--accept-data-loss", "--id", "abandon");

        assertThat(TestRows.readRows(SOURCE)).isEqualTo(ROWS);
        assertThat(SOURCE.runJson(0, "restore", "--abandon", "--accept-data-loss", "--id", "abandon")
                        .get("replayed")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void snapshotNeedsAStopAndVerifyNeedsEveryShard() {
        runSnapshot(3, 0);
        assertThat(directory).isEmptyDirectory();

        SOURCE.runJson(0, "stop", "--id", "manual");
        runSnapshot(2, 4);
        List.of(3, 0, 1).forEach(shard -> runSnapshot(0, shard));
        assertThat(Cli.runCommand("verify", directory.toString())
                        .expectExitCode(3)
                        .err())
                .contains("shard 2");
        runSnapshot(0, 2);
        SOURCE.runJson(0, "start", "--stop-id", "manual");

        assertThat(Cli.runCommand("verify", directory.toString(), "--json")
                        .expectExitCode(0)
                        .parseJson()
                        .get("row_count")
                        .asInt())
                .isEqualTo(ROWS.size());
    }

    @Test
    void terminatedOrFailedBackupReleasesOnlyItsOwnHoldAndLeavesNoFile() throws Exception {
        Path output = directory.resolve("backup");
        SOURCE.getAdmin()
                .stop("other", StopCommand.newBuilder().setHold("other").build());
        signalServers("STOP");
        try {
            Process backup = startProcess("shardfence backup --timeout 10m --output \"$0\"", output);
            waitUntil("the cut begins", () -> getHoldNames(SOURCE).contains("backup"));
            backup.destroy();
            assertThat(backup.waitFor()).isEqualTo(143);
            assertThat(getHoldNames(SOURCE)).containsExactly("other");

            SOURCE.runJson(75, "backup", "--output", output.toString(), "--timeout", "2s");
            assertThat(getHoldNames(SOURCE)).containsExactly("other");
            assertThat(output).isEmptyDirectory();
        } finally {
            signalServers("CONT");
            SOURCE.getAdmin().releaseStop("other-start", "other");
        }
    }

    /** SIGTERM interrupts the command's thread. */
    @Test
    void interruptedDownloadLeavesNoFile() throws Exception {
        try (Backup backup = Backup.prepareDirectory(directory);
                ShardfenceClient client = TestRows.connectClient(SOURCE);
                BackupCut cut = new BackupCut(client, "download", List.of())) {
            SOURCE.runJson(0, "stop");
            StatusReply status = SOURCE.getAdmin().getBriefStatus();
            cut.takeCut(status, Duration.ofSeconds(1), Duration.ofSeconds(30));
            SOURCE.runJson(0, "start");
            FutureTask<BackupSet> download =
                    new FutureTask<>(() -> backup.writeSnapshots(List.of(client), cut, status, "download"));
            Thread thread = new Thread(download);
            String[] lockFiles = directory.toFile().list();
            signalServers("STOP");
            try {
                thread.start();
                waitUntil("the snapshots begin", () -> directory.toFile().list().length > 1);

                thread.interrupt();

                assertThatThrownBy(download::get).hasCauseInstanceOf(InterruptedException.class);
                assertThat(directory.toFile().list()).containsExactly(lockFiles);
            } finally {
                signalServers("CONT");
            }
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void outputDirectoryHasOneWriter() throws Exception {
        Path output = directory.resolve("snapshots");
        try (Backup unused = Backup.prepareDirectory(output)) {
            assertThat(startProcess("shardfence backup --output \"$0\"", output).waitFor())
                    .isEqualTo(2);
            assertThat(directory.resolve("output.log")).content().contains("another backup is writing");
        }
        SOURCE.runJson(0, "backup", "--output", output.toString());
        assertThat(output.toFile().list()).allMatch(name -> name.endsWith(".snapshot"));
    }

    @Test
    void documentedNightlyScriptWorksWithOneServerDead() throws Exception {
        String page = Files.readString(Path.of(System.getProperty("shardfence.checkout"), "docs/operating/backup.md"));
        int start = page.indexOf("#!/usr/bin/env bash");
        Path script =
                Files.writeString(directory.resolve("nightly"), page.substring(start, page.indexOf("```", start)));
        Path backups = directory.resolve("backups");
        String server = getServerNames().get(0);
        SOURCE.getAdmin()
                .stop(
                        "killed-run",
                        StopCommand.newBuilder()
                                .setHold("nightly")
                                .setReleaseAfterMs(600_000)
                                .build());
        SOURCE.killNode(server);
        try {
            for (int night = 0; night < 2; night++) {
                int exitCode =
                        startProcess("bash \"$0\" \"$1\" 1", script, backups).waitFor();
                assertThat(exitCode)
                        .as(Files.readString(directory.resolve("output.log")))
                        .isZero();
            }
        } finally {
            SOURCE.getLocalCluster().startNode(server);
            // Exit 3 would mean that the hold of the killed run ended before the script did.
            SOURCE.runJson(0, "start", "--stop-id", "killed-run");
        }

        assertThat(SOURCE.runJson(0, "backup", "list", "--repository", backups.toString())
                        .get("backups"))
                .hasSize(1);
        assertThat(SOURCE.runJson(0, "verify", "--repository", backups.toString())
                        .get("row_count")
                        .asInt())
                .isEqualTo(ROWS.size());
        assertThat(getHoldNames(SOURCE)).isEmpty();
    }

    private void expectUnfinishedRestore() throws IOException {
        String cause = "a restore is running or was interrupted";
        byte[] key = "key1".getBytes(UTF_8);
        try (ShardfenceClient client = TestRows.connectClient(TARGET)) {
            assertThatThrownBy(client.get(key)::join).hasMessageContaining(cause);
            assertThatThrownBy(client.setIfAbsent(key, key)::join).hasMessageContaining(cause);
            assertThatThrownBy(client.scanKeys(KeyPage.FIRST, 1)::join).hasMessageContaining(cause);
        }
        try (Jedis redis = new Jedis(
                TARGET.getFirstServer().host(), TARGET.getFirstServer().respPort())) {
            assertThatThrownBy(() -> redis.get(key)).hasMessageContaining(cause);
            assertThatThrownBy(() -> redis.scan("0")).hasMessageContaining(cause);
        }
        assertThat(TARGET.runCli("status").out()).contains(cause).containsPattern(", 0 of \\d+ shards serving");
        assertThat(TARGET.runJson(3, "backup", "--output", directory + "/partial")
                        .toString())
                .contains(cause);
        String otherBackup = directory + "/other";
        SOURCE.runJson(0, "backup", "--output", otherBackup);
        assertThat(TARGET.runJson(3, "restore", otherBackup).toString()).contains("another backup");
    }

    private void runSnapshot(int expectedExitCode, int shard) {
        SOURCE.runJson(expectedExitCode, "snapshot", "--shard", "" + shard, "--output", directory + "/" + shard);
    }

    private Process startProcess(String command, Path... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", "exec " + command);
        List.of(arguments).forEach(argument -> builder.command().add(argument.toString()));
        Path executable = Cli.writeExecutable(directory.resolve("bin"));
        builder.environment().put("PATH", executable.getParent() + ":" + System.getenv("PATH"));
        builder.environment()
                .put(
                        "SHARDFENCE_CLUSTER",
                        SOURCE.getLocalCluster().getClusterFilePath().toString());
        return builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("output.log").toFile())
                .start();
    }

    private static void signalServers(String signal) throws IOException, InterruptedException {
        for (String server : getServerNames()) {
            SOURCE.signalNode(server, signal);
        }
    }

    private static List<String> getServerNames() {
        return SOURCE.getLocalCluster().getClusterFile().getNodes(NodeEntry.Role.SERVER).stream()
                .map(NodeEntry::name)
                .toList();
    }

    private static List<String> getHoldNames(TestCluster cluster) {
        return cluster.getAdmin().getStatus().getHoldsList().stream()
                .map(Hold::getName)
                .toList();
    }
}
