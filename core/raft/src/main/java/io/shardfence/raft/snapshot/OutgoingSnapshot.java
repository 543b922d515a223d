package io.shardfence.raft.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftOutgoingSnapshot;
import io.shardfence.protocol.wire.RaftSnapshotPull;
import io.shardfence.protocol.wire.RaftSnapshotReply;
import io.shardfence.protocol.wire.RaftSnapshotRequest;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.context.Stopwatch;
import io.shardfence.raft.log.StorageFormat;
import io.shardfence.transfer.Pacer;
import org.jspecify.annotations.Nullable;

/** A storage snapshot of one group, exported as table files a few ahead of its receiver, from any key that it names. */
final class OutgoingSnapshot {
    /** After this long without progress, other transfers go first. */
    private static final long STALL_TIMEOUT_MS = 10_000;
    /** A live receiver that is silent for this long has forgotten the transfer. */
    private static final long SILENCE_TIMEOUT_MS = 30_000;

    static final long MAX_DISCONNECTION_MS = 300_000;

    final int node;
    final long id;

    private final SnapshotGroup group;
    private final HostContext host;
    private final RaftAppliedState state;
    private final SnapshotExporter exporter;
    private final long rowByteCount;
    private final long writeBudgetBytes;
    private final long appendedBytesAtStart;

    private final Stopwatch silence = new Stopwatch();
    private final Stopwatch lackOfSpace = new Stopwatch();
    private @Nullable RaftSnapshotPull lastPull;

    private long lastHeardMs;
    private long lastProgressMs;
    private boolean durable;

    private boolean closed;

    private OutgoingSnapshot(
            RaftOutgoingSnapshot record, StoreSnapshot snapshot, SnapshotGroup group, HostContext host) {

        this.group = group;
        this.host = host;
        node = record.getReceiver();
        id = record.getTransferId();
        state = record.getState();
        rowByteCount = record.getRowByteCount();
        exporter = new SnapshotExporter(group, host, snapshot, this::onPageReady);
        writeBudgetBytes = host.budget.backlogBytes();
        appendedBytesAtStart = host.appendedBytes;
        lastHeardMs = host.getNowMs();
        lastProgressMs = lastHeardMs;
    }

    static OutgoingSnapshot createSnapshot(
            int node, long id, boolean isProofOnly, SnapshotGroup group, HostContext host) {
        group.getApplier().saveState();
        RaftOutgoingSnapshot record = RaftOutgoingSnapshot.newBuilder()
                .setGroup(group.getId())
                .setReceiver(node)
                .setTransferId(id)
                .setState(group.getApplier().getAppliedState())
                .setRowByteCount(group.getApplier().getRowByteCount())
                .build();
        OutgoingSnapshot outgoing =
                new OutgoingSnapshot(record, openStoreSnapshot(record, isProofOnly, host), group, host);
        // The receiver discards its state on this offer, so a crash here must not take the offered one back.
        host.flusher.request(() -> {
            outgoing.durable = true;
            outgoing.sendReply();
        });
        return outgoing;
    }

    static OutgoingSnapshot resumeSnapshot(
            RaftOutgoingSnapshot record, StoreSnapshot checkpoint, SnapshotGroup group, HostContext host) {
        OutgoingSnapshot outgoing = new OutgoingSnapshot(record, checkpoint, group, host);
        outgoing.durable = true;
        return outgoing;
    }

    /** A transfer of one table costs less to repeat than a checkpoint does, and a proof transfers none. */
    private static StoreSnapshot openStoreSnapshot(RaftOutgoingSnapshot record, boolean isProofOnly, HostContext host) {
        KeyRange range = new KeyRange(
                StorageFormat.getGroupPrefix(record.getGroup()), StorageFormat.getGroupEnd(record.getGroup()));
        if (isProofOnly || record.getRowByteCount() <= host.budget.tableBytes()) {
            return host.stateStore.openSnapshot(range);
        }
        host.flusher.commitBatch();
        return host.stateStore.openCheckpoint(range, record.toByteString());
    }

    boolean isActive() {
        return host.peers.isAlive(node)
                && (exporter.isExporting() || host.getNowMs() - lastProgressMs < STALL_TIMEOUT_MS);
    }

    /** A storage snapshot keeps overwritten rows on the disk, so one that makes no progress outlives only so many writes. */
    boolean isExpired() {
        long nowMs = host.getNowMs();
        if (!host.peers.isAlive(node)) {
            silence.reset();
        }
        boolean stalled = !exporter.isExporting() && nowMs - lastProgressMs >= STALL_TIMEOUT_MS;
        return silence.measureMs(nowMs) >= SILENCE_TIMEOUT_MS
                || nowMs >= exporter.getDeadlineMs()
                || nowMs - lastHeardMs >= MAX_DISCONNECTION_MS
                || (stalled && host.appendedBytes - appendedBytesAtStart > writeBudgetBytes)
                || (stalled && !group.getMembers().contains(node))
                // A receiver that lacks space may have enough for the present rows.
                || (stalled && group.getApplier().getRowByteCount() < rowByteCount - rowByteCount / 10)
                || (exporter.isBlockedByFailure() && lackOfSpace.measureMs(nowMs) >= STALL_TIMEOUT_MS);
    }

    void onRequest(RaftSnapshotRequest request) {
        lastHeardMs = host.getNowMs();
        silence.reset();
        RaftSnapshotPull pull = request.getPull();
        RaftSnapshotPull previous = lastPull;
        if (request.hasPull()
                && (previous == null
                        || previous.getSessionId() != pull.getSessionId()
                        || previous.getSequence() < pull.getSequence())) {
            if (previous == null || previous.getReceivedByteCount() != pull.getReceivedByteCount()) {
                lastProgressMs = lastHeardMs;
            }
            if (pull.getUrgent()) {
                host.pacer.leaseBudgetUs(Pacer.UNLIMITED_BUDGET_US);
            }
            lastPull = pull;
            exporter.onPull(pull);
        }
        sendReply();
    }

    void startExports() {
        exporter.startExports();
    }

    void sendReply() {
        if (closed) {
            return;
        }
        RaftSnapshotReply.Builder reply = RaftSnapshotReply.newBuilder().setTransferId(id);
        if (durable) {
            reply.setState(state)
                    .setRowByteCount(rowByteCount)
                    .setWriteBudgetBytes(writeBudgetBytes)
                    .addAllTables(exporter.listReadyPages());
        }
        group.send(node, group.getAppendLane(), group.createMessage().setSnapshotReply(reply));
    }

    void close() {
        closed = true;

        exporter.close();
    }

    private void onPageReady() {
        lackOfSpace.reset();
        lastProgressMs = host.getNowMs();
        sendReply();
    }
}
