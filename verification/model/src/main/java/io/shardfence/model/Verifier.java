package io.shardfence.model;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A specification compiled together with the options of its searches. An environment variable selects one. */
final class Verifier {
    private static final String SOURCE = "searches.pml";
    private static final String INDEX_VARIABLE = "SEARCH_INDEX";

    /** A search that reaches a limit is incomplete. */
    record Limits(int maxDepth, int memoryMib) {
        static final Limits DEFAULT = new Limits(100_000, 12_000);
    }

    private final Workspace workspace;
    private final List<Search> searches;
    private final Limits limits;
    private final Path executable;

    /** All {@code searches} must have the same specification. */
    Verifier(Toolchain toolchain, Workspace workspace, List<Search> searches, Limits limits) {
        this.workspace = workspace;
        this.searches = searches;
        this.limits = limits;
        Specification specification = searches.get(0).specification;
        Path directory = workspace.extractSources(SOURCE, generateSelection(searches) + specification.getIncludeText());
        List<String> options = new ArrayList<>(specification.getCompilerOptions());
        options.add("-DMEMLIM=" + limits.memoryMib());
        executable = toolchain.compileVerifier(directory, SOURCE, options);
    }

    private static String generateSelection(List<Search> searches) {
        String branches = IntStream.range(0, searches.size())
                .mapToObj(index -> ":: searchIndex == " + index + " -> " + searches.get(index).assignments)
                .collect(Collectors.joining(" "));
        return "byte searchIndex;\n#define CONFIGURE c_code { now.searchIndex = atoi(getenv(\"" + INDEX_VARIABLE
                + "\")); }; if " + branches + " fi\n";
    }

    SearchResult runSearch(Search search) {
        long startNs = System.nanoTime();
        Path directory = workspace.createDirectory();
        // -E: processes never end, so end states mean nothing. -n: no list of unreached statements.
        List<String> options = new ArrayList<>(List.of("-E", "-n", "-w23", "-m" + limits.maxDepth()));
        options.addAll(search.specification.getVerifierOptions());
        VerifierOutput output = runExecutable(search, directory, options);

        String violation = null;
        List<Step> counterexample = List.of();
        Optional<String> error = output.findError();
        if (error.isPresent()) {
            VerifierOutput replay = runExecutable(search, directory, List.of("-r", "-S", "-n"));
            boolean isCycle = error.get().contains("acceptance cycle");
            violation = replay.findViolation().orElse(isCycle ? Specification.LIVENESS_PROPERTY : error.get());
            counterexample = replay.parseSteps();
        }
        String incompleteReason =
                error.isPresent() ? null : output.findIncompleteReason().orElse(null);
        return new SearchResult(
                search.name,
                violation == null && incompleteReason == null,
                violation,
                search.expectedViolation,
                incompleteReason,
                output.getStateCount(),
                Duration.ofNanos(System.nanoTime() - startNs).toMillis(),
                counterexample);
    }

    private VerifierOutput runExecutable(Search search, Path directory, List<String> options) {
        ProcessBuilder builder = new ProcessBuilder(executable.toString()).directory(directory.toFile());
        builder.command().addAll(options);
        builder.environment().put(INDEX_VARIABLE, Integer.toString(searches.indexOf(search)));
        return new VerifierOutput(Toolchain.runProcess(builder));
    }
}
