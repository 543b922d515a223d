package io.shardfence.cli.support;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.EntryCheck;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.config.ClusterFile;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that talks to a cluster. */
public abstract class ClusterCommand extends CliCommand {
    @Mixin
    private ClusterOption cluster;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            converter = Durations.class,
            description = "How long to retry each request (default: 30s).")
    private @Nullable Duration timeout;

    private @Nullable ClusterFile clusterFile;

    @Override
    public Integer call() throws Exception {
        try (AdminClient admin = AdminClient.connect(getClusterFile()).withTimeout(getTimeout())) {
            return runCommand(admin);
        }
    }

    /** Returns the exit code. */
    protected abstract int runCommand(AdminClient admin) throws Exception;

    protected final ClusterFile getClusterFile() {
        if (clusterFile == null) {
            clusterFile = cluster.loadClusterFile();
        }
        return clusterFile;
    }

    /** See {@link LocalCommandAudit}. It does nothing without a cluster file. */
    protected final void recordLocalCommand(String name, String source, String destination, boolean needsCluster)
            throws InterruptedException {
        if (!cluster.isPresent()) {
            return;
        }
        boolean isRecorded = new LocalCommandAudit(this::getClusterFile, this::printNotice, timeout)
                .recordCommand(name, source, destination, needsCluster);
        if (needsCluster && !isRecorded) {
            // No coordinator has checked the role, and a writer's import would be refused only after its rows.
            try (ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
                EntryCheck.requirePermission(client);
            }
        }
    }

    protected final Duration getTimeout() {
        return timeout == null ? AdminClient.DEFAULT_TIMEOUT : timeout;
    }

    protected final boolean hasTimeoutOption() {
        return timeout != null;
    }

    /** Returns the timeout of a last request, after which the process must exit within {@code --timeout} of its start. */
    protected final Duration getRemainingTimeout() {
        return ProcessDeadline.getRemainingTimeout(getTimeout(), ProcessDeadline.getElapsedTime());
    }

    /** Returns the time since the launcher started. */
    protected static Duration getElapsedTime() {
        return ProcessDeadline.getElapsedTime();
    }

    /** See {@link ClusterOption#formatCommand}. Quote the user's text with {@link Text#quoteForShell}. */
    protected final String formatCommand(String arguments) {
        return cluster.formatCommand(arguments);
    }
}
