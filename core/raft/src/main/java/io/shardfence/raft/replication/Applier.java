package io.shardfence.raft.replication;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.DamagedKeysException;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftCheckpoint;
import io.shardfence.protocol.wire.RaftRebuild;
import io.shardfence.raft.PrefixedStore;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.Replica;
import io.shardfence.raft.StateMachine;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.Payloads;
import io.shardfence.raft.log.StorageFormat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Owns a group's state machine: applies committed entries, reports leadership, and saves and discards its state. A replica
 * without state has no machine, and its applied index is that of the snapshot which it awaits.
 */
public final class Applier {
    /** A replica whose state machine has paused for this long is behind. */
    private static final long MAX_PAUSE_MS = 1_000;

    private final ReplicationGroup group;
    private final HostContext host;
    private final EntryReader reader;
    private final List<Replica.ReadCallback> failedReads = new ArrayList<>();
    private @Nullable StateMachine machine;
    private @Nullable PrefixedStore store;
    private long appliedIndex;
    private long savedIndex;
    private long retainedIndex;
    private long expeditedIndex;
    private boolean reportedLeading;
    private boolean reportedTransferring;
    private int reportedLeader;
    private boolean paused;
    private long pausedIndex;
    private long pauseStartMs;
    private boolean rebuildRequested;
    private boolean hasState;

    public Applier(ReplicationGroup group, HostContext host, RaftCheckpoint checkpoint) {
        this.group = group;
        this.host = host;
        reader = new EntryReader(group, host, () -> host.turns.requestApply(group));
        hasState = !checkpoint.hasRebuild();
        appliedIndex = checkpoint.getApplied().getIndex();
        savedIndex = appliedIndex;
        retainedIndex = checkpoint.getRebuild().getRetainedIndex();
    }

