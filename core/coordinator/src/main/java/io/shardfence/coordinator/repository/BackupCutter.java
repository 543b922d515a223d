package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.DriverRecords;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.CutPause;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.CutAttempts;
import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PrepareBackup;
import io.shardfence.protocol.wire.PreparedBackup;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.protocol.wire.Topology;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A backup's first stage, from the probes to the confirmed cut. Each finished step leaves a record, so a new leader repeats only an attempt
 * at the cut that was interrupted, with its hold.
 */
final class BackupCutter {
    private static final String REQUEST_RECORD = "prepare-request";
    private static final String PREPARED_RECORD = "prepared";
    /** Its number is that of the first shard which may not have accepted the backup's row version. */
    private static final String ROW_VERSION_RECORD = "row-version";
    /** It begins with the first attempt. */
    private static final String ATTEMPTS_RECORD = "cut-attempts";

    private final BackupDriver driver;
    private final RunningJob job;
    private final LeaderContext context;
    private final DriverRecords records;
    private final BackupSpec spec;
    private final BackupState.Builder state;
    private final CutPause pause;
    private PreparedBackup prepared = PreparedBackup.getDefaultInstance();
    private long holdStartMs;

    BackupCutter(BackupDriver driver, BackupState previous) {
        this.driver = driver;
        job = driver.job;
        context = driver.context;
        records = driver.records;
        spec = job.getRecord().getCommand().getBackup();
        pause = new CutPause(
                spec,
                context.state().backups.getNextCutPauseMs(),
                context.state().getTopology().getShardsCount());
        state = BackupState.newBuilder()
                .setFull(spec.getFull())
                .setLostCutCount(previous.getLostCutCount())
                .setLacksBaseFile(previous.getLacksBaseFile());
    }

    /** Returns whether the backup id of the logged state is of this stage, and not that of a lost cut or of an earlier leader's attempt. */
    static boolean isPrepared(DriverRecords records) {
        return records.findRecord(PREPARED_RECORD).isPresent();
    }

    void start() {
        if (context.state().restores.isUnfinished()) {
            driver.failJob(Outcomes.createRejected(Restores.UNFINISHED_REASON));
        } else if (records.findRecord(REQUEST_RECORD).isPresent()) {
            prepareBackup();
        } else {
            driver.waitUntil(
                    "a live server",
                    () -> !driver.listUsableServers().isEmpty(),
                    () -> ServerProbes.probeServers(driver, this::decidePendingBackups));
        }
    }

    /** No other job uses the repository, but a task of an earlier one may still be publishing. So only the log may decide to discard. */
    private void decidePendingBackups(List<String> pendingIds) {
        PrepareBackup.Builder prepare = PrepareBackup.newBuilder()
                .setFull(spec.getFull() || state.getLacksBaseFile())
                .setScheduled(job.isScheduled());
        for (String id : pendingIds) {
            // A backup of a lost history may have been committed there, and may be all that is left of its rows.
            boolean abandons = hasBegun(id);
            driver.logEvent(
                    id, abandons ? BackupEvent.BACKUP_EVENT_ABANDON : BackupEvent.BACKUP_EVENT_COMMIT, isLogged -> {
                        if (isLogged == abandons) {
                            prepare.addAbandonedIds(id);
                        } else {
                            prepare.addCommittedIds(id);
                        }
                    });
        }
        driver.continueWith(() -> {
            records.removeStageRecords();
            records.putRecord(records.editRecord(REQUEST_RECORD)
                    .setPrepareBackup(prepare.setTimeUs(context.clock().getMajorityTimeUs())));
            job.logRecords();
            driver.continueWith(this::prepareBackup);
        });
        job.requestAdvance();
    }

    private void prepareBackup() {
        PrepareBackup request = records.findRecord(REQUEST_RECORD).orElseThrow().getPrepareBackup();
        state.addAllAbandonedIds(request.getAbandonedIdsList());
        records.findRecord(PREPARED_RECORD)
                .ifPresentOrElse(
                        record -> beginBackup(record.getPreparedBackup()),
                        () -> CheckedTasks.runTask(
                                driver,
                                RepositoryTask.newBuilder()
                                        .setPrepareBackup(request)
                                        .build(),
                                result -> beginBackup(result.getPrepared())));
    }

    /** Raises the row version, so that the writes after the cut are told from those before it. */
    private void beginBackup(PreparedBackup result) {
        prepared = result;
        state.setBackupId(prepared.getBackupId());
        if (isPrepared(records) && hasBegun(state.getBackupId())) {
            awaitRowVersion();
            return;
        }
        records.putRecord(records.editRecord(PREPARED_RECORD).setPreparedBackup(prepared));
        job.logStepAndRecords(StagedDriver.createStep(BackupDriver.createState(BackupDriver.CUTTING, state)));
        driver.logEvent(state.getBackupId(), BackupEvent.BACKUP_EVENT_BEGIN, isLogged -> {});
        driver.continueWith(this::awaitRowVersion);
    }

