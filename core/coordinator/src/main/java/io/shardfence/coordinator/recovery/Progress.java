package io.shardfence.coordinator.recovery;

import java.util.List;
import java.util.stream.Collectors;

/** Where a phase of the recovery stands. */
sealed interface Progress<T> {
    int MAX_LISTED_COUNT = 20;

    record Done<T>(T result) implements Progress<T> {}

    record Waiting<T>(String reason) implements Progress<T> {}

    /** Waiting does not help. */
    record Refused<T>(String reason) implements Progress<T> {}

    /** Joins the first of {@code items} for a reason. */
    static String formatList(List<?> items) {
        return items.stream().limit(MAX_LISTED_COUNT).map(String::valueOf).collect(Collectors.joining(", "))
                + (items.size() > MAX_LISTED_COUNT ? " and " + (items.size() - MAX_LISTED_COUNT) + " more" : "");
    }
}
