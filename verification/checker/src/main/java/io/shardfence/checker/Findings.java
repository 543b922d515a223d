package io.shardfence.checker;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Collects evidence and violations while the checks run. */
final class Findings {
    private static final int MAX_DESCRIBED_VIOLATIONS = 10;

    private static final class Entry {
        final Map<String, Long> evidence = new LinkedHashMap<>();
        final List<String> violations = new ArrayList<>();
        long violationCount;
    }

    private final List<Entry> entries =
            Stream.generate(Entry::new).limit(Promise.values().length).toList();

    void addEvidence(Promise promise, String label, long count) {
        if (count > 0) {
            entries.get(promise.ordinal()).evidence.merge(label, count, Long::sum);
        }
    }

    void addViolation(Promise promise, String description) {
        Entry entry = entries.get(promise.ordinal());
        if (entry.violationCount++ < MAX_DESCRIBED_VIOLATIONS) {
            entry.violations.add(description);
        }
    }

    CheckReport createReport() {
        List<PromiseReport> reports = new ArrayList<>();
        for (Promise promise : Promise.values()) {
            Entry entry = entries.get(promise.ordinal());
            reports.add(new PromiseReport(promise, entry.evidence, entry.violationCount, entry.violations));
        }
        return new CheckReport(reports);
    }
}
