package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminClient;
import picocli.CommandLine.Command;

@Command(description = "Probe every replica. Exit 0 only if every shard serves and has a usable spare replica, else 3.")
public final class HealthCommand extends CheckCommand {
    @Override
    protected int runCommand(AdminClient admin) {
        return reportCheck(runCheck(admin::checkHealth), "Healthy", "Not healthy");
    }
}
