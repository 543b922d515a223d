package io.shardfence.model;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and output of {@code model} and {@code simulate}, which each run a check with or without a race. */
public abstract class RaceCommand<R extends KnownRace> implements Callable<Integer> {
    protected static final int EXIT_FAILED = 1;
    private static final int EXIT_INVALID = 2;

    private final List<R> races;

    @Spec
    private CommandSpec spec;

    @Option(names = "--race", paramLabel = "NAME", description = "Re-create a known race and print the violation.")
    private @Nullable String raceName;

    @Option(names = "--list-races", description = "List the races.")
    private boolean listsRaces;

    @Option(names = "--json", description = "Print one JSON value.")
    private boolean printsJson;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean showsHelp;

    record Failure(boolean ok, String reason) {}

    protected RaceCommand(List<R> races) {
        this.races = races;
    }

    @Override
    public final Integer call() throws JsonProcessingException {
        if (listsRaces) {
            listRaces();
            return 0;
        }
        if (raceName == null) {
            return runCheck(null);
        }
        for (R race : races) {
            if (race.getName().equals(raceName)) {
                return runCheck(race);
            }
        }
        return reportInvalid("unknown race '" + raceName + "'; see --list-races");
    }

    /** Returns the exit code. */
    protected abstract int runCheck(@Nullable R race) throws JsonProcessingException;

    /** Returns the entry of {@code race} in {@code --list-races}. Its text form is one line. */
    protected abstract Record describeRace(R race);

    protected final int reportInvalid(String reason) throws JsonProcessingException {
        getErrorOutput().println("error: " + reason);
        if (printsJson) {
            printJson(new Failure(false, reason));
        }
        return EXIT_INVALID;
    }

    protected final boolean hasRace() {
        return raceName != null;
    }

    protected final boolean isJson() {
        return printsJson;
    }

    protected final void printJson(Object value) throws JsonProcessingException {
        getOutput()
                .println(new ObjectMapper()
                        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                        .writeValueAsString(value));
    }

    protected final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter getErrorOutput() {
        return spec.commandLine().getErr();
    }

    private void listRaces() throws JsonProcessingException {
        List<Record> entries = races.stream().map(this::describeRace).toList();
        if (printsJson) {
            printJson(entries);
        } else {
            entries.forEach(getOutput()::println);
        }
    }
}
