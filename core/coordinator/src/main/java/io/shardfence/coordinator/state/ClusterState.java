package io.shardfence.coordinator.state;

import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.ObservedHolds;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.TokenRedemptions;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.ActionEffects;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.BeginTerm;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.CoordinatorEntry;
import io.shardfence.protocol.wire.CopyBottleneck;
import io.shardfence.protocol.wire.CopyRate;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.DriverState;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.MarkRollback;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.protocol.wire.Topology;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The coordinator's replicated state. Only {@link #applyAction} changes it, and it is the same on every replica. */
public final class ClusterState implements CoordinatorView {
    public static final String ROLLBACK_REASON =
            "the coordinators have lost entries that shards have acted on, so no chunk moves and no stop is acknowledged until `shardfence recover --coordinators` has finished";

    private static final int FORMAT_VERSION = 1;
    private static final long DEFAULT_REPAIR_TIMEOUT_MS = 60_000;
    private static final Command INITIAL_STOP = Command.newBuilder()
            .setId(ObservedHolds.INITIAL_STOP_ID)
            .setStop(StopCommand.newBuilder().setHold(Defaults.HOLD_NAME).setReason("the cluster was created stopped"))
            .build();

    public final Membership membership;
    public final ChunkMap map;
    public final CopyTable copies;
    public final JobTable jobs;
    public final AbandonedMerges abandonedMerges;
    public final HoldActions holds;
    public final CommandActions commands;
    public final RestoreActions restores;
    public final LoadJobActions loads;
    public final OperationIds operationIds = new OperationIds(this);
    public final BackupActions backups;
    public final ScheduleActions schedule;
    public final VolumeActions volumes;
    public final NodeActions nodes;
    public final SplitActions splits;
    public final PlacementRules placementRules;
    public final OwnershipHistory history;
    public final ChunkArrivals arrivals;
    public final Timeline timeline;
    public final DecisionHistory decisions;
    public final DiscardedCoordinators discardedCoordinators;
    public final RecoveryActions recovery;
    public final RepairApprovals repairApprovals;
    public final LossAcceptances lossAcceptances;
    final UserActions users;
    final MoveActions moves;
    final JobActions jobActions;
    final RepositoryJobActions repositoryJobs;
    private final StateContext context;
    private final String clusterId;
    private Settings settings;
    private final Map<CopyBottleneck, CopyRate> copyRates = new EnumMap<>(CopyBottleneck.class);
    private DriverState leaderTimers;
    private boolean initialized;
    private boolean rolledBack;
    private long scrubRequestCount;

    private ClusterState(StateContext context, CoordinatorCheckpoint checkpoint) {
        this.context = context;
        context.timeUs = checkpoint.getTimeUs();
        context.termStartTimeUs = checkpoint.getTermStartTimeUs();
        initialized = checkpoint.getTimeUs() != 0;
        decisions = new DecisionHistory(context.store, checkpoint);
        rolledBack = checkpoint.getRolledBack();
        scrubRequestCount = checkpoint.getScrubRequestCount();
        leaderTimers = checkpoint.getLeaderTimers();
        clusterId = checkpoint.getClusterId();
        // A checkpoint of data directory 2 or 3 has no latency budget, and one up to 4 no split size.
        settings = Settings.newBuilder()
                .setLatencyBudgetUs(Defaults.LATENCY_BUDGET_US)
                .setSplitChunkBytes(Defaults.SPLIT_CHUNK_BYTES)
                .setRepairMaxLostPercent(Defaults.REPAIR_MAX_LOST_PERCENT)
                .mergeFrom(checkpoint.getSettings())
                .build();
        checkpoint.getCopyRatesList().forEach(rate -> copyRates.put(rate.getBottleneck(), rate));
        membership = new Membership(checkpoint);
        map = new ChunkMap(
                context.store, checkpoint.getTopology(), checkpoint.getMapVersion(), checkpoint.getMapLayer());
        copies = new CopyTable(context, decisions, checkpoint);
        abandonedMerges = new AbandonedMerges(this, checkpoint);
        jobs = new JobTable(context, checkpoint, abandonedMerges);
        placementRules = new PlacementRules(map.getSpace(), checkpoint);
        history = new OwnershipHistory(context.store, checkpoint.getTopology());
        arrivals = new ChunkArrivals(context.store);
        timeline = new Timeline(context, checkpoint);
        holds = new HoldActions(this, context, checkpoint);
        commands = new CommandActions(this, context, checkpoint);
        restores = new RestoreActions(this, context, checkpoint);
        volumes = new VolumeActions(this, context, checkpoint);
        backups = new BackupActions(this, context, checkpoint);
        schedule = new ScheduleActions(this, context, checkpoint);
        moves = new MoveActions(this, context, copies, checkpoint);
        jobActions = new JobActions(this, context);
        repositoryJobs = new RepositoryJobActions(this, context);
        loads = new LoadJobActions(this, context);
        nodes = new NodeActions(this, context);
        users = new UserActions(this, context);
        splits = new SplitActions(this, context);
        repairApprovals = new RepairApprovals(this, context, checkpoint);
        lossAcceptances = new LossAcceptances(context, checkpoint);
        recovery = new RecoveryActions(this, context, checkpoint);
        discardedCoordinators = new DiscardedCoordinators(this, checkpoint);
    }

