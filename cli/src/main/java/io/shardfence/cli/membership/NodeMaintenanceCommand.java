package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.Command;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(
        name = "maintenance",
        description = "Move a server's leadership away, and defer its repair, as for a reboot.")
final class NodeMaintenanceCommand extends ChangeCommand {
    @Parameters(paramLabel = "NAME", description = "The server.")
    private String name;

    @ArgGroup(multiplicity = "1")
    private Period period;

    static final class Period {
        @Option(
                names = "--for",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "End the maintenance after this time, like 30m; at most 7d.")
        private Duration duration = Duration.ZERO;

        @Option(names = "--end", description = "End the maintenance now.")
        private boolean ends;
    }

    @Override
    protected int runCommand(AdminClient admin) {
        Command.Builder command = Command.newBuilder();
        command.getMaintenanceBuilder().setNode(name).setDurationMs(period.duration.toMillis());
        return reportReply(submitCommand(admin, "maintenance", command), this::describeResult);
    }

    private String describeResult() {
        return period.ends
                ? Text.escapeUnprintable(name) + " is not in maintenance."
                : Text.escapeUnprintable(name) + " is in maintenance for "
                        + Durations.formatMillis(period.duration.toMillis()) + ".\nBefore you shut it down: "
                        + formatCommand("node can-restart " + Text.quoteForShell(name) + " --wait");
    }
}
