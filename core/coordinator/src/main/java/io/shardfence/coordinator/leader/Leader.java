package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.balance.Balancer;
import io.shardfence.coordinator.balance.ChunkRepair;
import io.shardfence.coordinator.balance.ChunkSplitter;
import io.shardfence.coordinator.balance.HotChunkMover;
import io.shardfence.coordinator.context.AdminCall;
import io.shardfence.coordinator.context.HoldReceipts;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.OperationRates;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.coordinator.context.StopProgress;
import io.shardfence.coordinator.job.CapacityCheck;
import io.shardfence.coordinator.job.JobDrivers;
import io.shardfence.coordinator.monitor.HealthProber;
import io.shardfence.coordinator.monitor.ServerSettings;
import io.shardfence.coordinator.move.CopyRateRecorder;
import io.shardfence.coordinator.move.Cutover;
import io.shardfence.coordinator.move.DirectiveSender;
import io.shardfence.coordinator.move.KeptCopies;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.MoveTracker;
import io.shardfence.coordinator.move.ProgressMeter;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.move.StallMonitor;
import io.shardfence.coordinator.placement.FormationPermits;
import io.shardfence.coordinator.placement.NodeRemovals;
import io.shardfence.coordinator.placement.ReplicaProgress;
import io.shardfence.coordinator.placement.ReplicaRepair;
import io.shardfence.coordinator.placement.TopologyDriver;
import io.shardfence.coordinator.query.BalancerQueries;
import io.shardfence.coordinator.query.HealthQueries;
import io.shardfence.coordinator.query.JobQueries;
import io.shardfence.coordinator.query.QueryHandler;
import io.shardfence.coordinator.query.StatusQueries;
import io.shardfence.coordinator.repository.RepositoryJobs;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.coordinator.state.StateListener;
import io.shardfence.coordinator.volume.SnapshotWindowDriver;
import io.shardfence.protocol.CoordinatorTokens;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Queries;
import io.shardfence.protocol.WitnessShards;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BeginTerm;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.JobMessage;
import io.shardfence.protocol.wire.MarkerReport;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.TokenRedemption;
import io.shardfence.protocol.wire.Topology;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Everything that the coordinator does as the leader of one term. It holds no state that a safety rule depends on. */
public final class Leader implements StateListener {
    private static final long PLACEMENT_DELAY_MS = 25;
    private static final long FIRST_WITNESS_TIMEOUT_MS = 1_000;

    private final LeaderContext context;
    private final Proposer proposer;
    private final DirectiveSender directives;
    private final JobDrivers jobs;
    private final RepositoryJobs repositoryJobs;
    private final MoveTracker moves;
    private final StallMonitor stalls;
    private final RollbackDetector rollbackDetector;
    private final Balancer balancer;
    private final ShardLoads loads;
    private final ReplicaRepair replicaRepair;
    private final ReplicaProgress replicaProgress;
    private final NodeRemovals removals;
    private final OperationRates operationRates;
    private final HotChunkMover hotChunkMover;
    private final ChunkSplitter splitter;
    private final MoveOpener opener;
    private final KeptCopies keptCopies;
    private final ProgressMeter balancerMeter;
    private final CopyRateRecorder rateRecorder;
    private final TopologyDriver topologyDriver;
    private final TopologyPublisher topologyPublisher;
    private final ServerSettings serverSettings;
    private final FormationPermits formationPermits;
    private final CommandHandler commands;
    private final StopGrace stopGrace;
    private final HoldExpiry holdExpiry;
    private final SnapshotWindowDriver windows;
    private final StopProgress stops;
    private final RecordedCommands recordedCommands;
    private final LossAcceptanceFinisher acceptanceFinisher;
    private final HealthQueries health;
    private final QueryHandler queries;
    private final DeferredTask advanceTask;
    private final long startTimeMs;
    private long lastDecisionTimeUs;
    private boolean wasWitnessed;
    /** Servers repeat a request with each heartbeat, which must not lengthen a log that is already slow to commit. */
    private final Set<TokenRedemption> proposedRedemptions = new LinkedHashSet<>();

