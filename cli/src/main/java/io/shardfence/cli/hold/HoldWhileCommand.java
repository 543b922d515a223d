package io.shardfence.cli.hold;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ClusterOption;
import io.shardfence.cli.support.CommandIds;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.HoldText;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StopCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        description = {
            "Stop, run a command, confirm that the hold was unbroken, and start again.",
            "The command gets SHARDFENCE_CLUSTER and SHARDFENCE_STOP_ID. The exit code is the command's, unless the"
                    + " hold was broken or volume snapshots may not fit together (3), or the outcome of the stop or start is unknown (75)."
        },
        showEndOfOptionsDelimiterInUsageHelp = true)
public final class HoldWhileCommand extends ClusterCommand {
    /** Not the default name, or a plain start in another script could release this hold instead of its own. */
    private static final String HOLD_NAME = "hold-while";

    @Mixin
    private StopOptions options;

    @Parameters(paramLabel = "COMMAND", arity = "1..*", description = "The program and its arguments.")
    private List<String> command;

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        StopCommand stop = options.createStop(HOLD_NAME, true);
        String stopId = CommandIds.generateId(HOLD_NAME);
        printNotice("id: " + stopId);
        String releaseCommand = formatCommand(HoldText.formatReleaseArguments(stopId));
        try (SignalGuard unused = new SignalGuard();
                OwnHold hold = new OwnHold(admin, stopId, stop, releaseCommand, this::printNotice)) {
            hold.placeHold();
            StatusReply statusBefore = readStatus(admin);
            if (Restores.isUnfinished(statusBefore.getRestore())) {
                throw new AdminException(Outcomes.createRejected(Restores.UNFINISHED_REASON));
            }
            int exitCode = runChild(stopId);
            StatusReply statusAfter = readStatus(admin);
            Outcome release = releaseHold(hold);
            if (isJson()) {
                Map<String, Object> result = new LinkedHashMap<>();
                result.put("id", stopId);
                result.put("hold_unbroken", release.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK);
                result.put("members_unchanged", release.getMembersUnchanged());
                result.put(
                        "restore_unchanged",
                        statusBefore.getRestore().getVersion()
                                == statusAfter.getRestore().getVersion());
                result.put("volumes_consistent", release.getVolumesConsistent());
                result.put("exit_code", exitCode);
                printResult(result, () -> "");
            }
            return release.getVolumesConsistent() ? exitCode : ExitCodes.REFUSED;
        }
    }

    private int runChild(String stopId) throws IOException, InterruptedException {
        // With --json, standard output is reserved for the one JSON value.
        List<String> shell = new ArrayList<>(List.of("sh", "-c", "exec \"$@\"" + (isJson() ? " >&2" : ""), HOLD_NAME));
        shell.addAll(command);
        ProcessBuilder builder = new ProcessBuilder(shell).inheritIO();
        builder.environment()
                .put(ClusterOption.ENVIRONMENT_VARIABLE, getClusterFile().path().toString());
        builder.environment().put("SHARDFENCE_STOP_ID", stopId);
        return ProcessTree.runCommand(builder, this::printNotice);
    }

    /** The stop has taken effect, so even a refused token leaves the outcome open. */
    private static StatusReply readStatus(AdminClient admin) {
        try {
            return admin.getBriefStatus();
        } catch (AdminException e) {
            throw new AdminException(Outcomes.createRetryable(
                    "cannot check for a restore: " + e.getOutcome().getReason()));
        }
    }

    /** Returns the outcome of the start, which is OK if the hold was in place until now. */
    private Outcome releaseHold(OwnHold hold) {
        try {
            Outcome outcome = hold.releaseUnbrokenHold();
            printNotice("The hold was unbroken, and is released.");
            if (!outcome.getVolumesConsistent()) {
                printNotice("Discard the command's volume snapshots: " + outcome.getReason()
                        + ". Repeat the command once `health` exits 0.");
            }
            return outcome;
        } catch (AdminException e) {
            if (e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                throw e;
            }
            printNotice("Discard the command's snapshots: " + e.getOutcome().getReason());
            return e.getOutcome();
        }
    }
}
