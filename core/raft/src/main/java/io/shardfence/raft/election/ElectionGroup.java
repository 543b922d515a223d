package io.shardfence.raft.election;

import io.shardfence.raft.recovery.RecoveryGroup;

/** A replica, as an election uses it. */
public interface ElectionGroup extends RecoveryGroup {
    /**
     * Makes this replica the leader of its term. With {@code startsBranch}, its first entry begins a new branch of the log. With
     * {@code mayBeRolledBack}, its second entry tells the state machine that committed entries may be lost.
     */
    void becomeLeader(long leadershipId, boolean startsBranch, boolean mayBeRolledBack);
}
