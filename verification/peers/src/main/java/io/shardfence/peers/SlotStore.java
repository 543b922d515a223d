package io.shardfence.peers;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.util.SafeEncoder;

/**
 * A store with the hash slots of Redis Cluster and asynchronous replication. Servers 0 and 1 are the primaries, and each
 * other server replicates the one whose index has its parity.
 */
abstract class SlotStore extends RespStore {
    static final int LAST_SLOT = 16_383;
    static final int LAST_MOVED_SLOT = LAST_SLOT / 2;

    final Workspace workspace;
    /** Whether a write is acknowledged only after the primary's fsync. Neither store does that by default. */
    final boolean isSynced;

    SlotStore(Scenario scenario, Workspace workspace, boolean isSynced) {
        super(scenario);
        this.workspace = workspace;
        this.isSynced = isSynced;
    }

    /** Returns how far {@code server} is in its shard's replication stream. */
    abstract long readReplicationOffset(int server);

    /** Moves the slots up to {@link #LAST_MOVED_SLOT} to server 1, and returns when it owns them. */
    abstract void migrateSlots();

    @Override
    public void finishLoad() {
        waitForReplicas(0);
    }

    @Override
    public double moveRows() {
        migrateSlots();
        waitForReplicas(1);
        return (LAST_MOVED_SLOT + 1.0) / (LAST_SLOT + 1);
    }

    IntStream listServers() {
        return IntStream.range(0, scenario.getServerCount());
    }

    int getPort(int server) {
        return scenario.basePort() + server;
    }

    void waitForServers() {
        listServers().forEach(server -> Polling.retryAction("server " + server, () -> sendCommand(server, "PING")));
    }

    void connectClient() {
        addClient(RedisClusterClient.builder()
                .nodes(Set.of(new HostAndPort(Workspace.HOST, getPort(0))))
                .clientConfig(CLIENT_CONFIG)
                .poolConfig(createPoolConfig())
                .build());
    }

    /** Returns the reply as text. */
    String sendCommand(int server, String name, Object... arguments) {
        try (Jedis connection = new Jedis(Workspace.HOST, getPort(server), CLIENT_CONFIG.getSocketTimeoutMillis())) {
            Object reply = connection.sendCommand(
                    () -> name.getBytes(StandardCharsets.US_ASCII),
                    Stream.of(arguments).map(Object::toString).toArray(String[]::new));
            return String.valueOf(SafeEncoder.encodeObject(reply));
        }
    }

    String readInfo(int server, String section, String field) {
        return sendCommand(server, "INFO", section)
                .lines()
                .filter(line -> line.startsWith(field + ":"))
                .map(line -> line.substring(field.length() + 1))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("INFO " + section + " has no " + field));
    }

    private void waitForReplicas(int primary) {
        long offset = readReplicationOffset(primary);
        List<Integer> replicas =
                listServers().filter(server -> server % 2 == primary).boxed().toList();
        Polling.waitUntil(
                "the replicas of server " + primary,
                () -> replicas.stream().allMatch(server -> readReplicationOffset(server) >= offset));
    }
}
