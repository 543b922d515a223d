package io.shardfence.coordinator.state;

import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StartCommand;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs each operator command at most once, and records its arguments and outcome. Only {@link ScheduledRecords} deletes a record. */
public final class CommandActions {
    private static final Outcome DRAINING = Outcomes.createRetryable("waiting for shards to apply committed moves");
    private static final Set<Command.KindCase> KINDS_AFTER_ROLLBACK = EnumSet.of(
            Command.KindCase.STOP,
            Command.KindCase.START,
            Command.KindCase.STEP_DOWN,
            Command.KindCase.TRUST_DISKS,
            Command.KindCase.FAILED_LOGINS,
            Command.KindCase.RELOAD_CREDENTIALS,
            Command.KindCase.LOCAL_COMMAND,
            Command.KindCase.RESTORE_VOLUMES,
            Command.KindCase.RESUME_HISTORY,
            Command.KindCase.BEGIN_BACKUP_OPERATION,
            Command.KindCase.END_BACKUP_OPERATION,
            Command.KindCase.RECORD_BACKUP);

    private final ClusterState state;
    private final StateContext context;
    final OrderedRecords<AuditRecord> records;

    CommandActions(ClusterState state, StateContext context, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.context = context;
        records = new OrderedRecords<>(
                context.store,
                StoreKeys.COMMAND,
                StoreKeys.COMMAND_ORDER,
                AuditRecord.parser(),
                checkpoint.getCommandCount());
    }

    /** Returns the action that logs a valid {@code command}, with defaults filled in so that equal arguments compare equal. */
    public static CoordinatorAction createAction(Command command) {
        Command.Builder normalized = command.toBuilder();
        if (command.hasStop() && command.getStop().getHold().isEmpty()) {
            normalized.getStopBuilder().setHold(Defaults.HOLD_NAME);
        } else if (command.getStart().getAll() || !command.getStart().getHold().isEmpty()) {
            String hold = command.getStart().getHold();
            normalized
                    .getStartBuilder()
                    .setHold(hold.isEmpty() ? Defaults.HOLD_NAME : hold)
                    .setAll(true);
        } else if (command.hasReshard()) {
            normalized
                    .getReshardBuilder()
                    .clearTo()
                    .addAllTo(new TreeSet<>(command.getReshard().getToList()));
        }
        CoordinatorAction.Builder action = CoordinatorAction.newBuilder();
        switch (command.getKindCase()) {
            case STOP -> action.setStop(normalized).setIsDecision(true).setCoordinatorsSettled(true);
            case START -> action.setStart(normalized).setIsDecision(true).setRejectsAmbiguousStart(true);
            case RESHARD, DRAIN ->
                action.setBeginJob(normalized).setRejectsAbsentTarget(true).setReservesRules(true);
            case ABORT -> action.setAbort(normalized).setIsDecision(true).setAlwaysKeepsServer(true);
            case CHANGE_NODE ->
                action.setConfigure(normalized).setRequiresOneSpelling(true).setRecordsJoinId(true);
            default -> action.setConfigure(normalized);
        }
        return action.build();
    }

    public long getCount() {
        return records.getCount();
    }

    public @Nullable AuditRecord findRecord(String id) {
        return records.find(id);
    }

    /** Returns whether {@code command} is recorded under its id with the same arguments. */
    public boolean isRecorded(Command command) {
        AuditRecord record = records.find(command.getId());
        return record != null && hasSameArguments(command, record.getCommand());
    }

    public OrderedRecords.Page<AuditRecord> listRecords(long firstIndex, int limit) {
        return records.readPage(firstIndex, limit);
    }

    /** Returns the present reply for a recorded command. */
    public CommandReply createReply(AuditRecord record, boolean replayed) {
        Command command = record.getCommand();
        Outcome outcome = record.getOutcome();
        if (state.holds.isDraining(command.getId())) {
            outcome = outcome.toBuilder()
                    .addAllBlockers(state.holds.getBlockers(command.getId()))
                    .build();
        }
        CommandReply.Builder reply = CommandReply.newBuilder()
                .setId(command.getId())
                .setReplayed(replayed)
                .setOutcome(outcome);
        if (command.hasStop()) {
            reply.setSafeToSnapshot(
                    outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK && state.holds.hasHold(command.getId()));
        }
        return reply.build();
    }

    /** Returns the reply to a command for which nothing is recorded. */
    public static CommandReply createUnrecordedReply(Command command, Outcome outcome) {
        CommandReply.Builder reply =
                CommandReply.newBuilder().setId(command.getId()).setOutcome(outcome);
        return command.hasStop() ? reply.setSafeToSnapshot(false).build() : reply.build();
    }

