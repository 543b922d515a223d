package io.shardfence.raft.context;

import io.shardfence.protocol.wire.RaftMembership;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The nodes that an operator has given up, and the recovery rule of the shards that went on without them. */
public final class LostNodes {
    private static final int MIN_FULL_VOTER_COUNT = 3;

    private final int nodeId;
    private Set<Integer> nodes = Set.of();
    private boolean isTopologyCurrent;

    LostNodes(int nodeId) {
        this.nodeId = nodeId;
    }

    /** Returns whether the successor of {@code previous} with {@code voterCount} voters is reduced. */
    public static boolean staysReduced(RaftMembership previous, int voterCount) {
        return previous.getReduced() && voterCount < MIN_FULL_VOTER_COUNT;
    }

    public void setNodes(Collection<Integer> lostNodes) {
        nodes = new TreeSet<>(lostNodes);
    }

    public boolean contains(int node) {
        return nodes.contains(node);
    }

    public boolean isEmpty() {
        return nodes.isEmpty();
    }

    public void markTopologyCurrent() {
        isTopologyCurrent = true;
    }

    /**
     * The model's RecoverAlone. The voters of a reduced membership may have an old disk from before the shard grew again, which no
     * other voter of that membership need know. So they also need the answers of all {@code contacts} of the current topology.
     */
    public boolean allowsRecovery(RaftMembership membership, List<Integer> contacts, Set<Integer> answeredNodes) {
        return !isReducedVoter(membership)
                || (isTopologyCurrent && answeredNodes.containsAll(listRequiredPeers(membership, contacts)));
    }

    public List<Integer> listRequiredPeers(RaftMembership membership, List<Integer> contacts) {
        return isReducedVoter(membership)
                ? contacts.stream()
                        .filter(node -> node != nodeId && !contains(node))
                        .toList()
                : List.of();
    }

    private boolean isReducedVoter(RaftMembership membership) {
        return membership.getReduced() && membership.getVotersList().contains(nodeId);
    }
}