    /** Returns the state to which the log's first action, which carries {@code spec}, is applied. */
    public static ClusterState create(KeyValueStore store, CoordinatorRules rules, Tracer tracer, ClusterSpec spec) {
        Settings.Builder settings = Settings.newBuilder()
                .setMaxConcurrentMoves(
                        spec.getMaxConcurrentMoves() > 0 ? spec.getMaxConcurrentMoves() : Defaults.MAX_CONCURRENT_MOVES)
                .setServerBytesPerSecond(0)
                .setStopGraceMs(0)
                .setSchedule(DailyWindows.newBuilder().setTimeZone("UTC"))
                .setRepairTimeoutMs(DEFAULT_REPAIR_TIMEOUT_MS);
        return new ClusterState(
                new StateContext(store, rules, tracer),
                CoordinatorCheckpoint.newBuilder()
                        .setClusterId(spec.getClusterId())
                        .setTopology(spec.getTopology().toBuilder().setVersion(1))
                        .setSettings(settings)
                        .build());
    }

    /** Returns the state of the last checkpoint, or null if there is none. */
    public static @Nullable ClusterState restore(KeyValueStore store, CoordinatorRules rules, Tracer tracer) {
        byte[] stored = store.get(StoreKeys.CHECKPOINT.createKey());
        if (stored == null) {
            return null;
        }
        CoordinatorCheckpoint checkpoint = Protos.parse(CoordinatorCheckpoint.parser(), stored);
        if (checkpoint.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("the coordinator's checkpoint has format version "
                    + checkpoint.getFormatVersion() + ", but this build reads " + FORMAT_VERSION);
        }
        return new ClusterState(new StateContext(store, rules, tracer), checkpoint);
    }

    /** Returns the state of {@code checkpoint} on the same store. This instance must not be used afterwards. */
    ClusterState reopen(CoordinatorCheckpoint.Builder checkpoint) {
        return new ClusterState(new StateContext(context.store, context.rules, context.tracer), checkpoint.build());
    }

    public void saveCheckpoint() {
        map.saveDirtyPages();
        // A parser merges concatenated messages.
        context.store.put(
                StoreKeys.CHECKPOINT.createKey(),
                createCheckpointWithoutRules()
                        .build()
                        .toByteString()
                        .concat(placementRules.encodeAsCheckpoint())
                        .toByteArray());
    }

    CoordinatorCheckpoint.Builder createCheckpoint() {
        return createCheckpointWithoutRules().addAllRules(placementRules.describeRules());
    }

