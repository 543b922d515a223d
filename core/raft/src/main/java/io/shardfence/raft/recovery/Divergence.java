package io.shardfence.raft.recovery;

import io.shardfence.protocol.Branches;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftBranch;
import io.shardfence.protocol.wire.RaftLeadership;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.host.RaftGroup;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.raft.log.BranchHistory;
import io.shardfence.raft.log.LeadershipIds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two histories of a group apart. They arise when a quorum resumes from rolled-back disks without a member that has
 * later entries, as after a restore of volume snapshots or {@code recover --trust-disks}.
 *
 * <p>The history that has answered clients since the rollback must win, although its terms may be lower. So a leader whose
 * electors have not heard from every member begins a {@link RaftBranch branch}, and serves only when a quorum durably knows
 * that branch to be committed. No replica supports a log that lacks its committed branches. A replica whose committed
 * entries the leader lacks is rebuilt, once that leader has committed a new entry without it. See journal/decisions/diverged-logs.md.
 */
public final class Divergence {
    private static final Logger LOG = LoggerFactory.getLogger(Divergence.class);

    private final RaftGroup group;
    private final HostContext host;
    /** The term of each peer's first message since this start, which no entry on that peer's disk exceeded. */
    private final Map<Integer, Long> firstTerms = new TreeMap<>();

    private @Nullable RaftAppliedState rebuildFloor;
    private long votedLeadershipId;
    private boolean hasOwnBranch;

    public Divergence(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** Returns whether {@code committed} is an entry that the log of {@code leadership} lacks, as far as that shows. */
    public static boolean contradicts(RaftLeadership leadership, long leadershipId, RaftAppliedState committed) {
        return (committed.getIndex() >= leadership.getFirstIndex() && committed.getTerm() != leadershipId)
                || BranchHistory.contradicts(leadership.getBranchesList(), committed);
    }

    public void recordTerm(int peer, long term) {
        firstTerms.putIfAbsent(peer, term);
    }

    /** Records that this process has voted for the leadership of {@code leadershipId}. */
    public void recordVote(long leadershipId) {
        hasOwnBranch = hasOwnBranch();
        votedLeadershipId = leadershipId;
    }

    /**
     * Returns whether a member other than {@code candidate} may hold entries of the present term or a later one, and no branch
     * excludes them yet. One for every election would evict the branches that tell two histories apart.
     */
    public boolean needsBranch(int candidate) {
        return !hasOwnBranch()
                && group.getMembers().stream()
                        .filter(node -> node != host.nodeId && node != candidate)
                        .anyMatch(node -> firstTerms.getOrDefault(node, Long.MAX_VALUE) >= group.getTerm());
    }

    /** Returns whether a branch is committed that began after this start, and that no restored disk can therefore have. */
    private boolean hasOwnBranch() {
        return hasOwnBranch
                || getCommittedBranches().stream().anyMatch(branch -> branch.getLeadershipId() == votedLeadershipId);
    }

    /** Returns whether {@code branches} shows that its log holds every branch that this replica has committed. */
    public boolean isSameHistory(List<RaftBranch> branches) {
        return Branches.containsAll(branches, getCommittedBranches())
                || group.log.branches.sharesBranchAfter(group.state.commitIndex, branches);
    }

    /**
     * Returns whether {@code branches} begins after every branch that this replica has committed. Its log may then continue this
     * one or be of a lost history, so the replica neither supports nor ignores it. See journal/bugs/history-3.md.
     */
    public boolean isUndecidable(List<RaftBranch> branches) {
        return Branches.isUndecidable(branches, getCommittedBranches()) && !isSameHistory(branches);
    }

    /** Returns false if a log with {@code branches} certainly lacks a branch that this replica has committed. */
    boolean mayBeSameHistory(List<RaftBranch> branches) {
        return Branches.mayContainAll(branches, getCommittedBranches());
    }

    private List<RaftBranch> getCommittedBranches() {
        return group.log.branches.getThrough(group.state.commitIndex);
    }

    /** Returns whether a leader has shown that this replica's history has lost. It then only waits for a snapshot. */
    public boolean isConfirmed() {
        return rebuildFloor != null;
    }

    public void confirm(RaftAppliedState floor) {
        if (rebuildFloor == null) {
            LOG.warn(
                    "node {} holds committed entries that group {} has lost in a restore of volumes or through recover"
                            + " --trust-disks, or is too many branches behind to rule that out, and will be rebuilt:"
                            + " commit_index={} leader={} term={}",
                    host.nodeId,
                    group.id,
                    group.state.commitIndex,
                    group.getLeader(),
                    group.getTerm());
            host.hitProbe(RaftProbe.DIVERGED_LOG_REPLACED);
            rebuildFloor = floor;
            archiveState();
            group.snapshotSender.closeAll();
            group.requestFlush();
        }
    }

    /** The state may hold the only copy of writes that were acknowledged before the rollback. */
    private void archiveState() {
        if (group.applier.hasState()) {
            host.flusher.commitBatch();
            host.stateStore.archiveRange(
                    RaftHost.getGroupRange(group.id),
                    group.id + "-" + Long.toHexString(group.getAppliedLeadershipId()) + "-" + group.getAppliedIndex());
        }
    }

    /** Returns the least index of a snapshot that ends the divergence. It may be below the applied index. */
    public long getRequiredIndex() {
        return rebuildFloor == null ? 0 : rebuildFloor.getIndex();
    }

    /** Returns false if the snapshot at {@code offered} may belong to a history that has lost. */
    public boolean acceptsSnapshot(RaftAppliedState offered) {
        if (group.follower.contradictsLeader(offered)) {
            return false;
        } else if (rebuildFloor != null) {
            return LeadershipIds.canFollow(offered.getTerm(), rebuildFloor.getTerm())
                    && Branches.mayContainAll(offered.getBranchesList(), rebuildFloor.getBranchesList());
        }
        // A source whose state is before the term of this log's end passes that term as it applies.
        long lastTerm = LeadershipIds.getTerm(group.log.getLastPosition().term());
        // A log that matches the leader's shows what the branches cannot.
        boolean continuesLog = isUndecidable(offered.getBranchesList())
                ? group.follower.hasReceived(group.state.commitIndex)
                : isSameHistory(offered.getBranchesList());
        return group.log.contains(offered.getIndex(), offered.getTerm())
                || (offered.getIndex() > group.state.commitIndex
                        && continuesLog
                        && LeadershipIds.getTerm(offered.getTerm()) >= lastTerm);
    }

    /** Forgets the indexes of the lost history, because the state was discarded for the snapshot at {@code index}. */
    public void onStateDiscarded(long index) {
        if (rebuildFloor != null) {
            rebuildFloor = null;
            hasOwnBranch = false;
            group.state.commitIndex = index;
            group.retention.resetFlushedIndex();
            group.follower.reset();
            group.recovery.onLogReplaced(index);
        }
    }
}
