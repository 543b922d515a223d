package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.NodeSelection;
import io.shardfence.protocol.wire.CanRestartDomainQuery;
import io.shardfence.protocol.wire.CheckReply;
import java.util.function.Supplier;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "can-restart",
        description =
                "Probe every replica. Exit 0 only if every group keeps a usable quorum, and every backup its cut, without the nodes, else 3.")
public final class CanRestartCommand extends CheckCommand {
    private static final long POLL_INTERVAL_MS = 250;

    @ArgGroup(multiplicity = "1")
    private NodeSelection nodes;

    @Option(names = "--wait", description = "Repeat the check until it passes, or until --timeout if that is given.")
    private boolean waits;

    @Override
    protected int runCommand(AdminClient admin) throws InterruptedException {
        CanRestartDomainQuery domain = CanRestartDomainQuery.newBuilder()
                .setZone(nodes.getZone())
                .setHost(nodes.getHost())
                .build();
        Supplier<CheckReply> check =
                nodes.isSingleNode() ? () -> admin.checkRestart(nodes.getName()) : () -> admin.checkRestart(domain);
        long deadlineNs = System.nanoTime() + getTimeout().toNanos();
        String lastNotice = "";
        CheckReply reply = runCheck(check);
        while (waits && !reply.getOk() && !(hasTimeoutOption() && System.nanoTime() - deadlineNs >= 0)) {
            if (!reply.getSummary().equals(lastNotice)) {
                lastNotice = reply.getSummary();
                getErr().println(describeCheck(reply, "Waiting"));
            }
            Thread.sleep(POLL_INTERVAL_MS);
            reply = runCheck(check);
        }
        return reportCheck(reply, "Safe to restart", "Not safe to restart");
    }
}
