package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.SnapshotRestore;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A restore changes no row that users wrote. Each test begins with an empty cluster. */
@Timeout(300)
class RestoreSafetyTest {
    private static final Map<String, String> BACKUP_ROWS = TestRows.createRows(20);
    private static final Map<String, String> USER_ROWS = Map.of("key1", "newer");

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(2).setReplicaCount(1)));

    @TempDir
    static Path repository;

    private static String backupId = "";

    @BeforeAll
    static void createBackup() {
        TestRows.writeRows(CLUSTER, BACKUP_ROWS);
        backupId = CLUSTER.runJson(0, "backup", "--repository", repository.toString())
                .get("backup")
                .asText();
    }

    @BeforeEach
    void deleteRows() {
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            TestRows.readRows(CLUSTER).keySet().stream()
                    .map(key -> client.delete(key.getBytes(UTF_8)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    @Test
    void holdNamedAfterTheBackupIsNoUnfinishedRestore() {
        TestRows.writeRows(CLUSTER, USER_ROWS);
        String stopId = "restore-" + backupId + "-0";
        CLUSTER.runJson(0, "stop", "--hold", "restore", "--id", stopId);

        runRestore(3, "beside-hold");

        assertThat(TestRows.readRows(CLUSTER)).isEqualTo(USER_ROWS);
        CLUSTER.runJson(0, "start", "--stop-id", stopId);
    }

    @Test
    void salvageDuringARestoreExitsWith3() {
        beginRestore(RestoreStage.RESTORE_STAGE_LOADING);

        JsonNode result = CLUSTER.runJson(
                3, "salvage", "--shard=0", "--output=" + CLUSTER.getDirectory().resolve("salvage.jsonl"));

        assertThat(result.get("warnings")).map(JsonNode::asText).containsExactly(Restores.UNFINISHED_REASON);
        CLUSTER.runJson(0, "restore", "--discard");
        CLUSTER.runJson(0, "start", "--hold", "salvage");
    }

    @Test
    void resumedRestoreRepeatsTheCheckForRowsUntilItHasPassed() {
        TestRows.writeRows(CLUSTER, USER_ROWS);
        beginRestore(RestoreStage.RESTORE_STAGE_CHECKING);

        runRestore(3, "unchecked");
        assertThat(TestRows.readRows(CLUSTER)).isEqualTo(USER_ROWS);

        deleteRows();
        beginRestore(RestoreStage.RESTORE_STAGE_CHECKING);
        assertThat(runRestore(0, "unchecked").get("result").asText()).isEqualTo("resumed");
        assertThat(getRecord().getStage()).isEqualTo(RestoreStage.RESTORE_STAGE_LOADING);
        assertThat(TestRows.readRows(CLUSTER)).isEqualTo(BACKUP_ROWS);
    }

    @Test
    void abandonedRestoreServesItsLoadedRowsAndReportsNoRowAsAbsent() {
        loadOneRow();
        CLUSTER.runJson(0, "restore", "--abandon");

        byte[] loadedKey = "key1".getBytes(UTF_8);
        byte[] missingKey = "key2".getBytes(UTF_8);
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            assertThat(client.get(loadedKey).join()).contains("value".getBytes(UTF_8));
            for (CompletableFuture<?> request : List.of(
                    client.get(missingKey),
                    client.exists(missingKey),
                    client.setIfAbsent(missingKey, missingKey),
                    client.delete(loadedKey),
                    client.scanKeys(KeyPage.FIRST, 10))) {
                assertThatThrownBy(request::join).hasMessageContaining(Restores.UNFINISHED_REASON);
            }
        }
        CLUSTER.runJson(3, "backup", "--repository", repository.toString());

        assertThat(runRestore(0, "after-abandon").get("result").asText()).isEqualTo("resumed");
        assertThat(TestRows.readRows(CLUSTER)).isEqualTo(BACKUP_ROWS);
    }

    @Test
    void discardDeletesTheLoadedRowsOnceAndFencesTheirLoader() {
        CLUSTER.runJson(3, "restore", "--discard");
        long token = loadOneRow();

        CLUSTER.runJson(0, "restore", "--discard", "--id", "discard");

        assertThat(writeRow(token).isFailure()).isTrue();
        assertThat(TestRows.readRows(CLUSTER)).isEmpty();
        loadOneRow();
        assertThat(CLUSTER.runJson(0, "restore", "--discard", "--id", "discard")
                        .get("replayed")
                        .asBoolean())
                .isTrue();
        CLUSTER.runJson(0, "restore", "--abandon", "--accept-data-loss");
        assertThat(TestRows.readRows(CLUSTER)).containsOnlyKeys("key1");
    }

    @Test
    void discardKeepsTheRowsOfUsersThatPrecedeTheFence() {
        TestRows.writeRows(CLUSTER, USER_ROWS);
        beginRestore(RestoreStage.RESTORE_STAGE_CHECKING);

        CLUSTER.runJson(0, "restore", "--discard");

        assertThat(TestRows.readRows(CLUSTER)).isEqualTo(USER_ROWS);
    }

    @Test
    void restoreOfAnEarlierReleaseResumesWithoutOverwriting() {
        for (Map<String, String> userRows : List.of(USER_ROWS, Map.of("other", "row"))) {
            TestRows.writeRows(CLUSTER, userRows);
            beginRestore(RestoreStage.RESTORE_STAGE_UNSPECIFIED);
            runRestore(3, "without-stage");
            assertThat(Restores.isUnfinished(getRecord())).isTrue();
            CLUSTER.runJson(3, "restore", "--discard");
            CLUSTER.runJson(0, "restore", "--abandon", "--accept-data-loss");
            assertThat(TestRows.readRows(CLUSTER)).containsAllEntriesOf(userRows);
            deleteRows();
        }

        TestRows.writeRows(CLUSTER, Map.of("key1", "value"));
        beginRestore(RestoreStage.RESTORE_STAGE_UNSPECIFIED);
        runRestore(0, "without-stage");
        assertThat(TestRows.readRows(CLUSTER)).isEqualTo(BACKUP_ROWS);
    }

    @Test
    void retryWithTheSameIdWritesNothing() {
        runRestore(0, "first");
        assertThat(runRestore(0, "second").get("result").asText()).isEqualTo("already_restored");
        CLUSTER.runJson(0, "outcome", "first");
        deleteRows();

        assertThat(runRestore(0, "first").get("replayed").asBoolean()).isTrue();
        assertThat(runRestore(0, "second").get("replayed").asBoolean()).isTrue();
        CLUSTER.runJson(0, "stop", "--id", "stop");
        assertThat(runRestore(3, "stop").toString()).contains("id_conflict");
        CLUSTER.runJson(0, "start", "--stop-id", "stop");

        assertThat(TestRows.readRows(CLUSTER)).isEmpty();
    }

    @Test
    void refusedLoadIsRetryable(@TempDir Path directory) throws Exception {
        CLUSTER.runJson(0, "backup", "--output", directory.toString());
        try (SnapshotRestore backup = RestoreSources.openSnapshots(RestoreSources.createJobs(CLUSTER), directory)) {
            RestoreSource overtaken =
                    RestoreSources.runBeforeLoad(backup, () -> CLUSTER.runJson(0, "restore", "--discard"));

            assertThatThrownBy(() -> RestoreSources.restoreBackup(CLUSTER, overtaken))
                    .hasMessageStartingWith("retryable: ");
        }
    }

    @Test
    void holdWhileFailsBesideARestore(@TempDir Path directory) throws Exception {
        String clusterOption = "--cluster=" + CLUSTER.getLocalCluster().getClusterFilePath();
        Path marker = directory.resolve("marker");
        beginRestore(RestoreStage.RESTORE_STAGE_CHECKING);
        Cli.runCommand("hold-while", clusterOption, "--", "touch", marker.toString())
                .expectExitCode(3);
        assertThat(marker).doesNotExist();
        CLUSTER.runJson(0, "restore", "--abandon");

        CompletableFuture<CliResult> holdWhile = CompletableFuture.supplyAsync(() -> Cli.runCommand(
                "hold-while",
                "--json",
                clusterOption,
                "--",
                "sh",
                "-c",
                "touch \"$0\"; while [ -e \"$0\" ]; do sleep 0.05; done",
                marker.toString()));
        TestCluster.waitUntil("the command runs", () -> Files.exists(marker));
        runRestore(0, "during-hold-while");
        Files.delete(marker);

        assertThat(holdWhile
                        .get()
                        .expectExitCode(3)
                        .parseJson()
                        .get("restore_unchanged")
                        .asBoolean())
                .isFalse();
        assertThat(CLUSTER.getAdmin().getStatus().getHoldsList()).isEmpty();
    }

    @Test
    void exportOfTheClusterRefusesAKeyFile(@TempDir Path directory) {
        CLUSTER.runJson(
                2,
                "export",
                "--key-file",
                "key",
                "--output",
                directory.resolve("rows").toString());
    }

    private static JsonNode runRestore(int expectedExitCode, String id) {
        return CLUSTER.runJson(expectedExitCode, "restore", "--repository", repository.toString(), "--id", id);
    }

    /** Leaves the state of a run that was killed after its begin. */
    private static void beginRestore(RestoreStage stage) {
        Command.Builder begin =
                Commands.createRestoreBegin(
                        UUID.randomUUID().toString(), backupId, getRecord().getVersion())
                        .toBuilder();
        begin.getBeginRestoreBuilder().setStage(stage);
        Failures.requireOk(CLUSTER.getAdmin().executeCommand(begin.build()).getOutcome());
    }

    /** Leaves the state of a run that was killed after its first row, and returns its token. */
    private static long loadOneRow() {
        beginRestore(RestoreStage.RESTORE_STAGE_LOADING);
        long token = getRecord().getVersion();
        assertThat(writeRow(token).status()).isEqualTo(DataResult.Status.OK);
        return token;
    }

    private static DataResult writeRow(long restoreToken) {
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER);
                ShardfenceClient loader = client.connectForRestore(restoreToken)) {
            return loader.execute(
                            OperationKind.OPERATION_KIND_SET,
                            ByteString.copyFromUtf8("key1"),
                            ByteString.copyFromUtf8("value"))
                    .join();
        }
    }

    private static RestoreRecord getRecord() {
        return CLUSTER.getAdmin().getStatus().getRestore();
    }
}
