package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.monitor.TopologyRelay;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.stream.Stream;

/** Brings each server the current topology. */
final class TopologyPublisher {
    /** A topology can take longer to arrive than a heartbeat interval. */
    private static final long RESEND_DELAY_MS = 1_500;

    private final LeaderContext context;
    private final Int2LongLinkedOpenHashMap sentMsByNode = new Int2LongLinkedOpenHashMap();
    private Topology published;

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
                .forEach(this::sendTopology);
        return true;
    }

    void onHeartbeat(int node, ServerHeartbeat heartbeat) {
        NodeInfo info = context.state().membership.findNode(node);
        if (info != null && info.getRole() == NodeRole.NODE_ROLE_COORDINATOR) {
            return;
        }
        boolean isBehind =
                heartbeat.getTopologyVersion() < context.state().getTopology().getVersion();
        if (!isBehind) {
            sentMsByNode.remove(node);
        }
        if (isBehind
                && (!sentMsByNode.containsKey(node)
                        || context.getNowMs() - sentMsByNode.get(node) >= RESEND_DELAY_MS)) {
            sendTopology(node);
        }
    }

    void onDisconnect(int node) {
        sentMsByNode.remove(node);
    }

    private void sendTopology(int node) {
        sentMsByNode.put(node, context.getNowMs());
        Envelope message = TopologyRelay.createMessage(
                context.state(),
                context.state().getSettings(),
                context.liveness().getRecentHeartbeat(node));
        context.env().network().send(node, Lane.CONTROL, message);
    }
}
