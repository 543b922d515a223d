package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.CommandActions;
import io.shardfence.coordinator.state.ScheduledRecords;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.MergeSpec;
import io.shardfence.protocol.wire.VerifySpec;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Begins the jobs of the backup schedule. It keeps no state of its own, so a failover changes nothing. See journal/decisions/backup-schedule.md. */
public final class BackupScheduler {
    /** The jobs that have ended are read from the store. */
    private static final long CHECK_INTERVAL_MS = 200;

    private static final long MAX_RETRY_DELAY_US = 60_000_000;
    /** An unconfirmed backup is repeated after this at the latest, because its shards may have been repaired. */
    private static final long DEFECT_RETRY_DELAY_US = 1_800_000_000;

    private static final int MAX_IMMEDIATE_REPLACEMENT_COUNT = 2;
    /** Verifications run for at most this share of the time, and so do prunes. */
    private static final int CHECK_DUTY_DIVISOR = 10;

    private final LeaderContext context;
    private final Proposer proposer;
    private long nextCheckMs = Long.MIN_VALUE;
    private int unappliedCount;

    BackupScheduler(LeaderContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    /** Returns the schedule with its problems, if there is one. */
    public static Optional<BackupScheduleState> describeSchedule(ClusterState state) {
        return state.schedule.findSchedule().map(record -> {
            BackupScheduleState.Builder described = record.toBuilder();
            if (state.schedule.isSuspended()) {
                described.addProblems(
                        "it is suspended, because the cluster has begun a new history; to resume it, run `shardfence backup schedule` again");
            }
            if (record.getNeedsFullBackup()) {
                described
                        .clearCutTimeUs()
                        .addProblems(
                                "its newest backup is damaged, so it prunes nothing until it has taken a full one");
            }
            if (!record.getBackupFailure().isEmpty()) {
                described.addProblems("its last backup failed: " + record.getBackupFailure());
            }
            Stream.of(record.getVerifyJob(), record.getPruneJob(), record.getMergeJob(), record.getEarlierMergeJob())
                    .map(id -> getJob(state, id))
                    .filter(Job::hasFailure)
                    .forEach(job -> described.addProblems("its last " + job.getKind() + " failed: "
                            + job.getFailure().getReason()));
            return described.build();
        });
    }

    void onTick() {
        ClusterState state = context.state();
        Optional<BackupScheduleState> record = state.schedule.findSchedule();
        if (record.isEmpty()
                || unappliedCount > 0
                || context.getNowMs() < nextCheckMs
                || state.schedule.isSuspended()
                || state.restores.isUnfinished()
                || !context.isLeadershipWitnessed()) {
            return;
        }
        nextCheckMs = context.getNowMs() + CHECK_INTERVAL_MS;
        beginBackupIfDue(record.get());
        beginMergeIfDue(record.get());
        beginCheckIfDue(record.get());
    }

    /** The next backup must be published before the last cut is too old, even if it takes twice as long, and meets a failover. */
    private void beginBackupIfDue(BackupScheduleState record) {
        Job last = getJob(context.state(), record.getBackupJob());
        long everyUs = 1_000 * record.getSchedule().getEveryMs();
        // A backup with a defect leaves the cut time as it was.
        long lastCutUs = Math.max(record.getCutTimeUs(), record.getPublishTimeUs() - record.getDurationUs());
        long dueUs = lastCutUs + everyUs - everyUs / 4 - 2 * record.getDurationUs();
        if (record.getNeedsFullBackup() && mayReplaceAtOnce(record, last)) {
            dueUs = 0;
        } else if (lastCutUs > record.getCutTimeUs()) {
            dueUs = Math.min(dueUs, record.getPublishTimeUs() + DEFECT_RETRY_DELAY_US);
        }
        if (!last.hasResult()) {
            dueUs = Math.max(dueUs, last.getEndTimeUs() + Math.min(MAX_RETRY_DELAY_US, everyUs / 10));
        }
        if (!isActive(last) && context.getNowUs() >= dueUs) {
            BackupSpec.Builder spec =
                    record.getSchedule().getBackup().toBuilder().setFull(record.getNeedsFullBackup());
            beginJob(record, BeginRepositoryJobCommand.newBuilder().setBackup(spec));
        }
    }

    /** No prune runs meanwhile, so a store that damages every full backup would be filled by them. Below version 9 nothing counts them. */
    private boolean mayReplaceAtOnce(BackupScheduleState record, Job last) {
        return context.state().schedule.isVersion9()
                ? record.getReplacementCount() < MAX_IMMEDIATE_REPLACEMENT_COUNT
                : !last.hasResult() || last.getResult().getBackup().getIncremental();
    }

    /** A merge of the oldest layer can take hours, so a second one may merge the layers that are added meanwhile. */
    private void beginMergeIfDue(BackupScheduleState record) {
        Job last = getJob(context.state(), record.getMergeJob());
        Job earlier = getJob(context.state(), record.getEarlierMergeJob());
        boolean mayBegin =
                !isActive(last) || (!isActive(earlier) && last.getStage().equals(MergeDriver.MERGING));
        if (record.getNeedsMerge() && !record.getNeedsFullBackup() && mayBegin) {
            beginJob(record, BeginRepositoryJobCommand.newBuilder().setMerge(MergeSpec.getDefaultInstance()));
        }
    }

    /** While backups fail, only a prune may free the space that they lack, so one verification in each interval still precedes one. */
    private boolean isVerificationDue(BackupScheduleState record, Job last) {
        return record.getPublishTimeUs() > last.getBeginTimeUs()
                || (context.state().schedule.isVersion9()
                        && !record.getBackupFailure().isEmpty()
                        && record.getSchedule().hasRetention()
                        && !record.getNeedsFullBackup()
                        && (last.getId().isEmpty()
                                || context.getNowUs() - last.getBeginTimeUs()
                                        >= 1_000 * record.getSchedule().getEveryMs()));
    }

    /** As in the nightly script, only a successful verification is followed by a prune. */
    private void beginCheckIfDue(BackupScheduleState record) {
        Job verify = getJob(context.state(), record.getVerifyJob());
        Job prune = getJob(context.state(), record.getPruneJob());
        if (isActive(verify) || isActive(prune)) {
            return;
        }
        if (record.getSchedule().hasRetention()
                && verify.hasResult()
                && !record.getNeedsFullBackup()
                && prune.getBeginTimeUs() < verify.getEndTimeUs()
                && mayRepeat(prune, record.getPruneRunMs())) {
            beginJob(
                    record,
                    BeginRepositoryJobCommand.newBuilder()
                            .setPrune(record.getSchedule().getRetention()));
        } else if (isVerificationDue(record, verify) && mayRepeat(verify, record.getVerifyRunMs())) {
            beginJob(
                    record,
                    BeginRepositoryJobCommand.newBuilder()
                            .setVerify(VerifySpec.newBuilder().setOnlyNew(true)));
        }
    }

    /** The job's own clock leaves out an outage, which would otherwise count ninefold. Below version 9 that clock is not logged. */
    private boolean mayRepeat(Job ended, long runMs) {
        long durationUs = ended.getEndTimeUs() - ended.getBeginTimeUs();
        long runUs = context.state().schedule.isVersion9() ? Math.min(durationUs, 1_000 * runMs) : durationUs;
        return context.getNowUs() >= ended.getEndTimeUs() + (CHECK_DUTY_DIVISOR - 1) * runUs;
    }

    private void beginJob(BackupScheduleState record, BeginRepositoryJobCommand.Builder job) {
        job.setRepository(record.getSchedule().getRepository())
                .setSubmission(record.getSchedule().getSubmission().toBuilder().setScheduled(true));
        Command command = Command.newBuilder()
                .setId(ScheduledRecords.createJobId(
                        job.getSpecCase().name().toLowerCase(Locale.ROOT),
                        context.env().random().nextLong()))
                .setCaller("the backup schedule")
                .setBeginRepositoryJob(job)
                .build();
        unappliedCount++;
        proposer.submitAction(
                CommandActions.createAction(command).toBuilder().setScheduledJob(command.getId()),
                result -> unappliedCount--);
    }

    private static boolean isActive(Job job) {
        return !job.getId().isEmpty() && !job.hasEndTimeUs();
    }

    /** Returns the default instance for the empty id. */
    private static Job getJob(ClusterState state, String id) {
        return Objects.requireNonNullElse(id.isEmpty() ? null : state.jobs.findJob(id), Job.getDefaultInstance());
    }
}
