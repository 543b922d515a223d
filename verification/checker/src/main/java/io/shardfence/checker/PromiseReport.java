package io.shardfence.checker;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The verdict on one promise.
 *
 * @param evidence how many facts of each kind were checked; a promise without evidence was not exercised
 * @param violations descriptions of the first few violations
 */
public record PromiseReport(Promise promise, Map<String, Long> evidence, long violationCount, List<String> violations) {
    public String formatEvidence() {
        return evidence.isEmpty()
                ? "not exercised"
                : evidence.entrySet().stream()
                        .map(entry -> String.format(Locale.ROOT, "%s: %,d", entry.getKey(), entry.getValue()))
                        .collect(Collectors.joining("; "));
    }
}
