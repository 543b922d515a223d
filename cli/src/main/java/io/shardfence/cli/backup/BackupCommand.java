package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.Backup;
import io.shardfence.api.backup.BackupCut;
import io.shardfence.api.backup.BackupEvents;
import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.job.JobLauncher;
import io.shardfence.backup.job.SubmittedJob;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.hold.OwnHold;
import io.shardfence.cli.hold.SignalGuard;
import io.shardfence.cli.job.JobWatcher;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.CommandIds;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.CutPause;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StopCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = "Cut every shard at one instant under a short hold, and save the cut.",
        subcommands = {
            ListBackupsCommand.class,
            MergeBackupsCommand.class,
            PruneBackupsCommand.class,
            ScheduleBackupsCommand.class
        })
public final class BackupCommand extends ChangeCommand {
    private static final int MAX_CLIENT_COUNT = 4;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    /** The attempts take up to one timeout, and the last of them has three rounds. */
    private static final int TIMEOUTS_PER_HOLD = 4;

    @Mixin
    private RepositoryOptions repositoryOptions;

    @Option(names = "--full", description = "With --repository: upload every row, even if the repository has a backup.")
    private boolean full;

    @Mixin
    private DestinationOptions destination = new DestinationOptions();

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "In place of --repository: download snapshots into DIR, which must hold none.")
    private @Nullable Path output;

    private final String stopId = CommandIds.generateId("backup");
    private long holdMs;

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        if (repositoryOptions.isPresent() == (output != null)) {
            throw new IllegalArgumentException("give either --repository or --output");
        } else if (output != null && output.toString().isEmpty()) {
            throw new IllegalArgumentException("--output must not be empty");
        } else if (output != null && repositoryOptions.hasKey()) {
            throw new IllegalArgumentException(
                    "--output does not encrypt; use --repository, or omit --key-file and unset SHARDFENCE_KEY_FILE");
        } else if (output != null && (destination.newRepository || findId() != null)) {
            throw new IllegalArgumentException("--new-repository and --id need --repository");
        }
        destination.checkOptions(repositoryOptions);
        if (output == null) {
            return addToRepository(admin);
        }
        try (SignalGuard unused = new SignalGuard();
                Backup backup = Backup.prepareDirectory(output)) {
            return downloadSnapshots(admin, backup, output);
        }
    }

    private int addToRepository(AdminClient admin) throws IOException, InterruptedException {
        try (Repository repository = destination.openRepository(repositoryOptions, getClusterFile(), admin)) {
            var command = io.shardfence.protocol.wire.Command.newBuilder().setId(getId("backup"));
            command.getBeginRepositoryJobBuilder()
                    .setBackup(destination.createSpec().setFull(full));
            SubmittedJob job = new JobLauncher(admin, getClusterFile(), getTimeout()).submitJob(command, repository);
            String abortCommand = formatCommand("abort " + Text.quoteForShell(job.getId()));
            JobResult result = SubmittedJob.requireResult(new JobWatcher(admin, getErr()).awaitEnd(job, abortCommand));
            JobLauncher.requireVisibleBackup(repository, result);
            Map<String, Object> tree = BackupReports.createResultTree(repository, result);
            String text = BackupReports.formatUpload(result.getBackup()) + BackupReports.addJob(tree, job);
            int exitCode = BackupReports.reportDefect(result.getBackup(), tree, this::printNotice);
            printResult(tree, () -> text);
            return exitCode;
        }
    }

    private int downloadSnapshots(AdminClient admin, Backup backup, Path directory)
            throws IOException, InterruptedException {
        List<ShardfenceClient> clients = Stream.generate(() -> ShardfenceClient.connect(getClusterFile(), getTimeout()))
                .limit(getClientCount())
                .toList();
        try (BackupCut cut = new BackupCut(clients.get(0), stopId, List.of())) {
            StatusReply status = takeCut(admin, clients.get(0), cut);
            BackupSet snapshots = backup.writeSnapshots(clients, cut, status, stopId);
            Map<String, Object> tree = BackupReports.createTree(directory, snapshots);
            tree.put("unconfirmed_shards", cut.listUnconfirmedShards());
            int exitCode = ExitCodes.OK;
            if (cut.listUnconfirmedShards().isEmpty()) {
                recordFinish(admin, status);
            } else {
                exitCode = BackupReports.reportRejection(
                        "the snapshots may lack rows of shards " + cut.listUnconfirmedShards()
                                + ", which no second replica has confirmed; keep the earlier backups, and take another once they have two live replicas",
                        tree,
                        this::printNotice);
            }
            printReport(tree, BackupReports.formatSummary("wrote and verified", directory, snapshots));
            return exitCode;
        } finally {
            clients.forEach(ShardfenceClient::close);
        }
    }

    private void recordFinish(AdminClient admin, StatusReply status) {
        Outcome recorded = BackupEvents.recordEvent(admin, stopId, BackupEvent.BACKUP_EVENT_FINISH, status.getTimeUs());
        if (recorded.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            printNotice("warning: the backup age metric may not count this backup: " + recorded.getReason());
        }
    }

    private StatusReply takeCut(AdminClient admin, ShardfenceClient client, BackupCut cut) throws InterruptedException {
        connectToLeaders(admin, client);
        try (OwnHold hold = createHold(admin)) {
            long startNs = System.nanoTime();
            hold.placeHold();
            StatusReply status = admin.getBriefStatus();
            CutPause pause = new CutPause(destination.createSpec().build(), 0, status.getShardCount());
            boolean oneInstant = cut.takeCut(status, pause, getTimeout());
            hold.releaseUnbrokenHold();
            holdMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            if (!oneInstant) {
                throw Failures.createRetryable(describeMissedInstant(pause));
            }
            return status;
        }
    }

    /** Keeps the handshakes out of the hold. The cut reports a shard that does not answer. */
    private static void connectToLeaders(AdminClient admin, ShardfenceClient client) throws InterruptedException {
        CompletableFuture<?>[] replies = IntStream.range(
                        0, admin.getBriefStatus().getShardCount())
                .mapToObj(client::listChunks)
                .toArray(CompletableFuture<?>[]::new);
        Failures.awaitResult(
                CompletableFuture.allOf(replies)
                        .orTimeout(CONNECT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .handle((unused, failure) -> true),
                "connect");
    }

    private static String describeMissedInstant(CutPause pause) {
        return "in every attempt, a write followed the cut of its shard before that was confirmed; if round trips or log syncs are slow, raise --max-pause from "
                + Durations.formatMillis(pause.getPauseMs());
    }

    private void printReport(Map<String, Object> tree, String text) {
        tree.put("stop_id", stopId);
        tree.put("hold_ms", holdMs);
        tree.put("one_instant", true);
        printResult(tree, () -> text);
    }

    /** A client's thread and its file writers occupy two cores. */
    private static int getClientCount() {
        return Math.max(1, Math.min(MAX_CLIENT_COUNT, Runtime.getRuntime().availableProcessors() / 2));
    }

    private OwnHold createHold(AdminClient admin) {
        String releaseCommand = formatCommand("start --stop-id " + stopId);
        long releaseAfterMs = TIMEOUTS_PER_HOLD * getTimeout().toMillis();
        // Printed first, because nothing can be printed after SIGKILL.
        printNotice("stopping with id " + stopId + "; if this process is killed, the hold ends after "
                + Durations.formatMillis(releaseAfterMs) + ", or run: " + releaseCommand);
        StopCommand stop = StopCommand.newBuilder()
                .setHold(destination.holdName)
                .setReason("shardfence backup")
                .setReleaseAfterMs(releaseAfterMs)
                .build();
        return new OwnHold(admin, stopId, stop, releaseCommand, this::printNotice);
    }
}
