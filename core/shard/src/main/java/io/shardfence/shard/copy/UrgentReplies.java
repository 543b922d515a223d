package io.shardfence.shard.copy;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/**
 * The latest reply of each node to an urgent request of this server. A reshard freezes all its copies at once, so their last requests
 * queue behind each other. Repeating those that time out in that queue would only lengthen it.
 */
final class UrgentReplies {
    private final Int2ObjectLinkedOpenHashMap<Reply> repliesByNode = new Int2ObjectLinkedOpenHashMap<>();

    private record Reply(long timeMs, long latencyMs) {}

    void recordReply(int node, long sendTimeMs, long nowMs) {
        repliesByNode.put(node, new Reply(nowMs, nowMs - sendTimeMs));
    }

    /** Returns the latency of the latest reply of {@code node}, or 0 if that precedes {@code minTimeMs}. */
    long getLatencyMs(int node, long minTimeMs) {
        Reply reply = repliesByNode.get(node);
        return reply == null || reply.timeMs() < minTimeMs ? 0 : reply.latencyMs();
    }
}
