package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.BackupSchedule;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RepositoryJobRecord;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Optional;

/** The backup schedule, and what its jobs have achieved, from which any leader can tell which job is due. */
public final class ScheduleActions {
    final ScheduledRecords records;

    private final ClusterState state;
    private final StateContext context;
    private BackupScheduleState record;

    ScheduleActions(ClusterState state, StateContext context, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.context = context;
        record = checkpoint.getBackupSchedule();
        records = new ScheduledRecords(state, context.store, checkpoint);
    }

    public Optional<BackupScheduleState> findSchedule() {
        return Optional.of(record).filter(BackupScheduleState::hasSchedule);
    }

    /** A clone or a restored cluster must not prune the repository of its original unasked. */
    public boolean isSuspended() {
        return record.getHistoryId() != Topologies.getHistoryId(state.getTopology());
    }

    /** Gives {@code checkpoint} the schedule of {@code topology}, which the servers have stored. It has no history id, and so is suspended. */
    static void recoverSchedule(CoordinatorCheckpoint.Builder checkpoint, Topology topology) {
        if (!topology.hasBackupSchedule()) {
            checkpoint.clearBackupSchedule();
        } else if (!topology.getBackupSchedule()
                .equals(checkpoint.getBackupSchedule().getSchedule())) {
            checkpoint.setBackupSchedule(BackupScheduleState.newBuilder().setSchedule(topology.getBackupSchedule()));
        }
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        findSchedule().ifPresent(checkpoint::setBackupSchedule);
        records.saveCheckpoint(checkpoint);
    }

    Outcome setSchedule(BackupSchedule schedule) {
        record = schedule.getEveryMs() == 0
                ? BackupScheduleState.getDefaultInstance()
                : BackupScheduleState.newBuilder()
                        .setSchedule(schedule)
                        .setHistoryId(Topologies.getHistoryId(state.getTopology()))
                        .setSetTimeUs(context.timeUs)
                        .build();
        Topology.Builder topology = state.getTopology().toBuilder().clearBackupSchedule();
        state.membership.publishTopology(record.hasSchedule() ? topology.setBackupSchedule(schedule) : topology);
        return Outcomes.createOk().build();
    }

    /** Returns false for a scheduled job that was proposed before its schedule was replaced or suspended. */
    boolean admitJob(String id, BeginRepositoryJobCommand job) {
        if (!job.getSubmission().getScheduled()) {
            return true;
        } else if (isSuspended()
                || !job.getSubmission()
                        .getMarker()
                        .equals(record.getSchedule().getSubmission().getMarker())) {
            return false;
        }
        BackupScheduleState.Builder updated = record.toBuilder();
        switch (job.getSpecCase()) {
            case BACKUP -> updated.setBackupJob(id);
            case VERIFY -> updated.setVerifyJob(id);
            case MERGE -> {
                if (state.jobs.findActive(record.getEarlierMergeJob()) == null) {
                    updated.setEarlierMergeJob(
                            state.jobs.findActive(record.getMergeJob()) == null ? "" : record.getMergeJob());
                }
                updated.setMergeJob(id).setNeedsMerge(false);
            }
            default -> updated.setPruneJob(id);
        }
        record = updated.build();
        return true;
    }

    void onJobEnded(Job job, RepositoryJobRecord jobRecord) {
        if (List.of(record.getVerifyJob(), record.getMergeJob(), record.getEarlierMergeJob())
                        .contains(job.getId())
                && job.getFailure().getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED) {
            // An increment on a damaged layer cannot be restored either.
            record = record.toBuilder().setNeedsFullBackup(true).build();
        }
        if (!job.getId().equals(record.getBackupJob())) {
            return;
        }
        BackupScheduleState.Builder updated =
                record.toBuilder().setBackupFailure(job.getFailure().getReason());
        if (job.hasResult()) {
            updated.setBackup(job.getResult().getBackup().getBackup())
                    .setCutTimeUs(jobRecord.getState().getBackup().getTimeUs())
                    .setNeedsFullBackup(record.getNeedsFullBackup()
                            && job.getResult().getBackup().getIncremental())
                    .setNeedsMerge(job.getResult().getBackup().getNeedsMerge())
                    .setPublishTimeUs(job.getEndTimeUs())
                    .setDurationUs(job.getEndTimeUs() - job.getBeginTimeUs());
            records.deleteOldRecords(List.of(
                    record.getBackupJob(),
                    record.getVerifyJob(),
                    record.getPruneJob(),
                    record.getMergeJob(),
                    record.getEarlierMergeJob()));
        }
        record = updated.build();
    }
}
