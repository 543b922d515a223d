package io.shardfence.shard;

import io.shardfence.protocol.RelayFlood;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Relay;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A server's network. While it has no direct link with the coordinator leader, it also relays what it sends there. */
final class CoordinatorLinks implements Network {
    /** Three heartbeat intervals, which is longer than a failover of the coordinators. */
    private static final long MAX_ACKNOWLEDGEMENT_AGE_MS = 1_500;

    private final Environment env;
    private final ShardDirectory directory;
    private final RelayFlood flood;
    private final Map<Integer, Long> acknowledgementTimesMs = new TreeMap<>();
    private final Map<Integer, ShardReport> relayedReports = new TreeMap<>();
    /** The cluster file's coordinators that were added after the topology. They may have replaced all others while this server was down. */
    private List<NodeInfo> newerCoordinators = List.of();

    private List<NodeInfo> clusterFileNodes;
    private long leaderAcknowledgementMs;
    private int relayedHeartbeatCount;

    CoordinatorLinks(Environment env, ShardDirectory directory, LongSupplier historyId) {
        this.env = env;
        this.directory = directory;
        clusterFileNodes = directory.getTopology().getNodesList();
        flood = new RelayFlood(env, directory::getCoordinators, historyId);
        leaderAcknowledgementMs = env.scheduler().getNowMs();
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        env.network().send(peer, lane, message);
        if (message.hasShardReport() && isCutOff() && needsRelay(message.getShardReport())) {
            relayedReports.put(message.getShardReport().getShard(), message.getShardReport());
            relayMessage(message.getShardReport().getShard(), message);
        } else if (message.hasHealthProbeReply() && isCutOff()) {
            relayMessage(message.getHealthProbeReply().getHealth().getGroup(), message);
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

    /** Successive relayed heartbeats go by way of the replicas of successive {@code hostedShards}. */
    void sendHeartbeat(ServerHeartbeat.Builder heartbeat, List<Integer> hostedShards) {
        acknowledgementTimesMs.values().removeIf(this::isExpired);
        Envelope message = Envelope.newBuilder()
                .setServerHeartbeat(heartbeat.addAllLinkedCoordinators(acknowledgementTimesMs.keySet()))
                .build();
        directory.getCoordinators().forEach(node -> env.network().send(node, Lane.CONTROL, message));
        newerCoordinators.forEach(node -> env.network().send(node.getId(), Lane.CONTROL, message));
        if (!isCutOff()) {
            relayedReports.clear();
        } else if (hostedShards.isEmpty()) {
            flood.sendMessage(0, List.of(), message);
        } else {
            relayMessage(hostedShards.get(Math.floorMod(relayedHeartbeatCount++, hostedShards.size())), message);
        }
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
        return flood.onRelay(peer, relay);
    }

    boolean isCutOff() {
        return isExpired(leaderAcknowledgementMs);
    }

    private boolean isExpired(long acknowledgementMs) {
        return env.scheduler().getNowMs() - acknowledgementMs > MAX_ACKNOWLEDGEMENT_AGE_MS;
    }

    /** Without a coordinator leader every server relays, so mere progress waits for the next periodic report. */
    private boolean needsRelay(ShardReport report) {
        ShardReport previous = relayedReports.getOrDefault(report.getShard(), ShardReport.getDefaultInstance());
        return !report.equals(previous)
                && (report.hasChunkSizes()
                        || report.getTerm() != previous.getTerm()
                        || report.getSequence() != previous.getSequence()
                        || !listCopyStates(report).equals(listCopyStates(previous)));
    }

    private static List<CopyState> listCopyStates(ShardReport report) {
        return report.getCopiesList().stream().map(CopyReport::getState).toList();
    }

    private void relayMessage(int shard, Envelope message) {
        flood.sendMessage(0, Topologies.listReplicas(directory.getTopology(), shard), message);
    }
}
