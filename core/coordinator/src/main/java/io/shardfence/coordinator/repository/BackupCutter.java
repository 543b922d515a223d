package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PrepareBackup;
import io.shardfence.protocol.wire.PreparedBackup;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Optional;

/** A backup's first stage, from the probes to the confirmed cut. A new leader repeats all of it, under a new backup id. */
final class BackupCutter {
    /** Between attempts, writes run for this many times as long as they may have paused. */
    private static final int DELAY_PER_PAUSE = 4;

    private final BackupDriver driver;
    private final RunningJob job;
    private final LeaderContext context;
    private final BackupSpec spec;
    private final BackupState.Builder state;
    private final CutPause pause;
    private PreparedBackup prepared = PreparedBackup.getDefaultInstance();
    private int acknowledgedShardCount;
    private int attemptCount;
    private long firstAttemptMs;
    private long holdStartMs;

    BackupCutter(BackupDriver driver, BackupState previous) {
        this.driver = driver;
        job = driver.job;
        context = driver.context;
        spec = job.getRecord().getCommand().getBackup();
        pause = new CutPause(spec, context.state().backups.getNextCutPauseMs());
        state = BackupState.newBuilder()
                .setFull(spec.getFull())
                .setLostCutCount(previous.getLostCutCount())
                .setLacksBaseFile(previous.getLacksBaseFile());
    }

    void start() {
        if (context.state().restores.isUnfinished()) {
            driver.failJob(Outcomes.createRejected(Restores.UNFINISHED_REASON));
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
                            state.addAbandonedIds(id);
                        } else {
                            prepare.addCommittedIds(id);
                        }
                    });
        }
        driver.continueWith(() -> CheckedTasks.runTask(
                driver,
                RepositoryTask.newBuilder()
                        .setPrepareBackup(prepare.setTimeUs(context.clock().getMajorityTimeUs()))
                        .build(),
                this::beginBackup));
        job.requestAdvance();
    }

    /** Raises the row version, so that the writes after the cut are told from those before it. */
    private void beginBackup(TaskResult result) {
        prepared = result.getPrepared();
        state.setBackupId(prepared.getBackupId());
        job.logStep(StagedDriver.createStep(BackupDriver.createState(BackupDriver.CUTTING, state)));
        long[] beginTimeUs = {0};
        driver.logEvent(
                state.getBackupId(),
                BackupEvent.BACKUP_EVENT_BEGIN,
                isLogged -> beginTimeUs[0] = context.state().getTimeUs());
        driver.continueWith(() -> driver.waitUntil(
                "every shard to accept the backup's row version", () -> hasEveryShardAccepted(beginTimeUs[0]), () -> {
                    firstAttemptMs = context.getNowMs();
                    placeHold();
                }));
    }

    private boolean hasEveryShardAccepted(long timeUs) {
        int shardCount = context.state().getTopology().getShardsCount();
        while (acknowledgedShardCount < shardCount && context.hasAcceptedDirective(acknowledgedShardCount, timeUs)) {
            acknowledgedShardCount++;
        }
        return acknowledgedShardCount == shardCount;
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
        TakeCut request = TakeCut.newBuilder()
                .setBackupId(state.getBackupId())
                .setAttempt(++attemptCount)
                .setMaxPauseMs(pause.getPauseMs())
                .build();
        job.setWaitReason("every shard to take its cut");
        new CutRounds(driver.getScope(), request, prepared.getPredecessorCuts(), job.getTimeoutMs(), this::onAttemptEnd)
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
        if (!result.oneInstant() && pause.recordFailure(result.durationMs())) {
            job.logStep(StagedDriver.createStep(
                    BackupDriver.createState(BackupDriver.CUTTING, state.setNextPauseMs(pause.getPauseMs()))));
        }
        if (context.getNowMs() - firstAttemptMs < job.getTimeoutMs() || (isHeld && pause.requiresMoreAttempts())) {
            context.hitProbe(CoordinatorProbe.BACKUP_CUT_REPEATED);
            driver.getScope()
                    .scheduleAction(
                            DELAY_PER_PAUSE * (long) failedPauseMs, isHeld ? this::attemptCut : this::placeHold);
        } else if (isHeld) {
            driver.failJob(Outcomes.createRetryable("in all " + attemptCount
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
        if (pause.getPauseMs() > spec.getMaxPauseMs()) {
            job.addNotice("the cut needed a pause of up to " + pause.getPauseMs() + "ms, and attempt " + attemptCount
                    + " succeeded in " + result.durationMs() + "ms; --max-pause sets a fixed limit");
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
                    .addAllFullShards(listConfirmableShards(topology));
        }
        driver.endStage(StagedDriver.createStep(BackupDriver.createState(BackupDriver.UPLOADING, state)));
        job.requestAdvance();
    }

    /** Returns the unconfirmed shards of the base that have a second live replica again. A full upload of the others would gain nothing. */
    private List<Integer> listConfirmableShards(Topology topology) {
        return prepared.getUnconfirmedShardsList().stream()
                .filter(shard -> shard < topology.getShardsCount())
                .filter(shard -> driver.getScope().listLiveReplicas(shard).size()
                        >= Math.min(2, driver.getScope().listReplicas(shard).size()))
                .toList();
    }

    private Optional<Hold> findHold() {
        return Optional.ofNullable(context.state().holds.findHold(state.getStopId()));
    }

    private boolean hasBegun(String backupId) {
        return context.state().commands.findRecord(Repositories.getEventId(backupId, BackupEvent.BACKUP_EVENT_BEGIN))
                != null;
    }
}
