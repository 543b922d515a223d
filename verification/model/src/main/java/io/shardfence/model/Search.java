package io.shardfence.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One run of a verifier. */
public final class Search {
    final String name;
    final Specification specification;
    /** Promela statements that set the bounds and switches. */
    final String assignments;
    /** The property or goal that the search must violate, or null if it must find no violation. */
    final @Nullable String expectedViolation;

    Search(String name, Specification specification, String assignments, @Nullable String expectedViolation) {
        this.name = name;
        this.specification = specification;
        this.assignments = assignments;
        this.expectedViolation = expectedViolation;
    }

    static String toSearchName(String constantName) {
        return constantName.toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
