package io.shardfence.shard;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.shard.state.ShardProbe;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;

/**
 * Runs reads only while their replies can be sent, and for a limited number of bytes in each turn, so that they neither
 * fill the memory nor delay control traffic. Waiting peers are served round-robin.
 */
final class ReadScheduler {
    static final int MAX_TURN_BYTES = 4 << 20;
    /** Well below a router's timeout, so that it can ask again. */
    static final long MAX_WAIT_MS = 250;

    private static final int MAX_PEER_WAITING_COUNT = 4_096;
    private static final int MAX_WAITING_COUNT = 16_384;

    private final Environment env;
    private final Int2ObjectLinkedOpenHashMap<ArrayDeque<Read>> queues = new Int2ObjectLinkedOpenHashMap<>();
    private int waitingCount;
    private long turnBytes;
    private boolean turnScheduled;

    private record Read(Lane lane, long expiryMs, Runnable task, Runnable onRefusal) {}

    ReadScheduler(Environment env) {
        this.env = env;
    }

    /** Runs either {@code task}, whose reply goes to {@code peer}, or {@code onRefusal}, possibly within the call. */
    void scheduleRead(int peer, Lane lane, Runnable task, Runnable onRefusal) {
        ArrayDeque<Read> queue = queues.get(peer);
        if (queue == null && turnBytes < MAX_TURN_BYTES && env.network().canSendReply(peer, lane)) {
            task.run();
        } else if (waitingCount >= MAX_WAITING_COUNT || (queue != null && queue.size() >= MAX_PEER_WAITING_COUNT)) {
            onRefusal.run();
        } else {
            env.tracer().hitProbe(ShardProbe.READ_AWAITED_REPLY_SPACE);
            waitingCount++;
            queues.computeIfAbsent(peer, unused -> new ArrayDeque<>())
                    .add(new Read(lane, env.scheduler().getNowMs() + MAX_WAIT_MS, task, onRefusal));
            scheduleTurn();
        }
    }

    void recordReadBytes(int byteCount) {
        turnBytes += byteCount;
    }

    private void scheduleTurn() {
        if (!turnScheduled && !queues.isEmpty()) {
            turnScheduled = true;
            env.scheduler().schedule(turnBytes >= MAX_TURN_BYTES ? 0 : 1, this::runTurn);
        }
    }

    private void runTurn() {
        turnBytes = 0;
        long nowMs = env.scheduler().getNowMs();
        int blockedPeerCount = 0;
        while (blockedPeerCount < queues.size() && turnBytes < MAX_TURN_BYTES) {
            int peer = queues.firstIntKey();
            ArrayDeque<Read> queue = queues.getAndMoveToLast(peer);
            Read read = queue.element();
            boolean expired = nowMs >= read.expiryMs();
            if (!expired && !env.network().canSendReply(peer, read.lane())) {
                blockedPeerCount++;
                continue;
            }
            blockedPeerCount = 0;
            waitingCount--;
            queue.remove();
            if (queue.isEmpty()) {
                queues.remove(peer);
            }
            (expired ? read.onRefusal() : read.task()).run();
        }
        turnScheduled = false;
        scheduleTurn();
    }
}
