package io.shardfence.shard.node;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Recoveries;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.BuildReply;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ExportReply;
import io.shardfence.protocol.wire.ExportRequest;
import io.shardfence.protocol.wire.HistoryFence;
import io.shardfence.protocol.wire.RecoveryMessage;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.StagingReport;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.protocol.wire.TableRequest;
import io.shardfence.protocol.wire.TokenRedemption;
import io.shardfence.raft.Replica;
import io.shardfence.raft.StateMachine;
import io.shardfence.shard.backup.BackupCuts;
import io.shardfence.shard.backup.OpenSnapshots;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.copy.CopyReceiver;
import io.shardfence.shard.copy.CopySender;
import io.shardfence.shard.copy.CopySenders;
import io.shardfence.shard.copy.ExportDelegator;
import io.shardfence.shard.copy.FollowerExports;
import io.shardfence.shard.copy.IncomingCopies;
import io.shardfence.shard.copy.ReplicaTables;
import io.shardfence.shard.load.LoadDriver;
import io.shardfence.shard.query.QueryHandler;
import io.shardfence.shard.request.OperationHandler;
import io.shardfence.shard.request.PendingOperation;
import io.shardfence.shard.request.ReadPermits;
import io.shardfence.shard.scrub.ScrubDriver;
import io.shardfence.shard.scrub.ScrubReader;
import io.shardfence.shard.state.ChunkMeasurement;
import io.shardfence.shard.state.DirectiveActions;
import io.shardfence.shard.state.HistoryFencing;
import io.shardfence.shard.state.LoadActions;
import io.shardfence.shard.state.OwnershipRepair;
import io.shardfence.shard.state.RangeScan;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import io.shardfence.shard.state.WriteActions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of one shard: it applies the log, and while it leads it passes messages to the leader's components. */
final class ShardReplica implements StateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);

    private final ServerServices server;
    private final Replica replica;
    private final Runnable onClose;
    private final ShardState state;
    private final DirectiveActions directiveActions;
    private final WriteActions writeActions;
    private final Proposals proposals;
    private final OperationHandler operations;
    private final ReadPermits readPermits;
    private final OpenSnapshots snapshots;
    private final BackupCuts cuts;
    private final QueryHandler queries;
    private final ReplicaTables tables;
    private final IncomingCopies incomingCopies;
    private final SurplusRowSaver surplusRows;
    private final CopyReceiver receiver;
    private final ExportDelegator delegator;
    private final FollowerExports followerExports;
    private final CopySenders senders;
    private final LoadActions loadActions;
    private final LoadDriver loadDriver;
    private final Reporter reporter;
    private final ChunkMeasurer measurer;
    private final ResultExpiry resultExpiry;
    private final ScrubReader scrubReader;
    private final ScrubDriver scrubDriver;
    private Directive lastProposedDirective = Directive.getDefaultInstance();
    private @Nullable EntryPreparation preparation;
    /** The voters, and the new replicas that equalled this one, when a comparison last ended. A restart forgets them. */
    private List<Integer> comparedMembers = List.of();

    private long appliedIndex;
    private boolean damaged;

    ShardReplica(ServerServices server, int shard, KeyValueStore store, Replica replica, Runnable onClose) {
        this.server = server;
        this.replica = replica;
        this.onClose = onClose;
        state = new ShardState(shard, store, server.rules(), server.env());
        directiveActions = new DirectiveActions(state);
        writeActions = new WriteActions(state);
        proposals = new Proposals(replica);
        scrubReader = new ScrubReader(server, state);
        scrubDriver = new ScrubDriver(server, state, replica, proposals, scrubReader);
        delegator = new ExportDelegator(
                server, replica, proposals, scrubReader::getOriginNode, scrubDriver::onCopyMismatch);
        followerExports = new FollowerExports(server, state, replica, scrubReader::getOriginNode);
        senders = new CopySenders(server, state, replica, delegator, this::requestReport);
        operations = new OperationHandler(server, state, replica, proposals, senders);
        snapshots = new OpenSnapshots(server, state);
        cuts = new BackupCuts(
                server,
                state,
                replica,
                proposals,
                operations,
                snapshots,
                scrubReader::getOriginNode,
                range -> sendScrubMessageToLeader(ScrubMessage.newBuilder().setCutMismatch(range)));
        queries = new QueryHandler(server, state, replica, snapshots, cuts);
        tables = new ReplicaTables(server, state, replica);
        incomingCopies = new IncomingCopies(server, state, store, replica, tables);
        surplusRows = new SurplusRowSaver(server, state, replica);
        receiver = new CopyReceiver(server, state, replica, proposals, tables);
        loadActions = new LoadActions(state);
        loadDriver = new LoadDriver(server, state, replica, proposals, receiver, operations::areWritesPaused);
        reporter = new Reporter(server, state, replica, senders::find, loadDriver::createReport);
        readPermits = new ReadPermits(server, state, replica, reporter::countRead);
        measurer = new ChunkMeasurer(server, state, proposals);
        resultExpiry = new ResultExpiry(state, proposals, server.getNowMs());
        state.setDamageListener(this::markDamaged);
        state.updateChangeCaches(server.copyScheduler().getRecentChangesBudget());
    }

    @Override
    public boolean prepare(long index, ByteString command, @Nullable Object context) {
        if (preparation == null) {
            ShardEntry entry = Proposals.getEntry(command, context);
            if (entry.getScrubResult()
                    .getOutvotedNodesList()
                    .contains(server.env().nodeId())) {
                // The entry stays unapplied, so a restart meets it again.
                markDamaged("the scrub has found its rows wrong");
                return false;
            }
            preparation =
                    new EntryPreparation(entry, state, replica, server.replies().getPrefetchBudget());
        }
        ShardEntry next = preparation.getEntry();
        return preparation.isReady()
                && (!next.hasCopy() || incomingCopies.prepareRequest(next.getCopy()))
                && (!next.hasDirective()
                        || (incomingCopies.prepareDirective(next.getDirective())
                                && surplusRows.prepareDirective(index, next.getDirective())))
                && (!next.hasLoadStep()
                        || (incomingCopies.prepareCommit(next.getLoadStep().getCommittedCopyId())
                                && loadActions.prepareStep(next.getLoadStep(), replica::resumeApplying)))
                && (!next.hasRewind()
                        || incomingCopies.awaitIngestions(next.getRewind().getCopyId()));
    }

    @Override
    public void apply(long index, long term, ByteString command, @Nullable Object context) {
        long startUs = server.env().scheduler().getNowUs();
        Proposals.Proposal proposal = proposals.takeProposal(context);
        EntryPreparation prepared = Objects.requireNonNull(preparation);
        preparation = null;
        ShardEntry entry = prepared.getEntry();
        Proposals.Listener listener = proposal != null ? proposal.listener() : Proposals.Listener.NONE;
        if (!entry.hasWrites()) {
            state.countOtherEntry();
            if (server.rules().revokesReadPermits()) {
                readPermits.revokePermits();
            }
        }
        appliedIndex = index;
        long leadershipId = replica.getAppliedLeadershipId();
        // An entry of data directory 5 has its term as its id, and other replicas have applied it without recording it.
        state.getHistory().beginEntry(leadershipId == term ? 0 : leadershipId, index);
        boolean accepted = switch (entry.getActionCase()) {
            case DIRECTIVE -> directiveActions.applyDirective(entry.getDirective());
            case WRITES -> applyWrites(entry.getWrites(), listener);
            case TAKE_CUT -> {
                state.recordCut();
                cuts.applyCut(index, entry.getTakeCut());
                yield true;
            }
            case COPY -> incomingCopies.applyRequest(index, entry.getCopy());
            case REWIND -> incomingCopies.applyRewind(index, entry.getRewind());
            case FAILED_COPY_ID -> incomingCopies.applyFailure(entry.getFailedCopyId());
            case LOAD_STEP -> loadActions.applyStep(index, entry.getLoadStep());
            case MEASURED_CHUNKS -> ChunkMeasurement.applyResults(state, entry.getMeasuredChunks());
            case FENCE_HISTORY -> HistoryFencing.applyFence(state, entry.getFenceHistory());
            case DOUBT_OWNERSHIP -> OwnershipRepair.doubtOwnership(state, entry.getDoubtOwnership());
            case CHECK_OWNERSHIP -> OwnershipRepair.beginCheck(state, entry.getCheckOwnership());
            case REDEEM_TOKEN -> state.redeemToken(entry.getRedeemToken());
            case EXPIRE_RESULTS -> {
                resultExpiry.applyEntry(server.getNowMs());
                yield true;
            }
            case SCRUB_STEP, SCRUB_RESULT, EXPORT_STEP -> true;
            case ACTION_NOT_SET ->
                throw new IllegalStateException(
                        "entry " + index + " of shard " + state.getShard() + " has no known action");
        };
        prepared.releaseRows();
        if (accepted && (entry.hasWrites() || entry.getLoadStep().getCommittedCopyId() != 0)) {
            cuts.recordWrite(index);
        }
        loadActions.onEntryApplied(index, entry);
        if (entry.hasDirective()) {
            state.updateChangeCaches(server.copyScheduler().getRecentChangesBudget());
        }
        if (entry.getScrubResult().getHasSingleOrigin() && scrubReader.getCopiedFromNode() != 0) {
            replica.archiveDiscardedStores();
        }
        if (entry.hasScrubResult()) {
            recordComparedMembers(scrubReader.listEqualNodes(entry.getScrubResult()));
        }
        scrubReader.onEntryApplied(index, entry);
        queries.onEntryApplied(index, entry);
        server.env().tracer().onShardEntry(state.getShard(), index, entry, accepted);
        listener.onEntryApplied(accepted);
        if (replica.isLeader() && entry.hasDirective()) {
            actOnAppliedState();
        } else if (replica.isLeader() && needsReport(entry)) {
            reporter.requestReport();
        }
        if (replica.isLeader() && state.getFence().hasLoad() && !entry.hasWrites()) {
            loadDriver.requestAdvance();
            reporter.requestReport();
        }
        if (entry.hasExportStep()) {
            followerExports.applyStep(entry.getExportStep());
        }
        followerExports.answerHashRequests(index);
        recordLoopTime(entry, startUs);
    }

    private void recordComparedMembers(List<Integer> equalNodes) {
        if (!equalNodes.isEmpty()) {
            comparedMembers = Stream.concat(replica.getVoters().stream(), equalNodes.stream())
                    .toList();
        }
    }

    /** Returns false if this replica may have a row that all of {@code successors} lack. */
    boolean isComparedWith(List<Integer> successors) {
        // A learner whose move was cancelled has only what its source had.
        boolean isCopy = scrubReader.getCopiedFromNode() != 0
                && !replica.getVoters().contains(server.env().nodeId());
        return isCopy
                || comparedMembers.containsAll(successors)
                || state.getOwnership().getOwnedRanges().isEmpty();
    }

    /** Returns the answer to a server with a {@link FormerReplicas former replica}, if this replica can give it yet. */
    Optional<ScrubMessage> findComparisonVerdict() {
        return scrubDriver.areAllVotersCompared()
                ? Optional.of(ScrubMessage.newBuilder()
                        .setShard(state.getShard())
                        .setSingleOriginStepCount(state.getScrub().getSingleOriginStepCount())
                        .build())
                : Optional.empty();
    }

    /** A report lists all copies, so one for each Prepare of a reshard would cost the square of their number. */
    private boolean needsReport(ShardEntry entry) {
        return entry.hasFailedCopyId()
                || (entry.getCopy().hasPrepare()
                        && !state.getCopies().awaitsGroup(entry.getCopy().getCopyId()));
    }

    /** Catching up is not charged, because it must keep pace with users' writes. */
    private void recordLoopTime(ShardEntry entry, long startUs) {
        if (entry.hasWrites()) {
            server.copyScheduler().getLoopShare().recordUserWrite(startUs);
        } else if (entry.hasDirective()
                || (entry.hasCopy() && !entry.getCopy().getBatch().getFrom().getScanComplete())) {
            server.copyScheduler().getLoopShare().recordMoveWork(startUs);
        }
    }

    @Override
    public void saveChanges() {
        state.saveChanges();
    }

    @Override
    public long getRowByteCount() {
        return state.estimateStoredByteCount();
    }

    @Override
    public long getCompleteIndex() {
        return state.getCopies().getCompleteIndex();
    }

    @Override
    public void onLeadershipChange() {
        incomingCopies.onLeadershipChange();
        if (replica.isLeader()) {
            reporter.requestBroadcast();
            actOnAppliedState();
        } else {
            resignLeadership();
        }
    }

    @Override
    public void resumeCheckpoint(ByteString label, StoreSnapshot checkpoint) {
        cuts.resumeCheckpoint(label, checkpoint);
    }

    @Override
    public void close() {
        readPermits.close();
        resignLeadership();
        operations.close();
        queries.close();
        abortStoreReads();
        incomingCopies.close();
        surplusRows.close();
        state.releaseChangeCaches();
        onClose.run();
    }

    void onDirective(Directive directive) {
        // A build that lacks the version would log the directive without the fields that it does not know.
        server.env().version().activateVersion(directive.getClusterVersion());
        if (!replica.isLeader()) {
            return;
        }
        if (!server.rules().isAboveFence(directive, state.getFence())) {
            if (directive.getTerm() < state.getFence().getTerm()) {
                server.env().tracer().hitProbe(ShardProbe.STALE_DIRECTIVE_REFUSED);
            }
            reporter.requestReport();
        } else if (supersedesLastProposal(directive)
                && proposals.proposeEntry(ShardEntry.newBuilder().setDirective(directive), Proposals.Listener.NONE)) {
            lastProposedDirective = directive;
            reporter.onDirectiveProposed(directive);
            senders.onDirectiveProposed(directive);
        }
    }

    /**
     * A proposal that was refused when it was applied is no fence for other leaderships. No report names its decision, so their directives
     * need not list it.
     */
    private boolean supersedesLastProposal(Directive directive) {
        return server.rules().isAboveFence(directive, lastProposedDirective)
                || (directive.getLeadershipId() != lastProposedDirective.getLeadershipId()
                        && !proposals.hasUnappliedDirective());
    }

    /** The inventory is read when the entry is applied, so it follows every directive of the former coordinators that can still apply. */
    void onHistoryFence(int coordinator, HistoryFence fence) {
        proposals.proposeEntry(ShardEntry.newBuilder().setFenceHistory(fence), new Proposals.Listener() {
            @Override
            public void onEntryApplied(boolean accepted) {
                RecoveryMessage.Builder reply =
                        RecoveryMessage.newBuilder().setInventory(HistoryFencing.createInventory(state));
                server.env().network().send(coordinator, Lane.BULK, Recoveries.createEnvelope(reply));
            }
        });
    }

    void proposeOwnershipCheck() {
        long doubtId = server.env().random().nextLong() | 1;
        proposals.proposeEntry(ShardEntry.newBuilder().setCheckOwnership(doubtId), Proposals.Listener.NONE);
    }

    /** Tells {@code coordinator} whether its start is the first with that shutdown token, once that is committed. */
    void redeemToken(int coordinator, TokenRedemption request) {
        proposals.proposeEntry(ShardEntry.newBuilder().setRedeemToken(request), new Proposals.Listener() {
            @Override
            public void onEntryApplied(boolean accepted) {
                server.send(
                        coordinator,
                        Lane.CONTROL,
                        Envelope.newBuilder()
                                .setTokenRedemption(request.toBuilder().setGranted(accepted)));
            }
        });
    }

    void onOperation(PendingOperation pending) {
        reporter.countOperation(pending.operation());
        operations.handleOperation(pending);
    }

    void requestReadPermit(long[] positions, Consumer<ReadPermit> callback) {
        readPermits.requestPermit(positions, callback);
    }

    void onBackupQuery(ShardQuery query, Consumer<ShardQueryReply.Builder> respond) {
        queries.handleBackupQuery(query, respond);
    }

    void onQuery(int peer, ShardQuery query) {
        queries.handleQuery(peer, query);
    }

    void onCopyRequest(int peer, CopyRequest request) {
        receiver.handleRequest(peer, request);
    }

    void onBuildReply(BuildReply reply) {
        loadDriver.onBuildReply(reply);
    }

    void onCopyReply(CopyReply reply) {
        loadDriver.onCopyReply(reply);
        CopySender sender = senders.find(reply.getCopyId());
        if (sender != null) {
            sender.onReply(reply);
            operations.retrySlowedWrites();
        }
    }

    void onExportRequest(int peer, ExportRequest request) {
        if (!damaged) {
            followerExports.onRequest(request);
        }
    }

    void onExportReply(int peer, ExportReply reply) {
        CopySender sender = senders.find(reply.getHashedCopyId());
        if (sender != null) {
            sender.onHashReply(peer, reply);
        } else {
            delegator.onReply(peer, reply);
        }
    }

    void onTableRequest(int peer, TableRequest request) {
        tables.onRequest(peer, request);
    }

    void onTableReply(int peer, TableReply reply) {
        receiver.onTableReply(peer, reply);
    }

    void onStagingReport(int peer, StagingReport report) {
        receiver.onStagingReport(peer, report);
    }

    void onScrubMessage(int peer, ScrubMessage message) {
        switch (message.getKindCase()) {
            case REQUESTS_PASS -> scrubDriver.onRebuiltReplica(peer, message.getIndex());
            case REQUEST -> answerScrubRequest(peer, message);
            case REQUESTS_VERDICT ->
                findComparisonVerdict()
                        .ifPresent(verdict -> server.send(
                                peer, Lane.DATA, Envelope.newBuilder().setScrub(verdict)));
            case SINGLE_ORIGIN_STEP_COUNT -> {
                // FormerReplicas takes it, because the server need not have a replica.
            }
            case CUT_PAGE -> cuts.onPageRequest(peer, message);
            case CUT_MISMATCH -> {
                if (replica.isLeader()) {
                    scrubDriver.onCopyMismatch(message.getCutMismatch());
                }
            }
            case DIGEST, ABANDONED, KIND_NOT_SET -> {
                if (message.getAnswersCutPage()) {
                    cuts.onPageAnswer(peer, message);
                } else {
                    scrubDriver.onAnswer(peer, message);
                }
            }
        }
    }

    private void answerScrubRequest(int peer, ScrubMessage message) {
        ScrubMessage answer = scrubReader.findAnswer(message.getIndex(), replica.getAppliedIndex());
        if (answer != null) {
            server.send(peer, Lane.DATA, Envelope.newBuilder().setScrub(answer));
        }
    }

    /** Stops serving, and asks the peers for a snapshot. The state is kept until one of them offers it. */
    void markDamaged(String cause) {
        if (!damaged) {
            damaged = true;
            readPermits.close();
            LOG.error(
                    "shard={} stops serving here, because {}; {}",
                    state.getShard(),
                    cause,
                    replica.getMembers().size() > 1
                            ? "it keeps its rows until an undamaged peer replaces them"
                            : "it has no other replica to be rebuilt from, so restore a backup");
        }
        replica.requestRebuild();
        abortStoreReads();
    }

    @Override
    public RowCheck createRowCheck(int keyOffset) {
        return state.getRowFormat().createStoreCheck(keyOffset);
    }

    @Override
    public List<byte[]> listSplitKeys() {
        return RangeScan.listSplitKeys(state);
    }

    @Override
    public void onDamagedRow() {
        state.reportDamagedRow("a rebuild of another replica");
    }

    @Override
    public boolean allowsPromotion(int learner, List<Integer> leavingVoters) {
        return scrubDriver.allowsPromotion(learner, leavingVoters);
    }

    @Override
    public int getCopiedFromNode() {
        return scrubReader.getCopiedFromNode();
    }

    @Override
    public boolean isDamaged() {
        return damaged;
    }

    void onDisconnect(int node) {
        senders.onDisconnect(node);
    }

    void onTick(long nowMs) {
        operations.expireWaiting(nowMs);
        receiver.onTick(nowMs);
        snapshots.closeIdle(nowMs);
        cuts.onTick(nowMs);
        incomingCopies.onTick(nowMs);
        scrubReader.onTick(nowMs);
        if (scrubReader.takePassRequest(nowMs)) {
            sendScrubMessageToLeader(
                    ScrubMessage.newBuilder().setRequestsPass(true).setIndex(replica.getAppliedIndex()));
        }
        followerExports.deleteExpired(nowMs);
        resultExpiry.onTick(nowMs, replica.isLeader());
        if (replica.isLeader()) {
            delegator.onTick();
            senders.onTick();
            loadDriver.advanceLoad();
            operations.retrySlowedWrites();
            reporter.onTick(nowMs);
            scrubDriver.onTick(nowMs);
            measurer.startIfIdle();
        }
    }

    void setTargetMembers(ShardInfo info, long topologyVersion) {
        // Only a change in progress is versioned, so that a new topology does not cost every shard a log entry.
        boolean isChanging = Topologies.isChangingReplicas(info);
        replica.setTargetMembers(
                info.getTargetReplicasList(),
                info.getTargetReplicas(0),
                isChanging ? topologyVersion : 0,
                info.getChangePaused());
        reporter.setTarget(topologyVersion);
    }

    ShardState getState() {
        return state;
    }

    ShardView getView() {
        return new ShardView(state.getShard(), replica.isLeader(), appliedIndex, state, tables.awaitsCompaction());
    }

    private boolean applyWrites(DataRequest writes, Proposals.Listener listener) {
        boolean anyServed = false;
        for (int index = 0; index < writes.getOperationsCount(); index++) {
            Result result = writeActions.applyWrite(writes.getOperations(index));
            anyServed |= result.getCode() == ResultCode.RESULT_CODE_OK;
            listener.onWriteApplied(index, result);
        }
        return anyServed;
    }

    private void actOnAppliedState() {
        reporter.requestReport();
        senders.synchronizeWithState();
        operations.retryWaiting();
        receiver.retryWaiting();
    }

    private void resignLeadership() {
        lastProposedDirective = Directive.getDefaultInstance();
        proposals.abandonAll();
        scrubDriver.resign();
        measurer.cancelMeasurement();
        senders.closeAll();
        loadDriver.close();
        operations.abortStoreReads();
        operations.retryWaiting();
        receiver.retryWaiting();
    }

    private void abortStoreReads() {
        if (preparation != null) {
            preparation.releaseRows();
            preparation = null;
        }
        operations.abortStoreReads();
        queries.abortStoreReads();
        snapshots.closeAll();
        followerExports.deleteAll();
        cuts.closeCuts();
        scrubReader.cancelStep();
        loadActions.cancelReads();
        measurer.cancelMeasurement();
    }

    private void sendScrubMessageToLeader(ScrubMessage.Builder message) {
        message.setShard(state.getShard());
        if (replica.isLeader()) {
            onScrubMessage(server.env().nodeId(), message.build());
        } else if (replica.getLeader() != 0
                && replica.getLeader() != server.env().nodeId()) {
            server.send(replica.getLeader(), Lane.DATA, Envelope.newBuilder().setScrub(message));
        }
    }

    private void requestReport() {
        reporter.requestReport();
    }
}
