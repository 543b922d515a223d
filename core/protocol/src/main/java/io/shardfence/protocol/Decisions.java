package io.shardfence.protocol;

import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.Directive;
import java.util.List;

/** Compares the coordinator's {@link Decision decisions} with those on which a shard has acted. */
public final class Decisions {
    private Decisions() {}

    /** Returns whether a log with {@code decisions} is known to hold {@code decision}. */
    public static boolean includes(List<Decision> decisions, Decision decision) {
        return decision.getIndex() == 0
                || decisions.stream()
                        .anyMatch(known -> known.getLeadershipId() == decision.getLeadershipId()
                                && known.getIndex() >= decision.getIndex());
    }

    /** Returns the last decision from which {@code directive} was derived. */
    public static Decision getLatest(Directive directive) {
        return directive.getDecisionsCount() == 0 ? Decision.getDefaultInstance() : directive.getDecisions(0);
    }
}