    private CoordinatorCheckpoint.Builder createCheckpointWithoutRules() {
        CoordinatorCheckpoint.Builder checkpoint = CoordinatorCheckpoint.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setMapLayer(map.getLayer())
                .setClusterId(clusterId)
                .setTimeUs(context.timeUs)
                .setTermStartTimeUs(context.termStartTimeUs)
                .setMapVersion(map.getVersion())
                .setRolledBack(rolledBack)
                .addAllCopyRates(copyRates.values())
                .setScrubRequestCount(scrubRequestCount)
                .setRestore(restores.getRecord())
                .setCommandCount(commands.getCount())
                .setSettings(settings)
                .addAllTimeline(timeline.getEvents());
        if (!leaderTimers.equals(DriverState.getDefaultInstance())) {
            checkpoint.setLeaderTimers(leaderTimers);
        }
        decisions.saveCheckpoint(checkpoint);
        membership.saveCheckpoint(checkpoint);
        discardedCoordinators.saveCheckpoint(checkpoint);
        copies.saveCheckpoint(checkpoint);
        moves.saveCheckpoint(checkpoint);
        jobs.saveCheckpoint(checkpoint);
        abandonedMerges.saveCheckpoint(checkpoint);
        holds.saveCheckpoint(checkpoint);
        backups.saveCheckpoint(checkpoint);
        schedule.saveCheckpoint(checkpoint);
        volumes.saveCheckpoint(checkpoint);
        repairApprovals.saveCheckpoint(checkpoint);
        lossAcceptances.saveCheckpoint(checkpoint);
        return recovery.getRecord().hasHistory() ? checkpoint.setRecovery(recovery.getRecord()) : checkpoint;
    }

    public DriverState getLeaderTimers() {
        return leaderTimers;
    }

    public void setListener(StateListener listener) {
        context.listener = listener;
    }

    /** Applies action number {@code ordinal} of {@code entry}, which the log holds at {@code index} and {@code term}. */
    public ActionResult applyAction(long index, long term, CoordinatorEntry entry, int ordinal) {
        CoordinatorAction action = entry.getActions(ordinal);
        context.hitProbeIf(
                action.hasBeginTerm() && entry.getWallTimeUs() <= context.timeUs + 1,
                CoordinatorProbe.WALL_CLOCK_BEHIND_CLUSTER_TIME);
        context.term = term;
        context.clockOffsetUs = entry.getClockOffsetUs();
        context.timeUs = context.rules.getNextClusterTimeUs(context.timeUs, entry.getWallTimeUs());
        context.effects = context.tracer == Tracer.NONE ? null : ActionEffects.newBuilder();
        decisions.countLegacyAction();
        boolean wasHeld = holds.isHeld();
        long restoreVersion = restores.getRecord().getVersion();
        Topology topology = getTopology();
        ActionResult result = rolledBack && changesPlacement(action) ? ActionResult.of(false) : dispatchAction(action);
        if (membership.getMembershipVersion() > topology.getVersion()) {
            holds.onMembersChanged();
            volumes.recordProblem(VolumeActions.MEMBERS_PROBLEM);
        } else if (restores.getRecord().getVersion() != restoreVersion) {
            volumes.recordProblem(VolumeActions.RESTORE_PROBLEM);
        }
        if (getTopology().getVersion() != topology.getVersion() || (action.hasInitialize() && result.accepted())) {
            membership.setLeadershipId(decisions.getLeadershipId(), topology);
        }
        if (!Topologies.haveSamePlacement(topology, getTopology())) {
            membership.setPlacementDecision(decisions.recordDecision());
            volumes.recordProblem(VolumeActions.MEMBERS_PROBLEM);
        } else if (decisions.isEmpty()
                || (action.getIsDecision() && result.accepted())
                || holds.isHeld() != wasHeld
                || restores.getRecord().getVersion() != restoreVersion) {
            decisions.recordDecision();
        }
        if (action.getIsDecision() || action.getConfigure().hasChangeNode()) {
            context.listener.onWitnessesNeeded();
        }
        context.traceEffect(effects -> {
            effects.setTimeUs(context.timeUs).setMapVersion(map.getVersion());
            context.tracer.onCoordinatorAction(
                    index, ordinal, term, action.toBuilder().setEffects(effects).build(), result.accepted());
        });
        return result;
    }

