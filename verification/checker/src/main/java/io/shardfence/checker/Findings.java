package io.shardfence.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects evidence and violations while the checks run. */
final class Findings {
    private static final int MAX_DESCRIBED_VIOLATIONS = 10;

    private static final class Entry {
        final Map<String, Long> evidence = new LinkedHashMap<>();
        final List<String> violations = new ArrayList<>();
        long violationCount;
    }

    private final Map<Promise, Entry> entries = new EnumMap<>(Promise.class);

    void addEvidence(Promise promise, String label, long count) {
        if (count > 0) {
            getEntry(promise).evidence.merge(label, count, Long::sum);
        }
    }

    void addViolation(Promise promise, String description) {
        Entry entry = getEntry(promise);
        if (entry.violationCount++ < MAX_DESCRIBED_VIOLATIONS) {
            entry.violations.add(description);
        }
    }

    CheckReport createReport() {
        List<PromiseReport> reports = new ArrayList<>();
        for (Promise promise : Promise.values()) {
            Entry entry = getEntry(promise);
            reports.add(new PromiseReport(promise, entry.evidence, entry.violationCount, entry.violations));
        }
        return new CheckReport(reports);
    }

    private Entry getEntry(Promise promise) {
        return entries.computeIfAbsent(promise, unused -> new Entry());
    }
}
