package io.shardfence.raft.replication;

import io.shardfence.protocol.wire.RaftMembership;
import java.util.List;

/**
 * The voters that a group must converge to. They come from outside its log, and {@code version} orders them. While
 * {@code paused}, no learner is promoted.
 */
public record MembershipTarget(List<Integer> voters, int preferredLeader, long version, boolean paused) {
    public static final MembershipTarget NONE = new MembershipTarget(List.of(), 0, 0, false);

    boolean isInEffect(RaftMembership membership) {
        return !voters.isEmpty()
                && membership.getLearnersCount() == 0
                && membership.getVotersList().containsAll(voters)
                && voters.containsAll(membership.getVotersList());
    }

    /** Returns whether {@code membership} is the entry that ends the change to this target. */
    public boolean isConfirmedBy(RaftMembership membership) {
        return !membership.getChanged() && membership.getTargetVersion() >= version && isInEffect(membership);
    }

    boolean isSupersededBy(RaftMembership membership) {
        return version < membership.getTargetVersion();
    }
}
