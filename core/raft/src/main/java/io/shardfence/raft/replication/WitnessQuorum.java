package io.shardfence.raft.replication;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.protocol.wire.RaftWitnessReply;
import io.shardfence.protocol.wire.RaftWitnessRequest;
import io.shardfence.raft.context.HostContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * The condition that commit witnesses add to an election, a commit and a read. Each still needs a majority of the voters, and
 * also either all voters or one witness. So both witnesses together can replace one voter's answer to a recovery. While a
 * membership is uncommitted, the witnesses of its predecessor are needed too. See journal/decisions/commit-witnesses.md.
 */
public final class WitnessQuorum {
    static final int WITNESS_COUNT = 2;

    /**
     * The least number of voters whose unanimity replaces a witness. A smaller set need not include a voter that
     * answers a recovery under the previous membership.
     */
    public static final int MIN_VOTER_COUNT = 3;

    private final ReplicationGroup group;
    private final HostContext host;

    /** The witnesses without which an operator made this replica go on, until they reply or another replica leads. */
    private final Set<Integer> waivedNodes = new TreeSet<>();

    public WitnessQuorum(ReplicationGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    public static Set<Integer> listWitnesses(List<RaftMembership> memberships) {
        Set<Integer> nodes = new TreeSet<>();
        memberships.forEach(membership -> nodes.addAll(membership.getCommitWitnessesList()));
        return nodes;
    }

    public Set<Integer> listWitnesses() {
        return listWitnesses(getActiveMemberships());
    }

    public boolean hasWitnesses() {
        return group.isMembershipCommitted()
                ? group.getLog().memberships.getLatest().getCommitWitnessesCount() > 0
                : !listWitnesses().isEmpty();
    }

    public boolean isSatisfied(IntPredicate voterAgrees, IntPredicate witnessAgrees) {
        return getValue(voter -> voterAgrees.test(voter) ? 1 : 0, witness -> witnessAgrees.test(witness) ? 1 : 0) > 0;
    }

    /** Returns the highest value that all voters, or one witness of each active membership, have reached. */
    long getValue(IntToLongFunction getVoterValue, IntToLongFunction getWitnessValue) {
        if (!hasWitnesses()) {
            return Long.MAX_VALUE;
        }
        long witnessedValue = Long.MAX_VALUE;
        for (RaftMembership membership : getActiveMemberships()) {
            if (!waivedNodes.containsAll(membership.getCommitWitnessesList())) {
                long highestValue = 0;
                for (int witness : membership.getCommitWitnessesList()) {
                    highestValue = Math.max(highestValue, getWitnessValue.applyAsLong(witness));
                }
                witnessedValue = Math.min(witnessedValue, highestValue);
            }
        }
        return Math.max(witnessedValue, getUnanimousValue(getVoterValue));
    }

    long getUnanimousValue(IntToLongFunction getVoterValue) {
        long value = group.getVoters().size() < MIN_VOTER_COUNT ? 0 : Long.MAX_VALUE;
        for (int voter : group.getVoters()) {
            value = Math.min(value, getVoterValue.applyAsLong(voter));
        }
        return value;
    }

    public void sendRequest(Collection<Integer> witnesses, RaftWitnessRequest.Builder request) {
        for (int witness : new ArrayList<>(witnesses)) {
            group.send(
                    witness, Lane.CONTROL, group.createMessageWithIncarnations().setWitnessRequest(request));
        }
    }

    /** Handles a witness's reply. The caller must already have merged the reply's term and incarnations. */
    public void onReply(int witness, long term, RaftWitnessReply reply) {
        waivedNodes.remove(witness);
        host.witnessStartIds.put(witness, reply.getStartId());
        group.onWitnessReply(witness, reply);
        Leader leader = group.getLeaderRole();
        if (leader != null && term == group.getTerm() && reply.getRequestId() == leader.leadershipId) {
            leader.witnesses.onReply(witness, reply);
        }
    }

    public void waiveWitnesses(Collection<Integer> witnesses) {
        waivedNodes.addAll(witnesses);
    }

    public void onAudit() {
        if (group.getLeader() != 0 && group.getLeader() != host.nodeId) {
            waivedNodes.clear();
        }
    }

    private List<RaftMembership> getActiveMemberships() {
        return group.isMembershipCommitted()
                ? List.of(group.getLog().memberships.getLatest())
                : group.getLog().memberships.getActive(group.getHardState().commitIndex);
    }
}
