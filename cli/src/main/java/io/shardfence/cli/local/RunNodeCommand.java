package io.shardfence.cli.local;

import io.shardfence.backup.job.ServerWorkers;
import io.shardfence.backup.load.SourceReaders;
import io.shardfence.cli.support.CliCommand;
import io.shardfence.cli.support.ClusterOption;
import io.shardfence.cli.warmup.CoordinatorWarmUp;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.server.NodeProcess;
import io.shardfence.server.http.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node of the cluster file in the foreground. */
public abstract class RunNodeCommand extends CliCommand {
    @Mixin
    private ClusterOption cluster;

    @Option(
            names = "--node",
            required = true,
            paramLabel = "NAME",
            description = "The node's name in the cluster file.")
    private String name;

    final int runNode(NodeEntry.Role role, boolean bootstrap, Runnable onFormed) {
        ClusterFile file = cluster.loadClusterFile();
        NodeEntry.Role actualRole = file.getNode(name).role();
        if (actualRole != role) {
            throw new IllegalArgumentException(
                    name + " is a " + actualRole + "; run `shardfence " + actualRole + " --node " + name + "`");
        }
        NodeProcess.run(
                file,
                name,
                bootstrap,
                onFormed,
                logicExecutor -> new NodeProcess.Workers(
                        new ServerWorkers(file, logicExecutor), new SourceReaders(file, logicExecutor)),
                ServiceLoader.load(CommandRunner.class).findFirst().orElseThrow(),
                CoordinatorWarmUp::startThread);
        throw new IllegalStateException("the node returned instead of ending the process");
    }

    @Command(description = "Run one coordinator in the foreground.")
    public static final class Coordinator extends RunNodeCommand {
        @Option(
                names = "--bootstrap",
                description = "Form the coordinator group. Only for a new cluster's first start.")
        private boolean bootstrap;

        @Option(
                names = "--bootstrap-marker",
                paramLabel = "FILE",
                description = "As --bootstrap if FILE exists. It is deleted once the cluster has formed.")
        private @Nullable Path marker;

        @Override
        public Integer call() {
            boolean hasMarker = marker != null && Files.exists(marker);
            return runNode(NodeEntry.Role.COORDINATOR, bootstrap || hasMarker, this::deleteMarker);
        }

        private void deleteMarker() {
            try {
                if (marker != null) {
                    Files.deleteIfExists(marker);
                }
            } catch (IOException e) {
                printNotice("cannot delete the bootstrap marker: " + e);
            }
        }
    }

    @Command(description = "Run one server in the foreground.")
    public static final class Server extends RunNodeCommand {
        @Override
        public Integer call() {
            return runNode(NodeEntry.Role.SERVER, false, () -> {});
        }
    }
}
