package io.shardfence.raft.snapshot;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.RaftOutgoingSnapshot;
import io.shardfence.protocol.wire.RaftSnapshotOpen;
import io.shardfence.protocol.wire.RaftSnapshotReply;
import io.shardfence.protocol.wire.RaftSnapshotRequest;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.Payloads;
import io.shardfence.raft.replication.Leader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Admits the requests for a group's snapshots. A snapshot holds only committed state, so any replica may send one. */
public final class SnapshotSender {
    private static final int MAX_ACTIVE_GROUPS_PER_HOST = 4;

    private final SnapshotGroup group;
    private final HostContext host;
    private final SourceVerifier verifier;
    private final Map<Integer, OutgoingSnapshot> snapshots = new TreeMap<>();

    public SnapshotSender(SnapshotGroup group, HostContext host) {
        this.group = group;
        this.host = host;
        verifier = new SourceVerifier(group, host);
    }

    /** Resumes a transfer of an earlier process, unless the group no longer has that state or a later one. */
    public static void resumeTransfer(
            HostContext host,
            Int2ObjectMap<? extends SnapshotGroup> groups,
            ByteString label,
            StoreSnapshot checkpoint) {
        RaftOutgoingSnapshot record = Protos.parse(RaftOutgoingSnapshot.parser(), label.toByteArray());
        SnapshotGroup group = groups.get(record.getGroup());
        if (group != null && !record.getMachineLabel().isEmpty()) {
            group.getApplier().resumeCheckpoint(record.getMachineLabel(), checkpoint);
            return;
        }
        if (group == null
                || !group.getApplier().hasUsableState()
                || group.getApplier().getAppliedIndex() < record.getState().getIndex()
                || group.getSnapshotSender().snapshots.containsKey(record.getReceiver())) {
            checkpoint.close();
            return;
        }
        host.hitProbe(RaftProbe.SNAPSHOT_RESUMED_BY_SOURCE);
        group.getSnapshotSender()
                .snapshots
                .put(record.getReceiver(), OutgoingSnapshot.resumeSnapshot(record, checkpoint, group, host));
        group.requestFlush();
    }

    public void onRequest(int node, RaftSnapshotRequest request) {
        OutgoingSnapshot snapshot = snapshots.get(node);
        if (snapshot == null || snapshot.id != request.getTransferId()) {
            if (request.hasOpen() && admitRequest(node, request.getOpen())) {
                snapshots.put(
                        node,
                        OutgoingSnapshot.createSnapshot(
                                node, request.getTransferId(), isProofOnly(request.getOpen()), group, host));
                group.requestFlush();
            } else if (!request.hasEnd()) {
                sendEnd(node, request.getTransferId());
            }
        } else if (request.hasEnd()) {
            closeSnapshot(node);
        } else {
            snapshot.onRequest(request);
        }
    }

    /** Returns whether another tick is needed. */
    public boolean onTick() {
        if (snapshots.isEmpty()) {
            return verifier.onTick();
        }
        for (OutgoingSnapshot snapshot : List.copyOf(snapshots.values())) {
            if (snapshot.isExpired() || !group.getApplier().hasUsableState()) {
                closeSnapshot(snapshot.node);
                sendEnd(snapshot.node, snapshot.id);
            } else {
                snapshot.startExports();
            }
        }
        return true;
    }

    public void closeAll() {
        verifier.reset();
        List.copyOf(snapshots.keySet()).forEach(this::closeSnapshot);
    }

    /** One snapshot of a group at a time gives it another whole replica soonest. */
    private boolean admitRequest(int node, RaftSnapshotOpen open) {
        Leader leader = group.getLeaderRole();
        if (leader != null && open.getRequiredIndex() == group.getLog().getLastIndex() + 1 && !group.isTransferring()) {
            // The replica of an idle group is as far as this one, and discards its state only for a later one.
            leader.append(Payloads.NO_OP, null);
        }
        OutgoingSnapshot earlier = snapshots.get(node);
        if (earlier != null) {
            // The receiver ends it if it has forgotten it. This request may also be the outdated one.
            earlier.sendReply();
        }
        return group.getApplier().hasUsableState()
                && (!open.getRequiresRecoveredSource() || group.getRecovery().hasAppliedRecoveredLog())
                && (!open.getRequiresVerifiedSource() || requestVerification())
                && group.getApplier().getAppliedIndex() >= open.getRequiredIndex()
                && group.getApplier().getRowByteCount() <= open.getMaxRowByteCount()
                && earlier == null
                && !isActive()
                && !host.isDiskHung()
                && (isProofOnly(open)
                        || group.listHostedGroups().stream()
                                        .filter(other ->
                                                other.getSnapshotSender().isActive())
                                        .count()
                                <= getMaxActiveTransferCount(open));
    }

    private int getMaxActiveTransferCount(RaftSnapshotOpen open) {
        if (group.getApplier().getRowByteCount() <= host.budget.tableBytes()) {
            return Groups.scaleRebuildLimit(MAX_ACTIVE_GROUPS_PER_HOST, host.groups.size()) - 1;
        }
        return open.hasMaxActiveTransferCount()
                ? Math.min(open.getMaxActiveTransferCount(), MAX_ACTIVE_GROUPS_PER_HOST - 1)
                : MAX_ACTIVE_GROUPS_PER_HOST - 1;
    }

    /** Such a request is from {@code IntactCopies}, which declines the offer. Any number of them share one flush. */
    private static boolean isProofOnly(RaftSnapshotOpen open) {
        return open.getRequiresRecoveredSource();
    }

    private boolean requestVerification() {
        group.requestFlush();
        return verifier.requestVerification();
    }

    private boolean isActive() {
        return snapshots.values().stream().anyMatch(OutgoingSnapshot::isActive);
    }

    private void closeSnapshot(int node) {
        OutgoingSnapshot snapshot = snapshots.remove(node);
        if (snapshot != null) {
            snapshot.close();
        }
    }

    private void sendEnd(int node, long transferId) {
        RaftSnapshotReply.Builder reply =
                RaftSnapshotReply.newBuilder().setTransferId(transferId).setEnded(true);
        group.send(node, group.getAppendLane(), group.createMessage().setSnapshotReply(reply));
    }
}
