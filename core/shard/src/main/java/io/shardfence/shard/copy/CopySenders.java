package io.shardfence.shard.copy;

import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.RowAddress;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A shard leader's senders: one for each outgoing copy. */
public final class CopySenders {
    private final CopyContext server;
    private final ShardState state;
    private final Replica replica;
    private final ExportDelegator delegator;
    private final Runnable onReportChange;
    private final Long2ObjectLinkedOpenHashMap<CopySender> senders = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Integer, TableSizeLimit> tableSizeLimits = new TreeMap<>();
    private boolean isNewLeader = true;
    /** The applied index at which all senders were idle, or -1. Only a further entry ends that. */
    private long idleIndex = -1;

    public CopySenders(
            CopyContext server, ShardState state, Replica replica, ExportDelegator delegator, Runnable onReportChange) {
        this.delegator = delegator;
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.onReportChange = onReportChange;
    }

    public @Nullable CopySender find(long copyId) {
        return senders.get(copyId);
    }

    public int getWriteCost(RowAddress row, int byteCount) {
        CopySender sender = findByRow(row);
        return sender == null ? 0 : sender.getAdmission().getWriteCost(row.key(), byteCount);
    }

    public void settleWrite(RowAddress row, int byteCount, int paidBytes) {
        CopySender sender = findByRow(row);
        if (sender != null) {
            sender.getAdmission().settleWrite(byteCount, paidBytes);
        }
    }

    public boolean isEmpty() {
        return senders.isEmpty();
    }

    public void refundWrite(RowAddress row, int costBytes) {
        CopySender sender = findByRow(row);
        if (sender != null) {
            sender.getAdmission().refundWrite(costBytes);
        }
    }

    /** Returns false if a write must wait for the copy of its chunk to catch up. */
    public boolean admitWrite(RowAddress row, int byteCount) {
        CopySender sender = findByRow(row);
        if (sender == null || sender.getAdmission().admitWrite(row.key(), byteCount)) {
            return true;
        }
        server.env().tracer().hitProbe(ShardProbe.HOT_WRITE_DELAYED);
        return false;
    }

    /** Matches the senders to the applied state. */
    public void synchronizeWithState() {
        for (long copyId : senders.keySet().toLongArray()) {
            if (!needsSender(state.getCopies().findById(copyId))) {
                senders.remove(copyId).close();
            }
        }
        for (Copy copy : state.getCopies().getAll()) {
            if (needsSender(copy) && !senders.containsKey(copy.getId())) {
                senders.put(copy.getId(), createSender(copy));
            }
        }
        isNewLeader = false;
        advanceAll();
    }

    public void onDirectiveProposed(Directive directive) {
        for (CopyDirective listed : directive.getCopiesList()) {
            CopySender sender = senders.get(listed.getCopyId());
            if (sender != null && listed.getPhase() == MovePhase.MOVE_PHASE_FREEZE) {
                sender.onFreezeProposed();
            }
        }
    }

    /** A reshard's copies wait for each other, so a server can have thousands of idle senders. A tick visits none of them. */
    public void onTick() {
        if (replica.getAppliedIndex() != idleIndex) {
            advanceAll();
        }
    }

    public void onDisconnect(int node) {
        senders.values().forEach(sender -> sender.onDisconnect(node));
    }

    public void closeAll() {
        senders.values().forEach(CopySender::close);
        senders.clear();
        isNewLeader = true;
    }

    private void advanceAll() {
        boolean areIdle = true;
        for (CopySender sender : senders.values()) {
            sender.advanceCopy();
            areIdle &= sender.isIdle();
        }
        idleIndex = areIdle ? replica.getAppliedIndex() : -1;
    }

    private CopySender createSender(Copy copy) {
        TableSizeLimit sizeLimit =
                tableSizeLimits.computeIfAbsent(copy.getDirective().getRecipient(), unused -> new TableSizeLimit());
        CopySender sender = new CopySender(server, state, replica, copy, delegator, sizeLimit, onReportChange);
        if (isNewLeader) {
            sender.takeOverCopy();
        }
        return sender;
    }

    private @Nullable CopySender findByRow(RowAddress row) {
        Copy copy = state.getCopies().findByChunk(row.chunk());
        return copy == null ? null : senders.get(copy.getId());
    }

    static boolean needsSender(@Nullable Copy copy) {
        return copy != null && copy.isOutgoing() && copy.getState() != CopyState.COPY_STATE_APPLIED;
    }
}
