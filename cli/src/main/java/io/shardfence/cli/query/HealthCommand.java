package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Probe every replica. Exit 0 only if every shard serves and has a usable spare replica, else 3.")
public final class HealthCommand extends CheckCommand {
    @Option(
            names = "--strict",
            description = "Also exit 3 for a dead node, or if the loss of one zone would take a quorum.")
    private boolean isStrict;

    @Override
    protected int runCommand(AdminClient admin) {
        return reportCheck(
                runCheck(isStrict ? admin::checkHealthStrictly : admin::checkHealth), "Healthy", "Not healthy");
    }
}
