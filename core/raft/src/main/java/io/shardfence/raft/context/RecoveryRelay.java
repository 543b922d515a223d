package io.shardfence.raft.context;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftRelay;
import io.shardfence.protocol.wire.RelaySource;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries the requests and replies of a recovery around a cut link, through another replica of the group. In a group of three
 * a recovery needs both peers, so without it one cut link would leave a single recovered replica after a power cut.
 *
 * <p>The forwarder changes nothing, and the destination handles the message as one of its source. To the protocol a relayed
 * message is therefore only a duplicate with another delay. It is no heartbeat, so the two ends go on suspecting each other.
 */
public final class RecoveryRelay {
    /** A recovering peer repeats its request more often than this. */
    private static final long RELAYED_REQUEST_LIFETIME_MS = 3_000;

    private final HostContext host;

    /** By source. If only the link to that peer is cut and it has an empty disk, it sends no heartbeat that would show this. */
    private final Map<Integer, Long> relayedRequestTimesMs = new TreeMap<>();

    private @Nullable Supplier<RelaySource> ownIdentity;
    private Predicate<RaftRelay> admitsRelay = relay -> false;

    RecoveryRelay(HostContext host) {
        this.host = host;
    }

    public void enable(Supplier<RelaySource> identity, Predicate<RaftRelay> admission) {
        ownIdentity = identity;
        admitsRelay = admission;
    }

    /** Sends {@code message} to {@code peer}, and also through each linked one of {@code forwarders} if the direct link seems cut. */
    public void sendMessage(int peer, RaftMessage message, Collection<Integer> forwarders) {
        host.outbox.add(peer, Lane.CONTROL, message);
        if (ownIdentity == null || (host.peers.isLinked(peer) && !hasRelayedRequest(peer))) {
            return;
        }
        RaftRelay relay = RaftRelay.newBuilder()
                .setSource(ownIdentity.get())
                .setDestination(peer)
                .setMessage(message)
                .build();
        forwarders.stream()
                .filter(node -> node != peer && host.peers.isLinked(node))
                .forEach(node -> host.outbox.addRelay(node, relay));
    }

    /** Forwards {@code relay} unless it is addressed to this node, and returns whether this node must handle its message. */
    public boolean onRelay(RaftRelay relay) {
        if (relay.getDestination() != host.nodeId) {
            if (host.peers.isLinked(relay.getDestination())) {
                host.outbox.addRelay(relay.getDestination(), relay);
            }
            return false;
        }
        boolean isAdmitted = admitsRelay.test(relay);
        if (isAdmitted && relay.getMessage().hasRecoveryRequest()) {
            relayedRequestTimesMs.put(relay.getSource().getNode(), host.getNowMs());
        }
        return isAdmitted;
    }

    private boolean hasRelayedRequest(int peer) {
        Long timeMs = relayedRequestTimesMs.get(peer);
        return timeMs != null && host.getNowMs() - timeMs <= RELAYED_REQUEST_LIFETIME_MS;
    }
}
