package io.shardfence.coordinator.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobRecord;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RepositoryJobRecord;
import java.util.BitSet;
import java.util.Locale;
import java.util.Optional;

/** Begins repository jobs, and applies the steps of their drivers. The log's order decides between an abort and the step that commits. */
final class RepositoryJobActions {
    /** The stage of a job that may have taken effect in part, so that an abort remains too late. */
    static final String FAILED_AFTER_COMMIT = "failed_after_commit";

    private static final int MAX_ACTIVE_COUNT = 16;
    /** Every status lists the notices of the active jobs. */
    private static final int MAX_NOTICE_COUNT = 32;

    private final ClusterState state;
    private final StateContext context;

    RepositoryJobActions(ClusterState state, StateContext context) {
        this.state = state;
        this.context = context;
    }

    Outcome beginJob(Command command, String capacityRefusal) {
        if (state.jobs.isBarred(command.getId())) {
            return JobActions.createBarredOutcome(command.getId());
        } else if (state.operationIds.isBarredRestore(command.getBeginRepositoryJob())) {
            state.loads.recordAbortedRestore(command.getBeginRepositoryJob(), command);
            return JobActions.createBarredOutcome(OperationIds.getRestoreId(command.getBeginRepositoryJob()));
        } else if (state.jobs.listRepositoryJobs().size() >= MAX_ACTIVE_COUNT) {
            return Outcomes.createRetryable(MAX_ACTIVE_COUNT + " repository jobs are already active");
        }
        BeginRepositoryJobCommand begin = command.getBeginRepositoryJob();
        if (!state.schedule.admitJob(command.getId(), begin)) {
            return Outcomes.createRejected("the backup schedule has changed");
        }
        if (LoadJobActions.isLoad(begin)) {
            Optional<String> refusal = state.loads.findRefusal(begin, capacityRefusal);
            if (refusal.isPresent()) {
                return Outcomes.createRejected(refusal.get());
            }
            state.loads.dropCopies();
        }
        Job.Builder job = Job.newBuilder()
                .setId(command.getId())
                .setKind(begin.getSpecCase().name().toLowerCase(Locale.ROOT))
                .setState(JobState.JOB_STATE_RUNNING)
                .setBeginTimeUs(context.timeUs)
                .setRepository(begin.getRepository().getLocation())
                .setProgress(JobProgress.getDefaultInstance());
        state.jobs.beginJob(new ActiveJob(JobRecord.newBuilder()
                .setJob(job)
                .setRepositoryJob(RepositoryJobRecord.newBuilder().setCommand(begin))
                .build()));
        state.operationIds.onJobBegun(command.getId(), begin);
        if (begin.getSubmission().getScheduled()) {
            state.schedule.records.addLastJob(command.getId());
        }
        return Outcomes.createOk().build();
    }

    boolean applyStep(JobStep step) {
        ActiveJob active = state.jobs.findActive(step.getJob());
        if (active == null || !active.isRepositoryJob() || active.isPaused() || state.isRolledBack()) {
            return false;
        }
        if (step.getCommits()
                && active.repositoryJob.getCommitTimeUs() == 0
                && state.schedule.blocksPrune(active.repositoryJob.getCommand())) {
            failJob(active, Outcomes.createRetryable("another job has found damage, so nothing was deleted"));
            return false;
        }
        RepositoryJobRecord.Builder record = active.repositoryJob.toBuilder();
        Job.Builder job = active.job.toBuilder();
        if (step.hasState()) {
            record.setState(step.getState()).clearFinishedItems();
            job.setStage(step.getState().getStage());
        }
        if (step.getState().getBackup().getNextPauseMs() > 0) {
            state.backups.setNextCutPauseMs(step.getState().getBackup().getNextPauseMs());
        }
        if (step.getFinishedItemsCount() > 0) {
            BitSet items = BitSet.valueOf(record.getFinishedItems().asReadOnlyByteBuffer());
            step.getFinishedItemsList().forEach(items::set);
            record.setFinishedItems(ByteString.copyFrom(items.toByteArray()));
        }
        if (!step.getMarker().isEmpty()) {
            record.setMarker(step.getMarker());
        }
        if (step.hasDriverUpdate()) {
            record.setDriverState(DriverStates.applyUpdate(record.getDriverState(), step.getDriverUpdate()));
        }
        if (step.hasProgress()) {
            job.setProgress(step.getProgress());
        }
        for (String notice : step.getNoticesList()) {
            if (job.getNoticesCount() < MAX_NOTICE_COUNT
                    && !job.getNoticesList().contains(notice)) {
                job.addNotices(notice);
            }
        }
        boolean commits = step.getCommits() && record.getCommitTimeUs() == 0;
        if (commits) {
            record.setCommitTimeUs(context.timeUs);
        }
        active.repositoryJob = record.build();
        active.job = job.build();
        if (commits) {
            state.loads.onJobCommitted(active);
        }
        if (step.hasResult()) {
            active.job = job.clearStage().setResult(step.getResult()).build();
            state.jobs.endJob(active, JobState.JOB_STATE_COMMITTED);
            state.schedule.onJobEnded(active.job, active.repositoryJob);
        } else if (step.hasFailure()) {
            if (step.getFailure().getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED) {
                state.backups.recordDamage(Repositories.getDamagedBackupId(
                        record.getState(), step.getFailure().getReason()));
            }
            failJob(active, step.getFailure());
        }
        return true;
    }

    /** A recovery of the coordinators ends every job, but must not call one aborted that may have taken effect. */
    void failCommittedJobs() {
        for (ActiveJob job : state.jobs.listRepositoryJobs()) {
            if (job.repositoryJob.getCommitTimeUs() != 0) {
                failJob(
                        job,
                        Outcomes.createRetryable(
                                "the coordinators were recovered after the job had committed, so it may have taken effect"));
            }
        }
    }

    /** A backup's cut does not outlast a restore of volumes, and a paused backup would block every later one. */
    void failJobsOfEarlierHistory() {
        for (ActiveJob job : state.jobs.listRepositoryJobs()) {
            if (!LoadJobActions.isLoad(job.repositoryJob.getCommand())) {
                failJob(
                        job,
                        Outcomes.createRejected(
                                "the cluster was restored from volume snapshots, after which the job may have gone on in the earlier history"));
            }
        }
        state.abandonedMerges.forgetMergesEndedAt(context.timeUs);
    }

    private void failJob(ActiveJob active, Outcome failure) {
        Job.Builder job = active.job.toBuilder().setFailure(failure);
        active.job = (active.repositoryJob.getCommitTimeUs() == 0 ? job : job.setStage(FAILED_AFTER_COMMIT)).build();
        state.jobs.endJob(active, JobState.JOB_STATE_FAILED);
        state.schedule.onJobEnded(active.job, active.repositoryJob);
    }
}
