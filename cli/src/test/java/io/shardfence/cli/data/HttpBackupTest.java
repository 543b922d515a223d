package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.HttpResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.BeginRestoreCommand;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreStage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class HttpBackupTest {
    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(8));

    @RegisterExtension
    final TestCluster source = new TestCluster(OPTIONS);

    @RegisterExtension
    final TestCluster target = new TestCluster(OPTIONS);

    @TempDir
    Path directory;

    @BeforeEach
    void allowRepository() throws IOException {
        for (TestCluster cluster : List.of(source, target)) {
            Files.writeString(
                    cluster.getLocalCluster().getClusterFilePath(),
                    "\nallowed_repositories: ['" + directory.resolve("repository") + "']\n",
                    StandardOpenOption.APPEND);
        }
    }

    @Test
    void everyBackupOperationWorksOverHttp() throws Exception {
        source.killNode("server-1");
        source.startNodesFromShell("export SHARDFENCE_FILE_DIRECTORY='" + directory + "'")
                .expectExitCode(0);
        Map<String, String> rows = Map.of("--clé", "settled", "other", "open");
        TestRows.writeRows(source, rows);

        source.sendPost("server-1", "/v1/backups", formatBody("'id':'a',REPOSITORY,'timeout_ms':1"))
                .expectJson(503);
        JsonNode backup = runOperation(source, 200, "/v1/backups", "'id':'a',REPOSITORY");
        assertThat(runOperation(source, 200, "/v1/backups", "'id':'a',REPOSITORY"))
                .isEqualTo(backup);
        assertThat(runOperation(source, 409, "/v1/backups", "'id':'a',REPOSITORY,'full':true")
                        .toString())
                .contains("id_conflict");
        assertThat(runOperation(source, 200, "/v1/backups/list", "'id':'b',REPOSITORY")
                        .get("backups"))
                .hasSize(1);
        assertThat(runOperation(source, 200, "/v1/backups/prune", "'id':'c',REPOSITORY,'keep':1")
                        .get("kept"))
                .containsExactly(backup.get("backup"));
        assertThat(runOperation(source, 200, "/v1/backups/verify", "'id':'d',REPOSITORY,'quick':false")
                        .get("row_count")
                        .asInt())
                .isEqualTo(2);
        assertThat(runOperation(source, 200, "/v1/backups/verify", "'id':'new',REPOSITORY,'new':true")
                        .get("row_count")
                        .asInt())
                .isZero();
        assertThat(runOperation(source, 200, "/v1/backups/merge", "'id':'merge',REPOSITORY,'all':true")
                        .get("merged_layer_count")
                        .asInt(-1))
                .isZero();
        runOperation(source, 200, "/v1/backups/schedule", "'id':'on',REPOSITORY,'every_ms':3600000");
        assertThat(source.getAdmin()
                        .getStatus()
                        .getBackupSchedule()
                        .getSchedule()
                        .getEveryMs())
                .isEqualTo(3_600_000);
        runOperation(source, 200, "/v1/backups/schedule", "'id':'off','off':true");
        assertThat(runOperation(source, 409, "/v1/restore", "'id':'e',REPOSITORY")
                        .toString())
                .contains("not empty");
        assertThat(source.getAdmin().getJob("c").getKind()).isEqualTo("prune");
        assertThat(source.getAdmin().getOutcome("c").getOutcome().getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        assertThat(source.getAdmin().getOutcome("e").getOutcome())
                .matches(outcome -> outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED)
                .matches(outcome -> outcome.getReason().contains("not empty"));
        target.getAdmin()
                .executeCommand(Commands.createRestoreBegin("begin", "lost-backup", 0).toBuilder()
                        .mergeBeginRestore(BeginRestoreCommand.newBuilder()
                                .setStage(RestoreStage.RESTORE_STAGE_LOADING)
                                .build())
                        .build());
        runOperation(target, 400, "/v1/restore/abandon", "'id':'abandon','version':1");
        runOperation(target, 200, "/v1/restore/abandon", "'id':'abandon','version':1,'mode':'serve_loaded_rows'");
        runOperation(target, 200, "/v1/restore/discard", "'id':'discard'");
        runOperation(target, 200, "/v1/restore", "'id':'e',REPOSITORY,'unpinned':false");
        assertThat(TestRows.readRows(target)).isEqualTo(rows);

        TestRows.writeRows(source, Map.of("--clé", "mistake"));
        runOperation(source, 200, "/v1/export", "'id':'f',REPOSITORY,'key':'--clé','file':'row.jsonl'");
        assertThat(runOperation(source, 200, "/v1/import", "'id':'g','file':'row.jsonl','overwrite':false")
                        .get("skipped_count")
                        .asInt())
                .isOne();
        String importFields = "'id':'h','file':'row.jsonl','overwrite':true";
        JsonNode imported = runOperation(source, 200, "/v1/import", importFields);
        // That node has no file directory.
        assertThat(runOperation(source, "coordinator-1", 200, "/v1/import", importFields))
                .isEqualTo(imported);
        Files.writeString(directory.resolve("invalid.jsonl"), "[]\n");
        assertThat(runOperation(source, 409, "/v1/import", "'id':'invalid','file':'invalid.jsonl'")
                        .at("/outcome/status")
                        .asText())
                .isEqualTo("rejected");
        assertThat(TestRows.readRows(source)).isEqualTo(rows);

        assertThat(runOperation(source, 400, "/v1/export", "'id':'i','file':'a/b'")
                        .toString())
                .contains("must be a name");
        assertThat(runOperation(target, 400, "/v1/export", "'id':'i','file':'b'")
                        .toString())
                .contains("SHARDFENCE_FILE_DIRECTORY");
        assertThat(runOperation(source, 400, "/v1/backups", "'id':'i',REPOSITORY,'keep':1")
                        .toString())
                .contains("'keep'");
        assertThat(runOperation(source, 400, "/v1/export", "'id':'i','file':'b','key':null")
                        .toString())
                .contains("'key' must not be empty");
        assertThat(runOperation(source, 400, "/v1/backups", "REPOSITORY").toString())
                .contains("'id' is required");
    }

    @Test
    void repeatedImportHasNoEffectOnAnotherNodeOrAfterARestart() throws Exception {
        Files.writeString(directory.resolve("row.jsonl"), "{\"key\":\"payment\",\"value\":\"pending\"}\n");
        String fields = "'id':'import','file':'row.jsonl','overwrite':true";
        restartNodes();
        JsonNode expected = runOperation(source, 200, "/v1/import", fields);
        TestRows.writeRows(source, Map.of("payment", "settled"));

        assertThat(runOperation(source, "coordinator-1", 200, "/v1/import", fields))
                .isEqualTo(expected);
        restartNodes();
        assertThat(runOperation(source, 200, "/v1/import", fields)).isEqualTo(expected);
        assertThat(runOperation(source, 200, "/v1/import?file=row.jsonl&overwrite=true", "'id':'import'"))
                .isEqualTo(expected);
        assertThat(runOperation(source, "coordinator-1", 409, "/v1/import", "'id':'import','file':'row.jsonl'")
                        .toString())
                .contains("id_conflict");
        assertThat(runOperation(source, "coordinator-1", 200, "/v1/import", fields))
                .isEqualTo(expected);
        assertThat(TestRows.readRows(source)).isEqualTo(Map.of("payment", "settled"));
    }

    @Test
    void backupWhoseNodeRestartsIsAnsweredByAnyNodeAndRunsOnce() throws Exception {
        // The job waits for the shards, which have no quorum.
        source.killNode("server-1");
        source.sendPost("coordinator-1", "/v1/backups", formatBody("'id':'backup',REPOSITORY,'timeout_ms':1"))
                .expectJson(503);
        TestCluster.waitUntil(
                "the job has begun", () -> source.getAdmin().getStatus().getActiveJobsCount() == 1);

        source.killNode("coordinator-1");
        source.startNodesFromShell("true").expectExitCode(0);

        JsonNode backup = runOperation(source, 200, "/v1/backups", "'id':'backup',REPOSITORY");
        assertThat(backup.get("job").asText()).isEqualTo("http-backup");
        assertThat(runOperation(source, "coordinator-1", 200, "/v1/backups", "'id':'backup',REPOSITORY"))
                .isEqualTo(backup);
        assertThat(directory.resolve("repository/backups").toFile().list())
                .containsExactly(backup.get("backup").asText());
    }

    @Test
    void importRunsInItsNodeAndEndsWithIt() throws Exception {
        // The first row appears only at a commit of the job, which can be its last step.
        killNodeDuringImport(
                1_000_000,
                () -> TestCluster.waitUntil(
                        "the import's job has begun",
                        () -> source.getAdmin().getStatus().getActiveJobsCount() > 0));
    }

    /** The input is too small for a job, so its rows appear one by one. */
    @Test
    void importThatHasWrittenRowsEndsWithItsNode() throws Exception {
        killNodeDuringImport(550_000, () -> {
            try (ShardfenceClient client =
                    ShardfenceClient.connect(source.getLocalCluster().getClusterFile(), Duration.ofMinutes(1))) {
                TestCluster.waitUntil(
                        "the first row is imported",
                        () -> client.exists(new byte[] {'0'}).get());
            }
        });
    }

    private void killNodeDuringImport(int rowCount, Runnable awaitProgress) throws Exception {
        Files.write(
                directory.resolve("rows.jsonl"),
                IntStream.range(0, rowCount)
                        .mapToObj(index -> "{\"key\":\"" + index + "\",\"value\":\"v\"}")
                        .toList());
        restartNodes();
        long pid = source.sendGet("server-1", "/v1/node")
                .expectJson(200)
                .get("pid")
                .asLong();
        String body = formatBody("'id':'orphan','file':'rows.jsonl','timeout_ms':1");
        source.sendPost("server-1", "/v1/import", body).expectJson(503);
        awaitProgress.run();
        assertThat(ProcessHandle.of(pid).orElseThrow().children()).isEmpty();

        source.killNode("server-1");
        source.startNodesFromShell("export SHARDFENCE_FILE_DIRECTORY='" + directory + "'")
                .expectExitCode(0);

        runOperation(source, 409, "/v1/import", "'id':'orphan','file':'rows.jsonl'");
    }

    private void restartNodes() throws Exception {
        source.getLocalCluster().killNodes();
        source.startNodesFromShell("export SHARDFENCE_FILE_DIRECTORY='" + directory + "'")
                .expectExitCode(0);
    }

    private JsonNode runOperation(TestCluster cluster, int expectedStatus, String path, String fields) {
        return runOperation(cluster, "server-1", expectedStatus, path, fields);
    }

    private JsonNode runOperation(TestCluster cluster, String node, int expectedStatus, String path, String fields) {
        HttpResult result;
        do {
            result = cluster.sendPost(node, path, formatBody(fields));
        } while (result.status() == 503);
        return result.expectJson(expectedStatus);
    }

    private String formatBody(String singleQuotedFields) {
        return "{"
                + singleQuotedFields
                        .replace("REPOSITORY", "'repository':'" + directory.resolve("repository") + "'")
                        .replace('\'', '"')
                + "}";
    }
}
