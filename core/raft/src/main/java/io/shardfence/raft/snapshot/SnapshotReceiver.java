package io.shardfence.raft.snapshot;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.wire.RaftRebuild;
import io.shardfence.protocol.wire.RaftSnapshotOpen;
import io.shardfence.protocol.wire.RaftSnapshotReply;
import io.shardfence.protocol.wire.RaftSnapshotRequest;
import io.shardfence.protocol.wire.RebuildReason;
import io.shardfence.protocol.wire.RebuildStatus;
import io.shardfence.protocol.wire.RebuildWait;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.context.KeptStores;
import io.shardfence.raft.log.StorageFormat;
import io.shardfence.raft.replication.Applier;
import io.shardfence.raft.replication.RebuildProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a replica from a member's snapshot. The old state is discarded first, so the disk need not hold both, and only for
 * a later one that is durable on that member. The log goes on from the snapshot's index while the rows arrive, so no other
 * replica has to keep it. See journal/decisions/rebuild-by-tables.md.
 */
public final class SnapshotReceiver implements RebuildProgress {
    /** A pause or a burst of writes can outrun one transfer, which is no reason to slow the writes during the next. */
    private static final int MAX_UNTHROTTLED_TRANSFER_COUNT = 2;

    /** A copy is compared with a replica other than its source. With fewer voters every rebuild would leave an archive. */
    private static final int MIN_COMPARED_VOTER_COUNT = 3;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);
    private static final int MAX_ACTIVE_GROUPS_PER_HOST = 8;
    private static final long RETRY_MS = 100;
    /** The source flushes its store before it offers. */
    private static final long OFFER_TIMEOUT_MS = 30_000;

    private static final long REPLY_TIMEOUT_MS = 2_000;

    private final SnapshotGroup group;
    private final HostContext host;
    private final RebuildSpaceCheck spaceCheck;
    private Phase phase = Phase.IDLE;
    private Purpose purpose = Purpose.FETCH_ROWS;
    /** The present or last transfer, as of its offer. */
    private RaftRebuild record;

    private @Nullable IncomingSnapshot snapshot;
    /** A committed entry that the leader has discarded and that this log lacks, or 0. */
    private long missingIndex;

    private long lastOutrunTransferId;
    private int outrunTransferCount;

    private boolean replacingLog;
    private int attemptCount;
    /** Of the requested source. It rises with each round of refusals, so the least busy source accepts. */
    private int maxActiveTransferCount;

    private int silentSource;
    private long silentSourceExpiryMs = Long.MIN_VALUE;
    private long requestStartMs;
    private int rebuildCount;
    private long lastHeardMs;
    private long priorityEndMs = Long.MIN_VALUE;
    private long nextRequestMs = Long.MIN_VALUE;

    private enum Phase {
        IDLE,
        REQUESTING,
        /** Waits for a flush, because ingested rows may become durable before the record that explains them. */
        DISCARDING,
        RECEIVING,
        INSTALLING
    }

    /** What an offer is for. It is fixed for each request, because the source admits that under its conditions. */
    private enum Purpose {
        /** The replica has no rows to lose. */
        FETCH_ROWS,
        /** The source must have read all its rows. */
        REPLACE_ROWS,
        /** Only the log goes on from the offered index. No row is deleted or fetched. */
        ADVANCE_LOG,
        /** The offer is declined, and counts in {@code IntactCopies}. */
        PROVE_COPY
    }

    public SnapshotReceiver(SnapshotGroup group, HostContext host, RaftRebuild storedRecord) {
        this.group = group;
        this.host = host;
        spaceCheck = new RebuildSpaceCheck(host);
        record = storedRecord;
    }

    public void start() {
        if (record.getDeferred()) {
            group.requestFlush();
        } else if (!group.getApplier().hasState()) {
            host.hitProbe(RaftProbe.STARTED_WITHOUT_STATE);
            requestStartMs = host.getNowMs();
            host.stateStore.deleteRange(record.getNextKey().toByteArray(), StorageFormat.getGroupEnd(group.getId()));
            startReceiving();
        }
    }

    @Override
    public boolean needsSnapshot() {
        return !group.getApplier().hasUsableState() || isBehindLog();
    }

    @Override
    public boolean isReplacingLog() {
        return replacingLog;
    }

    boolean exceedsWriteBudget() {
        return snapshot != null && snapshot.exceedsWriteBudget();
    }

    @Override
    public RebuildStatus describeRebuild() {
        RebuildStatus.Builder status =
                RebuildStatus.newBuilder().setGroup(group.getId()).setReason(getReason());
        if (phase == Phase.IDLE || phase == Phase.REQUESTING) {
            boolean queued = !hasFreeSlot() || getMaxRowByteCount() < Long.MAX_VALUE;
            return status.setWait(queued ? RebuildWait.REBUILD_WAIT_OTHER_REBUILDS : RebuildWait.REBUILD_WAIT_SOURCE)
                    .build();
        }
        long ingestedByteCount = phase == Phase.INSTALLING ? record.getRowByteCount() : 0;
        long receivedByteCount = snapshot == null ? ingestedByteCount : snapshot.getReceivedByteCount();
        return status.setSource(record.getSource())
                .setWait(snapshot == null ? RebuildWait.REBUILD_WAIT_DISK : snapshot.getWait())
                .setReceivedByteCount(receivedByteCount)
                .setTotalByteCount(
                        record.getRowByteCount() == 0 ? 0 : Math.max(receivedByteCount, record.getRowByteCount()))
                .setThrottlingWrites(exceedsWriteBudget())
                .setPreviouslyOutrun(outrunTransferCount > MAX_UNTHROTTLED_TRANSFER_COUNT)
                .build();
    }

    @Override
    public void onLogGap(long index) {
        missingIndex = Math.max(missingIndex, index);
        group.requestFlush();
        if (phase == Phase.IDLE) {
            requestSnapshot();
        }
    }

    @Override
    public void onLogMatch() {
        missingIndex = 0;
    }

    public void onReply(int node, RaftSnapshotReply reply) {
        if (phase == Phase.IDLE || reply.getTransferId() != record.getTransferId()) {
            if (!reply.getEnded()) {
                sendRequest(
                        node,
                        RaftSnapshotRequest.newBuilder()
                                .setTransferId(reply.getTransferId())
                                .setEnd(true));
            }
            return;
        }
        lastHeardMs = host.getNowMs();
        if (reply.getEnded() && (phase == Phase.REQUESTING || phase == Phase.RECEIVING)) {
            abandonTransfer();
        } else if (phase == Phase.REQUESTING && reply.hasState()) {
            onOffer(reply);
        } else if (snapshot != null
                && reply.hasState()
                && (reply.getState().getIndex() != group.getApplier().getAppliedIndex()
                        || reply.getState().getTerm() != group.getAppliedLeadershipId())) {
            // A delayed request has made a source that forgot the transfer take another snapshot under its id.
            abandonTransfer();
        } else if (snapshot != null) {
            snapshot.onTables(reply.getTablesList());
        }
    }

    /** Returns whether another tick is needed. */
    public boolean onTick() {
        if (phase == Phase.IDLE) {
            requestSnapshot();
        } else if (phase == Phase.REQUESTING) {
            superviseRequest();
        } else if (snapshot != null && (isBehindLog() || snapshot.isSourceLost())) {
            abandonTransfer();
        } else if (snapshot != null) {
            if (exceedsWriteBudget() && lastOutrunTransferId != record.getTransferId()) {
                lastOutrunTransferId = record.getTransferId();
                outrunTransferCount++;
            }
            snapshot.onTick();
        }
        return needsSnapshot() || phase != Phase.IDLE;
    }

    public void close() {
        if (phase != Phase.IDLE) {
            endTransfer(Phase.IDLE);
        }
    }

    private boolean isBehindLog() {
        return missingIndex > group.getHardState().commitIndex
                || group.getDivergence().isConfirmed();
    }

    private RebuildReason getReason() {
        if (group.getDivergence().isConfirmed()) {
            return RebuildReason.REBUILD_REASON_DIVERGED_LOG;
        } else if (!group.getApplier().hasState()) {
            return record.getReason();
        } else if (!group.getApplier().hasUsableState()) {
            return RebuildReason.REBUILD_REASON_UNUSABLE_STATE;
        }
        return group.getApplier().getAppliedIndex() <= 1
                ? RebuildReason.REBUILD_REASON_EMPTY_REPLICA
                : RebuildReason.REBUILD_REASON_BEHIND_LOG;
    }

    /** Of all states the latest durable one is never discarded, because none is offered that is later still. */
    private long getRequiredIndex() {
        if (group.getDivergence().isConfirmed()) {
            return group.getDivergence().getRequiredIndex();
        }
        long index = Math.max(
                missingIndex,
                group.getApplier().getAppliedIndex() + (group.getApplier().hasState() ? 1 : 0));
        return purpose == Purpose.PROVE_COPY
                ? Math.max(index, group.getKeptCommits().getOwnIndex())
                : index;
    }

    /** Large snapshots arrive one after the other, which keeps the log that each accumulates short. */
    private long getMaxRowByteCount() {
        long tableBytes = host.budget.tableBytes();
        boolean busy = countActiveReceivers(other -> other.record.getRowByteCount() > tableBytes) > 0
                || (group.getApplier().hasState()
                        && group.listHostedGroups().stream()
                                .anyMatch(other -> other.getSnapshotReceiver().hasPriority()));
        return busy && purpose != Purpose.ADVANCE_LOG ? tableBytes : Long.MAX_VALUE;
    }

    /** A replica whose transfer was abandoned goes before one that would have to discard its state too. */
    private boolean hasPriority() {
        return !group.getApplier().hasState() && host.getNowMs() < priorityEndMs;
    }

    private boolean hasFreeSlot() {
        return countActiveReceivers(other -> true)
                < Groups.scaleRebuildLimit(MAX_ACTIVE_GROUPS_PER_HOST, host.groups.size());
    }

    /** The offers of all groups must be valid at once, so their renewals cannot wait for each other. */
    private boolean isRenewingProof() {
        return choosePurpose() == Purpose.PROVE_COPY && group.getIntactCopies().hasOffers();
    }

    private long countActiveReceivers(Predicate<SnapshotReceiver> filter) {
        return group.listHostedGroups().stream()
                .map(other -> other.getSnapshotReceiver())
                .filter(other -> other.phase != Phase.IDLE && (other.snapshot == null || !other.snapshot.isStalled()))
                .filter(filter)
                .count();
    }

    /** Asks the members in turn. The leader is first, because its state is the latest. */
    private void requestSnapshot() {
        if (!needsSnapshot() || host.getNowMs() < nextRequestMs || !(hasFreeSlot() || isRenewingProof())) {
            return;
        }
        if (host.storeDamaged && !group.getRecovery().hasEnoughAnswers()) {
            // The offer could come from a deposed leader, while the damaged stores alone have the later writes.
            return;
        }
        purpose = choosePurpose();
        List<Integer> nodes = new ArrayList<>(List.of(group.getLeader()));
        nodes.addAll(purpose == Purpose.PROVE_COPY ? group.getIntactCopies().getVoters() : group.getMembers());
        nodes.addAll(group.getHardState().contacts);
        // In a larger group two replicas could find two sources, and discard their unusable states together.
        boolean needsLeader = !host.storeDamaged
                && group.getApplier().hasState()
                && !isBehindLog()
                && group.getVoters().size() > 3
                && group.getLeader() != host.nodeId;
        List<Integer> sources = nodes.stream()
                .limit(needsLeader ? 1 : nodes.size())
                .distinct()
                .filter(node -> node != 0 && node != host.nodeId && isUsableSource(node))
                .filter(node ->
                        purpose != Purpose.PROVE_COPY || group.getIntactCopies().needsOffer(node))
                .toList();
        if (sources.size() > 1 && host.getNowMs() < silentSourceExpiryMs) {
            // A source that refuses while it verifies its rows gives that up if it is not asked again soon.
            sources = sources.stream().filter(node -> node != silentSource).toList();
        }
        if (purpose == Purpose.FETCH_ROWS) {
            // A copy of the voter that leaves must be compared with a third replica too.
            sources = sources.stream()
                    .sorted(Comparator.comparing(
                            node -> !group.getTarget().voters().contains(node)))
                    .toList();
        }
        if (!sources.isEmpty()) {
            maxActiveTransferCount = purpose == Purpose.FETCH_ROWS ? attemptCount / sources.size() : Integer.MAX_VALUE;
            phase = Phase.REQUESTING;
            record = RaftRebuild.newBuilder()
                    .setReason(getReason())
                    .setSource(sources.get(Math.floorMod(attemptCount++, sources.size())))
                    .setTransferId(host.environment.random().nextLong())
                    .build();
            requestStartMs = host.getNowMs();
            lastHeardMs = requestStartMs;
            superviseRequest();
        }
    }

    private boolean isUsableSource(int node) {
        return host.peers.isAlive(node) && !host.peers.isDiskHung(node);
    }

    private void superviseRequest() {
        long nowMs = host.getNowMs();
        long roundTripMs = host.peers.getRoundTripMs(record.getSource());
        if (nowMs - lastHeardMs >= REPLY_TIMEOUT_MS + 4 * roundTripMs) {
            silentSource = record.getSource();
            silentSourceExpiryMs = nowMs + OFFER_TIMEOUT_MS;
            abandonTransfer();
        } else if (!needsSnapshot()
                || purpose != choosePurpose()
                || !isUsableSource(record.getSource())
                || nowMs - requestStartMs >= OFFER_TIMEOUT_MS) {
            abandonTransfer();
        } else if (nowMs >= nextRequestMs) {
            nextRequestMs = nowMs + RETRY_MS + 2 * roundTripMs;
            sendRequest(
                    record.getSource(),
                    RaftSnapshotRequest.newBuilder()
                            .setTransferId(record.getTransferId())
                            .setOpen(RaftSnapshotOpen.newBuilder()
                                    .setRequiredIndex(getRequiredIndex())
                                    .setRequiresVerifiedSource(
                                            purpose == Purpose.REPLACE_ROWS || purpose == Purpose.PROVE_COPY)
                                    .setRequiresRecoveredSource(purpose == Purpose.PROVE_COPY)
                                    .setMaxActiveTransferCount(maxActiveTransferCount)
                                    .setMaxRowByteCount(getMaxRowByteCount())));
        }
    }

    /**
     * The stored rows may be damaged on the others, so they are deleted only for a source that has read its own. That takes
     * long, and beside an absent voter the group acknowledges no write until this replica accepts entries again.
     */
    private Purpose choosePurpose() {
        Applier applier = group.getApplier();
        if (host.storeDamaged) {
            return host.hasKeptStores() && isBehindLog() ? Purpose.ADVANCE_LOG : Purpose.PROVE_COPY;
        } else if (applier.isDamaged()) {
            return Purpose.REPLACE_ROWS;
        } else if (!applier.hasStoredRows()) {
            return Purpose.FETCH_ROWS;
        }
        boolean hasAbsentVoter =
                group.getVoters().stream().anyMatch(node -> node != host.nodeId && !isUsableSource(node));
        return isBehindLog() && hasAbsentVoter ? Purpose.ADVANCE_LOG : Purpose.REPLACE_ROWS;
    }

    private void onOffer(RaftSnapshotReply offer) {
        long index = offer.getState().getIndex();
        if (!needsSnapshot()
                || purpose != choosePurpose()
                || index < getRequiredIndex()
                || !group.getDivergence().acceptsSnapshot(offer.getState())
                || offer.getRowByteCount() > getMaxRowByteCount()) {
            abandonTransfer();
            return;
        }
        if (purpose == Purpose.PROVE_COPY) {
            group.getIntactCopies().recordOffer(record.getSource(), offer.getState());
            abandonTransfer();
            return;
        }
        phase = Phase.DISCARDING;
        record = record.toBuilder()
                .setReason(getReason())
                .setDeferred(purpose == Purpose.ADVANCE_LOG)
                .setNextKey(ByteString.copyFrom(StorageFormat.getGroupPrefix(group.getId())))
                .setRowByteCount(offer.getRowByteCount())
                .setWriteBudgetBytes(offer.getWriteBudgetBytes())
                .build();
        LOG.info(
                "node {} {} group {} from node {}: index={} estimated_bytes={} reason={}",
                host.nodeId,
                record.getDeferred() ? "keeps its rows, and resumes the log of" : "rebuilds",
                group.getId(),
                record.getSource(),
                index,
                record.getRowByteCount(),
                record.getReason());
        if (group.getLeaderRole() != null) {
            // A state machine leads a term at most once.
            group.forgetLeader();
        }
        group.closeBallots();
        group.closeOutgoingSnapshots();
        missingIndex = Math.min(missingIndex, index);
        // A salvage must not take the rows of a lost history.
        boolean retainsRows = record.getDeferred() && !group.getDivergence().isConfirmed();
        if (!record.getDeferred()) {
            retainRowsUntilComparison(offer);
        }
        replacingLog = group.getApplier().discardState(offer.getState(), retainsRows);
        group.getApplier().saveRecord(record);
        runWhenFlushed(this::onStateDiscarded);
    }

    /**
     * The source may lack a row, and so may every other replica if it was rebuilt from that source too. So a voter's old rows stay
     * among the discarded stores if the disk has room for a second copy of all its rows. See journal/bugs/known-1.md.
     */
    private void retainRowsUntilComparison(RaftSnapshotReply offer) {
        long requiredBytes = 2 * Math.max(host.stateStore.getDiskUsage().liveTableBytes(), offer.getRowByteCount());
        if (offer.getRowByteCount() > 0 && group.getVoters().contains(host.nodeId) && canRetainRows(requiredBytes)) {
            retainRows(() -> {});
        }
    }

    /** {@code requiredBytes} must be free besides the disk's margin. */
    public boolean canRetainRows(long requiredBytes) {
        DiskUsage usage = host.stateStore.getDiskUsage();
        return host.keptStores != null
                && group.getApplier().hasStoredRows()
                // Those rows are archived already.
                && !group.getDivergence().isConfirmed()
                && group.getVoters().size() >= MIN_COMPARED_VOTER_COUNT
                && usage.freeBytes() - usage.getMarginBytes() >= requiredBytes;
    }

    /** Adds the replica's rows to the discarded stores. Requires {@link #canRetainRows}. */
    public void retainRows(Runnable onDurable) {
        KeptStores keptStores = Objects.requireNonNull(host.keptStores);
        host.flusher.commitBatch();
        host.stateStore.retainRange(
                StorageFormat.getGroupRange(group.getId()),
                "group-" + group.getId() + "-" + group.getApplier().getAppliedIndex());
        host.flusher.request(() -> {
            keptStores.onRowsRetained();
            onDurable.run();
        });
    }

    private void onStateDiscarded() {
        if (replacingLog) {
            replacingLog = false;
            group.getLog().resetStore();
            group.saveState();
            group.onLogDurable();
        } else {
            host.hitProbe(RaftProbe.SNAPSHOT_KEPT_LOG);
        }
        if (record.getDeferred()) {
            endTransfer(Phase.IDLE);
            group.requestFlush();
        } else {
            startReceiving();
        }
    }

    /** Returns how often this process has begun to replace the replica's state. */
    public int getRebuildCount() {
        return rebuildCount;
    }

    private void startReceiving() {
        rebuildCount++;
        phase = Phase.RECEIVING;
        snapshot = new IncomingSnapshot(record, group, host, spaceCheck, this::installSnapshot);
        snapshot.onTick();
        group.requestFlush();
    }

    private void installSnapshot() {
        endTransfer(Phase.INSTALLING);
        spaceCheck.reset();
        group.getApplier().saveRecord(null);
        runWhenFlushed(() -> {
            LOG.info(
                    "node {} has rebuilt group {} in {} ms",
                    host.nodeId,
                    group.getId(),
                    host.getNowMs() - requestStartMs);
            host.hitProbe(RaftProbe.SNAPSHOT_INSTALLED);
            phase = Phase.IDLE;
            attemptCount = 0;
            group.getApplier().openMachine();
            group.getFollower().requestReply();
        });
    }

    private void abandonTransfer() {
        if (phase == Phase.RECEIVING) {
            LOG.info(
                    "node {} abandons the snapshot of group {} from node {}",
                    host.nodeId,
                    group.getId(),
                    record.getSource());
            host.hitProbe(RaftProbe.SNAPSHOT_ABANDONED);
            priorityEndMs = host.getNowMs() + OFFER_TIMEOUT_MS;
        }
        endTransfer(Phase.IDLE);
    }

    private void endTransfer(Phase nextPhase) {
        phase = nextPhase;
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
        sendRequest(
                record.getSource(),
                RaftSnapshotRequest.newBuilder()
                        .setTransferId(record.getTransferId())
                        .setEnd(true));
    }

    private void runWhenFlushed(Runnable task) {
        host.flusher.request(() -> {
            if (!group.isClosed()) {
                task.run();
            }
        });
    }

    private void sendRequest(int node, RaftSnapshotRequest.Builder request) {
        group.send(node, group.getAppendLane(), group.createMessage().setSnapshotRequest(request));
    }
}
