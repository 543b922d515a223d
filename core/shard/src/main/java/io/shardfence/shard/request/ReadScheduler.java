package io.shardfence.shard.request;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.shard.state.ShardProbe;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;

/**
 * Runs reads only while their replies can be sent, and for a limited number of bytes in each turn, so that they neither
 * fill the memory nor delay control traffic. Waiting peers are served round-robin.
 */
public final class ReadScheduler {
    static final int MAX_TURN_BYTES = 4 << 20;
    /** Well below a router's timeout, so that it can ask again. */
    static final long MAX_WAIT_MS = 250;

    /** With the next two limits, bounds the values that the store is reading, whose sizes are unknown until it has. */
    private static final int MAX_STORE_READ_COUNT = 1_024;

    /** The store returns the first value of a call whatever its size. */
    private static final int MAX_STORE_CALL_COUNT = 128;

    private static final int MAX_STORE_READ_BYTES = 16 << 20;
    /** For the largest possible results of the read transactions in the store. Each may return 4 MiB, whatever earlier reads returned. */
    static final long MAX_TRANSACTION_BYTES = 128 << 20;

    private static final int MAX_PEER_WAITING_COUNT = 4_096;
    private static final int MAX_WAITING_COUNT = 16_384;

    private final Environment env;
    private final Int2ObjectLinkedOpenHashMap<ArrayDeque<Read>> queues = new Int2ObjectLinkedOpenHashMap<>();
    private final DeferredTask resumeTask;
    private int waitingCount;
    private long turnBytes;
    private boolean turnScheduled;
    private int storeReadCount;
    private int storeCallCount;
    private long transactionBytes;
    /** The size of the largest recent result, which each smaller one lowers a little. */
    private int expectedReadBytes = Limits.MAX_VALUE_BYTES;

    private record Read(Lane lane, long expiryMs, Runnable task, Runnable onRefusal) {}

    ReadScheduler(Environment env) {
        this.env = env;
        resumeTask = new DeferredTask(env.scheduler(), this::runWaitingReads);
    }

    /** Runs either {@code task}, whose reply goes to {@code peer}, or {@code onRefusal}, possibly within the call. */
    public void scheduleRead(int peer, Lane lane, Runnable task, Runnable onRefusal) {
        ArrayDeque<Read> queue = queues.get(peer);
        if (queue == null && canStartRead() && env.network().canSendReply(peer, lane)) {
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

    public void recordReadBytes(int byteCount) {
        turnBytes += byteCount;
    }

    /** Counts a read that a task passes to the store, until {@link #endStoreRead}. */
    public void beginStoreRead() {
        storeReadCount++;
    }

    public void endStoreRead(int byteCount) {
        storeReadCount--;
        expectedReadBytes = Math.max(byteCount, expectedReadBytes - expectedReadBytes / 8);
        if (!queues.isEmpty()) {
            resumeTask.request();
        }
    }

    /** As {@link #beginStoreRead}, for a read of at most {@code maxBytes}, until {@link #endTransactionRead}. */
    void beginTransactionRead(int maxBytes) {
        transactionBytes += maxBytes;
        beginStoreRead();
    }

    void endTransactionRead(int maxBytes, int byteCount) {
        transactionBytes -= maxBytes;
        endStoreRead(byteCount);
    }

    /** Counts a call with {@code readCount} begun reads, until {@link #endStoreCall}. Returns the bytes that it may return. */
    long beginStoreCall(int readCount) {
        storeCallCount++;
        return Math.min(
                MAX_STORE_READ_BYTES,
                (long) readCount * Math.max(expectedReadBytes, MAX_STORE_READ_BYTES / MAX_STORE_READ_COUNT));
    }

    void endStoreCall() {
        storeCallCount--;
    }

    private boolean canStartRead() {
        return turnBytes < MAX_TURN_BYTES
                && transactionBytes < MAX_TRANSACTION_BYTES
                && storeCallCount < MAX_STORE_CALL_COUNT
                && storeReadCount < MAX_STORE_READ_COUNT
                && (long) storeReadCount * expectedReadBytes < MAX_STORE_READ_BYTES;
    }

    private void scheduleTurn() {
        if (!turnScheduled && !queues.isEmpty()) {
            turnScheduled = true;
            env.scheduler().schedule(turnBytes >= MAX_TURN_BYTES ? 0 : 1, this::runTurn);
        }
    }

    private void runTurn() {
        turnBytes = 0;
        runWaitingReads();
        turnScheduled = false;
        scheduleTurn();
    }

    private void runWaitingReads() {
        long nowMs = env.scheduler().getNowMs();
        int blockedPeerCount = 0;
        while (blockedPeerCount < queues.size() && turnBytes < MAX_TURN_BYTES) {
            int peer = queues.firstIntKey();
            ArrayDeque<Read> queue = queues.getAndMoveToLast(peer);
            Read read = queue.element();
            boolean expired = nowMs >= read.expiryMs();
            if (!expired && !(canStartRead() && env.network().canSendReply(peer, read.lane()))) {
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
    }
}