    private void awaitRowVersion() {
        long beginTimeUs =
                Objects.requireNonNull(findBeginRecord(state.getBackupId())).getTimeUs();
        driver.waitUntil(
                "every shard to accept the backup's row version", () -> hasEveryShardAccepted(beginTimeUs), () -> {
                    pause.restoreFailures(editAttempts().build());
                    job.setWaitReason("the next attempt at the cut");
                    scheduleAttempt();
                });
    }

    private boolean hasEveryShardAccepted(long timeUs) {
        int shardCount = context.state().getTopology().getShardsCount();
        DriverRecord.Builder record = records.editRecord(ROW_VERSION_RECORD);
        int shard = (int) record.getNumber();
        while (shard < shardCount && context.hasAcceptedSettings(shard, timeUs)) {
            shard++;
        }
        records.putRecord(record.setNumber(shard));
        return shard >= shardCount;
    }

    private void scheduleAttempt() {
        driver.getScope()
                .scheduleAction(
                        Math.max(0, editAttempts().getNextAttemptMs() - records.getClockMs()), this::beginAttempt);
    }

    /**
     * Logs the attempt before it is sent. A replica ignores a number that it has pinned, and keeps the cut with the highest one, so no
     * leader may reuse a number. Writes get their delay also if this leader does not see the attempt end.
     */
    private void beginAttempt() {
        CutAttempts.Builder attempts = editAttempts();
        // With a fixed delay, leader changes of the same period would interrupt every attempt.
        long delayMs = pause.getDelayMs() + context.env().random().nextLong(pause.getDelayMs() / 2 + 1);
        saveAttempts(attempts.setAttemptCount(attempts.getAttemptCount() + 1)
                .setNextAttemptMs(records.getClockMs() + pause.getPauseMs() + delayMs)
                // The delay after an interrupted attempt is no wait for a shard.
                .setUnfinishedStartMs(
                        attempts.hasUnfinishedStartMs()
                                ? attempts.getUnfinishedStartMs() + delayMs
                                : records.getClockMs()));
        job.logRecords();
        if (findHold().isPresent()) {
            driver.continueWith(this::attemptCut);
        } else {
            placeHold();
        }
    }

    private CutAttempts.Builder editAttempts() {
        return records.startRecord(ATTEMPTS_RECORD).getCutAttempts().toBuilder();
    }

    private void saveAttempts(CutAttempts.Builder attempts) {
        records.putRecord(records.editRecord(ATTEMPTS_RECORD).setCutAttempts(attempts));
    }

    /** The hold only makes it likely that the cuts claim each chunk once, which the assembly checks. */
    private void placeHold() {
        holdStartMs = context.getNowMs();
        StopCommand.Builder stop =
                StopCommand.newBuilder().setHold(spec.getHold()).setReason("shardfence backup");
        state.setStopId(job.placeHold(
                stop,
                outcome -> driver.continueWith(() -> {
                    if (outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED) {
                        driver.failJob(outcome);
                    } else {
                        driver.waitUntil(
                                "shards to apply committed moves",
                                () -> findHold().map(Hold::getAcknowledged).orElse(true),
                                this::attemptCut);
                    }
                })));
    }

    private void attemptCut() {
        CutAttempts.Builder attempts = editAttempts();
        TakeCut request = TakeCut.newBuilder()
                .setBackupId(state.getBackupId())
                .setAttempt(attempts.getAttemptCount())
                .setMaxPauseMs(pause.getPauseMs())
                .build();
        job.setWaitReason("every shard to take its cut");
        long remainingMs = attempts.getUnfinishedStartMs() + job.getTimeoutMs() - records.getClockMs();
        new CutRounds(driver.getScope(), request, prepared.getPredecessorCuts(), remainingMs, this::onAttemptEnd)
                .start();
    }

    private void onAttemptEnd(CutRounds.Result result) {
        if (result.outcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            driver.failJob(result.outcome());
        } else if (result.oneInstant() && findHold().isPresent()) {
            logCut(result);
        } else {
            repeatAttempt(result);
        }
    }