    public void start() {
        if (hasState) {
            openMachine();
        } else {
            host.machineFactory.onMissingState(group.getId(), group);
        }
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public RaftAppliedState getAppliedState() {
        return group.getLog().describeEntry(appliedIndex);
    }

    public long getRowByteCount() {
        return machine == null ? 0 : machine.getRowByteCount();
    }

    boolean allowsPromotion(int learner, List<Integer> leavingVoters) {
        return machine != null && machine.allowsPromotion(learner, leavingVoters);
    }

    public int getCopiedFromNode() {
        return machine == null ? 0 : machine.getCopiedFromNode();
    }

    public long getCompleteIndex() {
        return machine == null ? Long.MAX_VALUE : machine.getCompleteIndex();
    }

    /** Returns the check of the group's rows under their keys in the host's store. */
    public RowCheck createRowCheck() {
        return machine == null
                ? RowCheck.NONE
                : machine.createRowCheck(StorageFormat.getGroupPrefix(group.getId()).length);
    }

    public List<byte[]> listSplitKeys() {
        return machine == null ? List.of() : machine.listSplitKeys();
    }

    public void reportDamagedRow() {
        if (machine != null) {
            machine.onDamagedRow();
        }
    }

    public void resumeCheckpoint(ByteString label, StoreSnapshot checkpoint) {
        if (machine == null || store == null) {
            checkpoint.close();
        } else {
            machine.resumeCheckpoint(label, store.adoptSnapshot(checkpoint));
        }
    }

    public boolean hasState() {
        return hasState;
    }

    /** Returns the index of the discarded state whose rows are still stored, or 0. */
    public long getRetainedIndex() {
        return retainedIndex;
    }

    /** Returns whether the store holds the whole state at some index. The first entry writes no row. */
    public boolean hasStoredRows() {
        return hasState ? appliedIndex > 1 : retainedIndex > 0;
    }

    public boolean hasUsableState() {
        return hasState && !rebuildRequested && !group.getDivergence().isConfirmed();
    }

    /** Returns whether the stored state is unusable only in part, so that it may hold the last good copy of a row. */
    public boolean isDamaged() {
        return hasState && rebuildRequested && (machine == null || machine.isDamaged());
    }

    /** Returns whether applying has stopped for long, or has a large backlog. */
    boolean isBehind() {
        return isPausedForLong() || hasBacklog();
    }

    /** Returns whether a leader should hand over to a voter that has applied more. */
    boolean isUnfitToLead() {
        return isPausedForLong() || (hasBacklog() && !group.isLeader());
    }

    /** Returns whether the committed entries cannot be applied soon. */
    boolean isBlocked() {
        return paused || isUnfitToLead() || host.stateStore.isWriteStalled() || host.syncer.isDiskHung();
    }

    public void resume() {
        paused = false;
        host.turns.requestApply(group);
    }

    public void expedite(long index) {
        expeditedIndex = Math.max(expeditedIndex, index);
        host.turns.requestApply(group);
    }

    public boolean isExpedited() {
        return appliedIndex < expeditedIndex;
    }

    public void requestRebuild() {
        rebuildRequested = true;
        group.requestFlush();
    }

    /** Opens the state machine. The store must durably hold the whole state at the applied index. */
    public void openMachine() {
        hasState = true;
        paused = false;
        rebuildRequested = false;
        reportedLeading = false;
        reportedTransferring = false;
        reportedLeader = 0;
        store = new PrefixedStore(host.stateStore, StorageFormat.getGroupPrefix(group.getId()));
        try {
            machine = host.machineFactory.open(group.getId(), store, group);
        } catch (DamagedKeysException e) {
            rebuildRequested = true;
            host.machineFactory.onDamagedState(group.getId());
        }
        host.turns.requestApply(group);
        group.requestFlush();
    }

    public void closeMachine() {
        reportLeadership();
        StateMachine closing = machine;
        machine = null;
        if (closing != null) {
            closing.close();
        }
        if (store != null) {
            store.close();
        }
    }

    /** Applies up to {@code maxCount} committed entries until {@code deadlineMs}, and returns their number. */
    public int applyEntries(int maxCount, long deadlineMs) {
        reportLeadership();
        int count = 0;
        long byteCount = 0;
        int copiedFromNode = getCopiedFromNode();
        while (appliedIndex < group.getHardState().commitIndex && machine != null && !paused && !rebuildRequested) {
            if (count == maxCount || (count > 0 && host.scheduler.getNowMs() >= deadlineMs)) {
                if (count < maxCount) {
                    host.hitProbe(RaftProbe.APPLY_TIME_LIMIT_REACHED);
                }
                host.turns.requestApply(group);
                break;
            }
            ByteString payload = reader.findPayload(appliedIndex + 1);
            if (payload == null || !applyNextEntry(machine, payload)) {
                break;
            }
            byteCount += Payloads.getCostBytes(payload);
            count++;
        }
        if (count > 0) {
            host.flusher.recordApplied(group, byteCount);
            reader.releaseThrough(appliedIndex);
        }
        if (copiedFromNode != getCopiedFromNode() && group.getLeaderRole() == null) {
            group.getFollower().requestReply();
        }
        if (group.getLeaderRole() == null) {
            // A backlog is read from the disk, so that it cannot take the cache from other groups.
            boolean large =
                    group.getLog().getUnappliedBytes() > host.options.limits().cacheBytes() / 4;
            group.getLog().releaseCacheThrough(large && (paused || isBehind()) ? Long.MAX_VALUE : appliedIndex);
        } else {
            group.requestFlush();
        }
        return count;
    }

    /** Queues the failure of {@code reads}, which must not run in the middle of a change of role. */
    public void failReads(List<Replica.ReadCallback> reads) {
        if (!reads.isEmpty()) {
            host.hitProbe(RaftProbe.READ_FAILED_BY_STEP_DOWN);
            failedReads.addAll(reads);
        }
    }

    public void reportLeadership() {
        if (machine != null
                && (reportedLeading != group.isLeader()
                        || reportedLeader != group.getLeader()
                        || reportedTransferring != group.isTransferring())) {
            reportedLeading = group.isLeader();
            reportedLeader = group.getLeader();
            reportedTransferring = group.isTransferring();
            machine.onLeadershipChange();
        }
        if (!failedReads.isEmpty()) {
            List<Replica.ReadCallback> reads = List.copyOf(failedReads);
            failedReads.clear();
            reads.forEach(read -> read.onConfirmation(false));
        }
    }

    /** Makes the state store hold the complete state at the applied index. */
    public void saveState() {
        if (savedIndex != appliedIndex && machine != null) {
            machine.saveChanges();
            saveRecord(null);
        }
    }

    /**
     * Discards the state, deletes its rows unless it {@code retainsRows}, and moves the applied index to a snapshot at {@code applied}. A log that holds that entry may
     * have later ones that were acknowledged, so it stays. Any other is emptied in memory, and the result is true.
     */
    public boolean discardState(RaftAppliedState applied, boolean retainsRows) {
        if (retainsRows && hasStoredRows()) {
            saveState();
            closeMachine();
            retainedIndex = hasState ? appliedIndex : retainedIndex;
        } else {
            closeMachine();
            StorageFormat.deleteRows(host.stateStore, group.getId());
            retainedIndex = 0;
        }
        boolean logReplaced = !group.getLog().contains(applied.getIndex(), applied.getTerm());
        if (logReplaced) {
            group.getLog().resetTo(applied);
        } else {
            group.getLog().skipEntries(appliedIndex + 1, applied.getIndex());
        }
        appliedIndex = applied.getIndex();
        group.getHardState().commitIndex = Math.max(group.getHardState().commitIndex, appliedIndex);
        group.getDivergence().onStateDiscarded(appliedIndex);
        if (hasState) {
            hasState = false;
            host.machineFactory.onMissingState(group.getId(), group);
        }
        return logReplaced;
    }

    /** Records the applied index. With a {@code rebuild}, the group's keys are only part of the state at that index. */
    public void saveRecord(@Nullable RaftRebuild rebuild) {
        savedIndex = appliedIndex;
        RaftCheckpoint.Builder checkpoint = RaftCheckpoint.newBuilder()
                .setFormatVersion(StorageFormat.VERSION)
                .setApplied(getAppliedState())
                .setCurrentTerm(group.getTerm());
        if (rebuild != null) {
            checkpoint.setRebuild(rebuild.toBuilder().setRetainedIndex(retainedIndex));
        }
        host.stateStore.put(
                StorageFormat.getCheckpointKey(group.getId()),
                checkpoint.build().toByteArray());
    }

    private boolean isPausedForLong() {
        return !hasUsableState()
                || reader.isHung()
                || (appliedIndex < group.getHardState().commitIndex && host.flusher.isStalledForLong())
                || (paused && host.getNowMs() - pauseStartMs >= MAX_PAUSE_MS);
    }

    private boolean hasBacklog() {
        return appliedIndex < group.getHardState().commitIndex
                && group.getLog().getUnappliedBytes() > host.options.limits().backlogBytes() / 2;
    }

    /** Returns false if the machine is not prepared for the entry. */
    private boolean applyNextEntry(StateMachine target, ByteString payload) {
        long index = appliedIndex + 1;
        if (!Payloads.isCommand(payload)) {
            markApplied(index, payload);
            group.getLog().memberships.removeSuperseded(index);
            group.getLog().branches.removeSuperseded(index);
            reportLeadership();
            return true;
        }
        Leader leader = group.getLeaderRole();
        Object context = leader == null ? null : leader.getContext(index);
        ByteString command = Payloads.getBody(payload);
        // Set first, so that a call of resume() within prepare() is not lost.
        paused = true;
        if (!target.prepare(index, command, context)) {
            if (pausedIndex != index) {
                pausedIndex = index;
                pauseStartMs = host.getNowMs();
            }
            return false;
        }
        paused = false;
        markApplied(index, payload);
        target.apply(index, LeadershipIds.getTerm(group.getLog().getTerm(index)), command, context);
        return true;
    }

    private void markApplied(long index, ByteString payload) {
        appliedIndex = index;
        group.getLog().markApplied(payload);
    }
}
