package io.shardfence.shard.node;

import io.shardfence.protocol.RelayForwarder;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Relay;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.shard.context.ShardDirectory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A server's network. It answers the coordinator leader's route discoveries, and uses the route that the leader then names for
 * as long as their direct link fails. It never starts a relay itself, so a missing or overloaded leader causes no more messages.
 */
final class CoordinatorLinks implements Network {
    /** Three heartbeat intervals, which is longer than a failover of the coordinators. */
    private static final long MAX_ACKNOWLEDGEMENT_AGE_MS = 1_500;

    private final Environment env;
    private final ShardDirectory directory;
    private final RelayForwarder forwarder;
    private final Map<Integer, Long> acknowledgementTimesMs = new TreeMap<>();
    /** By coordinator. A deposed leader may use a route for a while beside its successor. */
    private final Map<Integer, Route> routes = new TreeMap<>();
    /** The cluster file's coordinators that were added after the topology. They may have replaced all others while this server was down. */
    private List<NodeInfo> newerCoordinators = List.of();

    private List<NodeInfo> clusterFileNodes;
    private long leaderAcknowledgementMs;

    private record Route(List<Integer> forwarders, long receivedMs) {}

    CoordinatorLinks(Environment env, ShardDirectory directory, LongSupplier historyId) {
        this.env = env;
        this.directory = directory;
        clusterFileNodes = directory.getTopology().getNodesList();
        forwarder = new RelayForwarder(env, historyId);
        leaderAcknowledgementMs = env.scheduler().getNowMs();
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        if (needsRoute(peer) && RelayForwarder.isRelayable(lane, message)) {
            relayMessage(peer, message);
        } else {
            env.network().send(peer, lane, message);
        }
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {
        newerCoordinators = clusterFileNodes.stream()
                .filter(listed -> listed.getRole() == NodeRole.NODE_ROLE_COORDINATOR
                        && nodes.stream().allMatch(node -> node.getId() < listed.getId()))
                .toList();
        env.network()
                .setNodes(Stream.concat(nodes.stream(), newerCoordinators.stream())
                        .toList());
    }

    void setClusterFileNodes(List<NodeInfo> nodes) {
        clusterFileNodes = nodes;
        setNodes(directory.getTopology().getNodesList());
    }

    /** A relayed heartbeat is also sent directly, so that both sides learn when the direct link works again. */
    void sendHeartbeat(ServerHeartbeat.Builder heartbeat) {
        routes.values().removeIf(route -> isExpired(route.receivedMs()));
        acknowledgementTimesMs.values().removeIf(this::isExpired);
        Envelope message = Envelope.newBuilder()
                .setServerHeartbeat(heartbeat.addAllLinkedCoordinators(acknowledgementTimesMs.keySet()))
                .build();
        listCoordinators().forEach(node -> env.network().send(node, Lane.CONTROL, message));
        routes.keySet().stream().filter(this::needsRoute).forEach(node -> relayMessage(node, message));
    }

    /** Returns those of the topology, and the newer ones of the cluster file. */
    List<Integer> listCoordinators() {
        return Stream.concat(
                        directory.getCoordinators().stream(),
                        newerCoordinators.stream().map(NodeInfo::getId))
                .toList();
    }

    /** Takes only the heartbeats that arrived without a relay. */
    void onDirectHeartbeat(int coordinator, CoordinatorHeartbeat heartbeat) {
        if (heartbeat.getAcknowledgement()) {
            acknowledgementTimesMs.put(coordinator, env.scheduler().getNowMs());
            if (heartbeat.getFromLeader()) {
                leaderAcknowledgementMs = env.scheduler().getNowMs();
            }
        }
    }

    /** Returns whether this server must handle the message in {@code relay}. */
    boolean onRelay(int peer, Relay relay) {
        if (!forwarder.onRelay(peer, relay)) {
            return false;
        }
        if (relay.hasDiscovery()) {
            forwarder.sendDiscovery(
                    forwarder.createRelay(relay.getSource()).addAllReturnRoute(relay.getRouteList()),
                    relay.getDiscovery().getNodesList());
            return false;
        }
        routes.put(
                relay.getSource(),
                new Route(relay.getReturnRouteList(), env.scheduler().getNowMs()));
        return true;
    }

    boolean isCutOff() {
        return isExpired(leaderAcknowledgementMs);
    }

    private boolean isExpired(long acknowledgementMs) {
        return env.scheduler().getNowMs() - acknowledgementMs > MAX_ACKNOWLEDGEMENT_AGE_MS;
    }

    private boolean needsRoute(int coordinator) {
        return routes.containsKey(coordinator) && !acknowledgementTimesMs.containsKey(coordinator);
    }

    private void relayMessage(int coordinator, Envelope message) {
        forwarder.sendToNextHop(forwarder
                .createRelay(coordinator)
                .addAllRoute(Objects.requireNonNull(routes.get(coordinator)).forwarders())
                .setMessage(message)
                .build());
    }
}
