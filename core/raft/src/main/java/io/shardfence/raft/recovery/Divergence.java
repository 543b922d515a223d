package io.shardfence.raft.recovery;

import io.shardfence.protocol.Branches;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftBranch;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.LeadershipIds;
import io.shardfence.raft.log.StorageFormat;
import io.shardfence.raft.replication.DivergenceCheck;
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
public final class Divergence implements DivergenceCheck {
    private static final Logger LOG = LoggerFactory.getLogger(Divergence.class);

    private final RecoveryGroup group;
    private final HostContext host;
    /** The term of each peer's first message since this start, which no entry on that peer's disk exceeded. */
    private final Map<Integer, Long> firstTerms = new TreeMap<>();

    private @Nullable RaftAppliedState rebuildFloor;
    private long votedLeadershipId;
    private boolean hasOwnBranch;

    public Divergence(RecoveryGroup group, HostContext host) {
        this.group = group;
        this.host = host;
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
                || group.getLog().branches.sharesBranchAfter(group.getHardState().commitIndex, branches);
    }

    @Override
    public boolean isUndecidable(List<RaftBranch> branches) {
        return Branches.isUndecidable(branches, getCommittedBranches()) && !isSameHistory(branches);
    }

    /** Returns false if a log with {@code branches} certainly lacks a branch that this replica has committed. */
    boolean mayBeSameHistory(List<RaftBranch> branches) {
        return Branches.mayContainAll(branches, getCommittedBranches());
    }

    private List<RaftBranch> getCommittedBranches() {
        return group.getLog().branches.getThrough(group.getHardState().commitIndex);
    }

    @Override
    public boolean isConfirmed() {
        return rebuildFloor != null;
    }

    @Override
    public void confirm(RaftAppliedState floor) {
        if (rebuildFloor == null) {
            LOG.warn(
                    "node {} holds committed entries that group {} has lost in a restore of volumes or through recover"
                            + " --trust-disks, or is too many branches behind to rule that out, and will be rebuilt:"
                            + " commit_index={} leader={} term={}",
                    host.nodeId,
                    group.getId(),
                    group.getHardState().commitIndex,
                    group.getLeader(),
                    group.getTerm());
            host.hitProbe(RaftProbe.DIVERGED_LOG_REPLACED);
            rebuildFloor = floor;
            archiveState();
            group.closeOutgoingSnapshots();
            group.requestFlush();
        }
    }

    /**
     * Saves the rows in {@code diverged/}, because they may be the only copy of writes that were acknowledged before
     * the rollback.
     */
    private void archiveState() {
        if (group.getApplier().hasState()) {
            host.flusher.commitBatch();
            host.stateStore.archiveRange(
                    StorageFormat.getGroupRange(group.getId()),
                    group.getId() + "-" + Long.toHexString(group.getAppliedLeadershipId()) + "-"
                            + group.getAppliedIndex());
        }
    }

    /** Returns the least index of a snapshot that ends the divergence. It may be below the applied index. */
    public long getRequiredIndex() {
        return rebuildFloor == null ? 0 : rebuildFloor.getIndex();
    }

    /** Returns false if the snapshot at {@code offered} may belong to a history that has lost. */
    public boolean acceptsSnapshot(RaftAppliedState offered) {
        if (group.getFollower().contradictsLeader(offered)) {
            return false;
        } else if (rebuildFloor != null) {
            return LeadershipIds.canFollow(offered.getTerm(), rebuildFloor.getTerm())
                    && Branches.mayContainAll(offered.getBranchesList(), rebuildFloor.getBranchesList());
        }
        // A source whose state is before the term of this log's end passes that term as it applies.
        long lastTerm = LeadershipIds.getTerm(group.getLog().getLastPosition().term());
        // A log that matches the leader's shows what the branches cannot.
        boolean continuesLog = isUndecidable(offered.getBranchesList())
                ? group.getFollower().hasReceived(group.getHardState().commitIndex)
                : isSameHistory(offered.getBranchesList());
        return group.getLog().contains(offered.getIndex(), offered.getTerm())
                || (offered.getIndex() > group.getHardState().commitIndex
                        && continuesLog
                        && LeadershipIds.getTerm(offered.getTerm()) >= lastTerm);
    }

    @Override
    public void onStateDiscarded(long index) {
        if (rebuildFloor != null) {
            rebuildFloor = null;
            hasOwnBranch = false;
            group.getHardState().commitIndex = index;
            group.getRetention().resetFlushedIndex();
            group.getFollower().reset();
            group.getRecovery().onLogReplaced(index);
        }
    }
}
