package io.shardfence.raft.replication;

import io.shardfence.protocol.wire.RaftMembership;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The voters that a group must converge to. They come from outside its log, and {@code version} orders them. While
 * {@code paused}, no learner is promoted.
 */
public record MembershipTarget(List<Integer> voters, int preferredLeader, long version, boolean paused) {
    public static final MembershipTarget NONE = new MembershipTarget(List.of(), 0, 0, false);

    /**
     * Omits the lost nodes that are not among {@code presentVoters}, because they could never be promoted. It keeps them while a
     * voter is to leave, so that this voter stays until it has a successor.
     */
    public MembershipTarget omitLostNodes(IntPredicate isLost, List<Integer> presentVoters) {
        List<Integer> remaining = voters.stream()
                .filter(node -> !isLost.test(node) || presentVoters.contains(node))
                .toList();
        return remaining.size() < voters.size() && !presentVoters.isEmpty() && voters.containsAll(presentVoters)
                ? new MembershipTarget(remaining, preferredLeader, version, paused)
                : this;
    }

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