    private boolean balancerDue;
    private boolean closed;

    /** The replica must have applied an entry of the term, so that its state includes every earlier decision. */
    public Leader(
            LeaderContext context,
            HealthProber prober,
            OperationRates operationRates,
            HoldReceipts holdReceipts,
            Topology configuredTopology) {
        this.context = context;
        startTimeMs = context.getNowMs();
        proposer = new Proposer(context);
        directives = new DirectiveSender(context);
        loads = new ShardLoads(context);
        replicaRepair = new ReplicaRepair(context, loads);
        replicaProgress = new ReplicaProgress(context, replicaRepair);
        removals = new NodeRemovals(context, loads, replicaRepair);
        CapacityCheck capacity = new CapacityCheck(context, loads);
        opener = new MoveOpener(context, proposer, loads);
        keptCopies = new KeptCopies(context, proposer, opener);
        balancerMeter = new ProgressMeter(context);
        rateRecorder = new CopyRateRecorder(context, proposer);
        Cutover cutover = new Cutover(context, proposer, directives, opener);
        jobs = new JobDrivers(context, proposer, opener, cutover, loads, directives, keptCopies);
        moves = new MoveTracker(
                context,
                directives,
                loads,
                cutover,
                jobs::getDriver,
                balancerMeter,
                rateRecorder,
                opener.getRecipientHealth());
        stalls = new StallMonitor(context, proposer, moves, cutover, opener.getRecipientHealth());
        rollbackDetector = new RollbackDetector(context, proposer);
        ChunkRepair chunkRepair = new ChunkRepair(context, opener, loads);
        balancer = new Balancer(context, opener, loads, keptCopies, chunkRepair);
        this.operationRates = operationRates;
        hotChunkMover = new HotChunkMover(context, opener, loads, operationRates);
        topologyDriver = new TopologyDriver(context, proposer, replicaRepair, operationRates, configuredTopology);
        splitter = new ChunkSplitter(context, proposer, operationRates);
        topologyPublisher = new TopologyPublisher(context);
        serverSettings = new ServerSettings(context.state());
        formationPermits = new FormationPermits(context);

        holdExpiry = new HoldExpiry(context, proposer, holdReceipts);
        windows = new SnapshotWindowDriver(context, proposer);
        repositoryJobs = new RepositoryJobs(context, proposer);
        stops = new StopProgress(context, holdReceipts);
        commands = new CommandHandler(context, proposer, directives, moves, capacity, removals, repositoryJobs, stops);
        recordedCommands = new RecordedCommands(context, proposer, commands, windows, stops);
        acceptanceFinisher = new LossAcceptanceFinisher(context, proposer);
        stopGrace = new StopGrace(context, moves, commands::submitCall);
        JobQueries jobQueries = new JobQueries(context, jobs, capacity, removals, repositoryJobs);
        health = new HealthQueries(context, prober);
        queries = new QueryHandler(
                context,
                new StatusQueries(
                        context,
                        health,
                        moves,
                        directives,
                        new BalancerQueries(
                                context,
                                balancer,
                                moves,
                                opener,
                                loads,
                                balancerMeter,
                                chunkRepair,
                                replicaProgress,
                                replicaRepair),
                        jobQueries,
                        stops),
                jobQueries,
                loads);
        advanceTask = new DeferredTask(context.env().scheduler(), this::advanceJobsAndBalancer);
    }

    public void start() {
        operationRates.onFollowerTick(context.state());
        context.state().setListener(this);
        BeginTerm.Builder begin =
                BeginTerm.newBuilder().setLeaderNode(context.env().nodeId());
        if (context.getWitnesses().getShards().isEmpty()) {
            begin.addAllWitnessShards(WitnessShards.chooseShards(context.state().getTopology()));
        }
        proposer.submitAction(CoordinatorAction.newBuilder().setBeginTerm(begin));
        proposer.flushActions();
        moves.inheritCopies();
        directives.inheritContradictions();

        loads.onTick();
        jobs.onTick();
        // Before the first lists, so that these do not defer the catch-ups of the previous term.
        jobs.advanceJobs();
        scanInheritedLists();
        directives.markWitnessesChanged();
    }

