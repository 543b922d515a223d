package io.shardfence.coordinator.repository;

import io.shardfence.protocol.env.BackupWorkers;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;

/** Gives each shard's upload to whichever of its replicas first has a free thread, so that a slow server uploads fewer shards. */
final class UploadQueue {
    private final Starter starter;
    private final Map<Integer, Server> serversById = new TreeMap<>();
    private final Map<Integer, Server> serversByShard = new TreeMap<>();
    private final BitSet addedShards = new BitSet();

    interface Starter {
        void startUpload(int shard, int server);
    }

    /** A shard stays in the queues of its other replicas after its start. */
    private static final class Server {
        final int id;
        final Queue<Integer> preferredShards = new ArrayDeque<>();
        /** Taken from the end, which the preferred servers of these shards would reach last. */
        final Queue<Integer> otherShards = Collections.asLifoQueue(new ArrayDeque<>());

        int runningCount;

        Server(int id) {
            this.id = id;
        }
    }

    UploadQueue(Starter starter) {
        this.starter = starter;
    }

    /** Continues an upload that an earlier leader has given to {@code server}. Must precede the first {@link #addShard}. */
    void continueShard(int shard, int server) {
        startShard(serversById.computeIfAbsent(server, Server::new), shard);
    }

    /** {@code servers} must not be empty. The first one is preferred, and starts at once if it can. */
    void addShard(int shard, List<Integer> servers) {
        addedShards.set(shard);
        for (int id : servers) {
            Server server = serversById.computeIfAbsent(id, Server::new);
            (id == servers.get(0) ? server.preferredShards : server.otherShards).add(shard);
        }
        Server preferred = Objects.requireNonNull(serversById.get(servers.get(0)));
        startShards(preferred, preferred.preferredShards);
    }

    /** Must follow the last {@link #addShard}. */
    void startIdleServers() {
        serversById.values().forEach(server -> startShards(server, server.otherShards));
    }

    /** Returns whether {@code shard} was added, and its upload has not started. */
    boolean isQueued(int shard) {
        return addedShards.get(shard) && !serversByShard.containsKey(shard);
    }

    void finishShard(int shard) {
        Server server = Objects.requireNonNull(serversByShard.get(shard));
        server.runningCount--;
        startShards(server, server.preferredShards);
        startShards(server, server.otherShards);
    }

    private void startShards(Server server, Queue<Integer> shards) {
        while (server.runningCount < BackupWorkers.MAX_UPLOAD_COUNT && !shards.isEmpty()) {
            startShard(server, shards.remove());
        }
    }

    private void startShard(Server server, int shard) {
        if (serversByShard.putIfAbsent(shard, server) == null) {
            server.runningCount++;
            starter.startUpload(shard, server.id);
        }
    }
}
