package io.shardfence.peers;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Kvrocks' migration of raw key-value pairs, without its rate limits. */
final class KvrocksStore extends SlotStore {
    private static final String VERSION = "2.14";
    private static final int ROWS_PER_TAG = 64;
    private static final String MOVED_SLOTS = "0-" + LAST_MOVED_SLOT;
    private static final String CONFIGURATION = """
            bind %s
            port %d
            dir %s
            cluster-enabled yes
            rocksdb.write_options.sync %s
            migrate-type raw-key-value
            migrate-speed 0
            migrate-batch-rate-limit-mb 1000000
            migrate-batch-size-kb 4096
            """;

    KvrocksStore(Scenario scenario, Workspace workspace, boolean isSynced) {
        super(scenario, workspace, isSynced);
    }

    @Override
    public String startCluster() throws IOException {
        Path program = workspace.installPackage("kvrocks", VERSION).resolve("kvrocks");
        for (int server = 0; server < scenario.getServerCount(); server++) {
            Path directory = workspace.createDirectory("server-" + server);
            String text = CONFIGURATION.formatted(Workspace.HOST, getPort(server), directory, isSynced ? "yes" : "no");
            workspace.startServer(
                    directory, List.of(program, "-c", Files.writeString(directory.resolve("conf"), text)));
        }
        waitForServers();
        String topology = listServers().mapToObj(this::describeServer).collect(Collectors.joining("\n"));
        listServers().forEach(server -> {
            sendCommand(server, "CLUSTERX", "SETNODEID", getId(server));
            sendCommand(server, "CLUSTERX", "SETNODES", topology, 1);
        });
        Polling.waitUntil(
                "the replicas' links",
                () -> listServers()
                        .skip(2)
                        .allMatch(server -> readInfo(server, "replication", "master_link_status")
                                .equals("up")));
        connectClient();
        return "Kvrocks " + readInfo(0, "server", "kvrocks_version") + (isSynced ? "" : ", unsynced");
    }

    /** Kvrocks syncs each command of a pipeline by itself, so rows are loaded with MSET, whose keys must share a tag. */
    @Override
    public void loadRows(int firstRow, int endRow) {
        for (int row = firstRow; row < endRow; row += ROWS_PER_TAG) {
            getClient(0)
                    .mset(IntStream.range(row, row + ROWS_PER_TAG)
                            .boxed()
                            .flatMap(member ->
                                    Stream.of(encodeKey(member), scenario.rows().encodeValue(member, 0)))
                            .toArray(byte[][]::new));
        }
    }

    @Override
    byte[] encodeKey(int row) {
        return ("{" + row / ROWS_PER_TAG + "}" + row).getBytes(StandardCharsets.US_ASCII);
    }

    @Override
    long readReplicationOffset(int server) {
        return Long.parseLong(readInfo(server, "replication", server < 2 ? "master_repl_offset" : "slave_repl_offset"));
    }

    @Override
    void migrateSlots() {
        sendCommand(0, "CLUSTERX", "MIGRATE", MOVED_SLOTS, getId(1));
        Polling.waitUntil(
                "the migration", () -> sendCommand(0, "CLUSTER", "INFO").contains("migrating_state: success"));
        listServers().skip(1).forEach(this::assignMovedSlots);
    }

    /** The donor blocks while it deletes each slot, which takes seconds if writes are synced. */
    @Override
    public void finishMove() {
        assignMovedSlots(0);
    }

    private void assignMovedSlots(int server) {
        sendCommand(server, "CLUSTERX", "SETSLOT", MOVED_SLOTS, "NODE", getId(1), 2);
    }

    private String describeServer(int server) {
        String role = server == 0 ? "master - 0-" + LAST_SLOT : server == 1 ? "master -" : "slave " + getId(server % 2);
        return getId(server) + " " + Workspace.HOST + " " + getPort(server) + " " + role;
    }

    private static String getId(int server) {
        return String.format(Locale.ROOT, "%040d", server);
    }
}
