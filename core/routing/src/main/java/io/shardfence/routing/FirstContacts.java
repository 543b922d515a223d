package io.shardfence.routing;

import io.shardfence.protocol.env.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;

/**
 * Tells callers that can wait to hold further operations back while many servers have yet to answer this client's first request. That
 * request needs a TLS handshake, which costs both sides as much as dozens of writes. Each server counts only once, and for at most
 * {@link #TIMEOUT_MS}, so dead servers cannot slow the callers for long. See journal/decisions/cold-routers.md.
 */
final class FirstContacts {
    static final int MAX_PENDING_COUNT = 8;
    static final long TIMEOUT_MS = 1_000;

    private final Scheduler scheduler;
    private final IntLinkedOpenHashSet contactedNodes = new IntLinkedOpenHashSet();

    /** The nodes that have not answered yet, in ascending order of deadline. */
    private final Int2LongLinkedOpenHashMap deadlinesMs = new Int2LongLinkedOpenHashMap();

    private long lastAnswerMs = Long.MIN_VALUE;

    FirstContacts(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void onRequest(int node) {
        if (contactedNodes.add(node)) {
            deadlinesMs.put(node, scheduler.getNowMs() + TIMEOUT_MS);
        }
    }

    /** {@code node} has replied, or has refused or closed the connection. */
    void onAnswer(int node) {
        if (deadlinesMs.containsKey(node)) {
            deadlinesMs.remove(node);
            lastAnswerMs = scheduler.getNowMs();
        }
    }

    /**
     * Returns when another node last answered its first request, if {@code node} has yet to, or else {@link Long#MIN_VALUE}. Until then its
     * handshake may have waited behind others, and asking its shard's followers would add two more.
     */
    long getLastProgressMs(int node) {
        return scheduler.getNowMs() < deadlinesMs.getOrDefault(node, Long.MIN_VALUE) ? lastAnswerMs : Long.MIN_VALUE;
    }

    boolean admitsOperation() {
        while (deadlinesMs.size() > MAX_PENDING_COUNT
                && deadlinesMs.get(deadlinesMs.firstIntKey()) <= scheduler.getNowMs()) {
            deadlinesMs.removeFirstLong();
        }
        return deadlinesMs.size() <= MAX_PENDING_COUNT;
    }
}
