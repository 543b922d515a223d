package io.shardfence.simulator.campaign;

import io.shardfence.simulator.Race;
import io.shardfence.simulator.SeededRun;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Timeline;
import java.io.PrintWriter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Prints a campaign's report as text. */
public final class ReportPrinter {
    private static final int MAX_VIOLATION_CHARACTERS = 1_500;

    private ReportPrinter() {}

    /** Runs the seed again and prints the end of its timeline. */
    public static void printTimeline(
            PrintWriter output, long seed, @Nullable Race race, int maxLineCount, boolean includesMessages) {
        SeededRun run = Campaign.createRun(seed, race);
        SimulatedCluster cluster = run.getSimulation().getCluster();
        if (includesMessages) {
            cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
                cluster.getTimeline()
                        .addLine(() -> "    " + sender + " -> " + receiver + " " + Timeline.formatMessage(message));
                return true;
            });
        }
        run.run();
        output.println("Timeline of seed " + seed + " (" + cluster.getShape() + "):");
        cluster.getTimeline().formatLastLines(maxLineCount).forEach(output::println);
        cluster.getAllNodes().forEach(node -> output.println("At the end, " + node.describeState()));
        output.println();
    }

    public static void printReport(PrintWriter output, CampaignReport report) {
        for (CampaignReport.Failure failure : report.failures()) {
            String violation = failure.violation();
            output.println("Seed " + failure.seed() + " violates "
                    + violation.substring(0, Math.min(violation.length(), MAX_VIOLATION_CHARACTERS)));
            output.println("  replay: " + failure.replayCommand());
        }
        output.printf(
                Locale.ROOT,
                "seeds: %,d from %d, in %.1f s%n",
                report.seedCount(),
                report.firstSeed(),
                report.elapsedMs() / 1000.0);
        output.printf(
                Locale.ROOT,
                "simulated: %.2f hours, %,d committed moves, %,d reads and writes%n",
                report.simulatedHours(),
                report.committedMoveCount(),
                report.operationCount());
        output.printf(Locale.ROOT, "events: %,d, %,d a second%n", report.eventCount(), report.eventsPerSecond());
        int probeCount = report.probeSeedCounts().size();
        output.println("probes hit: " + (probeCount - report.missedProbes().size()) + " of " + probeCount);
        if (report.seedCount() >= Campaign.MIN_SEEDS_FOR_PROBES) {
            report.missedProbes().forEach(probe -> output.println("  never hit: " + probe));
        }
        output.println("trace_hash: " + report.traceHash());
        output.println(report.ok() ? "OK" : "FAILED");
    }
}
