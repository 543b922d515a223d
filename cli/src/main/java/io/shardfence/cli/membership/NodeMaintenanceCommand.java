package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.NodeSelection;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.Command;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

@CommandLine.Command(
        name = "maintenance",
        description = "Move leadership away from servers, and defer their repair, as for a reboot.")
final class NodeMaintenanceCommand extends ChangeCommand {
    @ArgGroup(multiplicity = "1")
    private NodeSelection servers;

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
        long durationMs = period.duration.toMillis();
        if (servers.isSingleNode()) {
            command.getMaintenanceBuilder().setNode(servers.getName()).setDurationMs(durationMs);
        } else {
            command.getDomainMaintenanceBuilder()
                    .setZone(servers.getZone())
                    .setHost(servers.getHost())
                    .setDurationMs(durationMs);
        }
        return reportReply(submitCommand(admin, "maintenance", command), this::describeResult);
    }

    private String describeResult() {
        String subject = Text.escapeUnprintable(
                servers.isSingleNode()
                        ? servers.getName()
                        : servers.getZone().isEmpty() ? "Host " + servers.getHost() : "Zone " + servers.getZone());
        return period.ends
                ? subject + " is not in maintenance."
                : subject + " is in maintenance for "
                        + Durations.formatMillis(period.duration.toMillis()) + ".\nBefore you shut it down: "
                        + formatCommand("node can-restart " + servers.formatArguments() + " --wait");
    }
}