    ActionResult executeCommand(Command command, CoordinatorAction action) {
        AuditRecord earlier = records.find(command.getId());
        if (earlier != null && context.rules.isReplayedWhenRecorded(command)) {
            context.traceEffect(effects -> effects.setReplayed(true));
            return new ActionResult(false, replayCommand(command, earlier));
        } else if (state.operationIds.isConflicting(command)) {
            return new ActionResult(false, createConflictReply(command));
        }
        Outcome outcome = action.getInvalidIsFinal() ? runUnlessInvalid(command, action) : runCommand(command, action);
        if (outcome != null && !isDefinite(outcome)) {
            return new ActionResult(false, createUnrecordedReply(command, outcome));
        }
        AuditRecord record = recordCommand(command, outcome);
        if (!action.getScheduledJob().isEmpty()) {
            state.schedule.records.addLastCommand(action.getScheduledJob());
        }
        return new ActionResult(true, createReply(record, false));
    }

    /** The id of {@code command} must be free. {@code outcome} is null while the command drains. */
    AuditRecord recordCommand(Command command, @Nullable Outcome outcome) {
        AuditRecord record = AuditRecord.newBuilder()
                .setCommand(command)
                .setTimeUs(context.timeUs)
                .setOutcome(outcome == null ? DRAINING : stampOutcome(command.getId(), outcome))
                .build();
        if (context.clockOffsetUs != 0) {
            record = record.toBuilder()
                    .setClockTimeUs(context.timeUs + context.clockOffsetUs)
                    .build();
        }
        records.append(command.getId(), record);
        return record;
    }

    void endDrain(String id, Outcome outcome) {
        AuditRecord record = Objects.requireNonNull(records.find(id));
        records.update(
                id, record.toBuilder().setOutcome(stampOutcome(id, outcome)).build());
        context.listener.onDrainEnded();
    }

    private static CommandReply createConflictReply(Command command) {
        return createUnrecordedReply(
                command,
                Outcomes.createOutcome(
                        OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT,
                        "id " + command.getId() + " was used with other arguments"));
    }

    private CommandReply replayCommand(Command command, AuditRecord earlier) {
        if (!hasSameArguments(command, earlier.getCommand())) {
            return createConflictReply(command);
        }
        context.hitProbeIf(
                command.hasStop() && !state.holds.hasHold(command.getId()), CoordinatorProbe.RELEASED_STOP_REPLAYED);
        boolean sameCall = command.getInvocation() != 0
                && command.getInvocation() == earlier.getCommand().getInvocation();
        CommandReply reply = createReply(earlier, true);
        // A stop that was released in the meantime is a replay even to its own caller.
        boolean released = reply.hasSafeToSnapshot() && !state.holds.hasHold(command.getId());
        return reply.toBuilder().setReplayed(!sameCall || released).build();
    }

    /**
     * Applies an entry of an earlier release, in which an invalid command left its id free, but barred the delayed
     * attempts of the same call.
     */
    private @Nullable Outcome runUnlessInvalid(Command command, CoordinatorAction action) {
        byte[] key = StoreKeys.INVALID_INVOCATION.createKey(command.getInvocation() + ":" + command.getId());
        byte[] stored = context.store.get(key);
        if (stored != null) {
            AuditRecord refused = Protos.parse(AuditRecord.parser(), stored);
            if (hasSameArguments(command, refused.getCommand())) {
                return refused.getOutcome();
            }
        }
        Outcome outcome = runCommand(command, action);
        if (outcome != null && outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_INVALID) {
            context.store.put(
                    key,
                    AuditRecord.newBuilder()
                            .setCommand(command)
                            .setOutcome(outcome)
                            .build()
                            .toByteArray());
        }
        return outcome;
    }

