package io.shardfence.bench.commands;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Prints the CPU time that the servers spend on each command, with 64 clients on tags of their own. Its arguments are the cluster file of an
 * empty local cluster, and optionally a pattern that selects cases by name. See scripts/measure-commands.
 */
public final class CommandCosts {
    private static final int CLIENT_COUNT = 64;
    private static final long MEASUREMENT_NS = TimeUnit.SECONDS.toNanos(2);

    private final List<String> tags = IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> "{merchant" + index + "}:")
            .toList();
    private final List<BlockingRespClient> connections = new ArrayList<>();
    private final List<ProcessHandle> servers = new ArrayList<>();
    private final ShardfenceClient client;

    private interface Round {
        void runRound() throws IOException;
    }

    private CommandCosts(ClusterFile file, ShardfenceClient client) throws IOException {
        this.client = client;
        List<NodeEntry> entries = file.getNodes(NodeEntry.Role.SERVER);
        try (AdminClient admin = AdminClient.connect(file)) {
            entries.forEach(entry ->
                    servers.add(ProcessHandle.of(admin.getNode(entry).getPid()).orElseThrow()));
        }
        for (int index = 0; index < CLIENT_COUNT; index++) {
            connections.add(new BlockingRespClient(entries.get(index % entries.size())));
        }
    }

    public static void main(String[] arguments) throws IOException {
        ClusterFile file = ClusterFile.load(Path.of(arguments[0]));
        Pattern selection = Pattern.compile(arguments.length > 1 ? arguments[1] : "");
        try (ShardfenceClient client = ShardfenceClient.connect(file, Duration.ofMinutes(1))) {
            CommandCosts costs = new CommandCosts(file, client);
            costs.loadRows();
            List<CommandCase> cases = CommandCase.listCases().stream()
                    .filter(command -> selection.matcher(command.name()).find())
                    .toList();
            for (CommandCase command : cases) {
                // The first pass warms up the compiler.
                costs.measureCase(command);
            }
            System.out.println(
                    "| Command | RESP: CPU-us | operations/s | Java: CPU-us | operations/s |\n|---|---|---|---|---|");
            for (CommandCase command : cases) {
                System.out.println(costs.measureCase(command));
            }
        }
    }

    private void loadRows() {
        for (String tag : tags) {
            List<CompletableFuture<Void>> writes = new ArrayList<>();
            writes.add(client.set(CommandCase.encode(tag + "small"), CommandCase.encode(CommandCase.SMALL_VALUE)));
            writes.add(client.set(CommandCase.encode(tag + "large"), CommandCase.encode(CommandCase.LARGE_VALUE)));
            for (int index = 0; index < CommandCase.TAG_ROW_COUNT; index++) {
                writes.add(client.set(
                        CommandCase.encode(CommandCase.getRowKey(tag, index)),
                        CommandCase.encode(CommandCase.SMALL_VALUE)));
            }
            writes.forEach(CompletableFuture::join);
        }
    }

    private String measureCase(CommandCase command) throws IOException {
        var javaCall = command.javaCall();
        String respCost = measureRounds(() -> runRespRound(command));
        String javaCost = javaCall == null
                ? " | "
                : measureRounds(() -> tags.stream()
                        .map(tag -> javaCall.apply(client, tag))
                        .toList()
                        .forEach(result -> checkResult(command, result.join())));
        return "| " + command.name() + " | " + respCost + " | " + javaCost + " |";
    }

    private void runRespRound(CommandCase command) throws IOException {
        List<List<List<List<String>>>> rounds =
                tags.stream().map(command.respRounds()).toList();
        for (int round = 0; round < rounds.get(0).size(); round++) {
            for (int index = 0; index < CLIENT_COUNT; index++) {
                connections.get(index).sendCommands(rounds.get(index).get(round));
            }
            for (BlockingRespClient connection : connections) {
                Object reply = null;
                for (int count = rounds.get(0).get(round).size(); count > 0; count--) {
                    reply = connection.readReply();
                }
                checkResult(
                        command,
                        round + 1 < rounds.get(0).size() || command.respCheck().test(reply));
            }
        }
    }

    private String measureRounds(Round round) throws IOException {
        long startCpuNs = readCpuNs();
        long startNs = System.nanoTime();
        long operationCount = 0;
        for (; System.nanoTime() - startNs < MEASUREMENT_NS; operationCount += CLIENT_COUNT) {
            round.runRound();
        }
        return String.format(
                Locale.ROOT,
                "%.1f | %.0f",
                (readCpuNs() - startCpuNs) / 1e3 / operationCount,
                operationCount * 1e9 / (System.nanoTime() - startNs));
    }

    private long readCpuNs() {
        return servers.stream()
                .mapToLong(
                        server -> server.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private static void checkResult(CommandCase command, boolean isRight) {
        if (!isRight) {
            throw new IllegalStateException(command.name() + " has returned a wrong result");
        }
    }
}
