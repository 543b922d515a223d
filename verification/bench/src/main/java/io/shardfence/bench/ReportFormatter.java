package io.shardfence.bench;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Formats a report as JSON, or as text that ends with one line for each phase and the verdict. */
final class ReportFormatter {
    private ReportFormatter() {}

    static String formatJson(BenchReport report) {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build()
                .valueToTree(report)
                .toString();
    }

    static String formatText(BenchReport report) {
        List<String> lines = new ArrayList<>();
        if (report.check() != null) {
            lines.add(report.check().formatText());
        }
        report.phases().forEach(phase -> lines.add(formatDetails(phase)));
        lines.add("summary of " + report.workload() + " (latencies are p50/p99/max)");
        report.phases().forEach(phase -> lines.add(formatSummary(phase) + formatComparison(phase, report.phases())));
        lines.add(formatFigures(report.figures()));
        lines.add(formatVerdict(report));
        return String.join("\n", lines);
    }

    static String formatVerdict(BenchReport report) {
        if (report.failure() != null) {
            return "FAILED: " + report.failure();
        }
        return report.passed() ? "PASSED: no promise was broken" : "FAILED: a promise was broken";
    }

    static String formatSummary(PhaseReport phase) {
        long errorCount =
                phase.errors().values().stream().mapToLong(count -> count).sum();
        return String.format(Locale.ROOT, "%s: %.0f s", phase.name(), phase.seconds())
                + formatLatency("; time to safe", phase.commands().timeToSafe())
                + formatLatency("; " + phase.writesPerSecond() + " writes/s", phase.writes())
                + (errorCount == 0 ? "" : ", " + errorCount + " errors")
                + String.format(
                        Locale.ROOT, "; %d chunks/s, %.1f MiB/s", phase.movesPerSecond(), phase.movedMibPerSecond())
                + formatLatency("; reshard", phase.reshard());
    }

    private static String formatDetails(PhaseReport phase) {
        CommandStatistics commands = phase.commands();
        return "phase " + phase.name()
                + formatLatency("\n  stop", commands.stop())
                + formatLatency("\n  abort", commands.abort())
                + (commands.tooLateCount() == 0 ? "" : "\n  aborts that came too late: " + commands.tooLateCount())
                + formatLatency("\n  sent within 100 ms of a fault", commands.nearFault())
                + formatLatency("\n  met a full set of moves", commands.fullSet())
                + (commands.timeToSafe().count() == 0 ? "" : "\n  mean moves met: " + commands.meanMovesMet())
                + (commands.unansweredShardReadCount() == 0
                        ? ""
                        : "\n  unanswered shard ownership reads: " + commands.unansweredShardReadCount())
                + formatLatency("\n  write p99 back to normal after an abort", commands.abortRecovery())
                + formatLatency("\n  backup", commands.backup())
                + formatLatency("\n  reads", phase.reads())
                + formatLatency("\n  restart until recovered", phase.restart())
                + "\n  faults: " + phase.faultCount()
                + "; coordinator terms: " + phase.coordinatorTerms() + ", without a fault: "
                + phase.unprovokedCoordinatorElections()
                + "; shard elections: " + (phase.shardElections() < 0 ? "unknown" : phase.shardElections())
                + "\n  CPU cores: " + phase.cpuCores()
                + (phase.errors().isEmpty() ? "" : "\n  errors: " + phase.errors())
                + (phase.figures().isEmpty() ? "" : "\n  " + formatFigures(phase.figures()));
    }

    static String formatFigures(Map<String, ?> figures) {
        return figures.entrySet().stream().map(Object::toString).collect(Collectors.joining(" "));
    }

    private static String formatComparison(PhaseReport phase, List<PhaseReport> phases) {
        return phases.stream()
                .filter(other -> other.name().equals(phase.compareTo()))
                .map(other -> "; over " + other.name() + ":"
                        + formatRatio(
                                " write p99",
                                phase.writes().p99Ms(),
                                other.writes().p99Ms())
                        + formatRatio(" bytes moved", phase.movedMibPerSecond(), other.movedMibPerSecond())
                        + formatRatio(" moves", (double) phase.movesPerSecond(), (double) other.movesPerSecond()))
                .collect(Collectors.joining());
    }

    private static String formatRatio(String label, double value, double reference) {
        return reference == 0 ? "" : String.format(Locale.ROOT, "%s x%.2f", label, value / reference);
    }

    private static String formatLatency(String label, LatencySummary latency) {
        return latency.count() == 0 ? "" : label + " " + latency.formatText();
    }
}
