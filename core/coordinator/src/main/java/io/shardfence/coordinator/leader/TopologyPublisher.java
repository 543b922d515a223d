package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.monitor.ServerSettings;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.stream.Stream;

/**
 * Sends each server the deltas from its topology to the current one, or else the whole topology. The work grows with the cluster, so
 * it is spread over several turns and seldom repeated.
 */
final class TopologyPublisher {
    /** A topology can take longer to arrive than a heartbeat interval. The delay doubles with each repetition. */
    private static final long MIN_RESEND_DELAY_MS = 1_500;

    private static final long MAX_RESEND_DELAY_MS = 12_000;

    /** Encoding this much takes about 2 ms. */
    private static final long MAX_BYTES_PER_TURN = 1 << 20;
    /** Even a small message takes a system call, so it counts as this large. */
    private static final long MIN_MESSAGE_COST_BYTES = MAX_BYTES_PER_TURN / 32;

    private final LeaderContext context;
    private final Int2ObjectLinkedOpenHashMap<Attempt> attempts = new Int2ObjectLinkedOpenHashMap<>();
    /** By server: its topology. It gets the version that is current when its turn comes. */
    private final Int2ObjectLinkedOpenHashMap<KnownTopology> queue = new Int2ObjectLinkedOpenHashMap<>();

    private Topology published;
    /** The bytes that were sent since the thread was last yielded. */
    private long turnBytes;

    private boolean closed;

    private record Attempt(long version, long sentMs, long resendDelayMs, boolean isWhole) {}

    private record KnownTopology(long version, long leadershipId, Decision placement, boolean isPresumed) {
        KnownTopology(ServerHeartbeat heartbeat) {
            this(
                    heartbeat.getTopologyVersion(),
                    heartbeat.getTopologyLeadershipId(),
                    heartbeat.getPlacementDecision(),
                    false);
        }
    }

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
        // A silent server may still receive. If it lacks the previous version, its next heartbeat says so.
        KnownTopology presumed = new KnownTopology(
                previous.getVersion(), previous.getLeadershipId(), previous.getPlacementDecision(), true);
        Stream.concat(previous.getNodesList().stream(), current.getNodesList().stream())
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .map(NodeInfo::getId)
                .distinct()
                .filter(node -> !queue.containsKey(node))
                .forEach(node -> queueTopology(
                        node,
                        isHeartbeatUsable(node)
                                ? new KnownTopology(context.liveness().getRecentHeartbeat(node))
                                : presumed));
        return true;
    }

    /** While a whole topology is on its way, the server's heartbeat would cause a second one. */
    private boolean isHeartbeatUsable(int node) {
        Attempt attempt = attempts.get(node);
        return context.liveness().isAlive(node) && (attempt == null || !attempt.isWhole());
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
            queueTopology(node, new KnownTopology(heartbeat));
        }
    }

    void onDisconnect(int node) {
        attempts.remove(node);
    }

    void close() {
        closed = true;
    }

    private void queueTopology(int node, KnownTopology known) {
        queue.put(node, known);
        sendQueuedTopologies();
    }

    private void sendQueuedTopologies() {
        while (!closed && !queue.isEmpty() && turnBytes < MAX_BYTES_PER_TURN) {
            turnBytes += Math.max(MIN_MESSAGE_COST_BYTES, sendTopology(queue.firstIntKey(), queue.removeFirst()));
            if (turnBytes >= MAX_BYTES_PER_TURN) {
                context.env().scheduler().schedule(1, () -> {
                    turnBytes = 0;
                    sendQueuedTopologies();
                });
            }
        }
    }

    /** Returns the size of the message. A new server must know its limits before it creates a replica, so it carries the settings. */
    private int sendTopology(int node, KnownTopology known) {
        ClusterState state = context.state();
        long version = state.getTopology().getVersion();
        Attempt previous = attempts.get(node);
        long resendDelayMs = previous == null || previous.version() != version
                ? MIN_RESEND_DELAY_MS
                : Math.min(MAX_RESEND_DELAY_MS, 2 * previous.resendDelayMs());
        CoordinatorHeartbeat.Builder heartbeat = ServerSettings.createHeartbeat(state.getSettings())
                .addAllDecisions(state.decisions.listDecisions(known.placement()));
        state.membership
                .getRecentTopologies()
                .findDeltas(known.version(), known.leadershipId())
                .ifPresentOrElse(heartbeat::setTopologyDeltas, () -> heartbeat.setTopology(state.getTopology()));
        if (!known.isPresumed()) {
            // If the presumption is wrong, its message must not delay the answer to the server's heartbeat.
            attempts.put(node, new Attempt(version, context.getNowMs(), resendDelayMs, heartbeat.hasTopology()));
        }
        Envelope message =
                Envelope.newBuilder().setCoordinatorHeartbeat(heartbeat).build();
        context.env().network().send(node, Lane.CONTROL, message);
        return message.getSerializedSize();
    }
}
