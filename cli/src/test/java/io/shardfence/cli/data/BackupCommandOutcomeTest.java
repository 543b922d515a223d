package io.shardfence.cli.data;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.backup.job.LoadJobs;
import io.shardfence.backup.job.RepositoryRestore;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.backup.repository.RestorePin;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.job.JobWatcher;
import io.shardfence.cli.support.OutcomeText;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exit codes, advice and notices of {@code backup} and {@code restore}. Each test has its own repository. */
@Timeout(600)
class BackupCommandOutcomeTest {
    private static final LocalClusterOptions OPTIONS = new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1).setChunkCount(2));

    @RegisterExtension
    static final TestCluster SOURCE = new TestCluster(OPTIONS);

    @RegisterExtension
    static final TestCluster TARGET = new TestCluster(OPTIONS);

    @TempDir
    Path directory;

    @Test
    void refusedFirstRestoreNamesItsCauseBesideAPin() throws Exception {
        takeBackup(Map.of("payment", "settled"));
        assertThat(SOURCE.getAdmin().getBriefStatus().getRestore().getBackup()).isEmpty();
        try (Repository repository = Repository.open(createAccess())) {
            Catalog catalog = new Catalog(repository);
            BackupManifest manifest = catalog.readManifest(null);
            RestorePin pin = new RestorePin(manifest.getBackupId(), 1, "another-cluster", 1);
            assertThat(pin.writeFile(repository, manifest)).isTrue();

            assertThat(SOURCE.runJson(3, "restore", getRepositoryOption()).toString())
                    .contains("not empty");

            assertThat(catalog.listPins()).containsExactly(pin);
        }
    }

    @Test
    void repetitionOfAFailedBackupHasADefiniteOutcome() throws IOException {
        Repository.openOrCreate(
                        createAccess(), SOURCE.getAdmin().getBriefStatus().getClusterId())
                .close();
        Path obstacle = directory.resolve("data");
        Files.deleteIfExists(obstacle);
        Files.createFile(obstacle);
        // With this timeout, the command can end before it has submitted the job.
        waitUntil("the job has ended", () -> {
            SOURCE.runCli("backup", getRepositoryOption(), "--id=tonight", "--timeout=2s");
            return hasJobEnded(SOURCE, "tonight");
        });
        assertThat(SOURCE.getAdmin().getJob("tonight").getState()).isEqualTo(JobState.JOB_STATE_FAILED);
        Files.delete(obstacle);

        CliResult repetition = SOURCE.runCli("backup", getRepositoryOption(), "--id=tonight");

        assertThat(repetition.expectExitCode(3).err()).contains("only a new --id repeats it");
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "verify", "backup merge", "backup prune --keep=1"})
    void usedIdReportsTheRecordedOutcome(String command) {
        takeBackup(Map.of("payment", "settled"));
        List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
        arguments.addAll(List.of(getRepositoryOption(), "--id=used-" + command.replaceAll("\\W", "-")));
        String[] textArguments = arguments.toArray(String[]::new);
        assertThat(SOURCE.runJson(0, textArguments).get("replayed").asBoolean()).isFalse();

        CliResult repetition = SOURCE.runCli(textArguments).expectExitCode(0);

        assertThat(repetition.out()).contains(OutcomeText.REPLAY_NOTE);
        assertThat(repetition.err()).contains("an earlier command with this id began the job");
        assertThat(SOURCE.runJson(0, textArguments).get("replayed").asBoolean()).isTrue();
    }

    @Test
    void interruptedRestoreCanBeRepeatedWithTheIdThatItPrints() throws Exception {
        takeBackup(Map.of("payment", "settled"));
        StringWriter advice = new StringWriter();
        AtomicReference<String> jobId = new AtomicReference<>();
        AdminClient admin = TARGET.getAdmin();
        LoadJobs jobs = new LoadJobs(admin, Duration.ofMinutes(5), job -> {
            jobId.set(job.getId());
            try {
                TARGET.pauseNode("coordinator-1");
                try {
                    return new JobWatcher(admin.withTimeout(Duration.ofMillis(200)), new PrintWriter(advice))
                            .awaitLoadResult(job, "drill");
                } finally {
                    TARGET.signalNode("coordinator-1", "CONT");
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        try (Repository repository = Repository.open(createAccess());
                ShardfenceClient client = TestRows.connectClient(TARGET)) {
            RepositoryRestore restore = new RepositoryRestore(
                    jobs, repository, new Catalog(repository).readManifest(null), false, notice -> {});
            assertThatThrownBy(() -> restore.restoreBackup(client, "drill")).isInstanceOf(AdminException.class);
        }
        Matcher printedId = Pattern.compile("--id (\\S+)").matcher(advice.toString());
        assertThat(printedId.find()).as(advice.toString()).isTrue();
        waitUntil("the job has ended", () -> hasJobEnded(TARGET, jobId.get()));
        assertThat(admin.getJob(jobId.get()).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);

        CliResult repetition = TARGET.runCli("restore", getRepositoryOption(), "--id=" + printedId.group(1));

        repetition.expectExitCode(0);
    }

    @Test
    void backupAfterManyDeletesIsIncrementalOrSaysWhyNot() {
        // Their delete records exceed the budget of 4 MiB.
        List<String> keys = IntStream.range(0, 5_000)
                .mapToObj(index -> "k".repeat(1_000) + index)
                .toList();
        takeBackup(keys.stream().collect(Collectors.toMap(key -> key, key -> "value")));
        assertThat(isIncremental(takeBackup(Map.of("payment", "open")))).isTrue();
        try (ShardfenceClient client = TestRows.connectClient(SOURCE)) {
            keys.stream()
                    .map(key -> client.delete(key.getBytes(UTF_8)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }

        CliResult backup = takeBackup(Map.of());

        boolean isIncremental = isIncremental(backup);
        assertThat(isIncremental || backup.err().contains("full backup, because"))
                .as(backup.out() + backup.err())
                .isTrue();
    }

    private CliResult takeBackup(Map<String, String> addedRows) {
        TestRows.writeRows(SOURCE, addedRows);
        return SOURCE.runCli("backup", getRepositoryOption(), "--json").expectExitCode(0);
    }

    private static boolean isIncremental(CliResult backup) {
        return backup.parseJson().get("incremental").asBoolean();
    }

    private static boolean hasJobEnded(TestCluster cluster, String jobId) {
        try {
            return cluster.getAdmin().getJob(jobId).hasEndTimeUs();
        } catch (AdminException e) {
            return false;
        }
    }

    private RepositoryAccess createAccess() {
        return RepositoryAccess.newBuilder().setLocation(directory.toString()).build();
    }

    private String getRepositoryOption() {
        return "--repository=" + directory;
    }
}
