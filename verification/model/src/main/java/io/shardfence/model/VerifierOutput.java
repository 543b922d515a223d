package io.shardfence.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Reads the text of a Spin verifier, which exits 0 on a violation and prints "errors: 0" after a truncated search. */
record VerifierOutput(int exitCode, String text) {
    private static final Pattern ERROR_COUNT = Pattern.compile("depth reached \\d+, errors: (\\d+)");
    private static final Pattern STATE_COUNT = Pattern.compile("([0-9.e+]+) states, stored");
    private static final Pattern TRUNCATION = Pattern.compile(
            "(max search depth too small|reached -DMEMLIM bound|out of memory|VECTORSZ too small|Search not completed)");
    private static final Pattern VIOLATION = Pattern.compile("VIOLATION (\\w+)");
    private static final Pattern VERIFIER_ERROR = Pattern.compile("pan:\\d+: (.*) \\(at depth");
    private static final String STEP_PREFIX = "STEP ";
    private static final String NOTE_PREFIX = "NOTE ";

    VerifierOutput(Toolchain.ProcessResult result) {
        this(result.exitCode(), result.output());
    }

    /** Returns the verifier's own description of the first error, such as a failed assertion or a bad index. */
    Optional<String> findError() {
        // The verifier also counts an overflow of its state vector as an error.
        return text.contains("VECTORSZ too small") ? Optional.empty() : findGroup(VERIFIER_ERROR);
    }

    /** Returns why the output does not prove a complete search without errors, if it does not. */
    Optional<String> findIncompleteReason() {
        if (exitCode == 0 && findGroup(ERROR_COUNT).equals(Optional.of("0"))) {
            return findGroup(TRUNCATION);
        }
        return findGroup(TRUNCATION)
                .or(() -> Optional.of("the verifier exited with code " + exitCode + " and no verdict"));
    }

    long getStateCount() {
        return findGroup(STATE_COUNT).map(Double::valueOf).orElse(0.0).longValue();
    }

    /** For the output of a replay: the name that the model printed before its assertion failed. */
    Optional<String> findViolation() {
        return findGroup(VIOLATION);
    }

    /** For the output of a replay: the actions up to the first violation. */
    List<Step> parseSteps() {
        List<Step> steps = new ArrayList<>();
        List<String> notes = new ArrayList<>();
        for (String line :
                text.lines().takeWhile(line -> !line.startsWith("VIOLATION")).toList()) {
            if (line.startsWith(STEP_PREFIX)) {
                notes = new ArrayList<>();
                steps.add(Step.parse(line.substring(STEP_PREFIX.length()), notes));
            } else if (line.startsWith(NOTE_PREFIX)) {
                notes.add(line.substring(NOTE_PREFIX.length()));
            } else if (line.contains("START OF CYCLE")) {
                notes.add("the following steps repeat for ever");
            }
        }
        return steps;
    }

    private Optional<String> findGroup(Pattern pattern) {
        return pattern.matcher(text).results().findFirst().map((MatchResult match) -> match.group(1));
    }
}