    public void close() {
        closed = true;
        context.state().setListener(StateListener.NONE);
        proposer.close();
        topologyPublisher.close();
        directives.close();
        commands.close();
        recordedCommands.close();
        repositoryJobs.close();
    }

    public long getTerm() {
        return context.term();
    }

    /** See {@link LeaderContext#isLeadershipWitnessed}. */
    public boolean isLeadershipWitnessed() {
        return context.isLeadershipWitnessed();
    }

    /** Returns whether a majority of the witness shards has logged every stop, start, abort and change of a node. */
    public boolean areDecisionsWitnessed() {
        return context.getWitnesses().isWitnessed(lastDecisionTimeUs);
    }

    /** Sends a directive to the formed shards that have accepted none of this leadership, and returns them. Any of them may yet show a rollback. */
    public List<Integer> pollUnconfirmedShards() {
        directives.markUnlistedShards();
        return context.state().getTopology().getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING)
                .map(ShardInfo::getId)
                .filter(shard -> context.reports().getReport(shard).getLeadershipId() != context.leadershipId())
                .toList();
    }

    /** Returns whether a running server may yet show a rollback, by a replica change that no shard's fence has. */
    public boolean awaitsServerTopologies() {
        return context.awaitsFirstReports()
                || context.liveness().awaitsHeartbeatAfter(startTimeMs)
                || rollbackDetector.isMarking();
    }

    /** Takes a valid command or query. Returns false if it must be offered again later. */
    public boolean submitCall(AdminCall call) {
        AdminRequest request = call.getRequest();
        if ((dependsOnReports(request) && context.awaitsFirstReports()) || awaitsFirstWitnesses(request)) {
            return false;
        }
        // An earlier heartbeat may be of a process that the operator has stopped in order to roll it back.
        if (request.getCommand().hasFinalizeUpgrade() && context.liveness().awaitsHeartbeatAfter(call.getArrivalMs())) {
            return false;
        }
        if (request.hasCommand()) {
            return !windows.defersStart(call) && stopGrace.submitCall(windows.wrapCall(call));
        }
        if (Queries.isCheck(request)) {
            return health.prober()
                    .submitCheck(
                            Queries.isRestartCheck(request),
                            probed -> answerQuery(call, () -> health.createCheckTask(request, probed)));
        }
        if (request.hasOutcome()) {
            confirmLeadership(call, () -> recordedCommands.answerOutcomeQuery(call));
        } else {
            answerQuery(call, () -> queries.createTask(request));
        }
        return true;
    }

    /**
     * Just after a failover, an immediate answer would show a finished stop as unconfirmed, or a job as running whose abort a rollback
     * has lost. The witness shards' first reports decide which it is.
     */
    private boolean awaitsFirstWitnesses(AdminRequest request) {
        boolean showsDecisions = request.hasOutcome()
                || request.hasJob()
                || request.hasJobs()
                || (request.hasStatus()
                        && (context.state().holds.isHeld()
                                || !context.state().jobs.getAllActive().isEmpty()));
        return showsDecisions
                && !context.state().isRolledBack()
                && (rollbackDetector.isMarking()
                        || (context.getNowMs() - startTimeMs < FIRST_WITNESS_TIMEOUT_MS
                                && !context.isLeadershipWitnessed()));
    }

    /** Returns whether the reply to {@code request} describes the servers' health, or is decided by it or by their disks. */
    private static boolean dependsOnReports(AdminRequest request) {
        Command command = request.getCommand();
        return (request.hasStatus() && !request.getStatus().getBrief())
                || request.hasShards()
                || request.hasUpgrade()
                || command.hasFinalizeUpgrade()
                || request.hasPlan()
                || request.hasNodePlan()
                || command.hasReshard()
                || command.getBeginRestore().getTableByteCount() > 0
                || command.getBeginRepositoryJob().hasImport()
                || command.hasDrain()
                || command.hasAddShards()
                || !command.getChangeNode().getRemove().isEmpty();
    }

    private void answerQuery(AdminCall call, Supplier<QueryTask> task) {
        confirmLeadership(call, () -> call.answerInSteps(task.get()));
    }

    private void confirmLeadership(AdminCall call, Runnable onConfirmed) {
        context.rules()
                .answerQuery(
                        onConfirmed,
                        answer -> context.replica().confirmRead(confirmed -> {
                            // An unconfirmed read means that the leadership has ended, and the router then offers the
                            // call again.
                            if (confirmed && !closed && !call.isAnswered()) {
                                answer.run();
                            }
                        }));
    }

    /** Forgets a call that has timed out, and returns a retryable outcome with its blockers if it has any. */
    public @Nullable Outcome abandonCall(AdminCall call) {
        Outcome awaitedMarkers = windows.abandonCall(call);
        return awaitedMarkers != null ? awaitedMarkers : commands.abandonCall(windows.wrapCall(call));
    }

    public void onJobMessage(int server, JobMessage message) {
        repositoryJobs.onMessage(server, message);
    }

    public void onMarkerReport(int node, MarkerReport report) {
        windows.onReport(node, report);
    }

    /** See {@link SnapshotWindowDriver#logClaim}. */
    public void logMarkerClaim(int node, long windowId, Runnable onLogged) {
        windows.logClaim(node, windowId, onLogged);
    }

    /** {@code previous} is the shard's report before this one, and {@code hadLeader} whether its sender was connected. */
    public void onReport(ShardReport report, ShardReport previous, boolean hadLeader) {
        if (report.getShard() >= context.state().getTopology().getShardsCount()) {
            return;
        }
        context.silentShards().onReport(report);
        // After a restore of volumes, a shard with a doubt keeps its old history number until it has the answer.
        directives.answerDoubt(report);
        directives.markIfOutdated(report.getShard());
        if (report.getHistoryNumber() < context.state().getTopology().getHistoryNumber()) {
            return;
        }
        rollbackDetector.onReport(report);
        if (context.repeatsTerm(report)) {
            return;
        }
        directives.onReport(report, !hadLeader || report.getRaftTerm() != previous.getRaftTerm());
        int freeSlotCount = opener.getFreeSlotCount();
        moves.onReport(report);
        if (!wasWitnessed && context.isLeadershipWitnessed()) {
            // The receipts that arrived before the witnesses' reports were ignored.
            wasWitnessed = true;
            moves.replayReports();
        }
        commands.onReport(report.getShard());
        balancerDue |= report.getTerm() != previous.getTerm() || opener.getFreeSlotCount() > freeSlotCount;
        advanceTask.request();
    }

    public void abandonShards(List<Integer> shards) {
        context.silentShards().abandonShards(shards);
    }

    public void onHeartbeat(int node, ServerHeartbeat heartbeat) {
        rollbackDetector.onHeartbeat(node, heartbeat);
        discardCoordinators(heartbeat);
        topologyPublisher.onHeartbeat(node, heartbeat);
        formationPermits.onHeartbeat(node, heartbeat);
    }

    public Settings getServerSettings(int server) {
        return serverSettings.getSettings(server);
    }

    /** {@code heartbeat} may be this node's own. */
    public void discardCoordinators(ServerHeartbeat heartbeat) {
        if (heartbeat.getUnmatchedCoordinatorsCount() > 0) {
            rollbackDetector.discardCoordinators(heartbeat.getUnmatchedCoordinatorsList());
        }
    }

    /** A group that is too small or has lost entries refuses every token, because it could grant a used one again. */
    public void redeemToken(int node, TokenRedemption request) {
        if (!CoordinatorTokens.canGrantTokens(context.replica().getVoters().size())
                || context.state().isRolledBack()) {
            sendTokenReply(node, request, false);
        } else if (proposedRedemptions.add(request)) {
            proposer.submitAction(CoordinatorAction.newBuilder().setRedeemToken(request), result -> {
                proposedRedemptions.remove(request);
                sendTokenReply(node, request, result.accepted());
            });
        }
    }

    private void sendTokenReply(int node, TokenRedemption request, boolean granted) {
        Envelope reply = Envelope.newBuilder()
                .setTokenRedemption(request.toBuilder().setGranted(granted))
                .build();
        context.env().network().send(node, Lane.CONTROL, reply);
    }

    /**
     * Returns whether this leadership is evidence that the node's history is in use. After a rollback no shard accepts a directive,
     * but the rows must stay readable, so the reports of most witness shards suffice.
     */
    public boolean isHistoryInUse() {
        if (!context.state().isRolledBack()) {
            return context.isLeadershipWitnessed();
        }
        List<Integer> shards = context.getWitnesses().getShards();
        return shards.stream()
                        .filter(shard -> context.reports().getLeaderNode(shard) != 0)
                        .count()
                >= Groups.getQuorumSize(shards.size());
    }

    public void onDisconnect(int node) {
        topologyPublisher.onDisconnect(node);
    }

    public void onEntryApplied() {
        if (topologyPublisher.publishIfChanged()) {
            directives.markOutdatedShards();
        }
        balancerDue = true;
        advanceTask.request();
    }

    public void onTick() {
        // A separate turn, so that a stop waits for only one of the two parts.
        context.env().scheduler().schedule(PLACEMENT_DELAY_MS, this::advancePlacement);

        loads.onTick();
        jobs.onTick();
        stopGrace.submitDueCalls();
        if (!stopGrace.isDelaying() && !context.defersShardScans()) {
            splitter.proposeSplitIfDue(balancer.isWindowOpen(), replicaRepair.isSettled());
            jobs.advanceJobs();
            balancer.openMoves(true);
            jobs.advanceYieldingJobs();
            if (replicaRepair.isSettled() && balancer.isWindowOpen()) {
                hotChunkMover.openMoves();
            }
        }
        if (opener.getSlotCount("") == 0) {
            balancerMeter.restart();
        }
        rateRecorder.onTick(opener.getFreeSlotCount() < opener.getMaxSlotCount());
        keptCopies.enforceBudget(moves::getTracked);
        stalls.onTick();
        holdExpiry.onTick();
        repositoryJobs.onTick();
        windows.onTick();
        commands.answerCleanedCalls();
        stops.onTick();
        recordedCommands.onTick();
        acceptanceFinisher.onTick();
        proposer.logTimeIfNeeded();
        directives.onTick();
        proposer.flushActions();
    }

    @Override
    public void onCopyAdded(Copy copy) {
        moves.onCopyAdded(copy);
    }

    @Override
    public void onCopyChanged(Copy copy) {
        moves.onCopyChanged(copy);
    }

    @Override
    public void onCopyRemoved(Copy copy) {
        moves.onCopyRemoved(copy);
    }

    @Override
    public void onDrainEnded() {
        commands.onDrainEnded();
    }

    @Override
    public void onWitnessesNeeded() {
        lastDecisionTimeUs = context.state().getTimeUs();
        directives.markWitnessesChanged();
    }

    @Override
    public void onChunksSplit() {
        operationRates.restart();
        directives.markAllSplit();
    }

    @Override
    public void onSettingsChanged() {
        directives.markAllChanged();
    }

    /** It takes short turns, between which the term's first lists leave and a stop runs. Each shard's next report is checked too. */
    private void scanInheritedLists() {
        if (closed) {
            return;
        } else if (context.stopPriority().isActive()) {
            context.env().scheduler().schedule(1, this::scanInheritedLists);
        } else if (!context.inheritedLists().scanNextShards(directives::markIfOutdated)) {
            context.env().scheduler().schedule(0, this::scanInheritedLists);
        } else {
            balancerDue = true;
            advanceTask.request();
        }
    }

    private void advancePlacement() {
        if (!closed && !context.defersShardScans()) {
            operationRates.onTick(context.state());
            topologyDriver.onTick();
            replicaProgress.onTick();
            removals.onTick();
        }
    }

    private void advanceJobsAndBalancer() {
        if (closed) {
            return;
        }
        if (stopGrace.isDelaying()) {
            stopGrace.submitDueCalls();
            return;
        }
        jobs.advanceJobs();
        if (balancerDue && !context.defersShardScans()) {
            balancerDue = false;
            balancer.openMoves(false);
        }
    }
}