    /** Returns the outcome, or null if the command now drains. */
    private @Nullable Outcome runCommand(Command command, CoordinatorAction action) {
        // Releases up to 0.6.2 accepted stops and starts after a rollback, and their entries lack `is_decision`.
        if (state.isRolledBack() && (action.getIsDecision() || !KINDS_AFTER_ROLLBACK.contains(command.getKindCase()))) {
            return Outcomes.createRejected(ClusterState.ROLLBACK_REASON);
        }
        return switch (command.getKindCase()) {
            case STOP -> state.holds.stop(command, action);
            case START -> state.holds.start(command, action);
            case RESHARD, DRAIN -> state.jobActions.beginJob(command, action);
            case SET_BACKUP_SCHEDULE -> state.schedule.setSchedule(command.getSetBackupSchedule());
            case BEGIN_REPOSITORY_JOB -> state.repositoryJobs.beginJob(command, action.getCapacityRefusal());
            case ABORT -> state.jobActions.abort(command, action);
            case UPDATE_JOB -> state.jobActions.updateJob(command.getUpdateJob());
            case UPDATE_SETTINGS -> state.updateSettings(command.getUpdateSettings(), command.getKeepWindows());
            case REMOVE_RULE ->
                state.placementRules.removeRule(command.getRemoveRule().getRule());
            case CHANGE_NODE -> state.nodes.changeNode(command, action);
            case MAINTENANCE -> state.nodes.setMaintenance(command.getMaintenance());
            case DOMAIN_MAINTENANCE -> state.nodes.setMaintenance(command.getDomainMaintenance());
            case LOST_NODES -> state.nodes.markLost(command.getLostNodes().getNodesList());
            case APPROVE_REPAIR -> state.repairApprovals.approveRepair(action.getSilentServersList());
            case ACCEPT_LOSS -> state.lossAcceptances.acceptLoss(command.getAcceptLoss());
            case ADD_SHARDS ->
                state.membership.addShards(
                        command.getAddShards().getCount(), action.getSilentServersList(), action.getSharesCopysets());
            case BEGIN_RESTORE -> state.restores.beginRestore(command, action.getCapacityRefusal());
            case FINISH_RESTORE -> state.restores.finishRestore(command);
            case ABANDON_RESTORE -> state.restores.abandonRestore(command);
            case RECORD_BACKUP -> state.backups.recordBackup(command.getRecordBackup(), action.getRowMarker());
            case FINALIZE_UPGRADE -> UpgradeActions.finalizeUpgrade(state, context, action.getUpgradeCheck());
            case RESTORE_VOLUMES -> state.volumes.restoreVolumes(command);
            case RESUME_HISTORY -> state.volumes.resumeHistory();
            case START_SCRUB -> state.startScrub();
            case BEGIN_BACKUP_OPERATION -> state.operationIds.beginOperation(command.getBeginBackupOperation());
            case END_BACKUP_OPERATION ->
                Outcomes.createOk()
                        .setBackupOperationResponse(command.getEndBackupOperation())
                        .build();
            case ADD_USER -> state.users.addUser(command.getAddUser());
            case ROTATE_USER -> state.users.rotateUser(command.getRotateUser());
            case REMOVE_USER -> state.users.removeUser(command.getRemoveUser().getName());
            case STEP_DOWN, TRUST_DISKS, FAILED_LOGINS, RELOAD_CREDENTIALS, LOCAL_COMMAND ->
                Outcomes.createOk().build();
            case KIND_NOT_SET ->
                throw new IllegalStateException(
                        "command " + command.getId() + " has a kind that this version does not know");
        };
    }

    private Outcome stampOutcome(String id, Outcome outcome) {
        Outcome stamped = outcome.toBuilder()
                .setTimeUs(context.timeUs)
                .setMapVersion(state.map.getVersion())
                .build();
        context.traceEffect(effects ->
                effects.addOutcomes(CommandReply.newBuilder().setId(id).setOutcome(stamped)));
        return stamped;
    }

    private static boolean isDefinite(Outcome outcome) {
        return outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_INVALID
                && outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
    }

    private static boolean hasSameArguments(Command command, Command recorded) {
        Command.Builder arguments = getArguments(command).toBuilder();
        StartCommand start = recorded.getStart();
        // Version 0.2.0 recorded a start with a hold but without `all`, and a plain start as one of the default hold.
        if (command.hasStart() && !start.getHold().isEmpty() && !start.getAll()) {
            arguments.getStartBuilder().clearAll();
            if (command.getStart().getHold().isEmpty()) {
                arguments.getStartBuilder().setHold(Defaults.HOLD_NAME);
            }
        }
        return arguments.build().equals(getArguments(recorded));
    }

    private static Command getArguments(Command command) {
        Command.Builder arguments =
                command.toBuilder().clearCaller().clearInvocation().clearVolumeRestore();
        if (command.hasStart()) {
            arguments.getStartBuilder().clearObservedHolds().clearOnlyOwn();
        } else if (command.hasAbandonRestore()) {
            // A retry of `restore --abandon` reads the version anew.
            arguments.getAbandonRestoreBuilder().clearVersion();
        } else if (command.hasSetBackupSchedule()) {
            arguments.getSetBackupScheduleBuilder().clearSubmission();
        } else if (command.hasBeginRepositoryJob()) {
            arguments.getBeginRepositoryJobBuilder().clearSubmission();
        } else if (command.hasBeginBackupOperation()) {
            arguments.getBeginBackupOperationBuilder().clearNodeId();
        } else if (!command.getFinishRestore().getBackup().isEmpty()) {
            arguments.getFinishRestoreBuilder().clearVersion();
        }
        return arguments.build();
    }
}
