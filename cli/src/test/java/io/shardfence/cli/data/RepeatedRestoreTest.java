package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.RepositoryAccesses;
import io.shardfence.backup.job.RepositoryRestore;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Each test begins with an unfinished restore, which named no backup, of the older of two backups. */
@Timeout(600)
class RepeatedRestoreTest {
    private static final Map<String, String> ROWS = Map.of("payment", "settled");
    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1).setChunkCount(2));

    @RegisterExtension
    final TestCluster source = new TestCluster(OPTIONS);

    @RegisterExtension
    final TestCluster target = new TestCluster(OPTIONS);

    @TempDir
    Path directory;

    private String backupId;

    @BeforeEach
    void interruptRestore() throws IOException {
        TestRows.writeRows(source, ROWS);
        backupId =
                source.runJson(0, "backup", getRepositoryOption()).get("backup").asText();
        flipBitOfRowFile();
        target.runJson(3, "restore", getRepositoryOption(), "--id=drill");
        flipBitOfRowFile();
        TestRows.writeRows(source, Map.of("later", "open"));
        source.runJson(0, "backup", getRepositoryOption());
    }

    @Test
    void repetitionKeepsItsBackupUntilACommandHasReportedTheEnd() throws IOException {
        Path pin = findFile("restores", "");
        byte[] pinContents = Files.readAllBytes(pin);

        assertThat(runRestore("--id=drill")).isEqualTo("resumed");
        assertThat(TestRows.readRows(target)).isEqualTo(ROWS);
        assertThat(runRestore("--id=drill")).isEqualTo("replayed");

        // As if the terminal had been closed before the job committed.
        Files.write(pin, pinContents);
        assertThat(runRestore("--id=after-closed-terminal")).isEqualTo("already_restored");
        assertThat(pin).doesNotExist();

        assertThat(target.runJson(3, "restore", getRepositoryOption()).toString())
                .contains("not empty");
    }

    @Test
    void repetitionWithTheIdReportsTheCommitAfterThePruneOfItsBackup() {
        assertThat(runRestore("--id=drill")).isEqualTo("resumed");
        JsonNode prune = source.runJson(0, "backup", "prune", "--keep=1", getRepositoryOption());
        assertThat(prune.get("deleted").toString()).contains(backupId);

        assertThat(runRestore("--id=drill")).isEqualTo("replayed");
        target.runJson(0, "restore", getRepositoryOption(), "--id=drill", "--backup=" + backupId);
        String keptId = prune.get("kept").get(0).asText();
        target.runJson(3, "restore", getRepositoryOption(), "--id=drill", "--backup=" + keptId);
        target.runJson(3, "restore", getRepositoryOption(), "--id=drill", "--as-of=2100-01-01T00:00:00Z");
        target.runJson(3, "restore", getRepositoryOption(), "--id=drill", "--as-of=2000-01-01T00:00:00Z");
        assertThat(target.runCli("restore", getRepositoryOption(), "--id=other")
                        .expectExitCode(3)
                        .err())
                .contains("restore of backup " + backupId + " has committed");
    }

    @Test
    void repetitionSucceedsIfTheEarlierRunCommitsAfterTheLookupOfTheId() throws Exception {
        try (Repository repository = Repository.open(RepositoryAccesses.createAccess(directory.toString(), null));
                ShardfenceClient client = TestRows.connectClient(target)) {
            RestoreSource backup = new RepositoryRestore(
                    RestoreSources.createJobs(target),
                    repository,
                    new Catalog(repository).readManifest(backupId),
                    false,
                    notice -> {});
            RestoreSource overtaken =
                    RestoreSources.runBeforeMethod(backup, "pinBackup", () -> runRestore("--id=drill"));

            assertThat(Restore.restoreBackup(target.getAdmin(), client, overtaken, "drill"))
                    .isEqualTo(Restore.Result.REPLAYED);
        }
        assertThat(TestRows.readRows(target)).isEqualTo(ROWS);
    }

    @Test
    void pinFromBeforeTwoRecoveriesOfTheCoordinatorsIsDeleted() throws IOException {
        for (int count = 0; count < 2; count++) {
            target.killNode("coordinator-1");
            PathUtils.deleteDirectory(target.getDataDirectory("coordinator-1"));
            target.getLocalCluster().startNode("coordinator-1");
            target.runJson(0, "recover", "--coordinators", "--timeout", "2m");
        }

        assertThat(runRestore("--backup=" + backupId)).isEqualTo("resumed");

        assertThat(directory.resolve("restores")).isEmptyDirectory();
    }

    @Test
    void backupWhoseDiscardWasInterruptedIsNotResumedByDefault() {
        RestoreRecord latest = target.getAdmin().getStatus().getRestore();
        Command.Builder discard = Commands.createRestoreBegin("discard", backupId, latest.getVersion()).toBuilder();
        discard.getBeginRestoreBuilder()
                .setRestoreId(latest.getRestoreId())
                .setStage(RestoreStage.RESTORE_STAGE_DISCARDING);
        assertThat(target.getAdmin()
                        .executeCommand(discard.build())
                        .getOutcome()
                        .getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);

        assertThat(target.runJson(3, "restore", getRepositoryOption()).toString())
                .contains("the restore of another backup");
    }

    private String runRestore(String option) {
        JsonNode restored = target.runJson(0, "restore", getRepositoryOption(), option);
        assertThat(restored.get("backup").asText()).isEqualTo(backupId);
        return restored.get("result").asText();
    }

    private void flipBitOfRowFile() throws IOException {
        Path file = findFile("data", "rows-");
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
    }

    private Path findFile(String subdirectory, String namePrefix) throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve(subdirectory))) {
            return paths.filter(path -> Files.isRegularFile(path)
                            && path.getFileName().toString().startsWith(namePrefix))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private String getRepositoryOption() {
        return "--repository=" + directory;
    }
}
