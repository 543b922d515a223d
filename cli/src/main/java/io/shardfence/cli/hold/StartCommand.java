package io.shardfence.cli.hold;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.HoldText;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Outcome;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        description = {
            "Release your default hold if you have exactly one, or else that of --stopped if it is the only one. Otherwise exit 3.",
            "Moves resume when no hold remains."
        })
public final class StartCommand extends ChangeCommand {
    @Option(names = "--hold", paramLabel = "NAME", description = "Release every current hold of this name.")
    private @Nullable String hold;

    @Option(
            names = "--stop-id",
            preprocessor = AttachedValue.class,
            paramLabel = "ID",
            description =
                    "Release only this stop. Exit code 0 shows that its hold was unbroken, and that volume snapshots that it prepared fit together.")
    private @Nullable String stopId;

    @Option(names = "--all", description = "Release every current default hold.")
    private boolean all;

    @Override
    protected int runCommand(AdminClient admin) {
        CommandReply reply = releaseHolds(admin);
        if (Outcomes.hasInconsistentVolumes(reply.getOutcome())) {
            printResult(reply, () -> describeOutcome(reply.getOutcome()));
            printNotice("Discard the volume snapshots: " + reply.getOutcome().getReason());
            return ExitCodes.getExitCode(reply);
        }
        int exitCode = reportReply(reply, () -> describeOutcome(reply.getOutcome()));
        if (exitCode != ExitCodes.OK && !isJson() && reply.getOutcome().getRemainingHoldsCount() > 0) {
            getErr().println(describeRemainingHolds(reply.getOutcome()));
        }
        return exitCode;
    }

    private CommandReply releaseHolds(AdminClient admin) {
        if (stopId == null) {
            if (hold == null && !all) {
                return admin.releaseOlderHolds(getId("start"), "", getElapsedTime());
            }
            String name = hold == null ? Defaults.HOLD_NAME : StopOptions.requireNotEmpty("--hold", hold);
            return admin.releaseOlderHolds(getId("start"), name, getElapsedTime());
        }
        if (hold != null || all) {
            throw new IllegalArgumentException((all ? "--all" : "--hold") + " and --stop-id are mutually exclusive");
        }
        return admin.releaseStop(getId("start"), stopId);
    }

    private String describeOutcome(Outcome outcome) {
        String released = outcome.getReleasedCount() == 0
                ? "No hold had that name when this command began."
                : "Released " + Text.escapeUnprintable(String.join(", ", outcome.getReleasedList())) + ".";
        if (outcome.hasMembersUnchanged()) {
            released += outcome.getMembersUnchanged()
                    ? " Every group kept its members during the hold."
                    : " Nodes or replicas may have been added, removed or repaired during the hold.";
        }
        if (outcome.getRemainingHoldsCount() == 0) {
            return released + " No hold remains, so chunks may move.";
        }
        return released + " " + describeRemainingHolds(outcome);
    }

    private String describeRemainingHolds(Outcome outcome) {
        return "Still stopped by " + Text.formatCount(outcome.getRemainingHoldsCount(), "hold") + ":\n"
                + HoldText.describeHolds(outcome.getRemainingHoldsList(), outcome.getTimeUs(), this::formatCommand);
    }
}
