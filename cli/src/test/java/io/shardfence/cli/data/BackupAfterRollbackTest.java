package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.SnapshotRestore;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The newest backup in a repository is of a history that the cluster has lost. */
@Timeout(600)
class BackupAfterRollbackTest {
    private static final int CHUNK_COUNT = 4;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1).setChunkCount(CHUNK_COUNT)));

    @TempDir
    Path directory;

    @Test
    void backupAfterARollbackOfTheServerIsFullAndTheNextOneIncremental() throws IOException {
        TestRows.writeRows(cluster, Map.of("kept", "old"));
        runBackup();
        saveVolumes(List.of("server-1"));
        TestRows.writeRows(cluster, Map.of("kept", "lost", "added", "lost"));
        JsonNode lostBackup = runBackup();
        assertThat(lostBackup.get("incremental").asBoolean()).isTrue();
        assertThat(lostBackup.get("history_id").asText())
                .isEqualTo(cluster.getAdmin().getStatus().getHistoryId());

        restoreVolumes(List.of("server-1"));

        assertThat(runBackup().get("incremental").asBoolean()).isFalse();
        assertThat(runBackup().get("incremental").asBoolean()).isTrue();
        assertBackupEqualsCluster();

        runFullBackup();
        JsonNode prune = runPrune();
        assertThat(prune.get("earlier_history_backups")).containsExactly(lostBackup.get("backup"));
        assertThat(prune.get("kept")).hasSize(2);
    }

    @Test
    void emptyClusterDoesNotSupersedeTheBackupOfALostHistory() throws IOException {
        List<String> nodes = List.of("coordinator-1", "server-1");
        saveVolumes(nodes);
        TestRows.writeRows(cluster, Map.of("added", "saved"));
        JsonNode restoredId = runBackup().get("backup");
        restoreVolumes(nodes);

        assertThat(cluster.runJson(3, "backup", "--repository", getRepositoryPath())
                        .toString())
                .contains("restore that first");

        cluster.runJson(0, "restore", "--repository", getRepositoryPath());
        JsonNode newId = runBackup().get("backup");
        assertThat(TestRows.readRows(cluster)).isEqualTo(Map.of("added", "saved"));
        JsonNode prune = runPrune();
        assertThat(prune.get("kept")).containsExactly(restoredId, newId);
        assertThat(prune.get("earlier_history_backups")).containsExactly(restoredId);
    }

    @Test
    void backupOfALaterHistoryIsNoDefaultAndPrunesNoBackupOfTheEarlierOne() throws IOException {
        List<String> nodes = List.of("coordinator-1", "server-1");
        saveVolumes(nodes);
        TestRows.writeRows(cluster, TestRows.createRows(1_000));
        String completeId = runBackup().get("backup").asText();
        restoreVolumes(nodes);
        TestRows.writeRows(cluster, Map.of("health-check", "ok"));
        String newestId = "";
        for (int night = 0; night < 3; night++) {
            newestId = runBackup().get("backup").asText();
            cluster.runJson(0, "verify", "--repository", getRepositoryPath());
            assertThat(runPrune().get("kept")).map(JsonNode::asText).containsExactly(completeId, newestId);
        }
        restoreVolumes(nodes);

        Path output = directory.resolve("rows.jsonl");
        cluster.runJson(3, "export", "--repository", getRepositoryPath(), "--output", output.toString());
        assertThat(output).doesNotExist();
        assertThat(cluster.runJson(3, "restore", "--repository", getRepositoryPath())
                        .toString())
                .contains("--backup " + completeId, "--backup " + newestId);
        cluster.runJson(0, "restore", "--repository", getRepositoryPath(), "--backup", completeId);
        assertThat(TestRows.readRows(cluster)).isEqualTo(TestRows.createRows(1_000));
    }

    @Test
    void clusterThatHasRestoredARepositoryExpectsItAtItsFirstBackup() throws IOException {
        List<String> nodes = List.of("coordinator-1", "server-1");
        saveVolumes(nodes);
        TestRows.writeRows(cluster, Map.of("added", "saved"));
        runBackup();
        restoreVolumes(nodes);
        cluster.runJson(0, "restore", "--repository", getRepositoryPath());

        Files.move(Path.of(getRepositoryPath()), directory.resolve("unmounted"));

        assertThat(cluster.runJson(3, "backup", "--repository", getRepositoryPath())
                        .toString())
                .contains("--new-repository");
    }

    @Test
    void pruneKeepsARestoredBackupAfterARollbackOfTheServer() throws IOException {
        List<String> nodes = List.of("coordinator-1", "server-1");
        saveVolumes(nodes);
        TestRows.writeRows(cluster, Map.of("added", "saved"));
        JsonNode restoredId = runBackup().get("backup");
        restoreVolumes(nodes);
        cluster.runJson(0, "restore", "--repository", getRepositoryPath());

        restoreVolumes(List.of("server-1"));
        TestRows.writeRows(cluster, Map.of("later", "kept"));
        assertThat(TestRows.readRows(cluster)).containsOnlyKeys("later");
        runBackup();

        assertThat(runPrune().get("earlier_history_backups")).containsExactly(restoredId);
    }

    @Test
    void pruneKeepsABackupWhoseCutsWereUnreadableAfterARollbackOfTheServer() throws IOException {
        List<String> nodes = List.of("server-1");
        saveVolumes(nodes);
        TestRows.writeRows(cluster, Map.of("added", "saved"));
        JsonNode lostId = runBackup().get("backup");
        restoreVolumes(nodes);

        Path manifest = Path.of(getRepositoryPath(), "backups", lostId.asText());
        flipBit(manifest);
        runBackup();
        flipBit(manifest);

        assertThat(runPrune().get("earlier_history_backups")).containsExactly(lostId);
    }

    @Test
    void restoreThatOutlivesItsClusterDoesNotEndTheNextOne() throws Exception {
        List<String> nodes = List.of("coordinator-1", "server-1");
        saveVolumes(nodes);
        TestRows.writeRows(cluster, Map.of("added", "saved"));
        Path output = directory.resolve("snapshots");
        cluster.runJson(0, "backup", "--output", output.toString());
        restoreVolumes(nodes);

        try (SnapshotRestore backup = RestoreSources.openSnapshots(RestoreSources.createJobs(cluster), output)) {
            RestoreSource interrupted = RestoreSources.runBeforeLoad(backup, () -> {
                throw new IllegalStateException("interrupted");
            });
            RestoreSource outliving = RestoreSources.runBeforeLoad(backup, () -> {
                restoreVolumes(nodes);
                assertThatThrownBy(() -> RestoreSources.restoreBackup(cluster, interrupted))
                        .hasMessage("interrupted");
            });

            assertThatThrownBy(() -> RestoreSources.restoreBackup(cluster, outliving))
                    .hasMessageStartingWith("retryable: ");
            assertThat(RestoreSources.restoreBackup(cluster, backup)).isEqualTo(Restore.Result.RESUMED);
        }
        assertThat(TestRows.readRows(cluster)).isEqualTo(Map.of("added", "saved"));
    }

    @Test
    void restoreIntoACloneKeepsThePinOfTheOriginal() throws IOException {
        List<String> nodes = List.of("coordinator-1", "server-1");
        TestRows.writeRows(cluster, Map.of("added", "saved"));
        String restoredId = runBackup().get("backup").asText();
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            client.delete("added".getBytes(UTF_8)).join();
        }
        runFullBackup();
        saveVolumes(nodes);
        String[] restore = {"restore", "--backup", restoredId, "--repository", getRepositoryPath()};
        Path rowFile = findRowFile(restoredId);
        flipBit(rowFile);
        cluster.runJson(3, restore);
        flipBit(rowFile);
        assertThat(runPrune().at("/restore_pins/0/backup").asText()).isEqualTo(restoredId);

        // The clone runs in place of the original, whose restore stays unfinished.
        restoreVolumes(nodes);
        cluster.runJson(0, restore);

        assertThat(runPrune().get("deleted")).isEmpty();
    }

    @Test
    void pruneKeepsTheBackupOfALostClusterAndThatOfAnUnfinishedRestore() throws IOException {
        List<String> nodes = List.of("coordinator-1", "server-1");
        saveVolumes(nodes);
        TestRows.writeRows(cluster, Map.of("added", "saved"));
        String restoredId = runBackup().get("backup").asText();
        String lostId = runFullBackup();
        restoreVolumes(nodes);
        Path rowFile = findRowFile(restoredId);
        String[] restore = {"restore", "--backup", restoredId, "--repository", getRepositoryPath()};
        // A corrupt block interrupts the restore after its fence.
        flipBit(rowFile);
        // A file in place of the directory refuses the pin, even to root.
        Path pins = Files.createFile(Path.of(getRepositoryPath(), "restores"));
        assertThat(cluster.runCli(restore).expectExitCode(3).err()).contains("cannot pin", "--unpinned");
        assertThat(cluster.getAdmin().getStatus().hasRestore()).isFalse();
        assertThat(cluster.runCli("restore", "--unpinned", "--backup", restoredId, "--repository", getRepositoryPath())
                        .expectExitCode(3)
                        .err())
                .contains("cannot pin", "is corrupt");
        Files.delete(pins);
        cluster.runJson(3, restore);
        assertThat(pins).isNotEmptyDirectory();
        cluster.runJson(0, "restore", "--discard", "--repository", getRepositoryPath());
        assertThat(pins).isEmptyDirectory();
        cluster.runJson(3, restore);
        cluster.runJson(3, restore);
        flipBit(rowFile);

        JsonNode prune = runPrune();
        assertThat(prune.get("deleted")).isEmpty();
        assertThat(prune.at("/restore_pins/0/backup").asText()).isEqualTo(restoredId);
        String creationId =
                HexFormat.of().toHexDigits(cluster.getAdmin().getTopology().getHistoryId());
        assertThat(pins.toFile().list()).singleElement().asString().contains(creationId);
        // As a prune does that began before the restore.
        Files.delete(Path.of(getRepositoryPath(), "backups", restoredId));
        cluster.runJson(0, restore);
        assertThat(TestRows.readRows(cluster)).isEqualTo(Map.of("added", "saved"));
        assertThat(pins).isEmptyDirectory();

        String newId = runFullBackup();
        assertThat(runPrune().get("kept")).map(JsonNode::asText).containsExactly(lostId, newId);
        cluster.runJson(0, "backup", "prune", "--keep=1", "--delete", lostId, "--repository", getRepositoryPath());
        assertThat(Path.of(getRepositoryPath(), "data").toFile().list()).containsExactly(newId);
    }

    @Test
    void unfinishedBackupOfALostHistoryIsPublishedButIsNeitherTheLastBackupNorABase() throws IOException {
        List<String> nodes = List.of("coordinator-1", "server-1");
        saveVolumes(nodes);
        TestRows.writeRows(cluster, Map.of("added", "lost"));
        String lostId = runBackup().get("backup").asText();
        restoreVolumes(nodes);
        TestRows.writeRows(cluster, Map.of("later", "kept"));

        TestRepositories.unpublishBackup(Path.of(getRepositoryPath()), lostId);

        JsonNode backup = runBackup();

        assertThat(backup.get("incremental").asBoolean()).isFalse();
        assertThat(cluster.getAdmin().getStatus().getLastBackup().getBackup())
                .isEqualTo(backup.get("backup").asText());
        assertThat(runPrune().get("earlier_history_backups"))
                .map(JsonNode::asText)
                .containsExactly(lostId);
        assertBackupEqualsCluster();
    }

    private JsonNode runBackup() {
        return cluster.runJson(0, "backup", "--repository", getRepositoryPath());
    }

    private String runFullBackup() {
        return cluster.runJson(0, "backup", "--full", "--repository", getRepositoryPath())
                .get("backup")
                .asText();
    }

    private JsonNode runPrune() {
        return cluster.runJson(0, "backup", "prune", "--keep=1", "--repository", getRepositoryPath());
    }

    private String getRepositoryPath() {
        return directory.resolve("repository").toString();
    }

    private Path findRowFile(String backupId) throws IOException {
        try (Stream<Path> paths = Files.walk(Path.of(getRepositoryPath(), "data", backupId))) {
            return paths.filter(path -> path.getFileName().toString().startsWith("rows-"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private void assertBackupEqualsCluster() {
        Path saved = directory.resolve("saved.jsonl");
        Path live = directory.resolve("live.jsonl");
        JsonNode backups = cluster.runJson(0, "backup", "list", "--repository", getRepositoryPath())
                .get("backups");
        cluster.runJson(
                0,
                "export",
                "--backup",
                backups.get(backups.size() - 1).get("backup").asText(),
                "--repository",
                getRepositoryPath(),
                "--output",
                saved.toString());
        cluster.runJson(0, "export", "--output", live.toString());
        assertThat(saved).isNotEmptyFile().hasSameTextualContentAs(live);
    }

    private void saveVolumes(List<String> nodes) throws IOException {
        cluster.getLocalCluster().killNodes();
        for (String node : nodes) {
            PathUtils.copyDirectory(cluster.getDataDirectory(node), directory.resolve(node));
        }
        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);
    }

    private void restoreVolumes(List<String> nodes) throws IOException {
        cluster.getLocalCluster().killNodes();
        for (String node : nodes) {
            PathUtils.deleteDirectory(cluster.getDataDirectory(node));
            PathUtils.copyDirectory(directory.resolve(node), cluster.getDataDirectory(node));
        }
        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);
    }

    private static void flipBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
    }
}
