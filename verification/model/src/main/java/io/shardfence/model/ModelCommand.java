package io.shardfence.model;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "model",
        description = "Check the formal model with Spin.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:Every search was complete and every property held.",
            "1:A property was violated, or a search was incomplete.",
            "2:Bad arguments, or Spin or gcc is missing or failed."
        })
public final class ModelCommand extends RaceCommand<Race> {

    @Option(names = "--deep", description = "Also search larger bounds. Takes several minutes and about 20 GiB.")
    private boolean isDeep;

    record Report(boolean ok, List<SearchResult> searches) {}

    record RaceListing(String name, String property, String description) {
        @Override
        public String toString() {
            return String.format("%-26s %-23s %s", name, property, description);
        }
    }

    public ModelCommand() {
        super(List.of(Race.values()));
    }

    @Override
    protected Record describeRace(Race race) {
        return new RaceListing(race.getName(), race.getBrokenProperty(), race.getDescription());
    }

    @Override
    protected int runCheck(@Nullable Race race) throws JsonProcessingException {
        try {
            return runSearches(race == null ? createDefaultSearches() : List.of(race.createSearch()));
        } catch (ModelToolException e) {
            return reportInvalid(String.valueOf(e.getMessage()));
        }
    }

    private List<Search> createDefaultSearches() {
        return Stream.concat(
                        Arrays.stream(Bounds.values())
                                .filter(bounds -> isDeep || !bounds.isDeep())
                                .map(Bounds::createSearch),
                        Arrays.stream(Goal.values()).map(Goal::createSearch))
                .toList();
    }

    private int runSearches(List<Search> searches) throws JsonProcessingException {
        List<SearchResult> results =
                new ModelChecker().runSearches(searches, isJson() ? result -> {} : this::printResult);
        boolean isOk = results.stream().allMatch(this::isSuccess);
        if (isJson()) {
            printJson(new Report(isOk, results));
        } else {
            getOutput().println(isOk ? "OK: every search was complete and every property held." : "FAILED");
        }
        return isOk ? 0 : EXIT_FAILED;
    }

    /** Reaching a goal is a success. The violation that a race causes is not. */
    private boolean isSuccess(SearchResult result) {
        return hasRace() ? result.complete() : result.hasExpectedVerdict();
    }

    private void printResult(SearchResult result) {
        PrintWriter output = getOutput();
        output.printf(
                "%-28s %,11d states %6.1f s  %s%n",
                result.name(), result.stateCount(), result.elapsedMs() / 1000.0, describeVerdict(result));
        if (!isSuccess(result)) {
            int stepNumber = 1;
            for (Step step : result.counterexample()) {
                output.printf("%4d. %s%n", stepNumber++, step);
            }
        }
        output.flush();
    }

    private String describeVerdict(SearchResult result) {
        if (result.incompleteReason() != null) {
            return "INCOMPLETE: " + result.incompleteReason();
        }
        if (result.complete()) {
            return isSuccess(result) ? "holds" : "UNREACHABLE";
        }
        return isSuccess(result) ? "reachable" : "VIOLATES " + result.violation();
    }
}