    private void repeatAttempt(CutRounds.Result result) {
        boolean isHeld = findHold().isPresent();
        int failedPauseMs = pause.getPauseMs();
        long delayMs = pause.getDelayMs();
        boolean raisesPause = !result.oneInstant() && pause.recordFailure(result.durationMs());
        CutAttempts.Builder attempts =
                editAttempts().clearUnfinishedStartMs().setNextAttemptMs(records.getClockMs() + delayMs);
        pause.saveFailures(attempts);
        saveAttempts(attempts);
        if (raisesPause) {
            job.logStepAndRecords(StagedDriver.createStep(
                    BackupDriver.createState(BackupDriver.CUTTING, state.setNextPauseMs(pause.getPauseMs()))));
        }
        if (records.getElapsedMs(ATTEMPTS_RECORD) < job.getTimeoutMs() || (isHeld && pause.requiresMoreAttempts())) {
            context.hitProbe(CoordinatorProbe.BACKUP_CUT_REPEATED);
            scheduleAttempt();
        } else if (isHeld) {
            driver.failJob(Outcomes.createRetryable("in all " + attempts.getAttemptCount()
                    + " attempts, a write followed the cut of its shard before that was confirmed, and the last took "
                    + result.durationMs() + "ms; "
                    + (failedPauseMs < Limits.MAX_CUT_PAUSE_MS
                            ? "if round trips or log syncs are slow, raise --max-pause from "
                            : "look for a slow server, because --max-pause cannot exceed ")
                    + failedPauseMs + "ms"));
        } else {
            driver.failJob(Outcomes.createRetryable(
                    "another start released stop " + state.getStopId() + ", so chunks may have moved"));
        }
    }

    private void logCut(CutRounds.Result result) {
        job.releaseHold();
        // A raised pause may come from an earlier backup, and a fast first attempt has not needed it.
        boolean isFastFirstAttempt =
                editAttempts().getAttemptCount() == 1 && result.durationMs() <= spec.getMaxPauseMs();
        if (pause.getPauseMs() > spec.getMaxPauseMs() && !isFastFirstAttempt) {
            job.addNotice("the cut needed a pause of up to " + pause.getPauseMs() + "ms, and attempt "
                    + editAttempts().getAttemptCount() + " succeeded in " + result.durationMs()
                    + "ms; --max-pause sets a fixed limit");
        }
        state.setNextPauseMs(pause.computeNextPauseMs(result.durationMs()));
        if (prepared.getBaseRowVersion() > 0 && !result.continuesPredecessor()) {
            job.addNotice("taking a full backup, because the shards' logs do not contain the cut of the previous one");
        }
        job.addNotice("cut backup " + state.getBackupId() + " and released the hold; the servers are uploading");
        Topology topology = context.state().getTopology();
        state.setBaseRowVersion(result.continuesPredecessor() ? prepared.getBaseRowVersion() : 0)
                .setPredecessorId(prepared.getPredecessorId())
                .setTookPredecessor(hasBegun(prepared.getPredecessorId()))
                .setContinuesPredecessor(result.continuesPredecessor())
                .setCutIndexes(result.cutIndexes())
                .setTimeUs(context.getNowUs())
                .setMapVersion(context.state().getMapVersion())
                .setHistoryId(Topologies.getHistoryId(topology))
                .setChunkCount(topology.getChunkCount())
                .setHoldMs(context.getNowMs() - holdStartMs);
        if (Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9) {
            state.setClusterVersion(Topologies.getClusterVersion(topology))
                    .setClockTimeUs(context.clock().getMajorityTimeUs())
                    .setRestoreId(context.state().restores.getRecord().getRestoreId())
                    .addAllFullShards(listConfirmableShards(topology));
        }
        driver.endStage(StagedDriver.createStep(BackupDriver.createState(BackupDriver.UPLOADING, state)));
        job.requestAdvance();
    }

    /** Returns the present owners of the base's unconfirmed chunks, if they have a second live replica. A full upload of the others would gain nothing. */
    private List<Integer> listConfirmableShards(Topology topology) {
        BitSet chunks = BitSet.valueOf(prepared.getUnconfirmedChunks().asReadOnlyByteBuffer());
        BitSet shards = new BitSet();
        int factor = topology.getChunkCount() / Math.max(1, prepared.getBaseChunkCount());
        for (int start = chunks.nextSetBit(0); start >= 0 && factor > 0; ) {
            int end = chunks.nextClearBit(start);
            context.state()
                    .map
                    .forEachRun(start * factor, end * factor, (runStart, runEnd, owner) -> shards.set(owner));
            start = chunks.nextSetBit(end);
        }
        return shards.stream()
                .boxed()
                .filter(shard -> driver.getScope().listLiveReplicas(shard).size()
                        >= Math.min(2, driver.getScope().listReplicas(shard).size()))
                .toList();
    }

    private Optional<Hold> findHold() {
        return Optional.ofNullable(context.state().holds.findHold(state.getStopId()));
    }

    private boolean hasBegun(String backupId) {
        return findBeginRecord(backupId) != null;
    }

    private @Nullable AuditRecord findBeginRecord(String backupId) {
        return context.state().commands.findRecord(Repositories.getEventId(backupId, BackupEvent.BACKUP_EVENT_BEGIN));
    }
}
