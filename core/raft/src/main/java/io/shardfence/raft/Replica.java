package io.shardfence.raft;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.RaftBranch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This process's member of one Raft group. */
public interface Replica {
    /** Returns whether this replica leads and has applied an entry of its own term. */
    boolean isLeader();

    /** Returns whether this leader is handing over, and therefore refuses proposals. */
    boolean isTransferring();

    /** Returns the node that is believed to lead, or 0. It may be this node before {@link #isLeader} holds. */
    int getLeader();

    long getTerm();

    /** Appends {@code command} in the present term. Returns false, with nothing appended, if it is refused. */
    boolean propose(ByteString command, @Nullable Object context);

    /** If this replica leads, tells the followers the commit index now, instead of with the next append or tick. */
    void announceCommitIndex();

    /** Returns the bytes of the entries that are in the log but not yet applied. */
    long getUnappliedByteCount();

    /**
     * Calls back with true once the applied state includes everything that was committed before this call, or with
     * false, possibly within the call, if this replica does not lead or ceases to.
     */
    void confirmRead(ReadCallback callback);

    /** Hands leadership to a live, caught-up voter. Returns false if this replica does not lead or there is none. */
    boolean stepDown();

    /** As {@link #stepDown}, and the successor does not hand over to the preferred leader within a minute. */
    void stepDownSuspendingPreference();

    /** Ends this replica's leadership, and seeks a new one in a term above both {@code term} and the present one. */
    void campaignAboveTerm(long term);

    /**
     * Sets the voters that this replica converges to whenever it leads, one change at a time: it adds learners, promotes
     * them when they have caught up, and then removes the others. It hands leadership to {@code preferredLeader}, unless
     * that is 0, once that node has been live and caught up for a while.
     */
    default void setTargetMembers(List<Integer> voters, int preferredLeader) {
        setTargetMembers(voters, preferredLeader, 0);
    }

    /**
     * As above, for a target that does not derive from the group's own log, and may therefore be outdated. Once the log
     * holds a membership for some {@code version}, a target with a lower one causes no change.
     */
    default void setTargetMembers(List<Integer> voters, int preferredLeader, long version) {
        setTargetMembers(voters, preferredLeader, version, false);
    }

    /** As above. If {@code paused}, the change stops before the promotion of a learner. */
    void setTargetMembers(List<Integer> voters, int preferredLeader, long version, boolean paused);

    /** Returns whether the target is paused, and no leader can change a member without a newer target. */
    boolean isMembershipPaused();

    /** Returns whether the members are exactly the target voters for good, so that removed replicas may be deleted. */
    boolean hasTargetMembers();

    /** Returns the voters of the newest membership in this replica's log. */
    List<Integer> getVoters();

    /** Returns the voters and learners of the newest membership in this replica's log. */
    List<Integer> getMembers();

    /** Returns whether {@code node} is this node, or a member that the failure detector does not suspect. */
    boolean isAlive(int node);

    /** Returns the highest known incarnation of {@code node}. It grows with each start of that node. */
    long getIncarnation(int node);

    /** Describes every member from its recent traffic, or none if this replica does not lead. */
    List<MemberHealth> describeMembers();

    /** Returns by how much the wall clock of each live voter is ahead of this node's, which is included with 0. */
    Map<Integer, Long> getWallClockOffsetsUs();

    /** Returns a monotonic time at which this log already had the entry at {@code index}, which is the present if no earlier one is known. */
    long getReceiptTimeMs(long index);

    /** Returns whether this replica leads, and every voter is live, caught up and has its state and free disk space. */
    boolean areAllVotersUsable();

    /** Returns whether this replica leads, and the disk of a live voter is nearly full. */
    boolean hasNearlyFullVoter();

    /** Returns whether this replica leads, and no quorum can commit without a voter whose disk is nearly full. */
    boolean lacksQuorumWithSpace();

    /** Applies the entries up to {@code index} as soon as they commit, without the delay in which a follower collects them. */
    default void expediteApply(long index) {}

    /** Ends a pause that {@link StateMachine#prepare} began. Nothing is applied within the call. */
    void resumeApplying();

    /**
     * Stops applying and leading, and asks the peers for a snapshot. Once one of them offers a later, durable state, the
     * machine is closed and its state is discarded. The replica keeps its log, and goes on acknowledging and voting. A
     * restart before the offer cancels the request.
     */
    void requestRebuild();

    /** Reports that no independent replica can confirm this copy. The damaged stores that it has replaced, if any, stay for an operator. */
    void archiveDiscardedStores();

    long getAppliedIndex();

    /** Returns the index of the last entry in this replica's log, which may be uncommitted. */
    long getLastLogIndex();

    /**
     * Returns the id of the leadership that wrote the entry at {@link #getAppliedIndex}. Unlike a term it is not repeated
     * after a rollback of disks, so together with the index it identifies the whole history. It grows along a log.
     */
    long getAppliedLeadershipId();

    /** Returns the id of the leadership that wrote the entry at {@link #getLastLogIndex}. */
    default long getLastLogLeadershipId() {
        return getAppliedLeadershipId();
    }

    /** Returns the newest committed branches. Replicas that disagree on one hold different histories. */
    default List<RaftBranch> getCommittedBranches() {
        return List.of();
    }

    /** Returns whether it may have applied more before its last start than it has now. */
    default boolean isReplayingLog() {
        return false;
    }

    /** Returns the index up to which the applied entries survive a crash without a replay. */
    long getDurableAppliedIndex();

    /** Makes {@link #getDurableAppliedIndex} reach the present applied index within about a second. */
    void requestStateFlush();

    /** Runs {@code onDurable} once a restart would apply the entries that are committed now, without waiting for a leader. */
    void saveCommitIndex(Runnable onDurable);

    /** Receives the result of {@link #confirmRead}. */
    interface ReadCallback {
        void onConfirmation(boolean confirmed);
    }
}
