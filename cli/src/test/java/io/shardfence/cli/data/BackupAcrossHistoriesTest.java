package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.DiskCopies;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A new history of the cluster begins one in the repository only if it has lost rows. */
@Timeout(600)
class BackupAcrossHistoriesTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(2)));

    @TempDir
    Path directory;

    @Test
    void backupAfterARestoreOfVolumesIsFullAndIsNoDefault() throws IOException {
        DiskCopies disks = new DiskCopies(cluster, directory.resolve("volumes"));
        TestRows.writeRows(cluster, Map.of("kept", "old"));
        runBackup();
        cluster.runJson(0, "stop", "--id", "volumes", "--volume-snapshots");
        disks.saveDisks();
        cluster.runJson(0, "recover", "--resume-history");
        TestRows.writeRows(cluster, Map.of("kept", "lost", "added", "lost"));
        JsonNode lostBackup = runBackup();

        disks.restoreDisks();
        JsonNode historyId = cluster.runJson(0, "restore", "--volumes").at("/outcome/history_id");
        TestRows.writeRows(cluster, Map.of("later", "new"));
        JsonNode newBackup = runBackup();

        assertThat(newBackup.get("incremental").asBoolean()).isFalse();
        assertThat(newBackup.get("history_id")).isEqualTo(historyId);
        cluster.runJson(3, "export", getRepositoryOption(), "--output=" + directory.resolve("rows.jsonl"));
        cluster.runJson(0, "backup", "prune", getRepositoryOption(), "--keep=1");
        assertThat(readRows(lostBackup)).isEqualTo(Map.of("kept", "lost", "added", "lost"));
        assertThat(readRows(newBackup)).isEqualTo(Map.of("kept", "old", "later", "new"));
    }

    @Test
    void backupAfterARecoveryOfTheCoordinatorsIsIncrementalAndHasTheChangesFromBeforeIt() throws IOException {
        TestRows.writeRows(cluster, Map.of("kept", "old", "changed", "old"));
        runBackup();
        runBackup();
        TestRows.writeRows(cluster, Map.of("changed", "before"));

        cluster.killNode("coordinator-1");
        PathUtils.deleteDirectory(cluster.getDataDirectory("coordinator-1"));
        cluster.getLocalCluster().startNode("coordinator-1");
        cluster.runJson(0, "recover", "--coordinators", "--timeout", "2m");
        TestRows.writeRows(cluster, Map.of("added", "after"));
        // The recovered coordinators know the location, so a missing mount gets no new repository.
        Path location = Path.of(getRepositoryOption().substring("--repository=".length()));
        Path unmounted = Files.move(location, location.resolveSibling("unmounted"));
        assertThat(cluster.runJson(3, "backup", getRepositoryOption()).toString())
                .contains("--new-repository");
        Files.move(unmounted, location);
        JsonNode backup = runBackup();

        assertThat(backup.get("incremental").asBoolean()).isTrue();
        assertThat(readRows(backup)).isEqualTo(Map.of("kept", "old", "changed", "before", "added", "after"));
        assertThat(cluster.runJson(0, "backup", "prune", getRepositoryOption(), "--keep=1")
                        .get("kept"))
                .containsExactly(backup.get("backup"));
    }

    private JsonNode runBackup() {
        return cluster.runJson(0, "backup", getRepositoryOption());
    }

    private Map<String, String> readRows(JsonNode backup) throws IOException {
        Path output = directory.resolve("rows.jsonl");
        cluster.runJson(
                0,
                "export",
                getRepositoryOption(),
                "--backup=" + backup.get("backup").asText(),
                "--output=" + output);
        return TestRows.readRowFile(output);
    }

    private String getRepositoryOption() {
        return "--repository=" + directory.resolve("repository");
    }
}
