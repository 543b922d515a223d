package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.protocol.wire.CheckReply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "can-restart",
        description = "Probe every replica. Exit 0 only if every group keeps a usable quorum without a node, else 3.")
public final class CanRestartCommand extends CheckCommand {
    private static final long POLL_INTERVAL_MS = 250;

    @Parameters(paramLabel = "NAME", description = "The node to stop or restart.")
    private String name;

    @Option(names = "--wait", description = "Repeat the check until it passes, or until --timeout if that is given.")
    private boolean waits;

    @Override
    protected int runCommand(AdminClient admin) throws InterruptedException {
        if (name.isEmpty()) {
            throw new IllegalArgumentException("the name of the node must not be empty");
        }
        long deadlineNs = System.nanoTime() + getTimeout().toNanos();
        String lastNotice = "";
        CheckReply reply = runCheck(() -> admin.checkRestart(name));
        while (waits && !reply.getOk() && !(hasTimeoutOption() && System.nanoTime() - deadlineNs >= 0)) {
            if (!reply.getSummary().equals(lastNotice)) {
                lastNotice = reply.getSummary();
                getErr().println(describeCheck(reply, "Waiting"));
            }
            Thread.sleep(POLL_INTERVAL_MS);
            reply = runCheck(() -> admin.checkRestart(name));
        }
        return reportCheck(reply, "Safe to restart", "Not safe to restart");
    }
}
