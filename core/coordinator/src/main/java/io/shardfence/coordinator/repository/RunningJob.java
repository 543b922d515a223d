package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.DriverRecords;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.ActionResult;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.CommandActions;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryJobRecord;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.protocol.wire.WorkProgress;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A driver's access to its job: the logged record, the steps that change it, and its {@link DriverRecords}. */
public final class RunningJob {
    private static final int MAX_TEXT_LENGTH = 2_048;
    /** A waiting backup keeps its cut pinned, which costs disk space. */
    private static final long MAX_TOKEN_WAIT_MS = 12 * 3_600_000L;
    /** Its number is the hash of the token that has expired. */
    private static final String EXPIRED_TOKEN_RECORD = "expired-token";

    private final LeaderContext context;
    private final Proposer proposer;
    private final SecretDistributor secrets;
    private final ActiveJob job;
    private final Runnable advanceRequester;
    private final Set<String> unloggedNotices = new LinkedHashSet<>();
    private final DriverRecords records;
    private @Nullable JobProgress progress;
    private String waitReason = "";
    private String stopId = "";
    private int unappliedCount;

    RunningJob(
            LeaderContext context,
            Proposer proposer,
            SecretDistributor secrets,
            ActiveJob job,
            Runnable advanceRequester) {
        this.context = context;
        this.proposer = proposer;
        this.secrets = secrets;
        this.job = job;
        this.advanceRequester = advanceRequester;
        records = new DriverRecords(
                context.env().scheduler(), job.getRepositoryJob().getDriverState());
    }

    public LeaderContext getContext() {
        return context;
    }

    public String getId() {
        return job.getId();
    }

    /** Returns the applied record. After the job's end it is the last one. */
    public RepositoryJobRecord getRecord() {
        return job.getRepositoryJob();
    }

    public Job getDescription() {
        return job.getDescription();
    }

    public BitSet getFinishedItems() {
        return BitSet.valueOf(getRecord().getFinishedItems().asReadOnlyByteBuffer());
    }

    public long getTimeoutMs() {
        return getRecord().getCommand().getSubmission().getTimeoutMs();
    }

    /** Returns the repository with the job's secrets. */
    public RepositoryAccess getAccess() {
        BeginRepositoryJobCommand command = getRecord().getCommand();
        return Repositories.createAccess(command.getRepository(), secrets.getSecrets(getId())).toBuilder()
                .setMarker(
                        getRecord().getMarker().isEmpty()
                                ? command.getSubmission().getMarker()
                                : getRecord().getMarker())
                .setUsesServerKey(command.getSubmission().getUsesServerKey())
                .setKeepsMarker(lacksOwnMarker())
                .build();
    }

    /**
     * Returns whether the driver's actions are all applied, the leader has the job's secrets, and the witness shards have logged this
     * leadership and any commit of the job. So no rollback of the coordinators can hide an abort from the driver, or a commit from an abort.
     */
    public boolean canAdvance() {
        return unappliedCount == 0 && !secrets.lacksSecrets(job) && isWitnessed();
    }

    /** Logs {@code step} with the notices since the last one. The driver does not advance until it is applied. */
    public void logStep(JobStep.Builder step) {
        addJobAndNotices(step);
        if (step.hasState()) {
            progress = null;
            waitReason = "";
        }
        logAction(
                CoordinatorAction.newBuilder()
                        .setJobStep(step)
                        .setIsDecision(step.getCommits())
                        .build(),
                result -> {});
    }

    /** As {@link #logStep}, for any action. Unlike a step, it also applies if an abort precedes it. */
    public void logAction(CoordinatorAction action, Consumer<ActionResult> callback) {
        unappliedCount++;
        proposer.submitAction(markIfScheduled(action), result -> {
            unappliedCount--;
            callback.accept(result);
            requestAdvance();
        });
    }

    /** Returns a command with the job as its caller. */
    public Command.Builder createCommand(String commandId) {
        return Command.newBuilder().setId(commandId).setCaller("job " + getId());
    }

    /** Makes the driver advance after this turn, without waiting for a tick. */
    public void requestAdvance() {
        advanceRequester.run();
    }

    public void finishJob(JobResult.Builder result) {
        logStep(JobStep.newBuilder().setResult(result));
    }

    public void failJob(Outcome failure) {
        logStep(JobStep.newBuilder().setFailure(failure.toBuilder().setReason(truncateText(failure.getReason()))));
    }

    /** Places a hold with a new stop id, and releases the job's earlier one. It ends at the latest with the job or this leadership. */
    public String placeHold(StopCommand.Builder stop, Consumer<Outcome> callback) {
        stopId = getDescription().getKind() + "-"
                + Long.toHexString(context.env().random().nextLong());
        CoordinatorAction action =
                CommandActions.createAction(createCommand(stopId).setStop(stop).build());
        logAction(
                action.toBuilder()
                        .setHoldJob(getId())
                        .setCoordinatorsSettled(context.replica().hasTargetMembers())
                        .build(),
                result -> callback.accept(Objects.requireNonNull(result.reply()).getOutcome()));
        return stopId;
    }

    public void releaseHold() {
        stopId = "";
    }

