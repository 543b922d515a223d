package io.shardfence.coordinator.repository;

import com.google.protobuf.ByteString;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.CommandActions;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.ClaimBackup;
import io.shardfence.protocol.wire.CollectParts;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RecordBackupCommand;
import io.shardfence.protocol.wire.RepositoryJobRecord;
import io.shardfence.protocol.wire.RepositoryJobState;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TaskResult;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Takes a backup in three stages: it cuts, uploads and publishes. The step to the last one commits the job. See job.pml. */
final class BackupDriver extends StagedDriver {
    static final String CUTTING = "cutting";
    static final String UPLOADING = "uploading";
    static final String PUBLISHING = "publishing";

    private static final String CLAIM_RECORD = "claimed";
    private static final int MAX_CUT_COUNT = 3;
    /** A replica keeps four cuts, and a backup to files needs one. */
    private static final int MAX_CONCURRENT_COUNT = 3;

    BackupDriver(RunningJob job, ServerCalls calls) {
        super(job, calls);
    }

    static RepositoryJobState.Builder createState(String stage, BackupState.Builder backup) {
        return RepositoryJobState.newBuilder().setStage(stage).setBackup(backup);
    }

    @Override
    void startStage(RepositoryJobState state) {
        BackupState backup = state.getBackup();
        switch (state.getStage()) {
            case UPLOADING -> {
                context.hitProbe(CoordinatorProbe.BACKUP_UPLOADING);
                claimBackup(backup, () -> new BackupUploads(this, backup, () -> collectParts(backup)).start());
            }
            case PUBLISHING -> publishBackup(backup);
            default ->
                releaseCuts(BackupCutter.isPrepared(records) ? "" : backup.getBackupId(), () -> cutWhenFirst(backup));
        }
    }

    @Override
    void startCleanup(Job ended) {
        String id = job.getRecord().getState().getBackup().getBackupId();
        if (id.isEmpty() || ended.hasResult()) {
            deleteFiles("");
        } else {
            releaseCuts(
                    id,
                    () -> logEvent(
                            id,
                            BackupEvent.BACKUP_EVENT_ABANDON,
                            isAbandoned -> continueWith(() -> deleteFiles(isAbandoned ? id : ""))));
        }
    }

    /** {@code callback} gets false if the other one of COMMIT and ABANDON is logged. */
    void logEvent(String backupId, BackupEvent event, Consumer<Boolean> callback) {
        RecordBackupCommand.Builder record =
                RecordBackupCommand.newBuilder().setBackup(backupId).setEvent(event);
        if (event == BackupEvent.BACKUP_EVENT_BEGIN) {
            record.setRepository(
                    Repositories.describeRepository(job.getRecord().getCommand().getRepository()));
        } else if (event == BackupEvent.BACKUP_EVENT_FINISH) {
            record.setTimeUs(job.getRecord().getState().getBackup().getTimeUs());
        }
        byte[] rowMarker = new byte[Limits.ROW_MARKER_BYTES];
        context.env().random().nextBytes(rowMarker);
        CoordinatorAction action =
                CommandActions.createAction(job.createCommand(Repositories.getEventId(backupId, event))
                        .setRecordBackup(record)
                        .build());
        job.logAction(
                action.toBuilder().setRowMarker(ByteString.copyFrom(rowMarker)).build(),
                result -> callback.accept(
                        Objects.requireNonNull(result.reply()).getOutcome().getStatus()
                                == OutcomeStatus.OUTCOME_STATUS_OK));
    }

    void takeNewCut(BackupState lost, String reason) {
        context.hitProbe(CoordinatorProbe.BACKUP_CUT_LOST);
        int lostCutCount = lost.getLostCutCount() + 1;
        if (lostCutCount == MAX_CUT_COUNT) {
            failJob(Outcomes.createRetryable(reason + ", and this backup has lost " + lostCutCount + " cuts"));
        } else {
            job.addNotice("taking a new cut, because " + reason);
            endStage(createStep(createState(
                    CUTTING,
                    BackupState.newBuilder()
                            .setBackupId(lost.getBackupId())
                            .setLostCutCount(lostCutCount)
                            .setLacksBaseFile(lost.getLacksBaseFile()))));
        }
    }

    private void releaseCuts(String backupId, Runnable onEnd) {
        int shardCount = backupId.isEmpty() ? 0 : context.state().getTopology().getShardsCount();
        getScope()
                .forEachIndex(
                        shardCount,
                        shard -> getScope().notifyReplicas(backupId, shard, CutAction.CUT_ACTION_RELEASE),
                        onEnd);
    }

