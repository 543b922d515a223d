package io.shardfence.shard.node;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.raft.Replica;
import io.shardfence.raft.StateMachine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stands in for Raft on node 1. The test decides which proposals commit and which reads are confirmed. */
public final class ScriptedReplica implements Replica {
    public final Deque<ReadCallback> reads = new ArrayDeque<>();
    public final Deque<Entry> proposals = new ArrayDeque<>();
    public boolean leading = true;
    /** The node that leads while this one does not, or 0. */
    public int otherLeader;

    public List<Integer> voters = List.of(1);
    long durableAppliedIndex;
    /** The members that are not usable. */
    public final Map<Integer, ReplicaState> memberStates = new HashMap<>();

    final Map<Integer, Long> incarnations = new HashMap<>();
    boolean rebuildRequested;
    public long appliedIndex;

    public record Entry(ByteString command, Object context) {}

    /** Applies the proposals until one pauses. */
    void commitProposals(StateMachine machine) {
        while (!proposals.isEmpty()
                && machine.prepare(
                        appliedIndex + 1,
                        proposals.element().command(),
                        proposals.element().context())) {
            Entry entry = proposals.remove();
            machine.apply(++appliedIndex, getTerm(), entry.command(), entry.context());
        }
    }

    @Override
    public void archiveDiscardedStores() {}

    @Override
    public long getLastLogIndex() {
        return getAppliedIndex();
    }

    @Override
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public boolean isLeader() {
        return leading;
    }

    @Override
    public boolean isTransferring() {
        return false;
    }

    @Override
    public int getLeader() {
        return leading ? 1 : otherLeader;
    }

    @Override
    public long getTerm() {
        return 1;
    }

    @Override
    public boolean propose(ByteString command, Object context) {
        return leading && proposals.add(new Entry(command, context));
    }

    @Override
    public void announceCommitIndex() {}

    @Override
    public long getUnappliedByteCount() {
        return 0;
    }

    @Override
    public void confirmRead(ReadCallback callback) {
        reads.add(callback);
    }

    @Override
    public void stepDownSuspendingPreference() {
        stepDown();
    }

    @Override
    public boolean stepDown() {
        return false;
    }

    @Override
    public void setTargetMembers(List<Integer> voters, int preferredLeader, long version, boolean paused) {}

    @Override
    public boolean isMembershipPaused() {
        return false;
    }

    @Override
    public boolean areAllVotersUsable() {
        return isLeader();
    }

    @Override
    public boolean hasNearlyFullVoter() {
        return false;
    }

    @Override
    public boolean lacksQuorumWithSpace() {
        return false;
    }

    @Override
    public boolean hasTargetMembers() {
        return true;
    }

    @Override
    public List<Integer> getVoters() {
        return voters;
    }

    @Override
    public List<Integer> getMembers() {
        return getVoters();
    }

    @Override
    public long getReceiptTimeMs(long index) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Map<Integer, Long> getWallClockOffsetsUs() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isAlive(int node) {
        return true;
    }

    @Override
    public void resumeApplying() {}

    @Override
    public void requestRebuild() {
        rebuildRequested = true;
    }

    @Override
    public void campaignAboveTerm(long minTerm) {
        throw new UnsupportedOperationException("only the coordinator passes terms");
    }

    @Override
    public long getAppliedLeadershipId() {
        return getTerm() << Integer.SIZE;
    }

    @Override
    public long getDurableAppliedIndex() {
        return durableAppliedIndex;
    }

    @Override
    public long getIncarnation(int node) {
        return incarnations.getOrDefault(node, 0L);
    }

    @Override
    public List<MemberHealth> describeMembers() {
        return voters.stream()
                .map(node -> MemberHealth.newBuilder()
                        .setNode(node)
                        .setVoter(true)
                        .setState(memberStates.getOrDefault(node, ReplicaState.REPLICA_STATE_USABLE))
                        .build())
                .toList();
    }

    @Override
    public void requestStateFlush() {}

    @Override
    public void saveCommitIndex(Runnable onDurable) {
        onDurable.run();
    }
}
