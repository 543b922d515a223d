package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositorySecrets;
import java.time.Duration;

/** A repository job that a command or an HTTP request has begun, or has found under its id. */
public final class SubmittedJob {
    private final AdminClient admin;
    private final Command command;
    private final RepositorySecrets secrets;
    private final boolean replayed;
    private boolean wasSeenRunning;

    private SubmittedJob(AdminClient admin, Command command, RepositorySecrets secrets) {
        this.admin = admin;
        this.command = command;
        this.secrets = secrets;
        CommandReply reply = admin.executeCommand(command, secrets);
        Failures.requireOk(reply.getOutcome());
        replayed = reply.getReplayed();
    }

    /**
     * Logs {@code command} with the location of {@code access}, and hands the secrets of {@code access} to the cluster.
     *
     * @param command has an id and the job's spec
     * @param access the result of {@code Repository.getAccess}, whose key is the derived one
     * @throws AdminException unless the outcome is OK
     */
    public static SubmittedJob submitJob(
            AdminClient admin, Command.Builder command, RepositoryAccess access, Duration timeout) {
        RepositorySecrets secrets = Repositories.getSecrets(access);
        command.getBeginRepositoryJobBuilder()
                .setRepository(Repositories.getLocation(access))
                .getSubmissionBuilder()
                .setHasSecrets(!secrets.equals(RepositorySecrets.getDefaultInstance()))
                .setTimeoutMs(Math.max(1, timeout.toMillis()));
        return new SubmittedJob(admin, command.build(), secrets);
    }

    public String getId() {
        return command.getId();
    }

    public boolean isReplayed() {
        return replayed;
    }

    /** Returns whether the command was a replay, and no {@link #pollJob} has found the job running. */
    public boolean hadEndedBeforeSubmission() {
        return replayed && !wasSeenRunning;
    }

    /** Returns the job's current state, and hands the secrets over again if the cluster has lost them. */
    public Job pollJob() {
        Job job = admin.getJob(getId());
        wasSeenRunning |= !job.hasEndTimeUs();
        if (job.getHasExpiredToken()) {
            throw Failures.createRetryable("the AWS session token has expired. Job " + getId()
                    + " keeps its finished work, and goes on once the command is repeated with a new token");
        } else if (job.getNeedsSecrets()) {
            Failures.requireOk(admin.executeCommand(command, secrets).getOutcome());
        }
        return job;
    }

    /** Returns the result of an ended job, or throws an {@link AdminException} with its failure or abort. */
    public static JobResult requireResult(Job ended) {
        if (ended.hasFailure()) {
            throw new AdminException(ended.getFailure());
        } else if (!ended.hasResult()) {
            throw Failures.createRejected("job " + ended.getId() + " was aborted");
        }
        return ended.getResult();
    }
}
