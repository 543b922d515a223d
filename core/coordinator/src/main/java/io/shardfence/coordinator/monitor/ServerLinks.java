package io.shardfence.coordinator.monitor;

import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.RelayForwarder;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Relay;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's network. While this coordinator leads, it finds a route to each server with which it has no direct link in both
 * directions, and relays its messages along that route. See journal/decisions/partial-partitions.md.
 */
public final class ServerLinks implements Network {
    /** Four heartbeat intervals. */
    private static final long MAX_LINK_AGE_MS = 2_000;

    private final Environment env;
    private final BooleanSupplier isLeader;
    private final NodeHistory history;
    private final RelayForwarder forwarder;
    private final RouteDiscoveries discoveries;
    private final IntLinkedOpenHashSet servers = new IntLinkedOpenHashSet();
    /** By server: a relay to it that lacks only the message. */
    private final Int2ObjectLinkedOpenHashMap<Relay> routes = new Int2ObjectLinkedOpenHashMap<>();

    private final Int2LongLinkedOpenHashMap relayTimesMs = new Int2LongLinkedOpenHashMap();
    private final Int2LongLinkedOpenHashMap directLinkTimesMs = new Int2LongLinkedOpenHashMap();
    private final Int2LongLinkedOpenHashMap unlistedHeartbeatTimesMs = new Int2LongLinkedOpenHashMap();
    private long topologyVersion;
    private List<Integer> coordinators = List.of();

    public ServerLinks(Environment env, BooleanSupplier isLeader, NodeHistory history) {
        this.history = history;
        this.env = env;
        this.isLeader = isLeader;
        forwarder = new RelayForwarder(env, history::getId);
        discoveries = new RouteDiscoveries(env.scheduler(), forwarder);
    }

    public void setTopology(Topology topology) {
        discoveries.setTopology(topology);
        topologyVersion = topology.getVersion();
        coordinators = Topologies.listCoordinators(topology);
        servers.clear();
        topology.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .forEach(node -> servers.add(node.getId()));
    }

    /** Returns the coordinators of the topology, without scanning it. */
    public List<Integer> getCoordinators() {
        return coordinators;
    }

