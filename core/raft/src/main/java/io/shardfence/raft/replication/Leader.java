package io.shardfence.raft.replication;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftAppendReply;
import io.shardfence.protocol.wire.RaftLeadership;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftProgress;
import io.shardfence.protocol.wire.RaftSignal;
import io.shardfence.protocol.wire.RebuildStatus;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.context.LostNodes;
import io.shardfence.raft.context.Stopwatch;
import io.shardfence.raft.log.MembershipHistory;
import io.shardfence.raft.log.Payloads;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state that exists only while a replica leads, for one term. */
public final class Leader {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

    final long leadershipId;
    /** The index of this term's first entry. */
    final long firstIndex;

    final long startTimeMs;
    public final ReadQueue reads = new ReadQueue();
    public final LeaderTransfer transfer;
    public final MemberProbes probes;
    public final WitnessReplicator witnesses;

    private final ReplicationGroup group;
    private final HostContext host;
    private final MembershipDriver membershipDriver;
    private final Int2ObjectLinkedOpenHashMap<Replicator> replicators = new Int2ObjectLinkedOpenHashMap<>();
    private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
    private final Stopwatch quorumLoss = new Stopwatch();
    private long servingIndex = Long.MAX_VALUE;
    private long lastEpoch;
    private boolean fullLogNeeded;
    private boolean fullDiskNeeded;
    private boolean throttled;

    public Leader(ReplicationGroup group, HostContext host, long leadershipId) {
        this.leadershipId = leadershipId;
        this.group = group;
        this.host = host;
        firstIndex = group.getLog().getLastIndex() + 1;
        startTimeMs = host.getNowMs();
        transfer = new LeaderTransfer(this, group, host);
        probes = new MemberProbes(this, group, host);
        witnesses = new WitnessReplicator(this, group, host);
        membershipDriver = new MembershipDriver(this, group, host);
    }

    /** Nothing is served before {@code rollbackCommand} is applied, unless that is empty. */
    public void start(boolean startsBranch, ByteString rollbackCommand) {
        updateReplicators();
        witnesses.start();
        if (startsBranch) {
            host.hitProbe(RaftProbe.BRANCH_STARTED);
            append(Payloads.BRANCH_START, null);
        } else {
            servingIndex = rollbackCommand.isEmpty() ? firstIndex : firstIndex + 1;
            append(Payloads.NO_OP, null);
        }
        if (!rollbackCommand.isEmpty()) {
            append(Payloads.encodeCommand(rollbackCommand), null);
        }
    }

    /** Returns the index of the entry that must be committed before this leader answers anything. */
    public long getServingIndex() {
        return servingIndex;
    }

    /** Returns whether a proposal could commit before a quorum knows that this leader's branch is committed. */
    public boolean awaitsBranchCommit() {
        return servingIndex == Long.MAX_VALUE;
    }

    RaftLeadership describeLeadership() {
        return RaftLeadership.newBuilder()
                .setFirstIndex(firstIndex)
                .addAllBranches(group.getLog().branches.getLatest())
                .build();
    }

    public void append(ByteString payload, @Nullable Object context) {
        long index = group.getLog().getLastIndex() + 1;
        group.writeEntry(index, leadershipId, payload);
        if (context != null) {
            proposals.add(new Proposal(index, context));
        }
        group.requestFlush();
    }

    /**
     * Appends {@code membership}. A removed node is never sent the entry that removes it, so its log cannot be more up
     * to date than those of the remaining voters and block their election.
     */
    void appendMembership(RaftMembership.Builder membership) {
        RaftMembership previous = group.getLog().memberships.getLatest();
        if (previous.getVotersCount() >= Revocation.VOTER_COUNT
                && membership.getVotersList().containsAll(previous.getVotersList())) {
            membership.setOriginIndex(MembershipHistory.getOriginIndex(previous));
        }
        membership.setReduced(LostNodes.staysReduced(previous, membership.getVotersCount()));
        append(
                Payloads.encodeMembership(
                        membership.setIndex(group.getLog().getLastIndex() + 1).build()),
                null);
        updateReplicators();
    }

    /** Returns the context of the entry at {@code index}, and forgets those of earlier entries. */
    @Nullable
    Object getContext(long index) {
        removeContextsBefore(index);
        Proposal proposal = proposals.peek();
        return proposal != null && proposal.index() == index ? proposal.context() : null;
    }

    long createEpoch() {
        return ++lastEpoch;
    }

    @Nullable
    Replicator getReplicator(int node) {
        return replicators.get(node);
    }

    /** Returns whether {@code node} is this leader, or a member that would acknowledge an entry now. */
    boolean isResponsive(int node) {
        Replicator replicator = replicators.get(node);
        return node == host.nodeId || (replicator != null && replicator.isResponsive());
    }

    boolean isCaughtUp(int node) {
        Replicator replicator = replicators.get(node);
        return replicator != null && replicator.isCaughtUp();
    }

