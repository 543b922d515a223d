package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.AcceptLossCommand;
import io.shardfence.protocol.wire.ApproveRepairCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import java.util.List;
import picocli.CommandLine;

@CommandLine.Command(
        description =
                "Decide on the repair of many servers that have fallen silent together, or on rows that are lost.",
        subcommands = {RepairCommand.ApproveRepair.class, RepairCommand.AcceptLoss.class})
public final class RepairCommand extends CommandGroup {
    @CommandLine.Command(
            name = "accept-loss",
            description =
                    "Serve ranges that have lost rows as they are. Import their rows first: a key that is still missing is then \"not found\".")
    static final class AcceptLoss extends ChangeCommand {
        @CommandLine.Option(
                names = "--range",
                required = true,
                arity = "1..*",
                paramLabel = "A..B",
                description = "The ranges, as `status` names them.")
        private List<String> ranges = List.of();

        @Override
        protected int runCommand(AdminClient admin) {
            CommandReply reply = submitCommand(
                    admin,
                    "accept-loss",
                    Command.newBuilder()
                            .setAcceptLoss(AcceptLossCommand.newBuilder().addAllRanges(ranges)));
            return reportReply(reply, () -> "These ranges are served as they are. Take a backup now.");
        }
    }

    @CommandLine.Command(
            name = "approve",
            description = "Rebuild their replicas elsewhere, without waiting an hour for their return.")
    static final class ApproveRepair extends ChangeCommand {
        @Override
        protected int runCommand(AdminClient admin) {
            CommandReply reply = submitCommand(
                    admin, "repair", Command.newBuilder().setApproveRepair(ApproveRepairCommand.getDefaultInstance()));
            return reportReply(
                    reply,
                    () -> "Approved the repair of "
                            + Text.formatCount(reply.getOutcome().getApprovedServersCount(), "server")
                            + ". Follow it with: " + formatCommand("status"));
        }
    }
}
