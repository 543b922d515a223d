package io.shardfence.coordinator.monitor;

import io.shardfence.protocol.RelayForwarder;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts the leader's discoveries of routes to the servers with which it has lost contact. Each one floods about 80 messages,
 * and an overload makes every server look cut off, so their rate has a limit that is independent of the cluster's size.
 */
final class RouteDiscoveries {
    /** Three heartbeat intervals. */
    private static final long MAX_SILENCE_MS = 3 * NodeLiveness.HEARTBEAT_INTERVAL_MS;

    private static final int MAX_COUNT_PER_TICK = 2;

    /** While input is queued, one discovery starts in this time. */
    private static final long BACKLOG_INTERVAL_MS = 500;

    /** The delay before another attempt grows with the silence between these limits, because the server is probably down. */
    private static final long MIN_RETRY_DELAY_MS = 500;

    private static final long MAX_RETRY_DELAY_MS = 2_000;
    private static final int SILENCE_PER_RETRY_DELAY = 8;

    private final Scheduler scheduler;
    private final RelayForwarder forwarder;
    private final Int2ObjectLinkedOpenHashMap<Target> targets = new Int2ObjectLinkedOpenHashMap<>();
    /** Holds each server at most once. */
    private final IntLinkedOpenHashSet queue = new IntLinkedOpenHashSet();

    private List<Integer> coordinators = List.of();
    private long nextBacklogStartMs = Long.MIN_VALUE;

    private static final class Target {
        final List<ShardInfo> shards = new ArrayList<>();
        long contactMs;
        long dueMs;
        int attemptCount;
    }

    RouteDiscoveries(Scheduler scheduler, RelayForwarder forwarder) {
        this.scheduler = scheduler;
        this.forwarder = forwarder;
    }

    void setTopology(Topology topology) {
        coordinators = Topologies.listCoordinators(topology);
        targets.values().forEach(target -> target.shards.clear());
        topology.getShardsList()
                .forEach(shard -> shard.getReplicasList()
                        .forEach(server -> getTarget(server).shards.add(shard)));
    }

    /** Records that messages pass between this coordinator and {@code server} in both directions. */
    void recordContact(int server) {
        Target target = getTarget(server);
        target.contactMs = scheduler.getNowMs();
        target.dueMs = target.contactMs + MAX_SILENCE_MS;
    }

    /** Records that {@code server} has already waited in vain for an acknowledgement, so that this side need not wait too. */
    void recordLostLink(int server) {
        getTarget(server).dueMs = scheduler.getNowMs();
    }

    /** Queues a discovery, unless there was a recent contact or attempt. */
    void requestDiscovery(int server) {
        if (isDue(server)) {
            queue.add(server);
        }
    }

    void clearQueue() {
        queue.clear();
    }

    void startDiscoveries(boolean hasBacklog) {
        int remainingCount = !hasBacklog ? MAX_COUNT_PER_TICK : scheduler.getNowMs() >= nextBacklogStartMs ? 1 : 0;
        while (remainingCount > 0 && !queue.isEmpty()) {
            int server = queue.removeFirstInt();
            if (isDue(server)) {
                remainingCount--;
                startDiscovery(server);
            }
        }
    }

    /** Successive attempts go by way of the replicas of successive shards of {@code server}. */
    private void startDiscovery(int server) {
        long nowMs = scheduler.getNowMs();
        nextBacklogStartMs = nowMs + BACKLOG_INTERVAL_MS;
        Target target = getTarget(server);
        long delayMs = (nowMs - target.contactMs) / SILENCE_PER_RETRY_DELAY;
        target.dueMs = nowMs + Math.max(MIN_RETRY_DELAY_MS, Math.min(MAX_RETRY_DELAY_MS, delayMs));
        List<Integer> nodes = new ArrayList<>(coordinators);
        if (!target.shards.isEmpty()) {
            nodes.addAll(target.shards
                    .get(Math.floorMod(target.attemptCount++, target.shards.size()))
                    .getReplicasList());
        }
        forwarder.sendDiscovery(forwarder.createRelay(server), nodes);
    }

    private boolean isDue(int server) {
        return scheduler.getNowMs() >= getTarget(server).dueMs;
    }

    /** A new server first gets the time to send heartbeats. */
    private Target getTarget(int server) {
        Target target = targets.get(server);
        if (target == null) {
            target = new Target();
            targets.put(server, target);
            recordContact(server);
        }
        return target;
    }
}
