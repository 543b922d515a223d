package io.shardfence.cli;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.CredentialsGenerator;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Limits;
import io.shardfence.storage.rocks.database.BackgroundWork;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Runs five nodes, a move and the latency-sensitive commands in one JVM, so that the launcher can record which classes they
 * load and put those in a class data sharing archive. See journal/decisions/cli-startup.md.
 */
public final class StartupTraining {
    private static final int VALUE_BYTES = 16 << 10;

    /** Enough for half of the rows to travel as a table file. */
    private static final int ROW_COUNT = 4 * Limits.MIN_TABLE_COPY_BYTES / VALUE_BYTES;

    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(1);
    private static final String BACKUP_PLACEHOLDER = "BACKUP";
    private static final List<String> COMMANDS = List.of(
            "stop",
            "start",
            "stop --json",
            "status",
            "status --json",
            "reshard --id job --range 0%..50% --to 1",
            "jobs",
            "abort job",
            "start --all",
            "step-down",
            "moves",
            "history",
            "shard list",
            "drain 0 --dry-run",
            "backup --output " + BACKUP_PLACEHOLDER,
            "restore " + BACKUP_PLACEHOLDER,
            "start --all",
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
        boolean succeeded =
                COMMANDS.stream().allMatch(command -> runCommand(command, file) == ExitCodes.OK) && moveUnderLoad(file);
        // The nodes' shutdown hooks would only delay the launcher.
        BackgroundWork.cancelAndWait();
        Runtime.getRuntime().halt(succeeded ? ExitCodes.OK : ExitCodes.FAILED);
    }

    /** A server's first move would otherwise parse and verify its classes on the logic thread, some during a freeze. */
    private static boolean moveUnderLoad(ClusterFile file) {
        try (ShardfenceClient client = ShardfenceClient.connect(file, WRITE_TIMEOUT)) {
            IntStream.range(0, ROW_COUNT)
                    .mapToObj(row -> writeRow(client, row))
                    .toList()
                    .forEach(CompletableFuture::join);
            var exitCode = CompletableFuture.supplyAsync(
                    () -> runCommand("reshard --id move --range 50%..100% --to 0 --wait", file),
                    task -> new Thread(task).start());
            for (int row = 0; !exitCode.isDone(); row = (row + 1) % ROW_COUNT) {
                writeRow(client, row).join();
            }
            return exitCode.join() == ExitCodes.OK;
        } catch (RuntimeException e) {
            System.err.println("the move under load failed: " + e);
            return false;
        }
    }

    private static CompletableFuture<Void> writeRow(ShardfenceClient client, int row) {
        return client.set(Integer.toString(row).getBytes(StandardCharsets.UTF_8), new byte[VALUE_BYTES]);
    }

    private static ClusterFile createClusterFile(Path directory) {
        int port = Ports.findFreeRange(12);
        return new ClusterFileBuilder(directory.resolve("cluster.yaml"))
                .addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", port, port + 1, 0)
                .addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", port + 5, port + 6, 0)
                .addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", port + 7, port + 8, 0)
                .addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, "", port + 2, port + 3, port + 4)
                .addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, "", port + 9, port + 10, port + 11)
                .setCredentialsDirectory("credentials")
                .setShardCount(2)
                // Followers export, confirm and relay. A lambda that the archive lacks takes milliseconds to link.
                .setReplicaCount(2)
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