    /** The backups to one repository run in the order of their commands, so a higher id always has a later cut. */
    private void cutWhenFirst(BackupState previous) {
        List<ActiveJob> earlierJobs = context.state().jobs.listRepositoryJobs().stream()
                .takeWhile(other -> !other.getId().equals(job.getId()))
                .filter(other -> other.getRepositoryJob().getCommand().hasBackup())
                .toList();
        Optional<ActiveJob> blocker = earlierJobs.stream()
                .filter(other -> earlierJobs.size() >= MAX_CONCURRENT_COUNT
                        || getRepositoryId(other.getRepositoryJob()).equals(getRepositoryId(job.getRecord())))
                .findFirst();
        if (blocker.isPresent()) {
            job.setWaitReason("job " + blocker.get().getId());
            continueWith(() -> cutWhenFirst(previous));
        } else {
            new BackupCutter(this, previous).start();
        }
    }

    private static String getRepositoryId(RepositoryJobRecord record) {
        return record.getCommand().getRepository().getRepositoryId();
    }

    /**
     * A leader continues the backup id that it finds in the log. If a rollback has lost the later entries, the repository may have uploads
     * of another cut under that id, which those of this cut would continue. See journal/decisions/job-progress.md.
     */
    private void claimBackup(BackupState backup, Runnable onClaimed) {
        if (!job.logsRecords() || records.findRecord(CLAIM_RECORD).isPresent()) {
            onClaimed.run();
            return;
        }
        // The stop id is random, and no two leaders share one.
        ClaimBackup.Builder claim = ClaimBackup.newBuilder()
                .setBackupId(backup.getBackupId())
                .setCutId(Positions.hashWholeKey(
                        ByteString.copyFromUtf8(backup.getStopId()).concat(backup.getCutIndexes())));
        runTask(
                RepositoryTask.newBuilder().setClaimBackup(claim),
                claimed -> {
                    records.startRecord(CLAIM_RECORD);
                    onClaimed.run();
                },
                failure -> takeNewCutOrFail(backup, failure));
    }

    private void takeNewCutOrFail(BackupState backup, Outcome failure) {
        if (failure.getStatus() == OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT) {
            takeNewCut(backup, failure.getReason());
        } else {
            failJob(failure);
        }
    }

    private void collectParts(BackupState backup) {
        CollectParts.Builder request = CollectParts.newBuilder()
                .setBackupId(backup.getBackupId())
                .setShardCount(backup.getCutIndexes().size() / Long.BYTES)
                .setHasBase(backup.getBaseRowVersion() > 0);
        runTasks(
                Repositories.countGroups(request.getShardCount()),
                group -> RepositoryTask.newBuilder().setCollectParts(request.setGroup(group)),
                results -> results.stream()
                        .map(TaskResult::getBaseDamage)
                        .filter(damage -> !damage.isEmpty())
                        .findFirst()
                        .ifPresentOrElse(damage -> takeFullCut(backup, damage), () -> assembleBackup(backup)));
    }

    private void takeFullCut(BackupState incremental, String damage) {
        job.addNotice("taking a full backup, because " + damage);
        endStage(createStep(createState(
                CUTTING,
                BackupState.newBuilder()
                        .setBackupId(incremental.getBackupId())
                        .setLostCutCount(incremental.getLostCutCount())
                        .setLacksBaseFile(true))));
    }

    private void assembleBackup(BackupState backup) {
        runTask(
                RepositoryTask.newBuilder().setAssembleBackup(backup),
                result -> {
                    // The repository has the cuts from here on.
                    RepositoryJobState.Builder state =
                            createState(PUBLISHING, backup.toBuilder().clearCutIndexes());
                    endStage(JobStep.newBuilder().setState(state).setCommits(true));
                },
                failure -> takeNewCutOrFail(backup, failure));
    }

    /** COMMIT outlasts the job, so that no later job deletes the files while a slow task may still write the manifest. */
    private void publishBackup(BackupState backup) {
        String id = backup.getBackupId();
        logEvent(
                id,
                BackupEvent.BACKUP_EVENT_COMMIT,
                isCommitted -> continueWith(() -> {
                    if (!isCommitted) {
                        failJob(Outcomes.createRetryable("another `shardfence backup` has discarded backup " + id));
                        return;
                    }
                    runTask(RepositoryTask.newBuilder().setPublishBackup(id), published -> {
                        // FINISH makes it the cluster's last backup, by which the page and the alerts go.
                        if (Repositories.findDefect(published.getResult().getBackup())
                                .isEmpty()) {
                            logEvent(id, BackupEvent.BACKUP_EVENT_FINISH, isLogged -> {});
                        }
                        endStage(JobStep.newBuilder()
                                .setResult(published.getResult().toBuilder()
                                        .setStopId(backup.getStopId())
                                        .setHoldMs(backup.getHoldMs())));
                    });
                }));
    }
}
