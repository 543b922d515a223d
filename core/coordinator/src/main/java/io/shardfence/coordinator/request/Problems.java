package io.shardfence.coordinator.request;

import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the first problem that a sequence of checks finds. */
final class Problems {
    private static final int MAX_QUOTED_LENGTH = 64;

    private @Nullable String first;

    @Nullable
    String getFirst() {
        return first;
    }

    void checkCondition(boolean isValid, String problem) {
        if (!isValid && first == null) {
            first = problem;
        }
    }

    void checkRange(String field, long value, long min, long max) {
        if (value < min || value > max) {
            checkCondition(
                    false,
                    field + " must be " + (max == Long.MAX_VALUE ? "at least " + min : "from " + min + " to " + max)
                            + ", but is " + value);
        }
    }

    void checkSyntax(boolean isValid, String field, String value, String syntax) {
        if (!isValid) {
            String excerpt = value.codePoints()
                    .limit(MAX_QUOTED_LENGTH)
                    .map(codePoint -> Character.isISOControl(codePoint) ? '?' : codePoint)
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining());
            checkCondition(false, field + " must be " + syntax + ", but is \"" + excerpt + "\"");
        }
    }
}
