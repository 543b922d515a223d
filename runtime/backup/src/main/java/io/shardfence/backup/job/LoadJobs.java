package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.load.FileServer;
import io.shardfence.backup.repository.TemporaryBackup;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Submits the job of a restore or an import, and waits for its result. */
public record LoadJobs(AdminClient admin, Duration timeout, Watcher watcher) {
    public interface Watcher {
        /** Throws an {@link AdminException} unless the job commits. */
        JobResult awaitResult(SubmittedJob job) throws InterruptedException;
    }

    /** The cluster is fenced, so a refusal must not say that the command had no effect. */
    SubmittedJob submitRestore(LoadSpec.Builder spec, RepositoryAccess access) {
        try {
            return submitJob(BeginRepositoryJobCommand.newBuilder().setRestore(spec), access);
        } catch (AdminException e) {
            throw Failures.createRestoreInterruption(e.getOutcome());
        }
    }

    /** Only the end of {@code job} is definite. A failed request, as after the rotation of a token or a rollback, is retryable. */
    JobResult awaitResult(SubmittedJob job) throws InterruptedException {
        try {
            return watcher.awaitResult(job);
        } catch (AdminException e) {
            if (e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                throw e;
            }
            return SubmittedJob.requireResult(findEndedJob(job)
                    .orElseThrow(() -> Failures.createRetryable(
                            "job " + job.getId() + " may be unfinished, so repeat the command: "
                                    + e.getOutcome().getReason())));
        }
    }

    private Optional<Job> findEndedJob(SubmittedJob job) {
        try {
            return Optional.of(admin.getJob(job.getId())).filter(Job::hasEndTimeUs);
        } catch (AdminException e) {
            return Optional.empty();
        }
    }

    /** Serves {@code files} until {@code job} has ended. If this process is told to exit, it aborts the job, which could not advance. */
    JobResult serveJob(SubmittedJob job, ShardfenceClient client, TemporaryBackup files)
            throws IOException, InterruptedException {
        Thread abortHook = new Thread(() -> abortJob(job));
        Runtime.getRuntime().addShutdownHook(abortHook);
        FileServer server = new FileServer(admin, client, files);
        try (server) {
            return awaitResult(job);
        } finally {
            try {
                Runtime.getRuntime().removeShutdownHook(abortHook);
            } catch (IllegalStateException e) {
                // The process is exiting, and the hook runs.
            }
        }
    }

    /** The job has an id of its own, because a restore that fails leaves the user's id free. */
    SubmittedJob submitJob(BeginRepositoryJobCommand.Builder job, RepositoryAccess access) {
        String id = job.getSpecCase().name().toLowerCase(Locale.ROOT) + "-"
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
        return SubmittedJob.submitJob(
                admin, Command.newBuilder().setId(id).setBeginRepositoryJob(job), access, timeout);
    }

    /** Returns what {@code jobs} shows as the repository of served files. */
    static RepositoryAccess describeServedFiles(String description) {
        return RepositoryAccess.newBuilder()
                .setLocation(Restore.truncateSource(description))
                .build();
    }

    private void abortJob(SubmittedJob job) {
        Command.Builder abort = Command.newBuilder().setId(job.getId() + "-abort");
        abort.getAbortBuilder().setJob(job.getId());
        try {
            admin.executeCommand(abort.build());
        } catch (AdminException e) {
            // The job then fails by its timeout.
        }
    }
}
