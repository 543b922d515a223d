package io.shardfence.server.warmup;

import io.netty.util.concurrent.EventExecutor;
import io.shardfence.protocol.wire.Topology;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells when a restarted server can route. At first its replicas catch up and its peers connect, all in code that is not compiled yet, and
 * one turn of the logic thread can take hundreds of milliseconds. A routed operation needs several turns, so it would time out, whereas a
 * client that finds the port closed uses another router. See journal/decisions/route-refresh.md.
 */
public final class CatchUpDelay {
    /** A server with fewer has too little to catch up for a delay to pay. */
    static final int MIN_REPLICA_COUNT = 16;

    static final long MAX_LAG_MS = 100;
    /** Long enough for the peers to reconnect, before which the thread is idle. */
    static final long RESPONSIVE_MS = 1_000;
    /** An overloaded machine must still serve. */
    static final long MAX_DELAY_MS = 15_000;

    private static final long CHECK_INTERVAL_MS = 25;

    private final EventExecutor loop;
    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private final long startMs;

    private CatchUpDelay(EventExecutor loop) {
        this.loop = loop;
        startMs = getNowMs();
    }

    /** {@code topology} is the one that {@code node} has stored. It has version 0 at a first start. */
    public static boolean isNeeded(Topology topology, int node) {
        long replicaCount = topology.getShardsList().stream()
                .filter(shard -> shard.getReplicasList().contains(node))
                .count();
        return topology.getVersion() > 0 && replicaCount >= MIN_REPLICA_COUNT;
    }

    /** Completes once the timers of {@code loop} have been on time for {@link #RESPONSIVE_MS}, or after {@link #MAX_DELAY_MS}. */
    public static CompletableFuture<Void> startDelay(EventExecutor loop) {
        CatchUpDelay delay = new CatchUpDelay(loop);
        delay.scheduleCheck(delay.startMs);
        return delay.end;
    }

    private void scheduleCheck(long responsiveSinceMs) {
        long dueMs = getNowMs() + CHECK_INTERVAL_MS;
        var unused = loop.schedule(() -> runCheck(dueMs, responsiveSinceMs), CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private void runCheck(long dueMs, long previousSinceMs) {
        long nowMs = getNowMs();
        long responsiveSinceMs = nowMs - dueMs >= MAX_LAG_MS ? nowMs : previousSinceMs;
        if (nowMs - responsiveSinceMs >= RESPONSIVE_MS || nowMs - startMs >= MAX_DELAY_MS) {
            end.complete(null);
        } else {
            scheduleCheck(responsiveSinceMs);
        }
    }

    private long getNowMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.ticker().nanoTime());
    }
}
