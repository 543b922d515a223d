package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.LoadJobs;
import io.shardfence.backup.job.RepositoryRestore;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A restore as a job of the coordinators. Each test begins with an empty cluster. */
@Timeout(600)
class RestoreJobTest {
    private static final Map<String, String> ROWS = TestRows.createIncompressibleRows(1_000);

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 3, null, layout -> layout.setShardCount(2).setChunkCount(16)));

    @TempDir
    static Path directory;

    @BeforeAll
    static void createBackup() throws IOException {
        Files.write(getKeyPath(), "0123456789abcdef".repeat(2).getBytes(UTF_8));
        TestRows.writeRows(CLUSTER, ROWS);
        CLUSTER.runJson(
                0,
                "backup",
                "--repository",
                getRepositoryPath().toString(),
                "--key-file",
                getKeyPath().toString());
    }

    @BeforeEach
    void deleteRows() {
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            ROWS.keySet().stream()
                    .map(key -> client.delete(key.getBytes(UTF_8)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    @Test
    void jobOutlivesItsCommandAndItsCoordinatorAndIgnoresHolds() throws Exception {
        CLUSTER.runJson(0, "stop", "--id", "stop");
        String jobId = beginBlockedJob(Duration.ofMinutes(1));
        TestCluster.waitUntil(
                "the job names its wait", () -> CLUSTER.runCli("jobs").out().contains("same repository"));
        assertThat(CLUSTER.getAdmin().getStatus().getActiveJobsList())
                .extracting(Job::getKind)
                .containsExactly("restore");

        CLUSTER.killNode("coordinator-1");
        CLUSTER.getLocalCluster().startNode("coordinator-1");
        revealRepository();

        Job job = awaitEnd(jobId);
        assertThat(job.getResult().getRowCount()).isEqualTo(ROWS.size());
        assertThat(TestRows.readRows(CLUSTER)).isEqualTo(ROWS);
        assertThat(CLUSTER.runJson(3, "abort", jobId).toString()).contains("too_late");
        assertThat(runRestore(0, "--id", jobId + "-of-the-user").get("result").asText())
                .isEqualTo("already_restored");
        CLUSTER.runJson(0, "start", "--stop-id", "stop");
    }

    @Test
    void abortedRestoreStaysFencedUntilItIsResumed() throws Exception {
        String jobId = beginBlockedJob(Duration.ofMinutes(1));

        CLUSTER.runJson(0, "abort", jobId);
        revealRepository();

        assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_ABORTED);
        assertThatThrownBy(() -> TestRows.readRows(CLUSTER)).hasMessageContaining(Restores.UNFINISHED_REASON);
        assertThat(runRestore(0).get("result").asText()).isEqualTo("resumed");
        assertThat(TestRows.readRows(CLUSTER)).isEqualTo(ROWS);
    }

    @Test
    void jobThatCannotAdvanceFailsWithTheReasonAndCanBeDiscarded() throws Exception {
        Outcome failure = awaitEnd(beginBlockedJob(Duration.ofSeconds(2))).getFailure();
        revealRepository();

        assertThat(failure.getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
        assertThat(failure.getReason()).contains("no shard has advanced for 8000 ms", "server-", "same repository");
        CLUSTER.runJson(0, "restore", "--discard");
        assertThat(TestRows.readRows(CLUSTER)).isEmpty();
    }

    @Test
    void restoreThatCannotFitIsRefusedBeforeItsFence() {
        RestoreRecord before = CLUSTER.getAdmin().getStatus().getRestore();
        Command.Builder begin = Commands.createRestoreBegin("too-large", "backup", before.getVersion()).toBuilder();
        begin.getBeginRestoreBuilder()
                .setStage(RestoreStage.RESTORE_STAGE_CHECKING)
                .setTableByteCount(1L << 60);

        Outcome outcome = CLUSTER.getAdmin().executeCommand(begin.build()).getOutcome();

        assertThat(outcome.getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
        assertThat(outcome.getReason())
                .containsPattern("does not fit: server server-1 would receive about .* and has room for");
        assertThat(CLUSTER.getAdmin().getStatus().getRestore()).isEqualTo(before);
    }

    @Test
    void restoreGoesOnWithoutADeadServerWhichThenCatchesUp() throws Exception {
        String jobId = beginBlockedJob(Duration.ofMinutes(1));
        CLUSTER.killNode("server-3");
        revealRepository();
        assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);

        CLUSTER.getLocalCluster().startNode("server-3");
        TestCluster.waitUntil(
                "server-3 is a spare again",
                () -> CLUSTER.getAdmin().getShards().getShardsList().stream()
                        .allMatch(shard -> shard.getSpareReplicaCount() == 1));

        CLUSTER.runScrub();
        assertThat(CLUSTER.readLog("server-3")).contains("missed a table file").doesNotContain("found its rows wrong");
        assertThat(TestRows.readRows(CLUSTER)).isEqualTo(ROWS);
    }

    /** Begins a restore whose repository then vanishes, and ends its command as a closed terminal would. Returns the job's id. */
    private static String beginBlockedJob(Duration timeout) throws IOException, InterruptedException {
        List<String> jobIds = new ArrayList<>();
        LoadJobs jobs = new LoadJobs(CLUSTER.getAdmin(), timeout, job -> {
            jobIds.add(job.getId());
            throw new InterruptedException();
        });
        try (Repository repository = Repository.open(RepositoryAccess.newBuilder()
                .setLocation(getRepositoryPath().toString())
                .setKey(ByteString.copyFrom(Files.readAllBytes(getKeyPath())))
                .build())) {
            RestoreSource source = RestoreSources.runBeforeLoad(
                    new RepositoryRestore(
                            jobs, repository, new Catalog(repository).readManifest(null), false, notice -> {}),
                    () -> Files.move(getRepositoryPath(), directory.resolve("hidden")));
            assertThatThrownBy(() -> RestoreSources.restoreBackup(CLUSTER, source))
                    .isInstanceOf(InterruptedException.class);
        }
        return jobIds.get(0);
    }

    private static void revealRepository() throws IOException {
        Files.move(directory.resolve("hidden"), getRepositoryPath());
    }

    private static Job awaitEnd(String jobId) {
        TestCluster.waitUntil(
                "the job has ended", () -> CLUSTER.getAdmin().getJob(jobId).hasEndTimeUs());
        return CLUSTER.getAdmin().getJob(jobId);
    }

    private static JsonNode runRestore(int expectedExitCode, String... options) {
        return CLUSTER.runJson(
                expectedExitCode,
                Stream.concat(
                                Stream.of(
                                        "restore", "--repository=" + getRepositoryPath(), "--key-file=" + getKeyPath()),
                                Stream.of(options))
                        .toArray(String[]::new));
    }

    private static Path getRepositoryPath() {
        return directory.resolve("repository");
    }

    private static Path getKeyPath() {
        return directory.resolve("key");
    }
}