    /** The next step logs {@code notice}. */
    public void addNotice(String notice) {
        unloggedNotices.add(truncateText(notice));
    }

    /** Shows {@code current} in place of the logged progress, until a step replaces the state. */
    public void setProgress(JobProgress current) {
        progress = current;
    }

    /** Sets {@code Job.waiting_for}, until a step replaces the state. The empty string clears it. */
    public void setWaitReason(String reason) {
        waitReason = truncateText(reason);
    }

    DriverRecords getRecords() {
        return records;
    }

    boolean logsRecords() {
        return DriverRecords.areLogged(context.state().getTopology());
    }

    /** As {@link #logStep}, together with all records. */
    void logStepAndRecords(JobStep.Builder step) {
        logStep(logsRecords() ? step.setDriverUpdate(records.createFullUpdate()) : step);
    }

    /** Logs the records that have changed. The driver does not advance until they are applied. */
    void logRecords() {
        if (logsRecords()) {
            logStep(JobStep.newBuilder()
                    .setDriverUpdate(records.createUpdate(getRecord().getDriverState())));
        } else {
            requestAdvance();
        }
    }

    /** Logs the clock, the records that have changed and the notices, if that is due. The driver does not wait for it. */
    void logRecordsIfDue() {
        if (!hasUnappliedStep() && logsRecords()) {
            records.logIfDue(
                    getRecord().getDriverState(),
                    (update, onApplied) -> proposer.submitAction(
                            CoordinatorAction.newBuilder()
                                    .setJobStep(addJobAndNotices(
                                            JobStep.newBuilder().setDriverUpdate(update))),
                            result -> onApplied.run()));
        }
    }

    /** Lets the record of the command in {@code action} expire, if the schedule began this job. */
    CoordinatorAction.Builder markIfScheduled(CoordinatorAction action) {
        return isScheduled() ? action.toBuilder().setScheduledJob(getId()) : action.toBuilder();
    }

    /** Returns whether the job still uses the marker of its schedule. */
    boolean lacksOwnMarker() {
        return isScheduled() && getRecord().getMarker().isEmpty();
    }

    boolean isScheduled() {
        return getRecord().getCommand().getSubmission().getScheduled();
    }

    boolean hasUnappliedStep() {
        return unappliedCount > 0;
    }

    boolean lacksSecrets() {
        return secrets.lacksSecrets(job);
    }

    boolean hasExpiredToken() {
        return secrets.hasExpiredToken(getId());
    }

    /** Returns whether {@code failure} is due to an expired session token, so that the work must be retried without a timeout. */
    boolean awaitsNewToken(WorkProgress failure) {
        if (!failure.hasExpiredTokenHash() || getDescription().hasEndTimeUs()) {
            return false;
        }
        secrets.recordExpiredToken(failure.getExpiredTokenHash());
        updateExpiredToken();
        // A failure with a token that has since been replaced is retried too.
        return hasExpiredToken()
                ? records.getElapsedMs(EXPIRED_TOKEN_RECORD) < MAX_TOKEN_WAIT_MS
                : secrets.findTokenHash(getId()).isPresent();
    }

    /** Exchanges what the records and the leader's secrets know of the expiry of the job's token. */
    void updateExpiredToken() {
        if (lacksSecrets()) {
            return;
        }
        OptionalInt tokenHash = secrets.findTokenHash(getId());
        if (tokenHash.isPresent()
                && records.findRecord(EXPIRED_TOKEN_RECORD)
                        .filter(record -> record.getNumber() == tokenHash.getAsInt())
                        .isPresent()) {
            secrets.recordExpiredToken(tokenHash.getAsInt());
            return;
        }
        records.removeRecord(EXPIRED_TOKEN_RECORD);
        if (hasExpiredToken()) {
            records.putRecord(records.editRecord(EXPIRED_TOKEN_RECORD)
                    .setOutlastsStage(true)
                    .setNumber(tokenHash.orElseThrow()));
        }
    }

    boolean needsHold(String heldStopId) {
        return stopId.equals(heldStopId);
    }

    Job describeJob() {
        Job.Builder described = getDescription().toBuilder();
        if (progress != null) {
            described.setProgress(progress);
        }
        if (secrets.lacksSecrets(job)) {
            described
                    .setNeedsSecrets(true)
                    .setWaitingFor("the repository's key or credentials; repeat the command with this job's --id");
        } else if (hasExpiredToken()) {
            described.setHasExpiredToken(true).setWaitingFor("a new AWS session token; repeat the command with one");
        } else if (!isWitnessed()) {
            described.setWaitingFor("a majority of the witness shards");
        } else if (!waitReason.isEmpty()) {
            described.setWaitingFor(waitReason);
        } else {
            RemoteWork.describeRetry(context, records.listRecords()).ifPresent(described::setWaitingFor);
        }
        return described.build();
    }

    private JobStep.Builder addJobAndNotices(JobStep.Builder step) {
        step.setJob(getId()).addAllNotices(unloggedNotices);
        unloggedNotices.clear();
        return step;
    }

    private boolean isWitnessed() {
        return context.getWitnesses().isWitnessed(getRecord().getCommitTimeUs());
    }

    private static String truncateText(String text) {
        return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
    }
}
