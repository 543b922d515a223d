package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.BackupSchedule;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.BackupSummary;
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

    /** Returns whether {@code job} is a scheduled prune, and the schedule has found damage since it was proposed. */
    boolean blocksPrune(BeginRepositoryJobCommand job) {
        return isVersion9() && job.hasPrune() && job.getSubmission().getScheduled() && record.getNeedsFullBackup();
    }

    /** Returns false for a scheduled job that was proposed before its schedule was replaced or suspended, or had found damage. */
    boolean admitJob(String id, BeginRepositoryJobCommand job) {
        if (!job.getSubmission().getScheduled()) {
            return true;
        } else if (isSuspended()
                || blocksPrune(job)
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
        BackupScheduleState.Builder updated = record.toBuilder();
        if (isVersion9() && job.getId().equals(record.getVerifyJob())) {
            updated.setVerifyRunMs(jobRecord.getDriverState().getClockMs());
        } else if (isVersion9() && job.getId().equals(record.getPruneJob())) {
            updated.setPruneRunMs(jobRecord.getDriverState().getClockMs());
        }
        if (hasFoundDamage(job, jobRecord)) {
            // An increment on a damaged layer cannot be restored either.
            updated.setNeedsFullBackup(true);
        } else if (job.getId().equals(record.getVerifyJob())
                && job.hasResult()
                && job.getBeginTimeUs() >= record.getFullPublishTimeUs()) {
            updated.clearReplacementCount();
        } else if (job.getId().equals(record.getBackupJob())) {
            updated.setBackupFailure(job.getFailure().getReason());
            if (job.hasResult()) {
                recordPublication(updated, job, jobRecord.getState().getBackup().getTimeUs());
            }
        }
        record = updated.build();
    }

    private boolean hasFoundDamage(Job job, RepositoryJobRecord jobRecord) {
        if (job.getFailure().getStatus() != OutcomeStatus.OUTCOME_STATUS_REJECTED
                || job.getBeginTimeUs() < record.getFullPublishTimeUs()) {
            return false;
        } else if (isVersion9()
                && job.getId().equals(record.getVerifyJob())
                && record.getBackup().isEmpty()
                && !jobRecord.getState().hasVerify()) {
            // It has followed a failed first backup, so the repository may have none to verify.
            return false;
        } else if (List.of(record.getVerifyJob(), record.getMergeJob(), record.getEarlierMergeJob())
                .contains(job.getId())) {
            return true;
        } else if (!isVersion9()
                || !record.hasSchedule()
                || !jobRecord
                        .getCommand()
                        .getRepository()
                        .getRepositoryId()
                        .equals(record.getSchedule().getRepository().getRepositoryId())) {
            return false;
        }
        String reason = job.getFailure().getReason();
        String damagedId = Repositories.getDamagedBackupId(jobRecord.getState(), reason);
        // A prune names the newest backup of its beginning, on which the schedule may have built an increment since.
        return reason.startsWith(Repositories.NO_INTACT_BACKUP)
                || (!damagedId.isEmpty() && damagedId.compareTo(record.getBackup()) >= 0);
    }

    private void recordPublication(BackupScheduleState.Builder updated, Job job, long cutTimeUs) {
        BackupSummary backup = job.getResult().getBackup();
        Optional<String> defect = Repositories.findDefect(backup).filter(unused -> isVersion9());
        defect.ifPresentOrElse(updated::setBackupFailure, () -> updated.setCutTimeUs(cutTimeUs));
        if (isVersion9() && !backup.getIncremental()) {
            updated.setFullPublishTimeUs(job.getEndTimeUs())
                    .setReplacementCount(record.getReplacementCount() + (record.getNeedsFullBackup() ? 1 : 0));
        }
        updated.setBackup(backup.getBackup())
                .setNeedsFullBackup(record.getNeedsFullBackup() && backup.getIncremental())
                .setNeedsMerge(backup.getNeedsMerge())
                .setPublishTimeUs(job.getEndTimeUs())
                .setDurationUs(job.getEndTimeUs() - job.getBeginTimeUs());
        records.deleteOldRecords(List.of(
                record.getBackupJob(),
                record.getVerifyJob(),
                record.getPruneJob(),
                record.getMergeJob(),
                record.getEarlierMergeJob()));
    }

    public boolean isVersion9() {
        return Topologies.getClusterVersion(state.getTopology()) >= VersionRange.VERSION_9;
    }
}
