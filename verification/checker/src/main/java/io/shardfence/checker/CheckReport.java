package io.shardfence.checker;

import java.util.ArrayList;
import java.util.List;

/** The verdicts on all promises, in the order of their numbers. */
public record CheckReport(List<PromiseReport> promises) {
    public boolean isPassed() {
        return promises.stream().allMatch(report -> report.violationCount() == 0);
    }

    public PromiseReport getReport(Promise promise) {
        return promises.stream()
                .filter(report -> report.promise() == promise)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the described violations, each prefixed with the number of its promise. */
    public List<String> getViolations() {
        return promises.stream()
                .flatMap(report -> report.violations().stream()
                        .map(violation -> "promise " + report.promise().getNumber() + ": " + violation))
                .toList();
    }

    /** Returns each promise with its verdict, its evidence and its violations, as lines of text. */
    public String formatText() {
        List<String> lines = new ArrayList<>();
        for (PromiseReport report : promises) {
            String verdict =
                    report.violationCount() > 0 ? "BROKEN" : report.evidence().isEmpty() ? "-" : "held";
            lines.add(String.format(
                    "%-6s %d. %s",
                    verdict, report.promise().getNumber(), report.promise().getStatement()));
            lines.add("          " + report.formatEvidence());
            report.violations().forEach(violation -> lines.add("          violation: " + violation));
            if (report.violationCount() > report.violations().size()) {
                lines.add("          " + report.violationCount() + " violations in all");
            }
        }
        return String.join("\n", lines);
    }
}
