package io.shardfence.routing;

import io.shardfence.protocol.env.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/** What the client has observed of each node. It only chooses targets and timeouts, and never affects a result. */
final class PeerHealth {
    static final long MIN_SILENCE_TIMEOUT_MS = 200;
    private static final long SUSPICION_MS = 300;

    private final Scheduler scheduler;
    private final Int2ObjectLinkedOpenHashMap<Peer> peers = new Int2ObjectLinkedOpenHashMap<>();
    /** Stands in for a node that has not replied yet, so that a slow network is learned once and not per node. */
    private final LatencyEstimator overallLatency = new LatencyEstimator(MIN_SILENCE_TIMEOUT_MS);

    private static final class Peer {
        final LatencyEstimator latency = new LatencyEstimator(MIN_SILENCE_TIMEOUT_MS);
        boolean sampled;
        long lastReplyMs = Long.MIN_VALUE;
        long suspectedUntilMs = Long.MIN_VALUE;
    }

    PeerHealth(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void recordReply(int node) {
        Peer peer = getPeer(node);
        peer.lastReplyMs = scheduler.getNowMs();
        peer.suspectedUntilMs = Long.MIN_VALUE;
    }

    void recordLatency(int node, long latencyMs) {
        Peer peer = getPeer(node);
        peer.sampled = true;
        peer.latency.addSample(latencyMs);
        overallLatency.addSample(latencyMs);
    }

    /** Records a closed or refused connection, so that requests avoid {@code node} until it replies or 300 ms pass. */
    void markSuspected(int node) {
        getPeer(node).suspectedUntilMs = scheduler.getNowMs() + SUSPICION_MS;
    }

    boolean isSuspected(int node) {
        long untilMs = getPeer(node).suspectedUntilMs;
        return untilMs != Long.MIN_VALUE && scheduler.getNowMs() < untilMs;
    }

    long getLastReplyMs(int node) {
        return getPeer(node).lastReplyMs;
    }

    /** Returns how long {@code node} may send nothing at all, while a reply is due, before it counts as silent. */
    long getSilenceTimeoutMs(int node) {
        Peer peer = getPeer(node);
        return (peer.sampled ? peer.latency : overallLatency).getTimeoutMs();
    }

    private Peer getPeer(int node) {
        return peers.computeIfAbsent(node, ignored -> new Peer());
    }
}
