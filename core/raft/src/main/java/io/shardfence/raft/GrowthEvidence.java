package io.shardfence.raft;

import java.util.List;
import java.util.Set;

/** What nodes outside a group of one voter, its witnesses, know of voters that have joined it. */
public interface GrowthEvidence {
    /** Returns the nodes that may have become voters since this disk was written. */
    Set<Integer> listPossibleVoters();

    /** Returns witnesses whose messages, with those received since this start, would name every such node. */
    List<Integer> listMissingWitnesses();

    /** Returns whether the applied state says that {@code node} has never run. Such a node must not become a learner. */
    boolean isUnstarted(int node);

    /** Returns whether enough witnesses know durably of {@code learner} for it to become the second voter. */
    boolean isAnnounced(int learner);
}
