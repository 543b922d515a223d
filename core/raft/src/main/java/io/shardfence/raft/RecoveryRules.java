package io.shardfence.raft;

import io.shardfence.protocol.wire.RaftMembership;
import java.util.List;
import java.util.Set;

/** Decides when a started replica has heard from enough peers. The simulator substitutes it to re-create a race. */
public class RecoveryRules {
    public static final RecoveryRules DEFAULT = new RecoveryRules();

    protected RecoveryRules() {}

    /**
     * Returns whether {@code answeredNodes} holds a majority of each membership's voters without counting {@code self},
     * or all other voters if there are fewer. Such a set intersects every quorum that {@code self} may have joined, in
     * these memberships and in any that differs from one of them by one voter.
     */
    public boolean hasEnoughAnswers(int self, List<RaftMembership> memberships, Set<Integer> answeredNodes) {
        for (RaftMembership membership : memberships) {
            List<Integer> voters = membership.getVotersList();
            int otherCount = voters.size() - (voters.contains(self) ? 1 : 0);
            long answerCount = voters.stream().filter(answeredNodes::contains).count();
            if (answerCount < Math.min(otherCount, Quorums.getSize(voters))) {
                return false;
            }
        }
        return !memberships.isEmpty();
    }
}
