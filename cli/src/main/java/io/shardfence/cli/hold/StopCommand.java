package io.shardfence.cli.hold;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.HoldText;
import io.shardfence.cli.support.OutcomeText;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.wire.CommandReply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Place a hold, and return once no chunk can change its owner.")
public final class StopCommand extends ChangeCommand {
    @Mixin
    private StopOptions options;

    @Option(
            names = "--volume-snapshots",
            description =
                    "Prepare the nodes for snapshots of their volumes. `start --stop-id` then exits 3 if those may not fit together.")
    private boolean volumeSnapshots;

    @Override
    protected int runCommand(AdminClient admin) {
        CommandReply reply = admin.withTimeout(getRemainingTimeout())
                .stop(getId("stop"), options.createStop(Defaults.HOLD_NAME, volumeSnapshots));
        return reportReply(
                reply,
                () -> "Stopped at " + Text.formatTime(reply.getOutcome().getTimeUs()) + ", map version "
                        + reply.getOutcome().getMapVersion() + "; " + OutcomeText.describeMoveCounts(reply.getOutcome())
                        + ".\nSafe to snapshot until: "
                        + formatCommand(HoldText.formatReleaseArguments(reply.getId())));
    }
}
