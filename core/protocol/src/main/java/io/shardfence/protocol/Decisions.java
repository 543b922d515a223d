package io.shardfence.protocol;

import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.Directive;
import java.util.List;

/** Compares the coordinator's {@link Decision decisions} with those on which a shard has acted. */
public final class Decisions {
    private Decisions() {}

    /** Returns whether a log with {@code decisions} is known to hold {@code decision}. */
    public static boolean includes(List<Decision> decisions, Decision decision) {
        for (Decision known : decisions) {
            if (known.getLeadershipId() == decision.getLeadershipId() && known.getIndex() >= decision.getIndex()) {
                return true;
            }
        }
        return decision.getIndex() == 0;
    }

    /** Returns the decision that stands for the first {@code actionCount} actions of data directory 5 and earlier. */
    public static Decision createLegacy(long actionCount) {
        return Decision.newBuilder().setIndex(actionCount).build();
    }

    /** Returns the last decision from which {@code directive} was derived. */
    public static Decision getLatest(Directive directive) {
        return directive.getDecisionsCount() == 0
                ? createLegacy(directive.getActionCount())
                : directive.getDecisions(0);
    }

    /** Returns whether {@code directive} is known to include the decisions of {@code fence}, which is of an earlier term. */
    public static boolean includesFence(Directive directive, Directive fence) {
        return includes(
                directive.getDecisionsCount() == 0
                        ? List.of(createLegacy(directive.getInheritedActionCount()))
                        : directive.getDecisionsList(),
                getLatest(fence));
    }
}
