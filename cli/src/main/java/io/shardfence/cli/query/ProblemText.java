package io.shardfence.cli.query;

import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.GroupProblem;
import java.util.List;
import java.util.stream.Stream;

/** Describes the problems of groups for a terminal. */
final class ProblemText {
    private static final int MAX_LISTED_PROBLEMS = 10;

    private ProblemText() {}

    /** Returns one indented line for each of the first problems, each after a line break. */
    static String describeProblems(List<GroupProblem> problems, int totalCount) {
        StringBuilder text = new StringBuilder();
        problems.stream()
                .limit(MAX_LISTED_PROBLEMS)
                .forEach(problem -> text.append("\n  ")
                        .append(Text.escapeUnprintable(
                                problem.getGroup() + " " + describeSeverity(problem) + ": " + problem.getReason())));
        if (totalCount > MAX_LISTED_PROBLEMS) {
            text.append("\n  and " + (totalCount - MAX_LISTED_PROBLEMS) + " more; `shard list` shows every shard");
        }
        return text.toString();
    }

    static Stream<String> describeWarnings(List<String> warnings, List<String> notes) {
        return Stream.concat(
                        warnings.stream().map(warning -> "Warning:  " + warning),
                        notes.stream().map(note -> "Note:     " + note))
                .map(Text::escapeUnprintable);
    }

    private static String describeSeverity(GroupProblem problem) {
        if (problem.getRefusesRows()) {
            return "is partly unavailable";
        }
        return switch (problem.getSeverity()) {
            case SEVERITY_UNAVAILABLE -> "is unavailable";
            case SEVERITY_NO_SPARE -> "has no spare replica";
            default -> "is degraded";
        };
    }
}
