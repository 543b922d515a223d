package io.shardfence.coordinator.monitor;

import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.RelayFlood;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Relay;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A coordinator's network. It relays what it sends to a server that has recently used a relay itself. */
public final class ServerLinks implements Network {
    /** Four heartbeat intervals. */
    private static final long MAX_LINK_AGE_MS = 2_000;

    private final Environment env;
    private final Supplier<Topology> topology;
    private final NodeHistory history;
    private final RelayFlood flood;
    private final Map<Integer, RelayRoute> relayRoutes = new TreeMap<>();
    private final Map<Integer, Long> directLinkTimesMs = new TreeMap<>();

    private record RelayRoute(List<Integer> servers, long receivedMs) {}

    public ServerLinks(Environment env, Supplier<Topology> topology, NodeHistory history) {
        this.history = history;
        this.env = env;
        this.topology = topology;
        flood = new RelayFlood(env, () -> Topologies.listCoordinators(topology.get()), history::getId);
    }

    @Override
    public void send(int peer, Lane lane, Envelope unstamped) {
        Envelope message = addHistory(unstamped);
        RelayRoute route = relayRoutes.get(peer);
        if (route == null) {
            env.network().send(peer, lane, message);
            return;
        }
        switch (message.getBodyCase()) {
            case DIRECTIVE -> relayMessage(peer, message.getDirective().getShard(), message);
            case HEALTH_PROBE -> relayMessage(peer, message.getHealthProbe().getShard(), message);
            case COORDINATOR_HEARTBEAT -> flood.sendMessage(peer, route.servers(), message);
            default -> env.network().send(peer, lane, message);
        }
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {
        env.network().setNodes(nodes);
    }

    /** Returns whether this coordinator must handle the message in {@code relay}. */
    public boolean onRelay(int peer, Relay relay) {
        if (!flood.onRelay(peer, relay)) {
            return false;
        }
        relayRoutes.put(
                relay.getSource(),
                new RelayRoute(relay.getServersList(), env.scheduler().getNowMs()));
        return true;
    }

    /** Acknowledges over the kind of path that {@code heartbeat} took, so that the server learns which links work. */
    public void acknowledgeHeartbeat(
            int server, ServerHeartbeat heartbeat, boolean isRelayed, boolean isLeader, @Nullable Settings settings) {
        CoordinatorHeartbeat.Builder reply = ServerSettings.createHeartbeat(isLeader ? settings : null)
                .setAcknowledgement(true)
                .setFromLeader(isLeader);
        Envelope acknowledgement =
                Envelope.newBuilder().setCoordinatorHeartbeat(reply).build();
        if (!isRelayed) {
            env.network().send(server, Lane.CONTROL, acknowledgement);
            if (heartbeat.getLinkedCoordinatorsList().contains(env.nodeId())) {
                directLinkTimesMs.put(server, env.scheduler().getNowMs());
            }
        } else if (isLeader) {
            send(server, Lane.CONTROL, acknowledgement);
        }
    }

    public void removeExpiredLinks() {
        long oldestMs = env.scheduler().getNowMs() - MAX_LINK_AGE_MS;
        relayRoutes.values().removeIf(route -> route.receivedMs() < oldestMs);
        directLinkTimesMs.values().removeIf(receivedMs -> receivedMs < oldestMs);
    }

    public boolean isRelayed(int server) {
        return relayRoutes.containsKey(server);
    }

    /** Returns the number of servers with which this coordinator has a direct link in both directions. */
    public int getLinkedServerCount() {
        return directLinkTimesMs.size();
    }

    /** The topology of a history that has just begun may still name the parent, so an empty server cannot take its id from there. */
    private Envelope addHistory(Envelope message) {
        if (!message.getCoordinatorHeartbeat().hasTopology()) {
            return message;
        }
        return message.toBuilder()
                .setCoordinatorHeartbeat(
                        message.getCoordinatorHeartbeat().toBuilder().setHistory(history.getHistory()))
                .build();
    }

    private void relayMessage(int server, int shard, Envelope message) {
        env.tracer().hitProbe(CoordinatorProbe.MESSAGE_RELAYED);
        flood.sendMessage(server, Topologies.listReplicas(topology.get(), shard), message);
    }
}
