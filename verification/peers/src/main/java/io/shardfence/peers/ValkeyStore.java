package io.shardfence.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Valkey's atomic slot migration. */
final class ValkeyStore extends SlotStore {
    private static final String VERSION = "9.1";
    private static final int BUS_PORT_OFFSET = 50;
    private static final String CONFIGURATION = """
            bind %s
            port %d
            cluster-port %d
            cluster-enabled yes
            cluster-allow-replica-migration no
            appendonly yes
            appendfsync %s
            save ""
            hz 100
            repl-diskless-sync-delay 0
            client-output-buffer-limit replica 0 0 0
            """;

    ValkeyStore(Scenario scenario, Workspace workspace, boolean isSynced) {
        super(scenario, workspace, isSynced);
    }

    @Override
    public String startCluster() throws IOException {
        Path program = workspace.installPackage("valkey-server", VERSION).resolve("valkey-server");
        for (int server = 0; server < scenario.getServerCount(); server++) {
            Path directory = workspace.createDirectory("server-" + server);
            String text = CONFIGURATION.formatted(
                    Workspace.HOST,
                    getPort(server),
                    getPort(server) + BUS_PORT_OFFSET,
                    isSynced ? "always" : "everysec");
            workspace.startServer(directory, List.of(program, Files.writeString(directory.resolve("conf"), text)));
        }
        waitForServers();
        sendCommand(0, "CLUSTER", "ADDSLOTSRANGE", 0, LAST_SLOT);
        listServers()
                .skip(1)
                .forEach(server -> sendCommand(
                        server, "CLUSTER", "MEET", Workspace.HOST, getPort(0), getPort(0) + BUS_PORT_OFFSET));
        listServers().skip(2).forEach(this::startReplication);
        Polling.waitUntil(
                "the cluster",
                () -> listServers()
                        .allMatch(
                                server -> sendCommand(server, "CLUSTER", "INFO").contains("cluster_state:ok")));
        connectClient();
        return "Valkey " + readInfo(0, "server", "valkey_version") + (isSynced ? "" : ", unsynced");
    }

    @Override
    long readReplicationOffset(int server) {
        return Long.parseLong(readInfo(server, "replication", "master_repl_offset"));
    }

    @Override
    void migrateSlots() {
        sendCommand(0, "CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, LAST_MOVED_SLOT, "NODE", readId(1));
        // The recipient is asked, because the donor blocks while it deletes the rows that have left.
        Polling.waitUntil(
                "the migration",
                () -> sendCommand(1, "CLUSTER", "GETSLOTMIGRATIONS").contains("success"));
    }

    private void startReplication(int server) {
        Polling.retryAction("replica " + server, () -> sendCommand(server, "CLUSTER", "REPLICATE", readId(server % 2)));
        Polling.waitUntil(
                "the link of replica " + server,
                () -> readInfo(server, "replication", "master_link_status").equals("up"));
    }

    private String readId(int server) {
        return sendCommand(server, "CLUSTER", "MYID");
    }
}