    /**
     * Returns whether {@code node} is caught up, and has applied the newest membership. A replica that has only logged an
     * entry may lack a table file that it names, and so cannot replace one that holds the file.
     */
    boolean hasAppliedMembership(int node) {
        long index = group.getLog().memberships.getLatest().getIndex();
        Replicator replicator = replicators.get(node);
        if (replicator == null) {
            return node == host.nodeId && group.getApplier().getAppliedIndex() >= index;
        }
        boolean applied = replicator.getProgress().getAppliedIndex() >= index;
        if (!applied && replicator.isCaughtUp()) {
            replicator.requestProbe();
        }
        return applied && replicator.isCaughtUp();
    }

    /** As {@link #hasAppliedMembership}, and no earlier entry has left a gap in the state of {@code node}. */
    boolean hasCompleteState(int node) {
        long index = group.getLog().memberships.getLatest().getIndex();
        Replicator replicator = replicators.get(node);
        if (replicator == null) {
            return hasAppliedMembership(node) && group.getApplier().getCompleteIndex() >= index;
        }
        RaftProgress progress = replicator.getProgress();
        if (progress.hasCompleteIndex() && progress.getCompleteIndex() < index) {
            replicator.requestProbe();
            return false;
        }
        return hasAppliedMembership(node);
    }

    public void announceCommitIndex() {
        replicators.values().forEach(Replicator::requestCommitIndex);
    }

    /** Returns whether proposals must wait, because the log would outgrow a member that needs it. */
    public boolean isThrottled() {
        return throttled;
    }

    /** Returns whether no quorum can commit without a voter whose log is full. */
    boolean needsFullLog() {
        return fullLogNeeded;
    }

    /** Returns whether no quorum can commit without a voter that is out of space. */
    boolean needsFullDisk() {
        return fullDiskNeeded;
    }

    public boolean hasNearlyFullVoter() {
        for (int voter : group.getVoters()) {
            if (isResponsive(voter) && host.peers.isDiskNearlyFull(voter)) {
                return true;
            }
        }
        return false;
    }

    public boolean lacksQuorumWithSpace() {
        return hasNearlyFullVoter()
                && !Quorums.hasQuorum(
                        group.getVoters(), voter -> isResponsive(voter) && !host.peers.isDiskNearlyFull(voter));
    }

    long getMinimum(ToLongFunction<Replicator> getValue) {
        long minimum = Long.MAX_VALUE;
        for (Replicator replicator : replicators.values()) {
            minimum = Math.min(minimum, getValue.applyAsLong(replicator));
        }
        return minimum;
    }

    public void requestProbe(int node) {
        Replicator replicator = replicators.get(node);
        if (replicator != null) {
            replicator.requestProbe();
        }
    }

    /** Forgets what {@code node} acknowledged, because it has restarted and may have lost it. */
    public void discardProgress(int node) {
        if (replicators.containsKey(node)) {
            replicators.put(node, new Replicator(node, this, group, host));
            group.requestFlush();
        }
    }

    /** Returns false if {@code node} is not a member. */
    public boolean onAudit(int node, RaftMessage audit) {
        Replicator replicator = replicators.get(node);
        if (replicator != null
                && (audit.getFollowerCommitIndex() < group.getHardState().commitIndex
                        || !audit.getProgress().equals(replicator.getProgress())
                        || !audit.getRetention().equals(group.getRetention().getNeeds()))) {
            replicator.requestProbe();
        }
        return replicator != null;
    }

    public void onAppendReply(int node, RaftAppendReply reply, RaftProgress progress) {
        Replicator replicator = replicators.get(node);
        if (replicator != null) {
            replicator.onReply(reply, progress);
            advanceCommitIndex();
            group.requestFlush();
        }
    }

    public long getCountedIndex(int voter) {
        return voter == host.nodeId
                ? group.getLog().getDurableIndex()
                : replicators.get(voter).getCountedIndex();
    }

    long getCountedReadSequence(int voter) {
        return voter == host.nodeId ? Long.MAX_VALUE : replicators.get(voter).getCountedReadSequence();
    }

    public void advanceCommitIndex() {
        long majorityIndex = Quorums.getQuorumValue(group.getVoters(), this::getCountedIndex);
        long index = Math.min(majorityIndex, witnesses.getWitnessedIndex());
        if (index < majorityIndex) {
            // The flush sends the requests to the commit witnesses, and this leader's own sync would not cause a
            // flush.
            group.requestFlush();
        }
        if (index >= firstIndex) {
            group.commitThrough(index, false);
            if (awaitsBranchCommit()) {
                append(Payloads.BRANCH_CONFIRMATION, null);
                servingIndex = group.getLog().getLastIndex();
            }
        }
    }

    public void announceResignation() {
        for (int node : replicators.keySet()) {
            group.send(node, Lane.CONTROL, group.createMessage().setSignal(RaftSignal.RAFT_SIGNAL_RESIGNATION));
        }
    }

