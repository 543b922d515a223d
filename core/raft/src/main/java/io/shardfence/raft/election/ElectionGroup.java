package io.shardfence.raft.election;

import io.shardfence.raft.recovery.RecoveryGroup;

/** A replica, as an election uses it. */
public interface ElectionGroup extends RecoveryGroup {
    /** Makes this replica the leader of its term. With {@code startsBranch}, its first entry begins a new branch of the log. */
    void becomeLeader(long leadershipId, boolean startsBranch);
}
