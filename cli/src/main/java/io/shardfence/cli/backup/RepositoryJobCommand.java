package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.backup.job.JobLauncher;
import io.shardfence.backup.job.RepositoryTasks;
import io.shardfence.backup.job.SubmittedJob;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.job.JobWatcher;
import io.shardfence.cli.support.CliCommand;
import io.shardfence.cli.support.ClusterOption;
import io.shardfence.cli.support.CommandIds;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.LocalCommandAudit;
import io.shardfence.cli.support.Text;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A command that runs as a job on the servers, or with {@code --local} in this process. Only the log orders an abort and a job's effect,
 * and only a cluster shows that the repository is its own. So no failure turns a prune or a merge into local work, and a verification,
 * which changes no backup, becomes local only before the command has named a job to abort.
 */
abstract class RepositoryJobCommand extends CliCommand {
    @Mixin
    private ClusterOption cluster;

    @Option(names = "--local", description = "Do the work in this process, even if a cluster is given.")
    private boolean local;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The job's id; a retry with it watches the same job (default: generated).")
    private @Nullable String id;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            converter = Durations.class,
            description = "How long the job retries each step (default: 30s).")
    private Duration timeout = AdminClient.DEFAULT_TIMEOUT;

    private record RemoteResult(SubmittedJob job, JobResult result) {}

    /** Runs {@code job}, and prints its result, of which {@code reporter} prints any warnings and returns the text. Returns the exit code. */
    final int runJob(Repository repository, BeginRepositoryJobCommand.Builder job, Function<JobResult, String> reporter)
            throws IOException, InterruptedException {
        if (job.hasPrune() && !local && !cluster.isPresent()) {
            throw new IllegalArgumentException(
                    "a prune runs as a job of the repository's cluster; give --cluster, or --local to delete in this process");
        }
        String jobId =
                id != null ? id : CommandIds.generateId(job.getSpecCase().name().toLowerCase(Locale.ROOT));
        Optional<RemoteResult> remoteResult =
                local || !cluster.isPresent() ? Optional.empty() : runOnServers(repository, jobId, job.build());
        if (remoteResult.isEmpty() && job.hasPrune() && cluster.isPresent()) {
            new LocalCommandAudit(cluster::loadClusterFile, this::printNotice, null)
                    .recordCommand("prune", repository.getAccess().getLocation(), "");
        }
        Set<String> notices = ConcurrentHashMap.newKeySet();
        JobResult result = remoteResult.isPresent()
                ? remoteResult.get().result()
                : RepositoryTasks.runLocally(
                        repository, job.build(), Runtime.getRuntime().maxMemory(), notice -> {
                            if (notices.add(notice)) {
                                printNotice(notice);
                            }
                        });
        String text = reporter.apply(result);
        Map<String, Object> tree = BackupReports.createResultTree(repository, result);
        String suffix = remoteResult
                .map(remote -> BackupReports.addJob(tree, remote.job()))
                .orElse("");
        int exitCode = BackupReports.reportDefect(result.getBackup(), tree, this::printNotice);
        printResult(tree, () -> text + suffix);
        return exitCode;
    }

    /** Returns empty for a verification that this process must do. */
    private Optional<RemoteResult> runOnServers(Repository repository, String jobId, BeginRepositoryJobCommand job)
            throws IOException, InterruptedException {
        ClusterFile clusterFile;
        AdminClient connected;
        try {
            clusterFile = cluster.loadClusterFile();
            connected = AdminClient.connect(clusterFile);
        } catch (ConfigException e) {
            if (!job.hasVerify()) {
                throw e;
            }
            return reportFallback(String.valueOf(e.getMessage()));
        }
        try (AdminClient admin = connected.withTimeout(timeout)) {
            JobLauncher launcher = new JobLauncher(admin, clusterFile, timeout);
            // Only the coordinators know whether the job of a given id has been aborted, or has already run.
            Optional<String> obstacle = launcher.findObstacle(repository)
                    .or(() -> job.hasVerify() && id == null ? launcher.findContactFailure() : Optional.empty());
            if (obstacle.isPresent() && job.hasVerify()) {
                return reportFallback(obstacle.get());
            } else if (obstacle.isPresent()) {
                throw Failures.createRejected(obstacle.get());
            }
            SubmittedJob submitted;
            try {
                submitted =
                        launcher.submitJob(Command.newBuilder().setId(jobId).setBeginRepositoryJob(job), repository);
            } catch (IOException e) {
                if (!job.hasVerify()) {
                    throw e;
                }
                return reportFallback("it cannot write to the repository: " + e.getMessage());
            } catch (AdminException e) {
                // An abort has barred the id, or it names another command. Doing the work here would ignore that.
                if (!job.hasVerify()
                        || id != null
                        || e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_INVALID) {
                    throw e;
                }
                return reportFallback(e.getOutcome().getReason());
            }
            Job ended = new JobWatcher(admin, getErr())
                    .awaitEnd(submitted, cluster.formatCommand("abort " + Text.quoteForShell(jobId)));
            if (JobLauncher.isUnstarted(ended)) {
                printNotice("the job has changed nothing; if the servers cannot use the repository, pass --local");
            }
            return Optional.of(new RemoteResult(submitted, SubmittedJob.requireResult(ended)));
        }
    }

    private Optional<RemoteResult> reportFallback(String reason) {
        printNotice("working in this process instead of on the servers, because " + reason);
        return Optional.empty();
    }
}
