package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.BeginRestoreCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.EndRestoreCommand;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.protocol.wire.RestoreState;

/** The model's BeginRestore and EndRestore. Every directive carries the resulting token. See journal/decisions/restore-fence.md. */
public final class RestoreActions {
    private final ClusterState state;
    private final StateContext context;
    private RestoreRecord record;

    RestoreActions(ClusterState state, StateContext context, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.context = context;
        record = checkpoint.getRestore();
    }

    /** Returns the latest restore, whose version is 0 if there has been none. */
    public RestoreRecord getRecord() {
        return record;
    }

    public boolean isUnfinished() {
        return Restores.isUnfinished(record);
    }

    boolean isDiscarding() {
        return isUnfinished() && record.getStage() == RestoreStage.RESTORE_STAGE_DISCARDING;
    }

    Outcome beginRestore(Command command, String capacityRefusal) {
        BeginRestoreCommand begin = command.getBeginRestore();
        if (begin.getExpectedVersion() != record.getVersion()) {
            return rejectVersion(begin.getExpectedVersion());
        }
        if (isUnfinished() && !begin.getBackup().equals(record.getBackup())) {
            return Outcomes.createRejected("the restore of another backup, " + record.getSource()
                    + ", is unfinished; resume it with that backup, or run `shardfence restore --discard`");
        }
        ActiveJob loading = state.loads.findLoadingJob();
        if (loading != null && !isUnfinished()) {
            return Outcomes.createRejected("job " + loading.getId() + " is importing rows");
        } else if (!capacityRefusal.isEmpty()) {
            return Outcomes.createRejected(capacityRefusal);
        } else if (begin.getStage() == RestoreStage.RESTORE_STAGE_DISCARDING) {
            state.loads.dropCopies();
        }
        state.moves.abortMoves(copy -> copy.getJob().isEmpty());
        RestoreRecord.Builder begun = RestoreRecord.newBuilder()
                .setState(RestoreState.RESTORE_STATE_UNFINISHED)
                .setBackup(begin.getBackup())
                .setSource(begin.getSource());
        if (begin.getStage() != RestoreStage.RESTORE_STAGE_UNSPECIFIED) {
            begun.setStageValue(begin.getStageValue());
        }
        if (begin.getRestoreId() != 0) {
            begun.setRestoreId(begin.getRestoreId());
        }
        state.backups.recordRepository(begin.getRepository());
        return changeRecord(command, begun, begin.getSkippedVersionCount());
    }

    Outcome finishRestore(Command command) {
        EndRestoreCommand finish = command.getFinishRestore();
        if (!finish.getBackup().isEmpty()) {
            if (finish.getVersion() != record.getVersion()
                    || !finish.getBackup().equals(record.getBackup())) {
                // An invalid command is not recorded, so the run that took over can finish with the same id.
                return Outcomes.createInvalid("another command has begun, resumed or ended a restore: the restore"
                        + " version is " + record.getVersion() + " and its backup " + record.getBackup() + ", not "
                        + finish.getVersion() + " and " + finish.getBackup());
            } else if (record.getState() == RestoreState.RESTORE_STATE_FINISHED) {
                return Outcomes.createOk().build();
            }
        }
        return endRestore(command, finish, createEndedRecord(RestoreState.RESTORE_STATE_FINISHED));
    }

    Outcome abandonRestore(Command command) {
        EndRestoreCommand abandon = command.getAbandonRestore();
        RestoreRecord.Builder changed = switch (abandon.getMode()) {
            case ABANDON_MODE_DISCARDED -> createEndedRecord(RestoreState.RESTORE_STATE_DISCARDED);
            case ABANDON_MODE_ACCEPT_DATA_LOSS, ABANDON_MODE_UNSPECIFIED ->
                createEndedRecord(RestoreState.RESTORE_STATE_ABANDONED);
            case ABANDON_MODE_SERVE_LOADED_ROWS, UNRECOGNIZED ->
                record.getStage() == RestoreStage.RESTORE_STAGE_CHECKING
                        ? createEndedRecord(RestoreState.RESTORE_STATE_ABANDONED)
                        : record.toBuilder().setServesLoadedRows(true);
        };
        return endRestore(command, abandon, changed);
    }

    private RestoreRecord.Builder createEndedRecord(RestoreState finalState) {
        return record.toBuilder().setState(finalState).clearServesLoadedRows();
    }

    private Outcome endRestore(Command command, EndRestoreCommand end, RestoreRecord.Builder changed) {
        if (!isUnfinished()) {
            return Outcomes.createRejected("no restore is unfinished");
        }
        return end.getVersion() != record.getVersion()
                ? rejectVersion(end.getVersion())
                : changeRecord(command, changed, 0);
    }

    private Outcome changeRecord(Command command, RestoreRecord.Builder changed, int skippedVersionCount) {
        record = changed.setVersion(record.getVersion() + 1 + skippedVersionCount)
                .setTimeUs(context.timeUs)
                .setCaller(command.getCaller())
                .build();
        state.loads.onRestoreChanged();
        context.listener.onSettingsChanged();
        return Outcomes.createOk().build();
    }

    private Outcome rejectVersion(long expectedVersion) {
        return Outcomes.createRejected("another command has begun, resumed or ended a restore: the restore version is "
                + record.getVersion() + ", not " + expectedVersion);
    }
}