    /** Returns whether no hold, no load, no end or pause of {@code job} and, for the balancer (""), no restore bars its moves. */
    public boolean canOpenMoves(String job) {
        if (rolledBack || (holds.isHeld() && context.rules.isCoveredByStop(!job.isEmpty(), false))) {
            return false;
        }
        ActiveJob active = jobs.findActive(job);
        if (loads.barsMoves() && (active == null || !active.isNodeRemoval())) {
            return false;
        }
        return job.isEmpty() ? !restores.isUnfinished() : active != null && !active.isPaused();
    }

    Outcome updateSettings(Settings update, boolean keepsWindows) {
        Settings.Builder merged = settings.toBuilder().mergeFrom(update);
        if (update.hasSchedule()) {
            DailyWindows.Builder schedule = update.getSchedule().toBuilder();
            if (keepsWindows) {
                schedule.addAllWindows(settings.getSchedule().getWindowsList());
            }
            merged.setSchedule(
                    schedule.getTimeZone().isEmpty()
                            ? schedule.setTimeZone(settings.getSchedule().getTimeZone())
                            : schedule);
        }
        settings = merged.build();
        context.listener.onSettingsChanged();
        return Outcomes.createOk().build();
    }

    Outcome startScrub() {
        scrubRequestCount++;
        context.listener.onSettingsChanged();
        return Outcomes.createOk().build();
    }

    public TokenRedemptions getTokenRedemptions() {
        return new TokenRedemptions(context.store, token -> StoreKeys.SHUTDOWN_TOKEN.createKey(token));
    }

    private ActionResult dispatchAction(CoordinatorAction action) {
        return switch (action.getKindCase()) {
            case INITIALIZE -> ActionResult.of(initializeCluster(action.getInitialize()));
            case BEGIN_TERM -> ActionResult.of(beginTerm(action.getBeginTerm()));
            case OPEN_MOVE -> ActionResult.of(moves.openMove(action.getOpenMove()));
            case COMMIT_MOVE -> ActionResult.of(moves.commitMove(action.getCommitMove()));
            case ABORT_MOVE -> ActionResult.of(moves.abortMove(action.getAbortMove()));
            case DROP_COPY -> ActionResult.of(moves.dropCopy(action.getDropCopy()));
            case RECORD_COPY_RATE -> ActionResult.of(recordCopyRate(action.getRecordCopyRate()));
            case REDEEM_TOKEN -> ActionResult.of(getTokenRedemptions().redeemToken(action.getRedeemToken()));
            case WINDOW -> ActionResult.of(volumes.applyAction(action.getWindow()));
            case SPLIT -> ActionResult.of(splits.splitChunks(action.getSplit()));
            case RECORD_TIME -> {
                discardedCoordinators.addUnmatched(action.getUnmatchedCoordinatorsList());
                holds.markFinished(action.getFinishedStopIdsList());
                lossAcceptances.markFinished(action.getFinishedAcceptanceTimeUs());
                if (action.hasTimerUpdate()) {
                    leaderTimers = DriverStates.applyUpdate(leaderTimers, action.getTimerUpdate());
                }
                yield ActionResult.of(holds.recordAges(action.getHoldAgesList()));
            }
            case CLOSE_MOVE -> ActionResult.of(moves.closeMove(action.getCloseMove()));
            case COMMIT_JOB -> ActionResult.of(jobActions.commitJob(action.getCommitJob()));
            case JOB_STEP -> ActionResult.of(repositoryJobs.applyStep(action.getJobStep()));
            case STOP -> commands.executeCommand(action.getStop(), action);
            case START -> commands.executeCommand(action.getStart(), action);
            case BEGIN_JOB -> commands.executeCommand(action.getBeginJob(), action);
            case ABORT -> commands.executeCommand(action.getAbort(), action);
            case CONFIGURE -> commands.executeCommand(action.getConfigure(), action);
            case MARK_CAUGHT_UP -> ActionResult.of(moves.markCaughtUp(action.getMarkCaughtUp()));
            case RECORD_STALL -> ActionResult.of(moves.recordStall(action.getRecordStall()));
            case UPDATE_TOPOLOGY ->
                ActionResult.of(nodes.updateTopology(action.getUpdateTopology(), action.getSilentServersList()));
            case RECOVERY_STEP -> ActionResult.of(recovery.applyStep(action.getRecoveryStep()));
            case MARK_ROLLBACK -> ActionResult.of(markRollback(action.getMarkRollback()));
            // Skipping it would make this replica diverge from the newer one that logged it.
            case KIND_NOT_SET ->
                throw new IllegalStateException("the log holds an action that this version does not know");
        };
    }