    public void flush() {
        // Until an entry of this term commits, the commit index may be behind that of an earlier leader.
        reads.startRound(Math.max(firstIndex, group.getHardState().commitIndex));
        group.getRetention().updateNeeds(this);
        updateFlowControl();
        for (Replicator replicator : replicators.values()) {
            replicator.flush();
        }
        witnesses.flush();
        transfer.flush();
        long appliedIndex = group.getApplier().getAppliedIndex();
        // A follower that still needs these entries gets them from the disk, so that it cannot occupy the cache that
        // other groups share.
        group.getLog().releaseCacheThrough(appliedIndex);
        removeContextsBefore(appliedIndex + 1);
        if (reads.hasRounds() && appliedIndex >= servingIndex) {
            long readSequence = Quorums.getQuorumValue(group.getVoters(), this::getCountedReadSequence);
            reads.completeReads(Math.min(readSequence, witnesses.getWitnessedReadSequence()), appliedIndex);
        }
    }

    /** Returns whether another tick is needed. */
    public boolean onTick() {
        boolean waiting = false;
        for (Replicator replicator : replicators.values()) {
            waiting |= replicator.onTick();
        }
        if (replicators.values().stream().anyMatch(Replicator::isReadHung)) {
            // A leadership transfer would have to read the same entries.
            LOG.warn("node {} resigns from group {}: it cannot read its log", host.nodeId, group.getId());
            group.forgetLeader();
            return false;
        }
        if (Quorums.hasQuorum(group.getVoters(), this::isResponsive) && witnesses.hasResponsiveQuorum()) {
            quorumLoss.reset();
        } else {
            waiting = true;
            if (quorumLoss.measureMs(host.getNowMs()) >= host.getFailureTimeoutMs()) {
                LOG.info(
                        "node {} resigns from group {} in term {}: no quorum",
                        host.nodeId,
                        group.getId(),
                        group.getTerm());
                host.hitProbe(RaftProbe.LEADER_LOST_QUORUM);
                group.forgetLeader();
                return false;
            }
        }
        waiting |= witnesses.onTick();
        waiting |= membershipDriver.onTick();
        waiting |= transfer.onTick();
        waiting |= probes.onTick();
        waiting |= handOverIfBlocked();
        return waiting;
    }

    /** Hands over to a voter that has applied more, if applying cannot go on here. Returns whether it may be blocked. */
    private boolean handOverIfBlocked() {
        Applier applier = group.getApplier();
        if (applier.isUnfitToLead() && transfer.mayStartAutomatically()) {
            long ownIndex = applier.hasUsableState() ? applier.getAppliedIndex() : -1;
            if (!transfer.startToBestVoter(
                    voter -> replicators.get(voter).getProgress().getAppliedIndex() > ownIndex)) {
                // An idle follower reports its applied index only on request.
                replicators.values().forEach(Replicator::requestProbe);
            }
        }
        // A read of the log that hangs causes no event, and counts as blocking only after a while.
        return applier.isBlocked() || applier.getAppliedIndex() < group.getHardState().commitIndex;
    }

    private void updateFlowControl() {
        boolean anyLogFull = false;
        boolean anyThrottling = false;
        boolean anyOutOfSpace = false;
        for (Replicator replicator : replicators.values()) {
            anyLogFull |= replicator.isResponsive() && replicator.getProgress().getLogFull();
            anyOutOfSpace |= replicator.getProgress().getOutOfSpace();
            RebuildStatus rebuild = replicator.getProgress().getRebuild();
            anyThrottling |= replicator.isResponsive()
                    && rebuild.getThrottlingWrites()
                    && (rebuild.getPreviouslyOutrun() || !areVotersHealthy());
        }
        fullDiskNeeded = anyOutOfSpace && getQuorumValue(1, replicator -> replicator.acceptsEntries() ? 1 : 0) == 0;
        fullLogNeeded = anyLogFull && getQuorumValue(1, replicator -> replicator.hasLogSpace() ? 1 : 0) == 0;
        throttled = fullLogNeeded || anyThrottling;
    }

    /**
     * While all voters are healthy, a rebuild restores no redundancy. It then throttles writes only if it cannot finish
     * otherwise.
     */
    private boolean areVotersHealthy() {
        return group.getVoters().stream()
                .map(voter -> replicators.get((int) voter))
                .filter(Objects::nonNull)
                .allMatch(replicator -> replicator.isResponsive()
                        && replicator.acceptsEntries()
                        && !replicator.getProgress().hasRebuild());
    }

    private void removeContextsBefore(long index) {
        while (!proposals.isEmpty() && proposals.element().index() < index) {
            proposals.remove();
        }
    }

    long getQuorumValue(long ownValue, ToLongFunction<Replicator> getValue) {
        return Quorums.getQuorumValue(
                group.getVoters(),
                voter -> voter == host.nodeId ? ownValue : getValue.applyAsLong(replicators.get(voter)));
    }

    private void updateReplicators() {
        List<Integer> nodes = group.getLog().memberships.getNodes();
        replicators.keySet().retainAll(nodes);
        for (int node : nodes) {
            if (node != host.nodeId && !replicators.containsKey(node)) {
                replicators.put(node, new Replicator(node, this, group, host));
            }
        }
    }

    private record Proposal(long index, Object context) {}
}
