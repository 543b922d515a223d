package io.shardfence.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a search found.
 *
 * @param complete every reachable state was visited, and none violates a property
 * @param violation the property that was violated, or the goal that was reached
 * @param incompleteReason why the search ended with neither of these verdicts
 */
public record SearchResult(
        String name,
        boolean complete,
        @Nullable String violation,
        @Nullable String expectedViolation,
        @Nullable String incompleteReason,
        long stateCount,
        long elapsedMs,
        List<Step> counterexample) {

    public boolean hasExpectedVerdict() {
        return expectedViolation == null ? complete : expectedViolation.equals(violation);
    }
}
