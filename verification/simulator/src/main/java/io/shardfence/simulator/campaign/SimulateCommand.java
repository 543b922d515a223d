package io.shardfence.simulator.campaign;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.shardfence.model.RaceCommand;
import io.shardfence.simulator.Race;
import io.shardfence.simulator.scale.PhaseCost;
import io.shardfence.simulator.scale.ScaleBenchmark;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "simulate",
        description = "Run the production logic under seeded faults and check every promise.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {"0:No violation.", "1:A violation, or a large campaign missed a probe.", "2:Bad arguments."})
public final class SimulateCommand extends RaceCommand<Race> {

    private static final int DEFAULT_SEED_COUNT = 200;
    private static final int DEFAULT_RACE_SEED_COUNT = 500;
    private static final int FAILURE_TIMELINE_LINE_COUNT = 60;
    private static final int MAX_THREAD_COUNT = 1_024;
    private static final String LOG_LEVEL_PROPERTY = "org.slf4j.simpleLogger.log.io.shardfence";

    @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: 1.")
    private @Nullable Long firstSeed;

    @Option(
            names = "--seeds",
            paramLabel = "COUNT",
            description =
                    "How many consecutive seeds to run. Default: 1 with --seed, otherwise 200, or 500 with --race.")
    private @Nullable Long seedCount;

    @Option(names = "--threads", paramLabel = "COUNT", description = "Default: one for each core.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--max-failures",
            paramLabel = "COUNT",
            description = "End after this many failed seeds. Default: 1.")
    private int maxFailureCount = 1;

    @Option(
            names = "--timeline",
            description =
                    "Print the whole timeline of the first failed seed, or else of the first seed. With --json, to standard error.")
    private boolean printsTimeline;

    @Option(names = "--messages", description = "As --timeline, with every message.")
    private boolean printsMessages;

    @Option(
            names = "--scale",
            paramLabel = "SERVERS",
            description =
                    "In place of seeds, measure a cluster of this many servers, with 10 shards and 10,000 chunks for each.")
    private @Nullable Integer scaleServerCount;

    record RaceListing(String name, String description) {
        @Override
        public String toString() {
            return String.format("%-26s %s", name, description);
        }
    }

    public SimulateCommand() {
        super(List.of(Race.values()));
    }

    @Override
    protected Record describeRace(Race race) {
        return new RaceListing(race.getName(), race.getDescription());
    }

    @Override
    protected int runCheck(@Nullable Race race) throws JsonProcessingException {
        long count = seedCount != null
                ? seedCount
                : firstSeed != null ? 1 : race != null ? DEFAULT_RACE_SEED_COUNT : DEFAULT_SEED_COUNT;
        if (count < 1 || maxFailureCount < 1 || threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
            return reportInvalid("--seeds and --max-failures must be positive and --threads from 1 to "
                    + MAX_THREAD_COUNT + ", but they are " + count + ", " + maxFailureCount + " and " + threadCount);
        }
        // The nodes of all seeds would log at once, without simulated times. The timeline replaces their logs.
        System.getProperties().putIfAbsent(LOG_LEVEL_PROPERTY, "off");
        if (scaleServerCount != null) {
            return runScaleBenchmark(scaleServerCount);
        }
        CampaignReport report =
                Campaign.runSeeds(Objects.requireNonNullElse(firstSeed, 1L), count, race, threadCount, maxFailureCount);
        printTimeline(report, race);
        if (isJson()) {
            printJson(report);
        } else {
            ReportPrinter.printReport(getOutput(), report);
        }
        return report.ok() ? 0 : EXIT_FAILED;
    }

    private int runScaleBenchmark(int serverCount) throws JsonProcessingException {
        if (serverCount < ScaleBenchmark.MIN_SERVER_COUNT || serverCount > ScaleBenchmark.MAX_SERVER_COUNT) {
            return reportInvalid("--scale must be from " + ScaleBenchmark.MIN_SERVER_COUNT + " to "
                    + ScaleBenchmark.MAX_SERVER_COUNT + ", but it is " + serverCount);
        }
        PrintWriter progress = isJson() ? getErrorOutput() : getOutput();
        progress.println(PhaseCost.HEADER);
        ScaleBenchmark.Report report = new ScaleBenchmark(
                        Objects.requireNonNullElse(firstSeed, 1L), serverCount, phase -> {
                            progress.println(phase);
                            progress.flush();
                        })
                .runPhases();
        if (isJson()) {
            printJson(report);
        }
        return 0;
    }

    private void printTimeline(CampaignReport report, @Nullable Race race) {
        boolean isComplete = printsTimeline || printsMessages;
        if (isComplete || !report.failures().isEmpty()) {
            ReportPrinter.printTimeline(
                    isJson() ? getErrorOutput() : getOutput(),
                    report.failures().isEmpty()
                            ? report.firstSeed()
                            : report.failures().get(0).seed(),
                    race,
                    isComplete ? Integer.MAX_VALUE : FAILURE_TIMELINE_LINE_COUNT,
                    printsMessages);
        }
    }
}
