package io.shardfence.cli.data;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.shardfence.api.backup.BackupCut;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.JobLauncher;
import io.shardfence.backup.job.SubmittedJob;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.routing.QueryResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class RepositoryBackupTest {
    private static final int ROW_COUNT = 4_000;
    private static final Duration JOB_TIMEOUT = Duration.ofMinutes(5);

    @RegisterExtension
    static final TestCluster SOURCE = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(3).setChunkCount(48)));

    private final Random random = new Random(1);
    private final Map<String, String> rows = new TreeMap<>();
    private Path directory;
    private Path repository;

    @BeforeEach
    void loadRows(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        repository = directory.resolve("repository");
        rows.putAll(TestRows.readRows(SOURCE));
        changeRows(IntStream.range(0, ROW_COUNT));
    }

    @Nested
    class Restores {
        @RegisterExtension
        final TestCluster target = new TestCluster(new LocalClusterOptions(
                1, 2, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(7)));

        @Test
        void incrementalBackupsFollowWritesAndDeletesThroughMovesAndPrunes() throws IOException {
            long fullByteCount =
                    runOnRepository(0, "backup").get("added_byte_count").asLong();
            Map<String, Map<String, String>> rowsByBackup = new TreeMap<>();
            for (int night = 0; night < 3; night++) {
                deleteRows(random.ints(100, 0, ROW_COUNT));
                changeRows(random.ints(100, 0, ROW_COUNT));
                SOURCE.runJson(0, "reshard", "--range", night * 20 + "%..90%", "--to", "" + night, "--wait");
                JsonNode backup = runOnRepository(0, "backup");
                assertThat(backup.get("added_byte_count").asLong()).isLessThan(fullByteCount / 10);
                rowsByBackup.put(backup.get("backup").asText(), new TreeMap<>(rows));
            }

            assertThat(runOnRepository(0, "backup", "prune", "--keep", "3").get("deleted"))
                    .hasSize(1);
            assertThat(runOnRepository(0, "backup", "list").findValuesAsText("backup"))
                    .containsExactlyElementsOf(rowsByBackup.keySet());
            for (var backup : rowsByBackup.entrySet()) {
                assertThat(exportRows("--backup", backup.getKey())).isEqualTo(backup.getValue());
            }
            assertThat(restoreNewest(0).get("row_count").asInt()).isEqualTo(rows.size());
            assertThat(TestRows.readRows(target)).isEqualTo(rows);
            assertThat(TestRows.readRows(SOURCE)).isEqualTo(rows);
            assertThat(restoreNewest(0).get("result").asText()).isEqualTo("already_restored");

            String fullId = runOnRepository(0, "backup", "--full").get("backup").asText();
            runOnRepository(0, "backup", "prune", "--keep", "1");
            assertThat(repository.resolve("data").toFile().list()).containsExactly(fullId);
            assertThat(SOURCE.getAdmin().getStatus().getLastBackup().getBackup())
                    .isEqualTo(fullId);
        }

        @Test
        void corruptBlockLeavesTheRestoreUnfinishedUntilTheFileIsRepaired() throws IOException {
            rows.put("large", "x".repeat(Limits.MAX_VALUE_BYTES));
            TestRows.writeRows(SOURCE, rows);
            runOnRepository(0, "backup");
            Path file = findFile("rows-");
            byte[] intact = Files.readAllBytes(file);
            Files.write(file, flipBit(intact));

            assertThat(restoreNewest(3).toString()).contains(file.getFileName().toString());
            Files.write(file, intact);
            assertThat(restoreNewest(0).get("result").asText()).isEqualTo("resumed");
            assertThat(TestRows.readRows(target)).isEqualTo(rows);
        }

        private JsonNode restoreNewest(int expectedExitCode) {
            return target.runJson(expectedExitCode, "restore", "--repository", repository.toString());
        }
    }

    @Test
    void backupThatHasAWriteHasEveryWriteThatWasAcknowledgedBeforeIt() throws Exception {
        int keyCount = 16;
        AtomicLong acknowledged = new AtomicLong();
        AtomicBoolean done = new AtomicBoolean();
        try (ShardfenceClient client = TestRows.connectClient(SOURCE)) {
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                for (long number = 1; !done.get(); acknowledged.set(number++)) {
                    client.set(("ordered" + number % keyCount).getBytes(UTF_8), ("" + number).getBytes(UTF_8))
                            .join();
                }
            });
            waitUntil("every key is written", () -> acknowledged.get() > keyCount);
            for (int count = 0; count < 5; count++) {
                long acknowledgedBefore = acknowledged.get();
                runOnRepository(0, "backup", "--max-pause", "1s");
                List<Long> numbers = exportRows().entrySet().stream()
                        .filter(row -> row.getKey().startsWith("ordered"))
                        .map(row -> Long.valueOf(row.getValue()))
                        .sorted()
                        .toList();
                assertThat(numbers).hasSize(keyCount);
                assertThat(numbers.get(keyCount - 1))
                        .isEqualTo(numbers.get(0) + keyCount - 1)
                        .isGreaterThanOrEqualTo(acknowledgedBefore);
            }
            done.set(true);
            writer.join();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows-", "part-", "layer-"})
    void verifyNamesADamagedFileAndTheNextBackupDoesNotBuildOnAMissingOne(String prefix) throws IOException {
        runOnRepository(0, "backup");
        Path file = findFile(prefix);
        byte[] intact = Files.readAllBytes(file);
        runOnRepository(0, "backup");

        for (byte[] damaged : List.of(
                flipBit(intact), Arrays.copyOf(intact, intact.length - 1), Files.readAllBytes(findFile("summary")))) {
            Files.write(file, damaged);
            assertThat(runOnRepository(3, "verify").toString())
                    .contains(repository.relativize(file).toString());
        }
        Files.delete(file);
        assertThat(runOnRepository(3, "verify", "--quick").toString()).contains(file.getFileName() + " is missing");
        runOnRepository(3, "backup", "prune", "--keep", "1");
        assertThat(runOnRepository(0, "backup").get("incremental").asBoolean()).isFalse();
        assertThat(runOnRepository(0, "verify").get("row_count").asInt()).isEqualTo(rows.size());
    }

    @Test
    void listShowsTheBackupsBesideADamagedManifest() throws IOException {
        String damagedId = runOnRepository(0, "backup").get("backup").asText();
        String intactId = runOnRepository(0, "backup").get("backup").asText();
        Path manifest = repository.resolve("backups").resolve(damagedId);
        Files.write(manifest, Arrays.copyOf(Files.readAllBytes(manifest), 20));

        JsonNode result = runOnRepository(3, "backup", "list");

        assertThat(result.findValuesAsText("backup")).containsExactly(intactId);
        assertThat(result.at("/outcome/reason").asText()).contains(damagedId);
    }

    @Test
    void encryptedRepositoryNeedsItsKey() throws IOException {
        String keyFile =
                Files.writeString(directory.resolve("key"), "k".repeat(32)).toString();
        String otherKeyFile =
                Files.writeString(directory.resolve("other"), "o".repeat(32)).toString();
        runOnRepository(0, "backup", "--key-file", keyFile);

        assertThat(runOnRepository(2, "backup").toString()).contains("is encrypted");
        assertThat(runOnRepository(2, "verify", "--key-file", otherKeyFile).toString())
                .contains("another key");
        assertThat(exportRows("--key-file", keyFile)).isEqualTo(rows);
    }

    @Test
    void exportSelectsAKeyOrARangeAndImportOverwritesOnlyOnRequest() throws IOException {
        runOnRepository(0, "backup");
        Map<String, String> firstHalf = new TreeMap<>(rows);
        firstHalf.keySet().removeIf(key -> Positions.hashKey(key.getBytes(UTF_8)) < 0);
        assertThat(exportRows("--range", "0%..50%")).isEqualTo(firstHalf);
        Path live = directory.resolve("live.jsonl");
        SOURCE.runJson(0, "export", "--range", "0%..50%", "--output", live.toString());
        assertThat(live).hasSameBinaryContentAs(getExportFile());

        assertThat(exportRows("--key", "absent")).isEmpty();
        assertThat(exportRows("--key", "key7")).isEqualTo(Map.of("key7", rows.get("key7")));
        TestRows.writeRows(SOURCE, Map.of("key7", "mistake"));
        assertThat(SOURCE.runJson(0, "import", getExportFile().toString())
                        .get("skipped_count")
                        .asInt())
                .isOne();
        assertThat(TestRows.readRows(SOURCE)).containsEntry("key7", "mistake");
        SOURCE.runJson(0, "import", getExportFile().toString(), "--overwrite");
        assertThat(TestRows.readRows(SOURCE)).isEqualTo(rows);
    }

    @Test
    void binaryRowRoundTripsAndAnInvalidLineImportsNothing() throws IOException {
        byte[] key = {-1, 0};
        String line = "{\"key_base64\":\"/wA=\",\"value_base64\":\"gAo=\"}\n";
        Path file = Files.writeString(directory.resolve("binary.jsonl"), line + "{\"key\":\"alone\"}\n");
        try (ShardfenceClient client = TestRows.connectClient(SOURCE)) {
            assertThat(SOURCE.runJson(2, "import", file.toString()).toString()).contains("line 2");
            assertThat(client.exists(key).join()).isFalse();

            SOURCE.runJson(0, "import", Files.writeString(file, line).toString());
            SOURCE.runJson(
                    0,
                    "export",
                    "--key-base64",
                    "/wA=",
                    "--output",
                    getExportFile().toString());
            assertThat(client.get(key).join().orElseThrow()).containsExactly(-128, 10);
            client.delete(key).join();
            assertThat(getExportFile()).hasSameBinaryContentAs(file);
        }
    }

    @Test
    void unwritableRepositoryFailsTheBackupAndKeepsTheEarlierOne() throws Exception {
        String earlierId = runOnRepository(0, "backup").get("backup").asText();
        blockUploads();

        assertThat(runOnRepository(75, "backup", "--full", "--timeout", "5s").toString())
                .contains("no server could work on the repository", "server-1");

        unblockUploads();
        assertThat(runOnRepository(0, "backup", "list").findValuesAsText("backup"))
                .containsExactly(earlierId);
        assertThat(exportRows()).isEqualTo(rows);
        String laterId = runOnRepository(0, "backup").get("backup").asText();
        assertThat(repository.resolve("data").toFile().list()).containsExactlyInAnyOrder(earlierId, laterId);
        assertThat(repository.resolve("pending")).isEmptyDirectory();
    }

    @Test
    void failedUploadFailsTheBackupAndKeepsTheEarlierOne() throws Exception {
        String earlierId = runOnRepository(0, "backup").get("backup").asText();
        Map<String, String> earlierRows = new TreeMap<>(rows);
        changeRows(IntStream.range(0, 100));
        String job = beginBlockedBackup(Duration.ofSeconds(20));

        // One atomic step lets the claim succeed, while a regular file takes the name of the directory of shard 0.
        Path dataDirectory = directory.resolve("data");
        for (String id : repository.resolve("pending").toFile().list()) {
            Files.createFile(Files.createDirectory(dataDirectory.resolve(id)).resolve("shard-0"));
        }
        Files.move(
                Files.createSymbolicLink(directory.resolve("link"), dataDirectory),
                repository.resolve("data"),
                StandardCopyOption.ATOMIC_MOVE);

        assertThatThrownBy(() -> awaitBackup(job))
                .hasMessageContainingAll("no replica could upload shard 0", "server-1");
        assertThat(runOnRepository(0, "backup", "list").findValuesAsText("backup"))
                .containsExactly(earlierId);
        assertThat(exportRows()).isEqualTo(earlierRows);
        String laterId = runOnRepository(0, "backup").get("backup").asText();
        assertThat(exportRows()).isEqualTo(rows);
        assertThat(dataDirectory.toFile().list()).containsExactlyInAnyOrder(earlierId, laterId);
        assertThat(repository.resolve("pending")).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void committedBackupThatCannotBePublishedIsFreedWithItsBase(boolean corruptRecord) throws Exception {
        runOnRepository(0, "backup");
        changeRows(IntStream.range(0, 100));
        String id = runOnRepository(0, "backup").get("backup").asText();
        // The state after a failure between the commit decision and the manifest.
        TestRepositories.unpublishBackup(repository, id);
        Path record = repository.resolve("pending").resolve(id);
        if (corruptRecord) {
            Files.write(record, flipBit(Files.readAllBytes(record)));
        } else {
            try (Stream<Path> paths = Files.walk(repository.resolve("data").resolve(id))) {
                Files.delete(paths.filter(path -> path.getFileName().toString().startsWith("rows-"))
                        .findFirst()
                        .orElseThrow());
            }
        }

        String fullId = runOnRepository(0, "backup", "--full").get("backup").asText();
        runOnRepository(0, "backup", "prune", "--keep", "1");

        assertThat(repository.resolve("pending")).isEmptyDirectory();
        assertThat(repository.resolve("data").toFile().list()).containsExactly(fullId);
        assertThat(exportRows()).isEqualTo(rows);
    }

    @Test
    void jobUploadsItsCutFromAFollowerAfterTheCoordinatorRestartsAndALaterJobWaitsForIt() throws Exception {
        Map<String, String> rowsAtCut = new TreeMap<>(rows);
        String leader = SOURCE.getAdmin().getShards().getShards(0).getLeader();
        String job = beginBlockedBackup();
        changeRows(IntStream.range(0, 100));
        String laterJob = submitBackup(JOB_TIMEOUT);
        waitUntil(
                "the later job waits",
                () -> SOURCE.getAdmin().getJob(laterJob).getWaitingFor().equals("job " + job));
        assertThat(SOURCE.runCli("status").expectExitCode(0).out())
                .contains(job, "backup " + repository + " (uploading)");

        SOURCE.killNode(leader);
        try {
            SOURCE.killNode("coordinator-1");
            SOURCE.getLocalCluster().startNode("coordinator-1");
            unblockUploads();

            assertThat(exportRows("--backup", awaitBackup(job))).isEqualTo(rowsAtCut);
            assertThat(exportRows("--backup", awaitBackup(laterJob))).isEqualTo(rows);
        } finally {
            SOURCE.getLocalCluster().startNode(leader);
        }
        assertThat(SOURCE.runJson(3, "abort", job).at("/outcome/status").asText())
                .isEqualTo("too_late");
    }

    @Test
    void abortedBackupIsNeverPublishedAndAUsersHoldNeitherPausesAJobNorIsReleased() throws Exception {
        SOURCE.runJson(0, "stop", "--id", "own-hold", "--hold", "backup");
        String job = beginBlockedBackup();

        SOURCE.runJson(0, "abort", job);
        unblockUploads();

        String id = runOnRepository(0, "backup").get("backup").asText();
        assertThat(runOnRepository(0, "backup", "list").findValuesAsText("backup"))
                .containsExactly(id);
        assertThat(repository.resolve("pending")).isEmptyDirectory();
        assertThat(SOURCE.getAdmin().getBriefStatus().getHoldsList())
                .map(Hold::getStopId)
                .containsExactly("own-hold");
        SOURCE.runJson(0, "start", "--stop-id", "own-hold");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void backupTakesANewCutOnceNoTwoReplicasHaveTheFirst(int lostCount) throws Exception {
        String job = beginBlockedBackup();
        String lostId = repository.resolve("pending").toFile().list()[0];
        changeRows(IntStream.range(0, 100));
        SOURCE.runJson(0, "job", "pause", job);
        // A restart would lose the cut only if the store had been flushed since.
        try (ShardfenceClient client = TestRows.connectClient(SOURCE)) {
            for (int node : SOURCE.getAdmin()
                    .getTopology()
                    .getShards(0)
                    .getReplicasList()
                    .subList(0, lostCount)) {
                // A follower applies the cut late, and would pin it after the release.
                waitUntil(
                        "node " + node + " has pinned the cut",
                        () -> queryCutIndex(client, node, 0, lostId, CutAction.CUT_ACTION_RETAIN) > 0);
                queryCutIndex(client, node, 0, lostId, CutAction.CUT_ACTION_RELEASE);
            }
        }
        unblockUploads();
        SOURCE.runJson(0, "job", "resume", job);

        String id = awaitBackup(job);
        assertThat(id).isNotEqualTo(lostId);
        assertThat(exportRows()).isEqualTo(rows);
        assertThat(repository.resolve("data").toFile().list()).containsExactly(id);
        assertThat(repository.resolve("pending")).isEmptyDirectory();
    }

    @Test
    void backupHasTheRowsOfItsCutAfterEveryReplicaRestarts() throws Exception {
        Map<String, String> rowsAtFirstCut = new TreeMap<>(rows);
        List<String> servers = List.of("server-1", "server-2", "server-3");
        String job = beginBlockedBackup();
        String firstId = repository.resolve("pending").toFile().list()[0];
        SOURCE.runJson(0, "job", "pause", job);

        servers.forEach(SOURCE::killNode);
        for (String server : servers) {
            SOURCE.getLocalCluster().startNode(server);
        }
        waitUntil(
                "every replica is usable", () -> SOURCE.getAdmin().checkHealth().getOk());
        changeRows(IntStream.range(0, 100));
        unblockUploads();
        SOURCE.runJson(0, "job", "resume", job);

        Map<String, String> expected = awaitBackup(job).equals(firstId) ? rowsAtFirstCut : rows;
        assertThat(exportRows()).isEqualTo(expected);
    }

    @Test
    void verifyAndPruneAreJobsAndVerifyNewReadsOnlyWhatIsUnrecorded() throws IOException {
        runOnRepository(0, "backup");
        JsonNode verified = runOnRepository(0, "verify");
        assertThat(verified.get("row_count").asInt()).isEqualTo(rows.size());
        assertThat(SOURCE.getAdmin().getJob(verified.get("job").asText()).getKind())
                .isEqualTo("verify");
        changeRows(IntStream.range(0, 100));
        runOnRepository(0, "backup");

        assertThat(runOnRepository(0, "verify", "--new").get("row_count").asInt())
                .isEqualTo(100);
        JsonNode local = runOnRepository(0, "verify", "--new", "--local");
        assertThat(local.get("row_count").asInt()).isZero();
        assertThat(local.has("job")).isFalse();
        JsonNode pruned = runOnRepository(0, "backup", "prune", "--keep", "1", "--id", "prune-once");
        assertThat(pruned.get("deleted")).hasSize(1);
        assertThat(runOnRepository(0, "backup", "prune", "--keep", "1", "--id", "prune-once"))
                .isEqualTo(((ObjectNode) pruned).put("replayed", true));
        waitUntil(
                "the markers are deleted",
                () -> repository.resolve("jobs").toFile().list().length == 0);
    }

    @Test
    void interruptedCutLeavesNoRowsPinned() throws InterruptedException {
        Duration maxPause = Duration.ofMillis(200);
        SOURCE.runJson(0, "stop");
        StatusReply status = SOURCE.getAdmin().getBriefStatus();
        try (ShardfenceClient client = TestRows.connectClient(SOURCE);
                BackupCut laterCut = new BackupCut(client, "later", List.of())) {
            try (BackupCut cut = new BackupCut(client, "interrupted", List.of())) {
                Thread.currentThread().interrupt();
                Throwable failure = catchThrowable(() -> cut.takeCut(status, maxPause, Duration.ZERO));
                assertThat(Thread.interrupted() || failure instanceof InterruptedException)
                        .isTrue();
            }
            // Its requests follow any that the interrupted attempt still sends.
            laterCut.takeCut(status, maxPause, Duration.ZERO);

            for (ShardCut shard : laterCut.getShards()) {
                for (int node : shard.getNodesList()) {
                    assertThat(queryCutIndex(
                                    client, node, shard.getShard(), "interrupted", CutAction.CUT_ACTION_RETAIN))
                            .isZero();
                }
            }
        } finally {
            SOURCE.runJson(0, "start");
        }
    }

    @Test
    void emptyOptionValueIsInvalid() {
        runOnRepository(0, "backup");
        String output = "--output=" + getExportFile();

        for (String command : List.of("backup", "verify", "restore")) {
            SOURCE.runJson(2, command, "--repository", "");
        }
        SOURCE.runJson(2, "export", output, "--repository", "");
        SOURCE.runJson(2, "backup", "list", "--repository", "");
        SOURCE.runJson(2, "backup", "prune", "--keep", "1", "--repository", "");
        runOnRepository(2, "verify", "--backup", "");
        runOnRepository(2, "restore", "--backup", "");
        runOnRepository(2, "export", output, "--backup", "");
        SOURCE.runJson(2, "backup", "--output", "");
        assertThat(getExportFile()).doesNotExist();
    }

    @Test
    void holdOfAKilledBackupIsReleasedByTheCoordinator() {
        SOURCE.getAdmin()
                .stop(
                        "killed",
                        StopCommand.newBuilder()
                                .setHold("backup")
                                .setReleaseAfterMs(100)
                                .build());
        SOURCE.getAdmin()
                .stop(
                        "running",
                        StopCommand.newBuilder()
                                .setHold("backup")
                                .setReleaseAfterMs(600_000)
                                .build());

        waitUntil(
                "one hold is released", () -> SOURCE.getAdmin().getBriefStatus().getHoldsCount() == 1);
        SOURCE.runJson(3, "start", "--stop-id", "killed");
        SOURCE.runJson(0, "start", "--stop-id", "running");
    }

    private static long queryCutIndex(ShardfenceClient client, int node, int shard, String backupId, CutAction action) {
        BackupQuery query =
                BackupQuery.newBuilder().setBackupId(backupId).setAction(action).build();
        QueryResult result = client.sendBackupQuery(node, shard, query, Duration.ofMinutes(1))
                .join();
        return result.reply().getBackup().getCut().getIndex();
    }

    /** The claim of a backup, which precedes its uploads, fails while {@code data} is a regular file. */
    private void blockUploads() throws IOException {
        Files.move(Files.createDirectories(repository.resolve("data")), directory.resolve("data"));
        Files.createFile(repository.resolve("data"));
    }

    private void unblockUploads() throws IOException {
        Files.delete(repository.resolve("data"));
        try (Stream<Path> backups = Files.list(directory.resolve("data"))) {
            for (Path backup : backups.toList()) {
                Files.move(
                        backup,
                        Files.createDirectories(repository.resolve("data")).resolve(backup.getFileName()));
            }
        }
    }

    private String beginBlockedBackup() throws IOException {
        return beginBlockedBackup(JOB_TIMEOUT);
    }

    /** Returns the id of a job that has logged its cut, and uploads nothing until {@link #unblockUploads}. */
    private String beginBlockedBackup(Duration timeout) throws IOException {
        waitUntil(
                "every replica is usable", () -> SOURCE.getAdmin().checkHealth().getOk());
        Repository.openOrCreate(
                        createAccess(), SOURCE.getAdmin().getBriefStatus().getClusterId())
                .close();
        blockUploads();
        String job = submitBackup(timeout);
        waitUntil(
                "the cut is logged",
                () -> SOURCE.getAdmin().getJob(job).getStage().equals("uploading"));
        return job;
    }

    private String submitBackup(Duration timeout) throws IOException {
        Command.Builder command = Command.newBuilder().setId(UUID.randomUUID().toString());
        command.getBeginRepositoryJobBuilder().getBackupBuilder().setMaxPauseMs(1_000);
        try (Repository opened = Repository.open(createAccess())) {
            return new JobLauncher(SOURCE.getAdmin(), SOURCE.getLocalCluster().getClusterFile(), timeout)
                    .submitJob(command, opened)
                    .getId();
        }
    }

    private RepositoryAccess createAccess() {
        return RepositoryAccess.newBuilder().setLocation(repository.toString()).build();
    }

    private static String awaitBackup(String job) {
        waitUntil(
                "job " + job + " has ended", () -> SOURCE.getAdmin().getJob(job).hasEndTimeUs());
        return SubmittedJob.requireResult(SOURCE.getAdmin().getJob(job))
                .getBackup()
                .getBackup();
    }

    private JsonNode runOnRepository(int expectedExitCode, String... arguments) {
        return SOURCE.runJson(
                expectedExitCode,
                Stream.concat(Stream.of(arguments), Stream.of("--repository", repository.toString()))
                        .toArray(String[]::new));
    }

    private Path getExportFile() {
        return directory.resolve("export.jsonl");
    }

    private Map<String, String> exportRows(String... options) throws IOException {
        runOnRepository(
                0,
                Stream.concat(Stream.of("export", "--output", getExportFile().toString()), Stream.of(options))
                        .toArray(String[]::new));
        Map<String, String> exported = new TreeMap<>();
        ObjectMapper mapper = new ObjectMapper();
        for (String line : Files.readAllLines(getExportFile())) {
            JsonNode row = mapper.readTree(line);
            assertThat(exported.put(row.get("key").asText(), row.get("value").asText()))
                    .isNull();
        }
        return exported;
    }

    private void changeRows(IntStream indexes) {
        Map<String, String> changes = new TreeMap<>();
        indexes.forEach(index -> {
            byte[] value = new byte[400];
            random.nextBytes(value);
            changes.put(formatKey(index), HexFormat.of().formatHex(value));
        });
        TestRows.writeRows(SOURCE, changes);
        rows.putAll(changes);
    }

    private void deleteRows(IntStream indexes) {
        try (ShardfenceClient client = TestRows.connectClient(SOURCE)) {
            indexes.mapToObj(RepositoryBackupTest::formatKey).forEach(key -> {
                client.delete(key.getBytes(UTF_8)).join();
                rows.remove(key);
            });
        }
    }

    private static String formatKey(int index) {
        return (index % 5 == 0 ? "{tag}" : "key") + index;
    }

    private Path findFile(String prefix) throws IOException {
        try (Stream<Path> paths = Files.walk(repository)) {
            return paths.filter(path -> path.getFileName().toString().startsWith(prefix))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static byte[] flipBit(byte[] bytes) {
        byte[] flipped = bytes.clone();
        flipped[bytes.length / 2] ^= 1;
        return flipped;
    }
}
