package io.shardfence.cli;

import io.shardfence.api.local.Ports;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.CredentialsGenerator;
import io.shardfence.config.NodeEntry;
import io.shardfence.storage.rocks.BackgroundWork;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Runs four nodes and the latency-sensitive commands in one JVM, so that the launcher can record which classes they load
 * and put those in a class data sharing archive. See journal/cli-startup.md.
 */
public final class StartupTraining {
    private static final String BACKUP_PLACEHOLDER = "BACKUP";
    private static final List<String> COMMANDS = List.of(
            "stop",
            "stop --json",
            "status",
            "status --json",
            "reshard --id job --range 0%..50% --to 1",
            "jobs",
            "abort job",
            "start",
            "start --all",
            "step-down",
            "moves",
            "history",
            "shard list",
            "drain 0 --dry-run",
            "backup --output " + BACKUP_PLACEHOLDER,
            "restore " + BACKUP_PLACEHOLDER,
            "locate key");

    private StartupTraining() {}

    /** The one argument is an empty directory for the nodes' data. */
    public static void main(String[] arguments) {
        ClusterFile file = createClusterFile(Path.of(arguments[0]));
        CredentialsGenerator.createCredentials(file);
        Preloader.start(List.of("--cluster", file.path().toString()));
        for (NodeEntry node : file.nodes()) {
            String flag = node.role() == NodeEntry.Role.COORDINATOR ? " --bootstrap" : "";
            Thread thread = new Thread(() -> runCommand(node.role() + " --node " + node.name() + flag, file));
            thread.setDaemon(true);
            thread.start();
        }
        boolean succeeded = COMMANDS.stream().allMatch(command -> runCommand(command, file) == ExitCodes.OK);
        // The nodes' shutdown hooks would only delay the launcher.
        BackgroundWork.cancelAndWait();
        Runtime.getRuntime().halt(succeeded ? ExitCodes.OK : ExitCodes.FAILED);
    }

    private static ClusterFile createClusterFile(Path directory) {
        int port = Ports.findFreeRange(9);
        return new ClusterFileBuilder(directory.resolve("cluster.yaml"))
                .addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", port, port + 1, 0)
                .addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", port + 5, port + 6, 0)
                .addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", port + 7, port + 8, 0)
                .addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, "", port + 2, port + 3, port + 4)
                .setCredentialsDirectory("credentials")
                .setShardCount(2)
                .setReplicaCount(1)
                .build()
                .save();
    }

    private static int runCommand(String command, ClusterFile file) {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
        Collections.replaceAll(
                arguments,
                BACKUP_PLACEHOLDER,
                file.path().resolveSibling("backup").toString());
        arguments.addAll(List.of("--cluster", file.path().toString()));
        // Standard error is the launcher's log, which must say why the training failed.
        return Main.runCommand(
                arguments,
                new PrintWriter(Writer.nullWriter()),
                new PrintWriter(System.err, true, StandardCharsets.UTF_8));
    }
}
