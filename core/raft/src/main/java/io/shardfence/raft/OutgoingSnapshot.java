package io.shardfence.raft;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftOutgoingSnapshot;
import io.shardfence.protocol.wire.RaftSnapshotPage;
import io.shardfence.protocol.wire.RaftSnapshotPull;
import io.shardfence.protocol.wire.RaftSnapshotReply;
import io.shardfence.protocol.wire.RaftSnapshotRequest;
import io.shardfence.transfer.Pacer;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A storage snapshot of one group, exported as table files a few ahead of its receiver, from any key that it names. */
final class OutgoingSnapshot {
    private static final int MAX_TABLE_COUNT = 16;
    private static final int MAX_FULL_TABLE_COUNT = 3;
    /** After this long without progress, other transfers go first. */
    private static final long STALL_TIMEOUT_MS = 10_000;
    /** A live receiver that is silent for this long has forgotten the transfer. */
    private static final long SILENCE_TIMEOUT_MS = 30_000;

    /** An export that runs for this long has met a hung disk or damaged rows. */
    private static final long EXPORT_TIMEOUT_MS = 30_000;

    static final long MAX_DISCONNECTION_MS = 300_000;

    final int node;
    final long id;

    private final RaftGroup group;
    private final HostContext host;
    private final RaftAppliedState state;
    private final StoreSnapshot snapshot;
    private final ByteString endKey;
    private final long rowByteCount;
    private final long writeBudgetBytes;
    private final long appendedBytesAtStart;
    private final ArrayDeque<RaftSnapshotPage> tables = new ArrayDeque<>();
    private final Stopwatch silence = new Stopwatch();
    private final Stopwatch lackOfSpace = new Stopwatch();
    private @Nullable RaftSnapshotPull lastPull;

    private long exportDeadlineMs = Long.MAX_VALUE;
    private long lastHeardMs;
    private long lastProgressMs;
    private boolean durable;
    private boolean exporting;
    private boolean exportFailed;
    private boolean closed;

    private OutgoingSnapshot(RaftOutgoingSnapshot record, StoreSnapshot snapshot, RaftGroup group, HostContext host) {
        this.snapshot = snapshot;
        this.group = group;
        this.host = host;
        node = record.getReceiver();
        id = record.getTransferId();
        state = record.getState();
        rowByteCount = record.getRowByteCount();
        endKey = ByteString.copyFrom(StorageFormat.getGroupEnd(group.id));
        writeBudgetBytes = host.budget.backlogBytes();
        appendedBytesAtStart = host.appendedBytes;
        lastHeardMs = host.getNowMs();
        lastProgressMs = lastHeardMs;
    }

    static OutgoingSnapshot createSnapshot(int node, long id, boolean isProofOnly, RaftGroup group, HostContext host) {
        group.applier.saveState();
        RaftOutgoingSnapshot record = RaftOutgoingSnapshot.newBuilder()
                .setGroup(group.id)
                .setReceiver(node)
                .setTransferId(id)
                .setState(group.applier.getAppliedState())
                .setRowByteCount(group.applier.getRowByteCount())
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
            RaftOutgoingSnapshot record, StoreSnapshot checkpoint, RaftGroup group, HostContext host) {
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
        return host.peers.isAlive(node) && (exporting || host.getNowMs() - lastProgressMs < STALL_TIMEOUT_MS);
    }

    /** A storage snapshot keeps overwritten rows on the disk, so one that makes no progress outlives only so many writes. */
    boolean isExpired() {
        long nowMs = host.getNowMs();
        if (!host.peers.isAlive(node)) {
            silence.reset();
        }
        boolean stalled = !exporting && nowMs - lastProgressMs >= STALL_TIMEOUT_MS;
        return silence.measureMs(nowMs) >= SILENCE_TIMEOUT_MS
                || nowMs >= exportDeadlineMs
                || nowMs - lastHeardMs >= MAX_DISCONNECTION_MS
                || (stalled && host.appendedBytes - appendedBytesAtStart > writeBudgetBytes)
                || (stalled && !group.getMembers().contains(node))
                // A receiver that lacks space may have enough for the present rows.
                || (stalled && group.applier.getRowByteCount() < rowByteCount - rowByteCount / 10)
                || (exportFailed && tables.isEmpty() && lackOfSpace.measureMs(nowMs) >= STALL_TIMEOUT_MS);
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
            deleteUnneededTables(pull);
            exportNextTable();
        }
        sendReply();
    }

    void exportNextTable() {
        long tableBytes = host.budget.tableBytes();
        ByteString startKey = getExportKey();
        if (exporting
                || startKey.equals(endKey)
                || tables.size() >= MAX_TABLE_COUNT
                || tables.stream().mapToLong(RaftSnapshotPage::getRowByteCount).sum()
                        >= MAX_FULL_TABLE_COUNT * tableBytes) {
            return;
        }
        exporting = true;
        List<KeyRange> ranges = List.of(new KeyRange(startKey.toByteArray(), endKey.toByteArray()));
        exportDeadlineMs = host.getNowMs() + EXPORT_TIMEOUT_MS;
        RowCheck check = group.applier.createRowCheck();
        boolean[] isIntact = {true};
        RowCheck recordingCheck = (key, value) -> isIntact[0] &= check.checkRow(key, value);
        snapshot.exportTable(ranges, 0, new byte[0], tableBytes, recordingCheck, export -> {
            onExport(startKey, export);
            if (!isIntact[0]) {
                group.applier.reportDamagedRow();
            }
        });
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
                    .addAllTables(tables);
        }
        group.send(node, group.getAppendLane(), group.createMessage().setSnapshotReply(reply));
    }

    void close() {
        closed = true;

        snapshot.close();
        tables.forEach(this::deleteFile);
    }

    /** Nothing is exported before the receiver has accepted the offer. */
    private ByteString getExportKey() {
        if (!tables.isEmpty()) {
            return tables.getLast().getEndKey();
        }
        return lastPull == null ? endKey : lastPull.getNextKey();
    }

    /** Keeps the tables from the receiver's next key up to the one that failed. */
    private void deleteUnneededTables(RaftSnapshotPull pull) {
        while (!tables.isEmpty() && !tables.getFirst().getStartKey().equals(pull.getNextKey())) {
            deleteFile(tables.removeFirst());
        }
        while (tables.stream()
                .anyMatch(table -> table.hasFile() && table.getFile().getId() == pull.getFailedTableId())) {
            host.hitProbe(RaftProbe.SNAPSHOT_TABLE_EXPORTED_AGAIN);
            deleteFile(tables.removeLast());
        }
    }

    private void onExport(ByteString startKey, TableExport export) {
        exporting = false;
        exportDeadlineMs = Long.MAX_VALUE;
        exportFailed = export.failed();
        if (exportFailed) {
            return;
        }
        lackOfSpace.reset();
        lastProgressMs = host.getNowMs();

        RaftSnapshotPage.Builder table = RaftSnapshotPage.newBuilder()
                .setStartKey(startKey)
                .setEndKey(export.nextKey() == null ? endKey : ByteString.copyFrom(export.nextKey()))
                .setRowByteCount(export.rowByteCount());
        if (export.table() != null) {
            table.setFile(export.table());
        }
        if (startKey.equals(getExportKey())) {
            tables.add(table.build());
            sendReply();
        } else {
            deleteFile(table.build());
        }
        exportNextTable();
    }

    private void deleteFile(RaftSnapshotPage table) {
        if (table.hasFile()) {
            host.transfers.getFiles().deleteExport(table.getFile().getId());
        }
    }
}
