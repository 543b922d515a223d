package io.shardfence.raft.log;

import io.shardfence.protocol.wire.RaftMembership;
import java.util.ArrayList;
import java.util.List;

/** The membership at the applied index and all later ones in the log. The newest is in effect, committed or not. */
public final class MembershipHistory {
    private final List<RaftMembership> memberships = new ArrayList<>(List.of(RaftMembership.getDefaultInstance()));

    public static long getOriginIndex(RaftMembership membership) {
        return membership.getOriginIndex() != 0 ? membership.getOriginIndex() : membership.getIndex();
    }

    /** Returns whether at most the commit witnesses have changed between the two. */
    public static boolean haveSameMembers(RaftMembership first, RaftMembership second) {
        return stripWitnesses(first).equals(stripWitnesses(second));
    }

    private static RaftMembership stripWitnesses(RaftMembership membership) {
        return membership.toBuilder()
                .setOriginIndex(getOriginIndex(membership))
                .clearIndex()
                .clearCommitWitnesses()
                .build();
    }

    public RaftMembership getLatest() {
        return memberships.get(memberships.size() - 1);
    }

    /** Returns the membership in effect at {@code index}, which must be at least the applied index. */
    public RaftMembership getAt(long index) {
        int position = memberships.size() - 1;
        while (memberships.get(position).getIndex() > index) {
            position--;
        }
        return memberships.get(position);
    }

    /** Returns the newest membership, and its predecessor if the newest may still be discarded. */
    public List<RaftMembership> getActive(long commitIndex) {
        int count = getLatest().getIndex() > commitIndex ? 2 : 1;
        return memberships.subList(memberships.size() - count, memberships.size()).stream()
                .filter(membership -> membership.getVotersCount() > 0)
                .toList();
    }

    /** Returns the voters and learners of the newest membership. */
    public List<Integer> getNodes() {
        List<Integer> nodes = new ArrayList<>(getLatest().getVotersList());
        nodes.addAll(getLatest().getLearnersList());
        return nodes;
    }

    void add(RaftMembership membership) {
        memberships.add(membership);
    }

    void reset(RaftMembership membership) {
        memberships.clear();
        memberships.add(membership);
    }

    void removeAfter(long index) {
        memberships.removeIf(membership -> membership.getIndex() > index);
    }

    public void removeSuperseded(long appliedIndex) {
        long keptIndex = getAt(appliedIndex).getIndex();
        memberships.removeIf(membership -> membership.getIndex() < keptIndex);
    }
}
