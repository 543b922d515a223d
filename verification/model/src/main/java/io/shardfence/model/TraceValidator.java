package io.shardfence.model;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks that traces are behaviours of the model. It compiles trace.pml once, and may be used by several threads. */
public final class TraceValidator implements AutoCloseable {
    /** Sets of chunks and of shards are bits of a Promela int. */
    public static final int MAX_CHUNK_COUNT = 30;

    private static final int MAX_ARGUMENT_COUNT = 5;
    private static final int CONTEXT_EVENT_COUNT = 25;
    private static final String SOURCE = "validator.pml";
    private static final List<TraceEvent.Kind> KINDS = List.of(TraceEvent.Kind.values());
    private static final Pattern EVENT_INDEX = Pattern.compile("^EVENT (\\d+)$", Pattern.MULTILINE);

    /** A trace that exceeds an array size is rejected with Spin's "invalid array index". */
    private static final String ARRAY_SIZES = """
            #define SHARDS %1$d
            #define CHUNKS %1$d
            #define ARGUMENTS %2$d
            #define MOVES 512
            #define JOBS 511
            #define COMMANDS 1024
            #define LISTS 32768
            """.formatted(MAX_CHUNK_COUNT, MAX_ARGUMENT_COUNT);

    /**
     * Why a trace is no behaviour of the model.
     *
     * @param reason a property's name, "GuardIsFalse", or an error of the verifier
     * @param context the rejected event and those before it
     */
    public record Rejection(int eventIndex, String reason, List<TraceEvent> context) {
        @Override
        public String toString() {
            return context.stream()
                    .map(TraceEvent::toString)
                    .collect(Collectors.joining("\n", reason + " at event " + eventIndex + ", the last of:\n", ""));
        }
    }

    private final Workspace workspace;
    private final Path executable;

    /** Throws {@link ModelToolException} if Spin or gcc is missing. */
    public TraceValidator() {
        Toolchain toolchain = Toolchain.findTools();
        workspace = new Workspace();
        String codes = KINDS.stream()
                .map(kind -> "#define " + kind.promelaName + "Code " + KINDS.indexOf(kind) + "\n")
                .collect(Collectors.joining());
        Path directory = workspace.extractSources(SOURCE, ARRAY_SIZES + codes + "#include \"trace.pml\"\n");
        // Spin unrolls the initialization of the arrays, which gcc takes a minute to optimize.
        executable = toolchain.compileVerifier(
                directory, SOURCE, List.of("-O0", "-DSAFETY", "-DPRINTF", "-DVECTORSZ=1000000"));
    }

    /** Returns nothing if the model accepts every event of {@code trace}, which must not be empty. */
    public Optional<Rejection> findRejection(List<TraceEvent> trace) {
        if (trace.isEmpty()) {
            throw new IllegalArgumentException("trace is empty, so it would be accepted without any check");
        }
        Path directory = workspace.createDirectory();
        Path input = directory.resolve("trace.txt");
        Workspace.writeFile(
                input, trace.stream().map(TraceValidator::encodeEvent).collect(Collectors.joining()));
        VerifierOutput output =
                new VerifierOutput(Toolchain.runProcess(new ProcessBuilder(executable.toString(), "-n", "-w4")
                        .directory(directory.toFile())
                        .redirectInput(input.toFile())));
        if (output.findIncompleteReason().isEmpty() && output.text().contains("ACCEPTED " + trace.size() + "\n")) {
            return Optional.empty();
        }
        int eventIndex = EVENT_INDEX
                .matcher(output.text())
                .results()
                .mapToInt(match -> Integer.parseInt(match.group(1)))
                .max()
                .orElseThrow(() -> new ModelToolException("the trace validator read no event:\n" + output.text()));
        String reason = output.findViolation().or(output::findError).orElse("the validator ended early");
        List<TraceEvent> context = trace.subList(Math.max(0, eventIndex - CONTEXT_EVENT_COUNT), eventIndex + 1);
        return Optional.of(new Rejection(eventIndex, reason, List.copyOf(context)));
    }

    private static String encodeEvent(TraceEvent event) {
        List<Integer> arguments = event.arguments();
        return IntStream.range(0, MAX_ARGUMENT_COUNT)
                .mapToObj(index -> " " + (index < arguments.size() ? arguments.get(index) : 0))
                .collect(Collectors.joining("", Integer.toString(KINDS.indexOf(event.kind())), "\n"));
    }

    @Override
    public void close() {
        workspace.close();
    }
}