    @Override
    public void send(int peer, Lane lane, Envelope unstamped) {
        Envelope message = addHistory(unstamped);
        if (message.hasDirective()) {
            // The directives on which a stop waits are sent first, so their servers get the first routes of a term.
            discoveries.requestDiscovery(peer);
        }
        Relay route = routes.get(peer);
        if (route != null && RelayForwarder.isRelayable(lane, message)) {
            env.tracer().hitProbe(CoordinatorProbe.MESSAGE_RELAYED);
            forwarder.sendToNextHop(route.toBuilder().setMessage(message).build());
        } else {
            env.network().send(peer, lane, message);
        }
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {
        env.network().setNodes(nodes);
    }

    /** Returns whether this coordinator must handle the message in {@code relay}. */
    public boolean onRelay(int peer, Relay relay) {
        if (!forwarder.onRelay(peer, relay)) {
            return false;
        }
        int server = relay.getSource();
        relayTimesMs.put(server, env.scheduler().getNowMs());
        if (relay.hasDiscovery() && isLeader.getAsBoolean()) {
            addRoute(relay);
        }
        if (routes.containsKey(server)) {
            discoveries.recordContact(server);
        }
        return relay.hasMessage();
    }

    /** Acknowledges over the kind of path that {@code heartbeat} took, so that the server learns which links work. */
    public void acknowledgeHeartbeat(
            int server, ServerHeartbeat heartbeat, boolean isRelayed, @Nullable Settings settings) {
        if (!isRelayed) {
            env.network().send(server, Lane.CONTROL, createAcknowledgement(settings));
            recordDirectHeartbeat(server, heartbeat);
        } else if (routes.containsKey(server)) {
            send(server, Lane.CONTROL, createAcknowledgement(settings));
            forwardToFollowers(server, heartbeat);
        }
    }

    /** Runs once per heartbeat interval. */
    public void checkLinks() {
        long oldestMs = env.scheduler().getNowMs() - MAX_LINK_AGE_MS;
        List.of(relayTimesMs, directLinkTimesMs, unlistedHeartbeatTimesMs)
                .forEach(timesMs -> timesMs.values().removeIf(receivedMs -> receivedMs < oldestMs));
        routes.keySet().retainAll(relayTimesMs.keySet());
        servers.forEach(discoveries::requestDiscovery);
        unlistedHeartbeatTimesMs.keySet().forEach(discoveries::requestDiscovery);
    }

    /** {@code hasBacklog} is whether input from the servers is waiting, in which case their silence may be this node's own delay. */
    public void onTick(boolean hasBacklog) {
        if (isLeader.getAsBoolean()) {
            discoveries.startDiscoveries(hasBacklog);
        } else {
            routes.clear();
            discoveries.clearQueue();
        }
    }

    /** The leader must reach the servers that only a follower hears, to tell them that they were removed. */
    public void onCoordinatorHeartbeat(ServerHeartbeat heartbeat) {
        heartbeat.getUnlistedServersList().forEach(discoveries::requestDiscovery);
    }

    /** Returns the recent senders of direct heartbeats that are not in the topology. */
    public List<Integer> listUnlistedServers() {
        return List.copyOf(unlistedHeartbeatTimesMs.keySet());
    }

    /** Returns whether a message of {@code server} has recently arrived through a relay. */
    public boolean isRelayed(int server) {
        return relayTimesMs.containsKey(server);
    }

    /** Returns the number of servers with which this coordinator has a direct link in both directions. */
    public int getLinkedServerCount() {
        return directLinkTimesMs.size();
    }

    /** The topology of a history that has just begun may still name the parent, so an empty server cannot take its id from there. */
    private Envelope addHistory(Envelope message) {
        if (!TopologyDeltas.carriesTopology(message.getCoordinatorHeartbeat())) {
            return message;
        }
        return message.toBuilder()
                .setCoordinatorHeartbeat(
                        message.getCoordinatorHeartbeat().toBuilder().setHistory(history.getHistory()))
                .build();
    }

    /** The first message on the route tells the server the return route. */
    private void addRoute(Relay reply) {
        int server = reply.getSource();
        routes.put(
                server,
                forwarder
                        .createRelay(server)
                        .addAllRoute(reply.getReturnRouteList())
                        .addAllReturnRoute(reply.getRouteList())
                        .build());
        send(server, Lane.CONTROL, createAcknowledgement(null));
    }

    private void recordDirectHeartbeat(int server, ServerHeartbeat heartbeat) {
        long nowMs = env.scheduler().getNowMs();
        if (!servers.contains(server)) {
            unlistedHeartbeatTimesMs.put(server, nowMs);
        }
        if (heartbeat.getLinkedCoordinatorsList().contains(env.nodeId())) {
            directLinkTimesMs.put(server, nowMs);
            routes.remove(server);
            // The next disconnection counts again. A restart causes one discovery, whose reply is relayed.
            relayTimesMs.remove(server);
            discoveries.recordContact(server);
        } else if (directLinkTimesMs.containsKey(server)) {
            directLinkTimesMs.remove(server);
            discoveries.recordLostLink(server);
        }
    }

    /** A follower that never heard {@code server} would count it as lost, and repair it as soon as it became the leader. */
    private void forwardToFollowers(int server, ServerHeartbeat heartbeat) {
        Envelope message = Envelope.newBuilder().setServerHeartbeat(heartbeat).build();
        coordinators.stream()
                .filter(node -> node != env.nodeId()
                        && !heartbeat.getLinkedCoordinatorsList().contains(node))
                .forEach(node -> forwarder.sendToNextHop(forwarder
                        .createRelay(node)
                        .setSource(server)
                        .setMessage(message)
                        .build()));
    }

    private Envelope createAcknowledgement(@Nullable Settings settings) {
        CoordinatorHeartbeat.Builder reply = ServerSettings.createHeartbeat(settings)
                .setAcknowledgement(true)
                .setFromLeader(isLeader.getAsBoolean());
        if (reply.getFromLeader()) {
            reply.setTopologyVersion(topologyVersion);
        }
        return Envelope.newBuilder().setCoordinatorHeartbeat(reply).build();
    }
}
