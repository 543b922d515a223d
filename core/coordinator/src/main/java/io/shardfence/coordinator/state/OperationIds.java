package io.shardfence.coordinator.state;

import io.shardfence.protocol.BackupOperationIds;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.BeginBackupOperationRecord;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the ids of the two kinds of operation whose job has another id: a request to an HTTP backup route, and a restore, each of
 * whose runs has a job of its own. Below cluster version 9 it resolves none. See journal/bugs/connectors-5.md.
 */
public final class OperationIds {
    /** The routes whose whole effect is that of the job with {@link BackupOperationIds#getJobId}. */
    public static final List<String> JOB_PATHS =
            List.of("/v1/backups", "/v1/backups/merge", "/v1/backups/prune", "/v1/backups/verify");

    private final ClusterState state;

    OperationIds(ClusterState state) {
        this.state = state;
    }

    /** Returns the id of the job that a user means by {@code id}. That job need not exist. */
    public String resolveJobId(String id) {
        Job restoreJob = findEndedRestoreJob(id);
        return restoreJob != null ? restoreJob.getId() : resolveCurrentJobId(id);
    }

    /** As {@link #resolveJobId}, but without the ended jobs of restores. */
    private String resolveCurrentJobId(String id) {
        if (!isVersion9() || state.jobs.findJob(id) != null) {
            return id;
        }
        ActiveJob loading = state.loads.findLoadingJob();
        if (loading != null && getRestoreId(loading.repositoryJob.getCommand()).equals(id)) {
            return loading.getId();
        }
        return hasOperationJob(id) ? BackupOperationIds.getJobId(id) : id;
    }

    /** As {@link #resolveJobId}, but a job that has ended does not hide an unfinished HTTP operation with the same id. */
    String resolveAbortedJobId(String id) {
        // An ended job does not answer for a restore that may still be repeated, because the abort must bar that.
        Job restoreJob = findEndedRestoreJob(id);
        if (restoreJob != null
                && restoreJob.getState() == JobState.JOB_STATE_ABORTED
                && state.jobs.isBarred(id)
                && findOperation(id) == null
                && state.commands.findRecord(id) != null
                && !hasCommittedRestore(id)) {
            return restoreJob.getId();
        }
        return state.jobs.findActive(id) == null && hasOperationJob(id) && findResponse(id) == null
                ? BackupOperationIds.getJobId(id)
                : resolveCurrentJobId(id);
    }

    void onJobBegun(String jobId, BeginRepositoryJobCommand job) {
        if (isVersion9() && job.hasRestore()) {
            state.jobs.recordRestoreJob(getRestoreId(job), jobId);
        }
    }

    /**
     * Returns the reply to an outcome query of an HTTP operation. A final one has the recorded response, whose JSON body the node that
     * serves the query reads for the exact outcome.
     */
    public Optional<CommandReply> findReply(String id) {
        if (findOperation(id) == null) {
            return Optional.empty();
        }
        Outcome ended = findResponse(id);
        return Optional.of(CommandReply.newBuilder()
                .setId(id)
                .setReplayed(true)
                .setOutcome(ended != null ? ended : Outcomes.createRetryable("the operation has not ended"))
                .build());
    }

    /** Returns the outcome of an abort of {@code id}, which names no job, if work goes on or has taken effect under it nevertheless. */
    Optional<Outcome> findAbortRefusal(String id) {
        if (isVersion9() && hasCommittedRestore(id)) {
            return Optional.of(
                    Outcomes.createOutcome(OutcomeStatus.OUTCOME_STATUS_TOO_LATE, "restore " + id + " has committed"));
        }
        BeginBackupOperationRecord operation = findOperation(id);
        if (operation == null) {
            return Optional.empty();
        }
        ActiveJob loading = state.loads.findLoadingJob();
        return Optional.of(Outcomes.createRejected("id " + id + " is that of a request to " + operation.getPath()
                + ", which is no job and cannot be aborted"
                + (loading == null ? "" : "; to end the load of rows that is running, abort job " + loading.getId())));
    }

    Outcome beginOperation(BeginBackupOperationRecord operation) {
        return isVersion9() && state.jobs.isBarred(operation.getId())
                ? JobActions.createBarredOutcome(operation.getId())
                : Outcomes.createOk().setNodeId(operation.getNodeId()).build();
    }

    /** Returns whether {@code job} loads a restore whose id an abort has barred. */
    boolean isBarredRestore(BeginRepositoryJobCommand job) {
        return isVersion9() && job.hasRestore() && state.jobs.isBarred(getRestoreId(job));
    }

    /**
     * Returns whether {@code command} would end a restore under the id of an HTTP operation. A restore or discard that finds an outcome
     * under its id skips its work, and sends only this command, which would lift the fence from a partial load.
     */
    boolean isConflicting(Command command) {
        return (command.hasFinishRestore() || command.hasAbandonRestore()) && findOperation(command.getId()) != null;
    }

    private boolean hasCommittedRestore(String id) {
        AuditRecord record = state.commands.findRecord(id);
        return record != null
                && record.getCommand().hasFinishRestore()
                && record.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK;
    }

    /** Returns the latest job of the restore {@code id}, unless {@code id} names another job or that one is still loading. */
    private @Nullable Job findEndedRestoreJob(String id) {
        return isVersion9()
                        && state.jobs.findJob(id) == null
                        && resolveCurrentJobId(id).equals(id)
                ? state.jobs.findRestoreJob(id)
                : null;
    }

    private boolean hasOperationJob(String id) {
        BeginBackupOperationRecord operation = findOperation(id);
        return operation != null && JOB_PATHS.contains(operation.getPath());
    }

    private @Nullable BeginBackupOperationRecord findOperation(String id) {
        AuditRecord record = isVersion9() ? state.commands.findRecord(BackupOperationIds.getBeginId(id)) : null;
        return record != null
                        && record.getCommand().hasBeginBackupOperation()
                        && record.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK
                ? record.getCommand().getBeginBackupOperation()
                : null;
    }

    private @Nullable Outcome findResponse(String id) {
        AuditRecord record = state.commands.findRecord(BackupOperationIds.getEndId(id));
        return record == null ? null : record.getOutcome();
    }

    /** Returns the empty string unless {@code job} is a restore. */
    static String getRestoreId(BeginRepositoryJobCommand job) {
        return job.getRestore().getFinishId();
    }

    private boolean isVersion9() {
        return Topologies.getClusterVersion(state.getTopology()) >= VersionRange.VERSION_9;
    }
}
