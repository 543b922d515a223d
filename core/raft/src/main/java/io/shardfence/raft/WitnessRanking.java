package io.shardfence.raft;

import java.util.List;

/** The nodes that may be a group's commit witnesses, best first. Its leader takes the first two that reply, and no voter. */
public interface WitnessRanking {
    /** Returns candidates that suit every membership on the way to the group's target. */
    List<Integer> getCandidates(int group);

    /** Returns candidates that suit {@code voters} only. They are used while too few of the others reply, and may include a learner. */
    default List<Integer> getTemporaryCandidates(int group, List<Integer> voters) {
        return getCandidates(group);
    }
}