    private boolean initializeCluster(ClusterSpec spec) {
        if (initialized) {
            return false;
        }
        initialized = true;
        if (spec.getStopped()) {
            commands.executeCommand(INITIAL_STOP, CoordinatorAction.getDefaultInstance());
        }
        return true;
    }

    private boolean beginTerm(BeginTerm begin) {
        context.termStartTimeUs = context.timeUs;
        if (getTopology().getWitnessShardsCount() == 0 && begin.getWitnessShardsCount() > 0) {
            membership.publishTopology(getTopology().toBuilder().addAllWitnessShards(begin.getWitnessShardsList()));
            context.listener.onWitnessesNeeded();
        }
        timeline.addEvent(
                "leader", Membership.getNodeName(getTopology(), begin.getLeaderNode()) + ", term " + context.term);
        return true;
    }

    private boolean recordCopyRate(CopyRate measured) {
        copyRates.put(measured.getBottleneck(), measured);
        return true;
    }

    /** A server can learn a decision from a follower before the leader has applied it, so only the log's order proves a loss. */
    private boolean markRollback(MarkRollback mark) {
        if (mark.hasDecision() && decisions.contains(mark.getDecision())) {
            return false;
        }
        rolledBack = true;
        return true;
    }

    private static boolean changesPlacement(CoordinatorAction action) {
        return action.hasCommitMove() || action.hasCommitJob() || action.hasUpdateTopology();
    }

    /**
     * Returns whether {@code node} joined after this state, which has logged no rollback. On a leader, such a node is from after the
     * snapshots of a restore of volumes, unless a member shows that the coordinators alone have lost entries.
     */
    public boolean isUnknownNode(int node) {
        return !rolledBack && !membership.wasAssigned(node);
    }

    public boolean lacksPlacementDecision(Decision decision) {
        return !decision.equals(getTopology().getPlacementDecision()) && !decisions.contains(decision);
    }

    boolean isInitialized() {
        return initialized;
    }

    /** Returns whether this state is known to be older than what shards have acted on. Only a finished recovery ends that. */
    public boolean isRolledBack() {
        return rolledBack;
    }

    public long getScrubRequestCount() {
        return scrubRequestCount;
    }

    public String getClusterId() {
        return clusterId;
    }

    @Override
    public long getTimeUs() {
        return context.timeUs;
    }

    @Override
    public long getMapVersion() {
        return map.getVersion();
    }

    @Override
    public int getOwner(int chunk) {
        return map.getOwner(chunk);
    }

    @Override
    public int getChunkCount(int shard) {
        return map.getChunkCount(shard);
    }

    @Override
    public Topology getTopology() {
        return membership.getTopology();
    }

    /** Returns the latest measurement, whose rate is 0 if there is none. */
    public CopyRate getCopyRate(CopyBottleneck bottleneck) {
        return copyRates.getOrDefault(bottleneck, CopyRate.getDefaultInstance());
    }

    public Settings getSettings() {
        return settings;
    }

    @Override
    public List<Hold> getHolds() {
        return holds.getHolds();
    }

    @Override
    public List<CopyRecord> getCopies() {
        return copies.getAll().stream().map(Copy::toRecord).toList();
    }

    /** Returns the number of undecided moves that hold a slot. */
    public int getMovesInFlight() {
        return copies.getSlotCount();
    }

    @Override
    public long getMovesCommitted() {
        return moves.getMovesCommitted();
    }

    public long getChunksMoved() {
        return moves.getChunksMoved();
    }

    public long getBytesMoved() {
        return moves.getBytesMoved();
    }

    public List<Job> getActiveJobs() {
        return jobs.getAllActive().stream().map(ActiveJob::getDescription).toList();
    }

    @Override
    public @Nullable Job findJob(String id) {
        return jobs.findJob(id);
    }

    @Override
    public @Nullable AuditRecord findCommand(String id) {
        return commands.findRecord(id);
    }
}
