package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.CheckReply;
import io.shardfence.protocol.wire.GroupProblem;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Severity;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A command whose exit code says whether a fresh probe of every group passed. */
abstract class CheckCommand extends ClusterCommand {
    /** A cluster whose coordinators do not answer fails the check. */
    protected final CheckReply runCheck(Supplier<CheckReply> check) {
        try {
            return check.get();
        } catch (AdminException e) {
            if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                throw e;
            }
            return CheckReply.newBuilder()
                    .setSummary("the coordinators did not answer")
                    .addProblems(GroupProblem.newBuilder()
                            .setGroup(Groups.formatName(Groups.COORDINATOR))
                            .setSeverity(Severity.SEVERITY_UNAVAILABLE)
                            .setReason(e.getOutcome().getReason()))
                    .setProblemCount(1)
                    .build();
        }
    }

    /** Prints {@code reply} after the matching verdict, and returns the exit code. */
    protected final int reportCheck(CheckReply reply, String passVerdict, String failVerdict) {
        printResult(reply, () -> describeCheck(reply, reply.getOk() ? passVerdict : failVerdict));
        return reply.getOk() ? ExitCodes.OK : ExitCodes.REFUSED;
    }

    protected static String describeCheck(CheckReply reply, String verdict) {
        return verdict + ": " + Text.escapeUnprintable(reply.getSummary()) + "."
                + ProblemText.describeProblems(reply.getProblemsList(), reply.getProblemCount())
                + ProblemText.describeWarnings(reply.getWarningsList(), reply.getNotesList())
                        .map(line -> "\n" + line)
                        .collect(Collectors.joining())
                + describeRowArchives(reply.getRowArchivesList());
    }

    private static String describeRowArchives(List<String> paths) {
        return paths.isEmpty()
                ? ""
                : "\nThese directories keep rows, also deleted ones, until you delete them:"
                        + paths.stream()
                                .map(path -> "\n  " + Text.escapeUnprintable(path))
                                .collect(Collectors.joining());
    }
}
