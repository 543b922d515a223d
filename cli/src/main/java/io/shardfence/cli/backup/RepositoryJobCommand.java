package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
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

/** A command that runs as a job on the servers if it is given a cluster that can do so, and otherwise in this process. */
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

    /** Runs {@code job}, and prints its result, of which {@code reporter} prints any warnings and returns the text. */
    final void runJob(
            Repository repository, BeginRepositoryJobCommand.Builder job, Function<JobResult, String> reporter)
            throws IOException, InterruptedException {
        String jobId =
                id != null ? id : CommandIds.generateId(job.getSpecCase().name().toLowerCase(Locale.ROOT));
        Optional<JobResult> remoteResult =
                local || !cluster.isPresent() ? Optional.empty() : runOnServers(repository, jobId, job.build());
        if (remoteResult.isEmpty() && job.hasPrune() && cluster.isPresent()) {
            new LocalCommandAudit(cluster::loadClusterFile, this::printNotice)
                    .recordCommand("prune", repository.getAccess().getLocation(), "");
        }
        Set<String> notices = ConcurrentHashMap.newKeySet();
        JobResult result = remoteResult.isPresent()
                ? remoteResult.get()
                : RepositoryTasks.runLocally(repository, job.build(), notice -> {
                    if (notices.add(notice)) {
                        printNotice(notice);
                    }
                });
        String text = reporter.apply(result);
        Map<String, Object> tree = BackupReports.createResultTree(repository, result);
        remoteResult.ifPresent(unused -> tree.put("job", jobId));
        printResult(tree, () -> text);
    }

    /** Returns empty if no server has begun the work. */
    private Optional<JobResult> runOnServers(Repository repository, String jobId, BeginRepositoryJobCommand job)
            throws InterruptedException {
        ClusterFile clusterFile;
        AdminClient connected;
        try {
            clusterFile = cluster.loadClusterFile();
            connected = AdminClient.connect(clusterFile);
        } catch (ConfigException e) {
            return reportFallback(String.valueOf(e.getMessage()));
        }
        try (AdminClient admin = connected.withTimeout(timeout)) {
            JobLauncher launcher = new JobLauncher(admin, clusterFile, timeout);
            // Only the coordinators know whether the job of a given id has been aborted, or has already run.
            Optional<String> obstacle = launcher.findObstacle(repository)
                    .or(() -> id == null ? launcher.findContactFailure() : Optional.empty());
            if (obstacle.isPresent()) {
                return reportFallback(obstacle.get());
            }
            SubmittedJob submitted;
            try {
                submitted =
                        launcher.submitJob(Command.newBuilder().setId(jobId).setBeginRepositoryJob(job), repository);
            } catch (IOException e) {
                return reportFallback("it cannot write to the repository: " + e.getMessage());
            } catch (AdminException e) {
                // An abort has barred the id, or it names another command. Doing the work here would ignore that.
                if (id != null || e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_INVALID) {
                    throw e;
                }
                return reportFallback(e.getOutcome().getReason());
            }
            printNotice("the job goes on without this command; to end it, run: "
                    + cluster.formatCommand("abort " + Text.quoteForShell(jobId)));
            Job ended = new JobWatcher(admin, getErr()).awaitEnd(submitted);
            return JobLauncher.isUnstarted(ended)
                    ? reportFallback(ended.getFailure().getReason())
                    : Optional.of(SubmittedJob.requireResult(ended));
        }
    }

    private Optional<JobResult> reportFallback(String reason) {
        printNotice("working in this process instead of on the servers, because " + reason);
        return Optional.empty();
    }
}
