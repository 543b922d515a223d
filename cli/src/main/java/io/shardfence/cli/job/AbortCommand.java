package io.shardfence.cli.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.LeavingMarks;
import io.shardfence.cli.support.OutcomeText;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Outcome;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(description = "Abort a job, and return once it can change no owner.")
public final class AbortCommand extends ChangeCommand {
    private static final Duration FILE_UPDATE_TIMEOUT = Duration.ofSeconds(4);

    @Parameters(paramLabel = "JOB", description = "The job id.")
    private String job;

    @Option(names = "--wait-cleanup", description = "Also wait until every shard has dropped the job's moves.")
    private boolean waitCleanup;

    @Override
    protected int runCommand(AdminClient admin) throws InterruptedException {
        Command.Builder command = Command.newBuilder();
        command.getAbortBuilder().setJob(job).setWaitCleanup(waitCleanup);
        Duration timeout = getRemainingTimeout();
        long startNs = System.nanoTime();
        CommandReply reply = submitCommand(admin.withTimeout(timeout), "abort", command);
        Outcome outcome = reply.getOutcome();
        if (outcome.hasNodeId()) {
            updateClusterFile(admin, timeout.minusNanos(System.nanoTime() - startNs));
        }
        return reportReply(
                reply,
                () -> "Aborted job " + Text.quoteForShell(job) + "; " + OutcomeText.describeMoveCounts(outcome)
                        + (outcome.hasMovesCommitted()
                                ? ", " + outcome.getMovesCommitted() + " stay committed."
                                : "."));
    }

    /** The abort has succeeded whatever happens here, so a failure must not change the exit code. */
    private void updateClusterFile(AdminClient admin, Duration remainingTime) throws InterruptedException {
        long timeoutMs = Math.max(0, Math.min(FILE_UPDATE_TIMEOUT.toMillis(), remainingTime.toMillis()));
        try {
            LeavingMarks.unmarkKeptNodes(admin, getClusterFile().path(), Duration.ofMillis(timeoutMs));
        } catch (IOException | RuntimeException e) {
            printNotice("The cluster file may still list the node as `leaving`; repeat this command to update it: "
                    + Text.escapeUnprintable(String.valueOf(e.getMessage())));
        }
    }
}
