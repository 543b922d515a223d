package io.shardfence.routing;

import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;

/**
 * A client's network, which reaches a silent leader through a follower that still names it. Each request takes one path only,
 * because a refusal is definite only without duplicates. See journal/bugs/clients-8.md.
 */
final class ServerPaths implements Network {
    /** Longer than an election, after which no follower names a dead leader. */
    private static final long MIN_SILENCE_MS = 1_000;

    private static final long PROBE_INTERVAL_MS = 200;
    private static final long RELAY_EXPIRY_MS = 3_000;
    private static final Envelope PROBE = Envelope.newBuilder()
            .setDataRequest(DataRequest.newBuilder().setRequestsTime(true))
            .build();

    private final Environment env;
    /** The servers that have sent no direct reply since a request. */
    private final Int2ObjectLinkedOpenHashMap<Path> paths = new Int2ObjectLinkedOpenHashMap<>();

    private static final class Path {
        final long silentSinceMs;
        int forwarder = LeaderCache.NO_NODE;
        long relayExpiryMs = Long.MIN_VALUE;
        long nextDirectProbeMs = Long.MIN_VALUE;
        long nextRelayedProbeMs = Long.MIN_VALUE;

        Path(long silentSinceMs) {
            this.silentSinceMs = silentSinceMs;
        }
    }

    ServerPaths(Environment env) {
        this.env = env;
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        Path path = paths.computeIfAbsent(peer, unused -> new Path(getNowMs()));
        if (isRelayed(peer) && DataRelays.isRelayableRequest(message)) {
            env.network().send(path.forwarder, lane, DataRelays.wrapMessage(peer, message));
            probeDirectPath(peer, path);
        } else {
            env.network().send(peer, lane, message);
        }
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {
        env.network().setNodes(nodes);
    }

    boolean isRelayed(int node) {
        Path path = paths.get(node);
        return path != null && getNowMs() < path.relayExpiryMs;
    }

    void onDirectReply(int node) {
        paths.remove(node);
    }

    /** Requests take the new path only once a probe has returned on it, so that a dead leader makes no write ambiguous. */
    void onLeaderHint(int follower, int leader) {
        Path path = paths.get(leader);
        long nowMs = getNowMs();
        if (path != null && nowMs - path.silentSinceMs >= MIN_SILENCE_MS && nowMs >= path.nextRelayedProbeMs) {
            path.nextRelayedProbeMs = nowMs + PROBE_INTERVAL_MS;
            probeDirectPath(leader, path);
            env.network().send(follower, Lane.DATA, DataRelays.wrapMessage(leader, PROBE));
        }
    }

    /** Returns true if requests to {@code node} were direct until now, and no longer are. */
    boolean onRelayedReply(int forwarder, int node) {
        Path path = paths.get(node);
        if (path == null || getNowMs() - path.silentSinceMs < MIN_SILENCE_MS) {
            return false;
        }
        boolean wasRelayed = isRelayed(node);
        path.forwarder = forwarder;
        path.relayExpiryMs = getNowMs() + RELAY_EXPIRY_MS;
        return !wasRelayed;
    }

    void onDisconnect(int node) {
        for (Path path : paths.values()) {
            if (path.forwarder == node) {
                path.relayExpiryMs = Long.MIN_VALUE;
            }
        }
    }

    private void probeDirectPath(int node, Path path) {
        if (getNowMs() >= path.nextDirectProbeMs) {
            path.nextDirectProbeMs = getNowMs() + PROBE_INTERVAL_MS;
            env.network().send(node, Lane.DATA, PROBE);
        }
    }

    private long getNowMs() {
        return env.scheduler().getNowMs();
    }
}
