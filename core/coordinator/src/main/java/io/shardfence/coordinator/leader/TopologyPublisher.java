package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.monitor.ServerSettings;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.stream.Stream;

/** Brings each server the current topology. Its size grows with the cluster, so it is sent in several turns and seldom repeated. */
final class TopologyPublisher {
    /** A topology can take longer to arrive than a heartbeat interval. The delay doubles with each repetition. */
    private static final long MIN_RESEND_DELAY_MS = 1_500;

    private static final long MAX_RESEND_DELAY_MS = 12_000;

    /** Encoding this much takes about 2 ms. */
    private static final long MAX_BYTES_PER_TURN = 1 << 20;

    private final LeaderContext context;
    private final Int2ObjectLinkedOpenHashMap<Attempt> attempts = new Int2ObjectLinkedOpenHashMap<>();
    /** Holds each server at most once. It gets the version that is current when its turn comes. */
    private final IntLinkedOpenHashSet queue = new IntLinkedOpenHashSet();

    private Topology published;
    /** The bytes that were sent since the thread was last yielded. */
    private long turnBytes;

    private boolean closed;

    private record Attempt(long version, long sentMs, long resendDelayMs) {}

    TopologyPublisher(LeaderContext context) {
        this.context = context;
        published = context.state().getTopology();
    }

    /** Sends the topology to the servers of the old and the new version, if it changed, and returns whether it did. */
    boolean publishIfChanged() {
        Topology previous = published;
        Topology current = context.state().getTopology();
        if (previous.getVersion() == current.getVersion()) {
            return false;
        }
        published = current;
        Stream.concat(previous.getNodesList().stream(), current.getNodesList().stream())
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .map(NodeInfo::getId)
                .distinct()
                .forEach(this::queueTopology);
        return true;
    }

    void onHeartbeat(int node, ServerHeartbeat heartbeat) {
        NodeInfo info = context.state().membership.findNode(node);
        if (info != null && info.getRole() == NodeRole.NODE_ROLE_COORDINATOR) {
            return;
        }
        Attempt attempt = attempts.get(node);
        if (heartbeat.getTopologyVersion() >= context.state().getTopology().getVersion()) {
            attempts.remove(node);
        } else if (attempt == null || context.getNowMs() - attempt.sentMs() >= attempt.resendDelayMs()) {
            queueTopology(node);
        }
    }

    void onDisconnect(int node) {
        attempts.remove(node);
    }

    void close() {
        closed = true;
    }

    private void queueTopology(int node) {
        queue.add(node);
        sendQueuedTopologies();
    }

    private void sendQueuedTopologies() {
        while (!closed && !queue.isEmpty() && turnBytes < MAX_BYTES_PER_TURN) {
            turnBytes += sendTopology(queue.removeFirstInt());
            if (turnBytes >= MAX_BYTES_PER_TURN) {
                context.env().scheduler().schedule(1, () -> {
                    turnBytes = 0;
                    sendQueuedTopologies();
                });
            }
        }
    }

    /** Returns the size of the message. A new server must know its limits before it creates a replica, so it carries the settings. */
    private int sendTopology(int node) {
        ClusterState state = context.state();
        long version = state.getTopology().getVersion();
        Attempt previous = attempts.get(node);
        long resendDelayMs = previous == null || previous.version() != version
                ? MIN_RESEND_DELAY_MS
                : Math.min(MAX_RESEND_DELAY_MS, 2 * previous.resendDelayMs());
        attempts.put(node, new Attempt(version, context.getNowMs(), resendDelayMs));
        Decision placement = context.liveness().getRecentHeartbeat(node).getPlacementDecision();
        Envelope message = Envelope.newBuilder()
                .setCoordinatorHeartbeat(ServerSettings.createHeartbeat(state.getSettings())
                        .setTopology(state.getTopology())
                        .addAllDecisions(state.decisions.listDecisions(placement)))
                .build();
        context.env().network().send(node, Lane.CONTROL, message);
        return message.getSerializedSize();
    }
}
