package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.ApproveRepairCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import picocli.CommandLine;

@CommandLine.Command(
        description = "Decide on the repair of many servers that have fallen silent together.",
        subcommands = RepairCommand.ApproveRepair.class)
public final class RepairCommand extends CommandGroup {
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
