package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.query.ScrubText;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.StartScrubCommand;
import io.shardfence.protocol.wire.StatusReply;
import picocli.CommandLine;

@CommandLine.Command(
        description = "Compare the shards' replicas now, instead of over a week, or show the result.",
        subcommands = {ScrubCommand.StartScrub.class, ScrubCommand.ShowScrub.class})
public final class ScrubCommand extends CommandGroup {
    @CommandLine.Command(name = "start", description = "Begin a pass on every shard, as fast as users' latency allows.")
    static final class StartScrub extends ChangeCommand {
        @Override
        protected int runCommand(AdminClient admin) {
            return reportReply(
                    submitCommand(
                            admin, "scrub", Command.newBuilder().setStartScrub(StartScrubCommand.getDefaultInstance())),
                    () -> "Started a scrub. Follow it with: " + formatCommand("scrub status"));
        }
    }

    @CommandLine.Command(name = "status", description = "Show the progress, and damaged or differing replicas.")
    static final class ShowScrub extends ClusterCommand {
        @Override
        protected int runCommand(AdminClient admin) {
            StatusReply status = admin.getStatus();
            printResult(status.getScrub(), () -> ScrubText.describeScrub(status));
            return ExitCodes.OK;
        }
    }
}
