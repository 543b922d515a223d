package io.shardfence.protocol;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Relay;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One node's part in the flooding of {@link Relay} messages. See journal/decisions/partial-partitions.md. */
public final class RelayFlood {
    /** The copies of one message arrive within a few round trips. A forgotten id only causes another duplicate. */
    private static final int MAX_REMEMBERED_IDS = 1 << 14;

    private final Environment env;
    private final Supplier<List<Integer>> coordinators;
    private final LongSupplier historyId;
    private final LongLinkedOpenHashSet seenIds = new LongLinkedOpenHashSet();

    public RelayFlood(Environment env, Supplier<List<Integer>> coordinators, LongSupplier historyId) {
        this.env = env;
        this.historyId = historyId;
        this.coordinators = coordinators;
    }

    /** Sends {@code message} by way of the coordinators and {@code servers}. A {@code destination} of 0 is every coordinator. */
    public void sendMessage(int destination, List<Integer> servers, Envelope message) {
        Relay relay = Relay.newBuilder()
                .setId(env.random().nextLong())
                .setSource(env.nodeId())
                .setDestination(destination)
                .setHistoryId(historyId.getAsLong())
                .addAllServers(servers)
                .setMessage(message)
                .build();
        forwardRelay(env.nodeId(), relay);
    }

    /** Forwards {@code relay} if it is new, and returns whether it is new and addressed to this node. */
    public boolean onRelay(int peer, Relay relay) {
        if (peer <= 0
                || relay.getSource() == env.nodeId()
                || !Histories.areCompatible(relay.getHistoryId(), historyId.getAsLong())
                || !seenIds.add(relay.getId())) {
            return false;
        }
        if (seenIds.size() > MAX_REMEMBERED_IDS) {
            seenIds.removeFirstLong();
        }
        if (relay.getDestination() == env.nodeId()) {
            return true;
        }
        forwardRelay(peer, relay);
        return relay.getDestination() == 0 && coordinators.get().contains(env.nodeId());
    }

    private void forwardRelay(int previousNode, Relay relay) {
        Set<Integer> nodes = new LinkedHashSet<>(coordinators.get());
        nodes.addAll(relay.getServersList());
        nodes.add(relay.getDestination());
        nodes.removeAll(List.of(0, env.nodeId(), previousNode, relay.getSource()));
        Envelope message = Envelope.newBuilder().setRelay(relay).build();
        nodes.forEach(node -> env.network().send(node, Lane.CONTROL, message));
    }
}
