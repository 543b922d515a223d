package io.shardfence.raft.replication;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftWitnessReply;
import io.shardfence.raft.context.HostedGroup;
import io.shardfence.raft.log.HardState;
import org.jspecify.annotations.Nullable;

/** A replica, as log replication uses it. It shows the packages above this one only through narrow interfaces. */
public interface ReplicationGroup extends HostedGroup {
    HardState getHardState();

    Applier getApplier();

    LogRetention getRetention();

    Follower getFollower();

    Revocation getRevocation();

    WitnessQuorum getWitnessQuorum();

    RecoveryProgress getRecovery();

    DivergenceCheck getDivergence();

    RebuildProgress getSnapshotReceiver();

    /** Returns the leader's state from the moment of election, which precedes {@link #isLeader}. */
    @Nullable
    Leader getLeaderRole();

    MembershipTarget getTarget();

    boolean isMembershipCommitted();

    /** Returns the term that this replica leads, if at all, because of {@link #stepDownSuspendingPreference}. */
    long getPreferenceSuspendedTerm();

    /** Returns the term after the preferred leader's. One with a cut link to a voter and to the commit witnesses resigns at once. */
    long getHandBackTerm();

    void recordHandoverToPreferredLeader();

    /** Enters a higher term, without a vote or a leader. */
    void enterTerm(long term);

    void setLeader(int node);

    /** Forgets the leader of the present term, which may be this replica, and prepares to campaign. */
    void forgetLeader();

    /** Appends an entry, or overwrites the log from {@code index}, and requests a sync. */
    void writeEntry(long index, long term, ByteString payload);

    /** Raises the commit index. With {@code mayDelayApply}, the entries may wait to be applied in a larger batch. */
    void commitThrough(long index, boolean mayDelayApply);

    /** Saves the hard state, and runs {@code onDurable} when it and the present log are durable. */
    void saveState(Runnable onDurable);

    RaftMessage.Builder createMessage();

    /** Creates a message that may count toward a quorum, and therefore tells which incarnations are obsolete. */
    RaftMessage.Builder createMessageWithIncarnations();

    void send(int peer, Lane lane, RaftMessage.Builder message);

    Lane getAppendLane();

    /** Passes a commit witness's reply to the recovery and the election, either of which may wait for it. */
    void onWitnessReply(int witness, RaftWitnessReply reply);

    /** Reports that the leader's log contradicts an entry that this replica has committed. */
    void onLogContradiction();
}
