package io.shardfence.raft;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftCheckpoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Owns a group's state machine: applies committed entries, reports leadership, and saves and replaces its state. */
final class Applier {
    /** A leader whose state machine has paused for this long hands over. */
    private static final long MAX_PAUSE_MS = 1_000;

    private final RaftGroup group;
    private final HostContext host;
    private final List<Replica.ReadCallback> failedReads = new ArrayList<>();
    private @Nullable StateMachine machine;
    private @Nullable PrefixedStore store;
    private int generation;
    private long appliedIndex;
    private long savedIndex;
    private boolean reportedLeading;
    private boolean reportedTransferring;
    private int reportedLeader;
    private boolean paused;
    private long pausedIndex;
    private long pauseStartMs;
    private boolean rebuildRequested;

    Applier(RaftGroup group, HostContext host, RaftCheckpoint checkpoint) {
        this.group = group;
        this.host = host;
        generation = checkpoint.getGeneration();
        appliedIndex = checkpoint.getApplied().getIndex();
        savedIndex = appliedIndex;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    int getGeneration() {
        return generation;
    }

    RaftAppliedState getAppliedState() {
        return group.log.describeEntry(appliedIndex);
    }

    boolean hasUsableState() {
        return !rebuildRequested;
    }

    /** Returns whether committed entries cannot be applied at present. */
    boolean isBlocked() {
        return paused || !hasUsableState() || host.checkpointer.isBehind();
    }

    boolean isBlockedForLong() {
        return !hasUsableState() || (paused && host.getNowMs() - pauseStartMs >= MAX_PAUSE_MS);
    }

    void resume() {
        paused = false;
        host.turns.requestApply(group);
    }

    void requestRebuild() {
        rebuildRequested = true;
        group.requestFlush();
    }

    void openMachine() {
        paused = false;
        rebuildRequested = false;
        reportedLeading = false;
        reportedTransferring = false;
        reportedLeader = 0;
        store = new PrefixedStore(host.stateStore, StorageFormat.getGroupPrefix(group.id, generation));
        machine = host.machineFactory.open(group.id, store, group);
        group.requestFlush();
    }

    void closeMachine() {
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
    int applyEntries(int maxCount, long deadlineMs) {
        reportLeadership();
        int count = 0;
        while (appliedIndex < group.state.commitIndex && machine != null && !paused && !rebuildRequested) {
            if (count == maxCount || (count > 0 && host.scheduler.getNowMs() >= deadlineMs)) {
                if (count < maxCount) {
                    host.hitProbe(RaftProbe.APPLY_TIME_LIMIT_REACHED);
                }
                host.turns.requestApply(group);
                break;
            }
            applyNextEntry(machine);
            count++;
        }
        if (group.getLeaderRole() == null) {
            group.log.releaseCacheThrough(appliedIndex);
        } else {
            group.requestFlush();
        }
        return count;
    }

    /** Queues the failure of {@code reads}, which must not run in the middle of a change of role. */
    void failReads(List<Replica.ReadCallback> reads) {
        if (!reads.isEmpty()) {
            host.hitProbe(RaftProbe.READ_FAILED_BY_STEP_DOWN);
            failedReads.addAll(reads);
        }
    }

    void reportLeadership() {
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
    void saveState() {
        if (savedIndex != appliedIndex && machine != null) {
            machine.saveChanges();
            writeCheckpointRecord();
        }
    }

    /** Switches to the keys of the next generation, which hold the state at {@code applied}. */
    void installSnapshot(RaftAppliedState applied) {
        closeMachine();
        StorageFormat.deleteGeneration(host.stateStore, group.id, generation);
        generation = StorageFormat.getNextGeneration(generation);
        appliedIndex = applied.getIndex();
        group.state.commitIndex = appliedIndex;
        group.log.resetTo(applied);
        writeCheckpointRecord();
        openMachine();
    }

    private void applyNextEntry(StateMachine target) {
        long index = appliedIndex + 1;
        ByteString payload = group.log.getPayload(index);
        if (!Payloads.isCommand(payload)) {
            markApplied(index, payload);
            group.log.memberships.removeSuperseded(index);
            reportLeadership();
            return;
        }
        Leader leader = group.getLeaderRole();
        Object context = leader == null ? null : leader.getContext(index);
        ByteString command = Payloads.getBody(payload);
        // Set first, so that a call of resume() within prepare() is not lost.
        paused = true;
        if (target.prepare(index, command, context)) {
            paused = false;
            markApplied(index, payload);
            target.apply(index, group.log.getTerm(index), command, context);
        } else if (pausedIndex != index) {
            pausedIndex = index;
            pauseStartMs = host.getNowMs();
        }
    }

    private void markApplied(long index, ByteString payload) {
        appliedIndex = index;
        group.log.markApplied(payload);
        host.checkpointer.recordApplied(payload);
    }

    private void writeCheckpointRecord() {
        savedIndex = appliedIndex;
        RaftCheckpoint checkpoint = RaftCheckpoint.newBuilder()
                .setFormatVersion(StorageFormat.VERSION)
                .setGeneration(generation)
                .setApplied(getAppliedState())
                .setCurrentTerm(group.getTerm())
                .build();
        host.stateStore.put(StorageFormat.getCheckpointKey(group.id), checkpoint.toByteArray());
    }
}
