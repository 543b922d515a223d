package io.shardfence.transfer;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.Envelope;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes copies through a third node while the link between two servers is cut, and no other replica can take over. The
 * donor selects the forwarder, and the recipient answers on the path of the latest request. Any thread may call it.
 */
public final class Detours {
    private static final Logger LOG = LoggerFactory.getLogger(Detours.class);

    /** After this time without a forwarded request or reply, the direct link is tried again. */
    private static final long LIFETIME_MS = 60_000;
    /** All copies to a peer fail together, and must not skip a forwarder each. */
    private static final long MIN_TRIAL_MS = 4_000;

    private final Pacer pacer;
    private final Map<Integer, Detour> selectedDetours = new TreeMap<>();
    private final Map<Integer, Detour> returnDetours = new TreeMap<>();

    private record Detour(int forwarder, long startTimeMs, long renewalTimeMs) {
        Detour(int forwarder, long nowMs) {
            this(forwarder, nowMs, nowMs);
        }
    }

    Detours(Pacer pacer) {
        this.pacer = pacer;
    }

    /** Returns the node from which {@code message} originates. */
    public static int getSource(int peer, Envelope message) {
        return message.getDetourSource() > 0 ? message.getDetourSource() : peer;
    }

    /** Replaces a path to {@code peer} that has failed. The direct link follows the last of {@code forwarders}. */
    public synchronized void selectNextForwarder(int peer, List<Integer> forwarders, long nowMs) {
        Detour failed = selectedDetours.get(peer);
        if (failed != null && nowMs - failed.startTimeMs() < MIN_TRIAL_MS) {
            return;
        }
        int index = failed == null ? 0 : forwarders.indexOf(failed.forwarder()) + 1;
        int forwarder = index < forwarders.size() ? forwarders.get(index) : peer;
        LOG.warn("copies to node={} get no answer, and are now sent to node={}", peer, forwarder);
        selectedDetours.put(peer, new Detour(forwarder, nowMs));
    }

    /** Records that a request of {@code source} has arrived from {@code peer}. */
    public synchronized void recordRequest(int source, int peer, long nowMs) {
        if (source == peer) {
            returnDetours.remove(source);
        } else {
            returnDetours.put(source, new Detour(peer, nowMs));
        }
    }

    /** Records that a reply of {@code source} has arrived from {@code peer}. Only a direct request gets a direct reply. */
    public synchronized void recordReply(int source, int peer, long nowMs) {
        if (source == peer) {
            selectedDetours.remove(source);
        } else {
            selectedDetours.computeIfPresent(
                    source, (node, detour) -> new Detour(detour.forwarder(), detour.startTimeMs(), nowMs));
        }
    }

    public boolean hasDetour(int peer) {
        return getNextHop(peer) != peer;
    }

    public synchronized void removeExpired(long nowMs) {
        selectedDetours.values().removeIf(detour -> nowMs - detour.renewalTimeMs() >= LIFETIME_MS);
        returnDetours.values().removeIf(detour -> nowMs - detour.renewalTimeMs() >= LIFETIME_MS);
    }

    public void sendMessage(Network network, int peer, Lane lane, Envelope.Builder message) {
        int nextHop = getNextHop(peer);
        network.send(
                nextHop,
                lane,
                message.setDetourDestination(nextHop == peer ? 0 : peer).build());
    }

    /** Returns false if {@code message} is for this node. A forwarded message never waits, but delays this node's own transfers. */
    public boolean forwardMessage(Network network, int peer, Envelope message) {
        if (peer <= 0 || message.getDetourDestination() <= 0) {
            return false;
        }
        pacer.charge(Direction.INBOUND, message.getSerializedSize());
        pacer.charge(Direction.OUTBOUND, message.getSerializedSize());
        network.send(
                message.getDetourDestination(),
                message.hasTransfer() ? Lane.TABLE : Lane.BULK,
                message.toBuilder()
                        .clearDetourDestination()
                        .setDetourSource(peer)
                        .build());
        return true;
    }

    private synchronized int getNextHop(int peer) {
        Detour detour = selectedDetours.containsKey(peer) ? selectedDetours.get(peer) : returnDetours.get(peer);
        return detour == null ? peer : detour.forwarder();
    }
}
