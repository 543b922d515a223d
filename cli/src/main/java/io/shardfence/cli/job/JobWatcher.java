package io.shardfence.cli.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.backup.job.SubmittedJob;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shows a job's progress: redrawn in place on a terminal, and as occasional lines in a log. */
public final class JobWatcher {
    private static final long POLL_INTERVAL_MS = 100;
    private static final long LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
    private static final String CLEAR_LINE = "\r\033[K";
    /** Without these a line wider than the terminal would wrap, and each redraw would scroll. */
    private static final String DISABLE_WRAP = "\033[?7l";

    private static final String ENABLE_WRAP = "\033[?7h";

    private final AdminClient admin;
    private final PrintWriter err;

    @SuppressWarnings("SystemConsoleNull") // Console.isTerminal needs Java 22.
    private final boolean isTerminal = System.console() != null;

    private String shownLine = "";
    private int printedNoticeCount;
    private long shownNs = System.nanoTime() - LOG_INTERVAL_NS;

    public JobWatcher(AdminClient admin, PrintWriter err) {
        this.admin = admin;
        this.err = err;
    }

    /** Returns the job once it is committed or aborted. */
    public Job awaitEnd(String jobId) throws InterruptedException {
        return awaitEnd(jobId, () -> admin.getJob(jobId));
    }

    /**
     * Prints the notices of a restore's or import's job until it ends. Throws an {@link AdminException} unless it commits.
     *
     * @param commandId repeats the command, unlike the job's generated id; null if the command takes none
     */
    public JobResult awaitLoadResult(SubmittedJob job, @Nullable String commandId) throws InterruptedException {
        return SubmittedJob.requireResult(awaitEnd(commandId, () -> printNotices(job.pollJob())));
    }

    /**
     * Prints the notices of a repository job that has the command's id, and returns the job however it ends. Only that end is definite:
     * the servers may go on with a job that the coordinators have lost, or no longer show to this caller. So every failure is retryable.
     *
     * @param abortCommand the command line that aborts {@code job}
     */
    public Job awaitEnd(SubmittedJob job, String abortCommand) throws InterruptedException {
        err.println(Text.escapeUnprintable(
                job.isReplayed()
                        ? "an earlier command with this id began the job, and this one only reports it; if it still runs, end it with: "
                                + abortCommand
                        : "the job goes on without this command; to end it, run: " + abortCommand));
        Job ended;
        try {
            ended = awaitEnd(job.getId(), () -> printNotices(job.pollJob()));
        } catch (AdminException e) {
            throw e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE
                    ? e
                    : Failures.createRetryable("job " + job.getId() + " may have taken effect, or may still do so: "
                            + e.getOutcome().getReason());
        }
        if (!job.hadEndedBeforeSubmission()
                || ended.getFailure().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
            return ended;
        }
        // Exit code 75 would ask for yet another repetition with this id.
        return ended.toBuilder()
                .setFailure(Outcomes.createRejected("job " + job.getId()
                        + " has failed, perhaps after a part of its work, and only a new --id repeats it: "
                        + ended.getFailure().getReason()))
                .build();
    }

    private Job printNotices(Job job) {
        for (; printedNoticeCount < job.getNoticesCount(); printedNoticeCount++) {
            clearProgress();
            err.println(Text.escapeUnprintable(job.getNotices(printedNoticeCount)));
        }
        return job;
    }

    private Job awaitEnd(@Nullable String commandId, Supplier<Job> poller) throws InterruptedException {
        try {
            Job job = poller.get();
            while (!job.hasEndTimeUs()) {
                showProgress(JobText.formatProgressBar(job));
                Thread.sleep(POLL_INTERVAL_MS);
                job = poller.get();
            }
            clearProgress();
            return job;
        } catch (AdminException e) {
            clearProgress();
            err.println("The job has begun, but its state is unknown. To wait again, repeat this command"
                    + (commandId == null ? "" : " with --id " + Text.quoteForShell(commandId)));
            throw e;
        }
    }

    private void showProgress(String line) {
        if (isTerminal) {
            err.append(CLEAR_LINE + DISABLE_WRAP + line + ENABLE_WRAP).flush();
        } else if (!line.equals(shownLine) && System.nanoTime() - shownNs >= LOG_INTERVAL_NS) {
            err.println(line);
            shownLine = line;
            shownNs = System.nanoTime();
        }
    }

    private void clearProgress() {
        if (isTerminal) {
            err.append(CLEAR_LINE).flush();
        }
    }
}
