package io.shardfence.peers;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code scripts/compare-peers}. */
@Command(
        name = "compare-peers",
        sortOptions = false,
        showDefaultValues = true,
        description = "Move the same rows under the same load in each store in turn, and print one line for each run.",
        footer =
                "%nIt needs micromamba, and Cassandra needs Java 17. Exit code 1 means that a run failed or found a wrong row.")
public final class CompareCommand implements Callable<Integer> {
    private static final int MAX_REPLICA_COUNT = 7;

    @Parameters(
            paramLabel = "STORE",
            split = ",",
            defaultValue =
                    "shardfence,kvrocks,kvrocks-unsynced,valkey,valkey-unsynced,mongodb-7.0,mongodb-8.3,cassandra",
            description =
                    "shardfence, shardfence=LAUNCHER for another build, kvrocks[-unsynced], valkey[-unsynced], mongodb-VERSION or cassandra.")
    private List<String> stores;

    @Option(names = "--rounds", defaultValue = "3", description = "How often each store runs.")
    private int roundCount;

    @Option(names = "--rows", defaultValue = "random", description = "The values of 1 KiB: random or json.")
    private Rows rows;

    @Option(names = "--rows-mib", defaultValue = "2048", description = "The size of all rows: a multiple of 256.")
    private int rowsMib;

    @Option(names = "--replicas", defaultValue = "3", description = "The replicas of each of the two shards.")
    private int replicaCount;

    @Option(names = "--write-rate", defaultValue = "500", description = "Zipf writes per second.")
    private int writeRate;

    @Option(names = "--base-port", defaultValue = "21000", description = "The first of 100 ports.")
    private int basePort;

    @Option(names = "--dir", defaultValue = "/var/tmp/shardfence-peers", description = "For installed stores and data.")
    private Path directory;

    @Option(names = "--help", usageHelp = true, description = "Show this help and exit.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CompareCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    static Path getCheckout() {
        return Path.of(System.getProperty("shardfence.checkout"));
    }

    @Override
    public Integer call() {
        if (rowsMib <= 0 || rowsMib % (4 * Rows.CHUNK_MIB) != 0) {
            throw createUsageError("--rows-mib must be a positive multiple of 256, but is " + rowsMib);
        }
        if (replicaCount < 1 || replicaCount > MAX_REPLICA_COUNT) {
            throw createUsageError("--replicas must be from 1 to " + MAX_REPLICA_COUNT + ", but is " + replicaCount);
        }
        Scenario scenario = new Scenario(rows, rowsMib, replicaCount, writeRate, basePort);
        List<Function<Workspace, Store>> factories =
                stores.stream().map(name -> findFactory(name, scenario)).toList();
        System.out.println(Scenario.Report.HEADER);
        boolean isPassed = true;
        for (int index = 0; index < roundCount * stores.size(); index++) {
            isPassed &= runStore(stores.get(index % stores.size()), factories.get(index % stores.size()), scenario);
        }
        return isPassed ? 0 : 1;
    }

    private boolean runStore(String name, Function<Workspace, Store> factory, Scenario scenario) {
        try (Workspace workspace = new Workspace(directory);
                Store store = factory.apply(workspace)) {
            Scenario.Report report = scenario.runScenario(store, workspace);
            System.out.println(report.formatColumns() + (name.contains("=") ? " (" + name + ")" : ""));
            return report.wrongRowCount() == 0;
        } catch (Exception e) {
            System.out.printf(Locale.ROOT, "%s FAILED: %s%n", name, e);
            return false;
        }
    }

    private Function<Workspace, Store> findFactory(String name, Scenario scenario) {
        if (name.startsWith("shardfence=")) {
            return workspace ->
                    new ShardfenceStore(scenario, workspace, Path.of(name.substring(name.indexOf('=') + 1)));
        }
        if (name.startsWith("mongodb-")) {
            return workspace -> new MongoStore(scenario, workspace, name.substring(name.indexOf('-') + 1));
        }
        return switch (name) {
            case "shardfence" ->
                workspace ->
                        new ShardfenceStore(scenario, workspace, getCheckout().resolve(name));
            case "kvrocks", "kvrocks-unsynced" ->
                workspace -> new KvrocksStore(scenario, workspace, name.equals("kvrocks"));
            case "valkey", "valkey-unsynced" ->
                workspace -> new ValkeyStore(scenario, workspace, name.equals("valkey"));
            case "cassandra" -> workspace -> new CassandraStore(scenario, workspace);
            default -> throw createUsageError("unknown store " + name);
        };
    }

    private CommandLine.ParameterException createUsageError(String message) {
        return new CommandLine.ParameterException(new CommandLine(new CompareCommand()), message);
    }
}
