package io.shardfence.raft.host;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftBranch;
import io.shardfence.protocol.wire.RaftCheckpoint;
import io.shardfence.protocol.wire.RaftHardState;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftWitnessReply;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.election.Election;
import io.shardfence.raft.election.ElectionGroup;
import io.shardfence.raft.log.HardState;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.LogPosition;
import io.shardfence.raft.log.Payloads;
import io.shardfence.raft.log.RaftLog;
import io.shardfence.raft.recovery.Divergence;
import io.shardfence.raft.recovery.IntactCopies;
import io.shardfence.raft.recovery.KeptCommits;
import io.shardfence.raft.recovery.LogConflicts;
import io.shardfence.raft.recovery.Recovery;
import io.shardfence.raft.replication.Applier;
import io.shardfence.raft.replication.Follower;
import io.shardfence.raft.replication.Leader;
import io.shardfence.raft.replication.LogRetention;
import io.shardfence.raft.replication.MembershipTarget;
import io.shardfence.raft.replication.Revocation;
import io.shardfence.raft.replication.WitnessQuorum;
import io.shardfence.raft.snapshot.SnapshotGroup;
import io.shardfence.raft.snapshot.SnapshotReceiver;
import io.shardfence.raft.snapshot.SnapshotSender;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one Raft group: its term, role and commit index, and the components that act on them.
 *
 * <p>Only the logic thread uses it. The components never see this class: each package declares the interface that it
 * needs, such as {@code ReplicationGroup}, and the calls from a lower package to a higher one pass through here. An
 * event only changes state and calls {@link #requestFlush}; most messages are then produced once, by {@link #flush} at
 * the end of the turn.
 */
public final class RaftGroup implements SnapshotGroup, ElectionGroup {
    private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);
    private static final long MAX_UNAPPLIED_BYTES = 256 << 20;
    private static final int MAX_COMMAND_BYTES = Limits.MAX_MESSAGE_BYTES / 2;

    public final int id;
    public final HardState state;
    public final RaftLog log;
    public final Applier applier;
    public final LogRetention retention;
    public final Election election;
    public final Follower follower;
    public final Recovery recovery;
    public final Revocation revocation;
    public final WitnessQuorum witnessQuorum;
    public final Divergence divergence;
    public final LogConflicts conflicts;
    public final SnapshotSender snapshotSender;
    public final SnapshotReceiver snapshotReceiver;
    public final IntactCopies intactCopies;
    public final KeptCommits keptCommits;
    final MessageDispatcher dispatcher;
    long preferenceSuspendedTerm;

    private long handBackTerm;

    private final HostContext host;
    private final Collection<RaftGroup> hostedGroups;
    private final List<Runnable> syncCallbacks = new ArrayList<>();
    private @Nullable Leader leaderRole;
    private int leaderId;
    private long savedCommitIndex;
    private MembershipTarget target = MembershipTarget.NONE;
    private boolean closed;

    RaftGroup(
            int id,
            HostContext host,
            Collection<RaftGroup> hostedGroups,
            RaftHardState stored,
            RaftCheckpoint checkpoint) {
        this.id = id;
        this.host = host;
        this.hostedGroups = hostedGroups;
        state = new HardState(stored);
        log = new RaftLog(id, host);
        applier = new Applier(this, host, checkpoint);
        retention = new LogRetention(this, host, checkpoint.getApplied().getIndex());
        election = new Election(this, host);
        follower = new Follower(this, host);
        recovery = new Recovery(this, host);
        revocation = new Revocation(this, host);
        witnessQuorum = new WitnessQuorum(this, host);
        divergence = new Divergence(this, host);
        conflicts = new LogConflicts(this, host);
        snapshotSender = new SnapshotSender(this, host);
        snapshotReceiver = new SnapshotReceiver(this, host, checkpoint.getRebuild());
        intactCopies = new IntactCopies(this, host);
        keptCommits = new KeptCommits(id, host);
        dispatcher = new MessageDispatcher(this, host);
    }

    void restoreLog(LogStore.RecoveredLog stored, RaftHardState storedState, RaftCheckpoint checkpoint) {
        RaftAppliedState applied = checkpoint.getApplied();
        long confirmedIndex =
                log.restore(stored, new LogPosition(storedState.getBaseTerm(), storedState.getBaseIndex()), applied);
        // The saved commit index may belong to a snapshot that was lost, and then says nothing about this log.
        boolean commitIndexValid = log.contains(storedState.getCommitIndex(), storedState.getCommitTerm());
        state.commitIndex = Math.max(applied.getIndex(), commitIndexValid ? storedState.getCommitIndex() : 0);
        state.commitIndex = Math.max(state.commitIndex, confirmedIndex);
        state.initialized &= log.getLastIndex() > 0;
        savedCommitIndex = state.commitIndex;
        // The state store may be ahead of the log store.
        long term = Math.max(
                checkpoint.getCurrentTerm(),
                LeadershipIds.getTerm(log.getLastPosition().term()));
        if (term > state.term) {
            state.term = term;
            state.votedFor = HardState.ABSTAINED;
        }
    }

    /** Returns whether nothing was ever learned from a peer or from {@link #bootstrap}, beyond the first entry. */
    boolean isBlank() {
        return !state.initialized && state.term <= 1 && log.getLastIndex() <= 1;
    }

    /** Writes the first entry, which is the same on all founders. */
    void bootstrap(List<Integer> voters) {
        state.term = 1;
        state.initialized = true;
        if (log.getLastIndex() == 0) {
            writeEntry(
                    1,
                    1,
                    Payloads.encodeMembership(RaftMembership.newBuilder()
                            .setIndex(1)
                            .addAllVoters(voters)
                            .build()));
        }
        saveState();
    }

    void start() {
        revocation.start();
        recovery.start();
        applier.start();
        snapshotReceiver.start();
    }

    void close() {
        stopLeading();
        closed = true;
        election.cancel();
        snapshotSender.closeAll();
        snapshotReceiver.close();
        log.releaseCacheThrough(Long.MAX_VALUE);
        applier.closeMachine();
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public boolean isLeader() {
        return leaderRole != null
                && applier.hasUsableState()
                && applier.getAppliedIndex() >= leaderRole.getServingIndex();
    }

    @Override
    public boolean isTransferring() {
        return leaderRole != null && leaderRole.transfer.isActive();
    }

    @Override
    public int getLeader() {
        return leaderId;
    }

    @Override
    public long getTerm() {
        return state.term;
    }

    @Override
    public boolean propose(ByteString command, @Nullable Object context) {
        if (leaderRole == null
                || leaderRole.awaitsBranchCommit()
                || isTransferring()
                || !applier.hasUsableState()
                || leaderRole.isThrottled()
                || command.size() > MAX_COMMAND_BYTES
                || log.getUnappliedBytes() >= MAX_UNAPPLIED_BYTES) {
            return false;
        }
        leaderRole.append(Payloads.encodeCommand(command), context);
        return true;
    }

    @Override
    public void announceCommitIndex() {
        if (leaderRole != null) {
            leaderRole.announceCommitIndex();
        }
    }

    @Override
    public long getUnappliedByteCount() {
        return log.getUnappliedBytes();
    }

    @Override
    public void confirmRead(ReadCallback callback) {
        if (leaderRole != null && leaderRole.reads.offer(callback)) {
            requestFlush();
        } else {
            callback.onConfirmation(false);
        }
    }

    @Override
    public void stepDownSuspendingPreference() {
        if (leaderRole != null) {
            leaderRole.transfer.startSuspendingPreference();
        }
    }

    @Override
    public boolean stepDown() {
        return leaderRole != null && leaderRole.transfer.startToBestVoter();
    }

    @Override
    public void campaignAboveTerm(long term) {
        if (!closed) {
            enterTerm(Math.max(term, state.term + 1));
            election.onTimeoutNow();
        }
    }

    @Override
    public void setTargetMembers(List<Integer> voters, int preferredLeader, long version, boolean paused) {
        MembershipTarget newTarget = new MembershipTarget(List.copyOf(voters), preferredLeader, version, paused);
        if (!newTarget.equals(target)) {
            target = newTarget;
            requestFlush();
        }
    }

    @Override
    public boolean hasTargetMembers() {
        return isMembershipCommitted() && getTarget().isConfirmedBy(log.memberships.getLatest());
    }

    @Override
    public boolean isMembershipPaused() {
        RaftMembership latest = log.memberships.getLatest();
        return target.paused()
                && isMembershipCommitted()
                && latest.getTargetVersion() == target.version()
                && !latest.getChanged();
    }

    @Override
    public MembershipTarget getTarget() {
        return host.lostNodes.isEmpty() ? target : target.omitLostNodes(host.lostNodes::contains, getVoters());
    }

    @Override
    public List<Integer> getVoters() {
        return log.memberships.getLatest().getVotersList();
    }

    @Override
    public List<Integer> getMembers() {
        return log.memberships.getNodes();
    }

    @Override
    public boolean isAlive(int node) {
        return host.peers.isAlive(node);
    }

    @Override
    public long getIncarnation(int node) {
        return state.incarnations.get(node);
    }

    @Override
    public List<MemberHealth> describeMembers() {
        return leaderRole == null
                ? List.of()
                : leaderRole.probes.describeMembers().getMembersList();
    }

    @Override
    public long getReceiptTimeMs(long index) {
        return follower.getReceiptTimeMs(index);
    }

    @Override
    public Map<Integer, Long> getWallClockOffsetsUs() {
        return host.peers.getWallClockOffsetsUs(getVoters());
    }

    @Override
    public boolean areAllVotersUsable() {
        return isLeader()
                && describeMembers().stream()
                        .allMatch(
                                member -> !member.getVoter() || member.getState() == ReplicaState.REPLICA_STATE_USABLE);
    }

    @Override
    public boolean hasNearlyFullVoter() {
        return leaderRole != null && leaderRole.hasNearlyFullVoter();
    }

    @Override
    public boolean lacksQuorumWithSpace() {
        return leaderRole != null && leaderRole.lacksQuorumWithSpace();
    }

    @Override
    public void expediteApply(long index) {
        applier.expedite(index);
    }

    @Override
    public void resumeApplying() {
        applier.resume();
    }

    @Override
    public void requestRebuild() {
        applier.requestRebuild();
    }

    @Override
    public void archiveDiscardedStores() {
        if (host.keptStores != null) {
            host.keptStores.archiveDiscardedStores();
        }
    }

    @Override
    public long getLastLogLeadershipId() {
        return log.getLastPosition().term();
    }

    @Override
    public List<RaftBranch> getCommittedBranches() {
        return log.branches.getThrough(Math.max(state.commitIndex, applier.getAppliedIndex()));
    }

    @Override
    public boolean isReplayingLog() {
        return !recovery.hasAppliedRecoveredLog();
    }

    @Override
    public long getLastLogIndex() {
        return log.getLastIndex();
    }

    @Override
    public long getAppliedIndex() {
        return applier.getAppliedIndex();
    }

    @Override
    public long getAppliedLeadershipId() {
        return log.getTerm(applier.getAppliedIndex());
    }

    @Override
    public long getDurableAppliedIndex() {
        return retention.getFlushedIndex();
    }

    @Override
    public void requestStateFlush() {
        host.flusher.requestSoon();
    }

    @Override
    public void saveCommitIndex(Runnable onDurable) {
        saveState(onDurable);
    }

    @Override
    public boolean isMembershipCommitted() {
        return log.memberships.getLatest().getIndex() <= state.commitIndex;
    }

    @Override
    public @Nullable Leader getLeaderRole() {
        return leaderRole;
    }

    @Override
    public void enterTerm(long term) {
        stopLeading();
        state.term = term;
        state.votedFor = HardState.NO_VOTE;
        leaderId = 0;
        follower.reset();
        election.onNewTerm();
        saveState();
    }

    @Override
    public void becomeLeader(long leadershipId, boolean startsBranch, boolean mayBeRolledBack) {
        LOG.debug("node {} leads group {} in term {}", host.nodeId, id, state.term);
        host.electionCount++;
        if (!applier.hasState()) {
            host.hitProbe(RaftProbe.ELECTED_WITHOUT_STATE);
        }
        setLeader(host.nodeId);
        leaderRole = new Leader(this, host, leadershipId);
        leaderRole.start(startsBranch, createRollbackCommand(mayBeRolledBack));
    }

    private ByteString createRollbackCommand(boolean mayBeRolledBack) {
        if (!mayBeRolledBack && getVoters().size() > 1) {
            return ByteString.EMPTY;
        }
        long commandId = host.environment.random().nextLong() | 1;
        return mayBeRolledBack
                ? host.machineFactory.createRollbackCommand(commandId)
                : host.machineFactory.createSoleVoterCommand(commandId);
    }

    @Override
    public void setLeader(int node) {
        if (leaderId != node) {
            leaderId = node;
            election.cancel();
            requestFlush();
        }
    }

    @Override
    public void forgetLeader() {
        int formerLeader = leaderId;
        if (leaderRole != null) {
            leaderRole.announceResignation();
            stopLeading();
        }
        leaderId = 0;
        election.onLeaderLost(formerLeader);
        requestFlush();
    }

    @Override
    public void commitThrough(long index, boolean mayDelayApply) {
        long previousIndex = state.commitIndex;
        if (index > previousIndex) {
            state.commitIndex = index;
            conflicts.onCommit(index);
            if (state.rollbackTerm != 0
                    && index > log.getBaseIndex()
                    && log.getTerm(index - 1) == log.getTerm(index)
                    && LeadershipIds.getTerm(log.getTerm(index)) >= state.rollbackTerm) {
                // The rollback command is the second entry of its leader, and two entries of one leader are committed.
                state.rollbackTerm = 0;
                saveState();
            }
            if (log.memberships.getAt(index).getIndex() > previousIndex) {
                // A later recovery then need not wait for the voters of the previous membership.
                saveState();
            }
            if (mayDelayApply && !applier.isExpedited()) {
                host.turns.requestDelayedApply(this);
            } else {
                host.turns.requestApply(this);
            }
            requestFlush();
        }
    }

    @Override
    public void writeEntry(long index, long term, ByteString payload) {
        log.write(index, term, payload);
        host.syncer.request(this);
    }

    @Override
    public void saveState() {
        writeHardState();
        host.syncer.request(this);
        requestFlush();
    }

    @Override
    public void saveState(Runnable onDurable) {
        syncCallbacks.add(onDurable);
        saveState();
    }

    @Override
    public Runnable prepareSync() {
        if (!closed && savedCommitIndex < state.commitIndex) {
            // If these stores are damaged later, this index is the floor of the replica that replaces them.
            writeHardState();
        }
        Runnable markLogDurable = log.prepareSync();
        List<Runnable> callbacks = List.copyOf(syncCallbacks);
        syncCallbacks.clear();
        return () -> {
            if (!closed) {
                markLogDurable.run();
                callbacks.forEach(Runnable::run);
                onLogDurable();
            }
        };
    }

    @Override
    public void onLogDurable() {
        recovery.onLogDurable();
        if (leaderRole != null) {
            leaderRole.advanceCommitIndex();
        } else {
            follower.onLogDurable();
        }
    }

    @Override
    public RaftMessage.Builder createMessage() {
        return RaftMessage.newBuilder().setGroup(id).setTerm(state.term);
    }

    @Override
    public RaftMessage.Builder createMessageWithIncarnations() {
        return createMessage().setIncarnations(state.incarnations.toMessage());
    }

    @Override
    public void send(int peer, Lane lane, RaftMessage.Builder message) {
        host.outbox.add(peer, lane, message.build());
    }

    @Override
    public Lane getAppendLane() {
        return id == Groups.COORDINATOR ? Lane.CONTROL : Lane.DATA;
    }

    @Override
    public void requestFlush() {
        host.turns.requestFlush(this);
    }

    @Override
    public void flush() {
        applier.reportLeadership();
        if (leaderRole != null) {
            leaderRole.flush();
        } else if (!closed) {
            follower.flush();
        }
    }

    @Override
    public boolean onTick() {
        boolean recovering = recovery.onTick();
        boolean sending = snapshotSender.onTick();
        boolean receiving = snapshotReceiver.onTick();
        boolean leading = leaderRole != null && leaderRole.onTick();
        return recovering || sending || receiving || leading;
    }

    /** Runs about once a second, also on idle groups. */
    void onAudit() {
        retention.compactLog();
        if (savedCommitIndex < state.commitIndex) {
            host.syncer.request(this);
        }
        revocation.onAudit();
        witnessQuorum.onAudit();
        if (leaderRole == null) {
            follower.onAudit();
        } else {
            leaderRole.witnesses.onAudit();
        }
    }

    @Override
    public void onPeerChange(int node, boolean alive) {
        if (leaderRole != null) {
            leaderRole.requestProbe(node);
        } else if (node == leaderId && !alive) {
            forgetLeader();
        }
    }

    @Override
    public int applyEntries(int maxCount, long deadlineMs) {
        return applier.applyEntries(maxCount, deadlineMs);
    }

    @Override
    public void saveAppliedState() {
        applier.saveState();
    }

    @Override
    public Runnable prepareStateFlush() {
        return retention.prepareFlush();
    }

    @Override
    public void onWitnessReply(int witness, RaftWitnessReply reply) {
        recovery.onWitnessReply(witness, reply);
        election.onWitnessReply(witness, reply);
    }

    @Override
    public void onLogContradiction() {
        conflicts.onContradiction();
    }

    @Override
    public void closeBallots() {
        election.closeBallots();
    }

    @Override
    public void onRecovered() {
        election.onRecovered();
    }

    @Override
    public void closeOutgoingSnapshots() {
        snapshotSender.closeAll();
    }

    @Override
    public Collection<RaftGroup> listHostedGroups() {
        return hostedGroups;
    }

    @Override
    public long getPreferenceSuspendedTerm() {
        return preferenceSuspendedTerm;
    }

    @Override
    public long getHandBackTerm() {
        return handBackTerm;
    }

    @Override
    public void recordHandoverToPreferredLeader() {
        handBackTerm = getTerm() + 2;
    }

    @Override
    public int getId() {
        return id;
    }

    @Override
    public HardState getHardState() {
        return state;
    }

    @Override
    public RaftLog getLog() {
        return log;
    }

    @Override
    public Applier getApplier() {
        return applier;
    }

    @Override
    public LogRetention getRetention() {
        return retention;
    }

    @Override
    public Follower getFollower() {
        return follower;
    }

    @Override
    public Recovery getRecovery() {
        return recovery;
    }

    @Override
    public Revocation getRevocation() {
        return revocation;
    }

    @Override
    public WitnessQuorum getWitnessQuorum() {
        return witnessQuorum;
    }

    @Override
    public Divergence getDivergence() {
        return divergence;
    }

    @Override
    public LogConflicts getConflicts() {
        return conflicts;
    }

    @Override
    public SnapshotSender getSnapshotSender() {
        return snapshotSender;
    }

    @Override
    public SnapshotReceiver getSnapshotReceiver() {
        return snapshotReceiver;
    }

    @Override
    public IntactCopies getIntactCopies() {
        return intactCopies;
    }

    @Override
    public KeptCommits getKeptCommits() {
        return keptCommits;
    }

    private void writeHardState() {
        savedCommitIndex = state.commitIndex;
        host.logStore.saveMetadata(id, state.encode(log.getTerm(state.commitIndex), log.getBasePosition()));
    }

    private void stopLeading() {
        if (leaderRole != null) {
            applier.failReads(leaderRole.reads.removeAll());
            leaderRole = null;
        }
    }
}
