package io.shardfence.raft.context;

import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.raft.GrowthEvidence;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose log names it as the only voter from recovering alone, in a group that can grow. Its disk may be from
 * before the growth, so it waits for witnesses, and treats the nodes that they name as voters. See journal/bugs/core-3.md.
 */
public final class SoleVoterCheck {
    /** How long after a restart it listens for peers of which neither its log nor its owner knows. */
    private static final long LISTEN_MS = 1_500;

    private final HostContext host;
    private @Nullable GrowthEvidence evidence;

    public SoleVoterCheck(HostContext host) {
        this.host = host;
    }

    public void setEvidence(GrowthEvidence newEvidence) {
        evidence = newEvidence;
    }

    /** Returns the nodes that may be voters by now, or nothing if the other voters of {@code membership} would know of a change. */
    public Set<Integer> listPossibleVoters(RaftMembership membership) {
        Set<Integer> nodes = new TreeSet<>(membership.getNextVotersList());
        if (evidence != null && mayBeSoleVoter(membership)) {
            nodes.add(host.nodeId);
            nodes.addAll(membership.getLearnersList());
            nodes.addAll(evidence.listPossibleVoters());
        }
        return nodes;
    }

    public List<Integer> listMissingWitnesses(RaftMembership membership) {
        return evidence != null && mayBeSoleVoter(membership) ? evidence.listMissingWitnesses() : List.of();
    }

    /**
     * Returns whether an entry must first announce {@code nextVoters}. Of two voters, one recovers with the other's answer alone, which
     * may be in no later quorum. See journal/bugs/history-1.md.
     */
    public boolean needsAnnouncement(RaftMembership latest, List<Integer> nextVoters) {
        return evidence != null
                && latest.getVotersCount() == 2
                && nextVoters.size() != 2
                && !latest.getNextVotersList().equals(nextVoters);
    }

    public boolean allowsLearner(int node) {
        return evidence == null || !evidence.isUnstarted(node);
    }

    public boolean allowsPromotion(List<Integer> voters, int learner) {
        return evidence == null || !isSoleVoter(voters) || evidence.isAnnounced(learner);
    }

    /**
     * Returns whether a recovery may end with {@code membership}. A founder skips {@link #LISTEN_MS}, but still waits
     * for the servers' reports, because its disk may have been wiped after other voters joined.
     */
    public boolean allowsRecovery(RaftMembership membership, boolean isFounder, Set<Integer> answeredNodes) {
        Set<Integer> nodes = listPossibleVoters(membership);
        RaftMembership possible =
                RaftMembership.newBuilder().addAllVoters(nodes).build();
        return nodes.isEmpty()
                || ((isFounder || host.getUptimeMs() >= LISTEN_MS)
                        && listMissingWitnesses(membership).isEmpty()
                        && host.options
                                .recoveryRules()
                                .hasEnoughAnswers(host.nodeId, List.of(possible), answeredNodes));
    }

    private boolean mayBeSoleVoter(RaftMembership membership) {
        return isSoleVoter(membership.getVotersList()) || isSoleVoter(membership.getNextVotersList());
    }

    private boolean isSoleVoter(List<Integer> voters) {
        return voters.equals(List.of(host.nodeId));
    }
}
