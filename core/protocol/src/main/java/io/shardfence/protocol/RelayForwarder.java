package io.shardfence.protocol;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Relay;
import io.shardfence.protocol.wire.RouteDiscovery;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Sends and forwards the {@link Relay} messages of one node. A discovery is flooded, and every other message follows the route
 * that it names. See journal/decisions/partial-partitions.md.
 */
public final class RelayForwarder {
    /** The copies of one discovery arrive within a few round trips. A forgotten id only causes another duplicate. */
    private static final int MAX_REMEMBERED_IDS = 1 << 12;

    private final Environment env;
    private final LongLinkedOpenHashSet seenIds = new LongLinkedOpenHashSet();
    private final LongSupplier historyId;

    public RelayForwarder(Environment env, LongSupplier historyId) {
        this.env = env;
        this.historyId = historyId;
    }

    /**
     * Returns whether {@code message}, which is between a server and the coordinator leader, may take a route. The reply to an
     * admin request is for the server's router, which reads no relay and asks another coordinator instead.
     */
    public static boolean isRelayable(Lane lane, Envelope message) {
        return lane == Lane.CONTROL && !message.hasAdminReply() && !message.hasRaft();
    }

    /** Returns a relay from this node that has neither a route nor a body. */
    public Relay.Builder createRelay(int destination) {
        return Relay.newBuilder()
                .setSource(env.nodeId())
                .setDestination(destination)
                .setHistoryId(historyId.getAsLong());
    }

    /** Floods {@code relay} as a discovery among {@code nodes}. */
    public void sendDiscovery(Relay.Builder relay, List<Integer> nodes) {
        relay.setDiscovery(
                RouteDiscovery.newBuilder().setId(env.random().nextLong()).addAllNodes(nodes));
        floodDiscovery(relay.build());
    }

    /** Sends {@code relay} to the node that follows this one on its route. */
    public void sendToNextHop(Relay relay) {
        int index = relay.getRouteList().indexOf(env.nodeId()) + 1;
        env.network()
                .send(
                        index < relay.getRouteCount() ? relay.getRoute(index) : relay.getDestination(),
                        Lane.CONTROL,
                        Envelope.newBuilder().setRelay(relay).build());
    }

    /** Forwards {@code relay} unless it is addressed to this node, and returns whether this node must handle it. */
    public boolean onRelay(int peer, Relay relay) {
        if (peer <= 0
                || relay.getSource() == env.nodeId()
                || !Histories.areCompatible(relay.getHistoryId(), historyId.getAsLong())
                || (relay.hasDiscovery() && !rememberId(relay.getDiscovery().getId()))) {
            return false;
        }
        if (relay.getDestination() == env.nodeId()) {
            return true;
        }
        boolean isOnRoute = relay.getRouteList().contains(env.nodeId());
        if (relay.hasDiscovery() && !isOnRoute) {
            floodDiscovery(relay.toBuilder().addRoute(env.nodeId()).build());
        } else if (relay.hasMessage() && isOnRoute) {
            sendToNextHop(relay);
        }
        return false;
    }

    /** Returns false if {@code id} was already known. */
    private boolean rememberId(long id) {
        if (seenIds.size() >= MAX_REMEMBERED_IDS) {
            seenIds.removeFirstLong();
        }
        return seenIds.add(id);
    }

    private void floodDiscovery(Relay relay) {
        Set<Integer> nodes = new LinkedHashSet<>(List.of(relay.getDestination()));
        nodes.addAll(relay.getDiscovery().getNodesList());
        nodes.remove(relay.getSource());
        nodes.removeAll(relay.getRouteList());
        Envelope message = Envelope.newBuilder().setRelay(relay).build();
        nodes.forEach(node -> env.network().send(node, Lane.CONTROL, message));
    }
}
