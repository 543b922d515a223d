package io.shardfence.coordinator.state;

import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.BeginRecovery;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.FinishRecovery;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.RecoveryRecord;
import io.shardfence.protocol.wire.RecoveryStep;
import io.shardfence.protocol.wire.StopCommand;
import java.util.List;

/**
 * The logged steps of {@code recover --coordinators}. The first and the last replace most of the state, so each builds a new
 * {@link ClusterState} from a checkpoint. In between the state counts as rolled back. See docs/operating/coordinator-recovery.md.
 */
public final class RecoveryActions {
    private static final String HOLD_NAME = "recovery";

    /** Rows are stored under the id of the copy that brought them, and no history allocates 2^40 ids. */
    private static final int HISTORY_ID_BITS = 40;

    private final ClusterState state;
    private final StateContext context;
    private final RecoveryRecord record;

    RecoveryActions(ClusterState state, StateContext context, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.context = context;
        record = checkpoint.getRecovery();
    }

    /** Returns the latest recovery, or the default instance. */
    public RecoveryRecord getRecord() {
        return record;
    }

    public boolean isUnfinished() {
        return record.hasHistory() && !record.hasResult();
    }

    /** Returns the state to which the action with {@code step} is applied. Only an unfinished recovery's own steps have an effect. */
    public ClusterState prepareState(RecoveryStep step) {
        if (step.hasBegin()) {
            return state.isRolledBack() || !state.isInitialized() ? beginRecovery(step.getBegin()) : state;
        }
        if (!isUnfinished() || step.getHistoryId() != record.getHistory().getId()) {
            return state;
        }
        if (step.hasFinish()) {
            return finishRecovery(step.getFinish());
        }
        ChunkMap.storeOwners(
                context.store,
                step.getMapPart().getFirstChunk(),
                step.getMapPart().getOwners());
        return state;
    }

    /** Completes {@link #prepareState} with what needs the action's log entry and cluster time. */
    boolean applyStep(RecoveryStep step) {
        if (step.getHistoryId() != record.getHistory().getId()) {
            return false;
        }
        if (step.hasBegin()) {
            state.membership.setLeadershipId(state.decisions.getLeadershipId(), state.getTopology());
            state.membership.setPlacementDecision(state.decisions.recordDecision());
            state.volumes.clearMarkers();
        } else if (step.hasFinish()) {
            // The lost entries may have held a stop, so the new history begins under one. It is also the audit record.
            Command stop = Command.newBuilder()
                    .setId(record.getResult().getStopId())
                    .setCaller(record.getCaller())
                    .setStop(StopCommand.newBuilder()
                            .setHold(HOLD_NAME)
                            .setReason("the coordinators were recovered from the shards"))
                    .build();
            state.commands.executeCommand(stop, CoordinatorAction.getDefaultInstance());
        }
        return true;
    }

    /** Keeps the audit log, the settings and the ended jobs of coordinators that were rolled back. A lost entry may have ended all else. */
    private ClusterState beginRecovery(BeginRecovery begin) {
        state.repositoryJobs.failCommittedJobs();
        List.copyOf(state.jobs.getAllActive()).forEach(job -> state.jobs.endJob(job, JobState.JOB_STATE_ABORTED));
        CoordinatorCheckpoint.Builder checkpoint = state.createCheckpoint();
        checkpoint
                .getDrainsList()
                .forEach(drain -> state.commands.endDrain(
                        drain.getCommandId(),
                        Outcomes.createRejected("the coordinators were recovered before the command had drained")));
        checkpoint.getVolumesBuilder().clearOpen().clearMarkedNodes();
        ScheduleActions.recoverSchedule(checkpoint, begin.getSpec().getTopology());
        BackupActions.recoverRepositories(checkpoint, begin.getSpec().getTopology());
        ChunkMap.deleteOwners(context.store);
        long firstId = begin.getSpec().getTopology().getHistoryNumber() << HISTORY_ID_BITS;
        return state.reopen(checkpoint
                .clearMapLayer()
                .setRolledBack(true)
                .setRecovery(RecoveryRecord.newBuilder()
                        .setHistory(begin.getHistory())
                        .setCaller(begin.getCaller()))
                .setTopology(begin.getSpec().getTopology())
                .setMembershipVersion(begin.getSpec().getTopology().getVersion())
                .setLastNodeId(Math.max(checkpoint.getLastNodeId(), begin.getLastNodeId()))
                .setTimeUs(Math.max(1, checkpoint.getTimeUs()))
                .setLastCopyId(firstId)
                .setLastMoveId(firstId)
                .clearPlacementVersions()
                .clearDiscardedCoordinators()
                .clearCopies()
                .clearHolds()
                .clearHoldAges()
                .clearDrains()
                .clearRules());
    }

    private ClusterState finishRecovery(FinishRecovery finish) {
        CoordinatorCheckpoint.Builder checkpoint = state.createCheckpoint();
        long mapVersion = Math.max(checkpoint.getMapVersion(), finish.getMapVersion());
        String historyId = Histories.formatId(record.getHistory().getId());
        checkpoint
                .getRecoveryBuilder()
                .getResultBuilder()
                .setHistoryId(historyId)
                .setStopId(HOLD_NAME + "-" + historyId)
                .setMapVersion(mapVersion)
                .setMovesCompleted(finish.getCommittedMovesCount())
                .setMovesAborted(finish.getAbortedMoveCount())
                .addAllDisputedRanges(finish.getDisputedRangesList())
                .addAllUnownedRanges(finish.getUnownedRangesList())
                .addAllUsers(
                        state.getTopology().hasUserTable()
                                ? Users.listNames(state.getTopology().getUserTable())
                                : List.of())
                .setBackupScheduleSuspended(checkpoint.hasBackupSchedule());
        if (finish.getRowVersioning().getVersion()
                > checkpoint.getRowVersioning().getVersion()) {
            checkpoint.setRowVersioning(finish.getRowVersioning());
        }
        if (finish.getRestore().getVersion() > checkpoint.getRestore().getVersion()) {
            checkpoint.setRestore(finish.getRestore());
        }
        state.arrivals.replaceArrivals(state.getTopology(), finish.getArrivalsList());
        return state.reopen(checkpoint
                .setRolledBack(false)
                .setMapVersion(mapVersion)
                .setTimeUs(Math.max(checkpoint.getTimeUs(), finish.getTimeUs()))
                .setScrubRequestCount(finish.getScrubRequestCount())
                .addAllCopies(finish.getCommittedMovesList()));
    }
}
