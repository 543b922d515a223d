package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A server's network. It separates the replicas of a restored cluster from those of nodes that joined after the volume
 * snapshots, and so hold a discarded history. See journal/bugs/manual-1.md.
 */
final class PeerFilter implements Network {
    private final Network network;
    private final IntPredicate acceptsUnknownNode;
    private int maxNodeId;
    private boolean suspended;

    /** {@code acceptsUnknownNode} decides on the nodes whose ids are above those of the topology. */
    PeerFilter(Network network, IntPredicate acceptsUnknownNode) {
        this.network = network;
        this.acceptsUnknownNode = acceptsUnknownNode;
    }

    void setTopology(Topology topology) {
        maxNodeId =
                topology.getNodesList().stream().mapToInt(NodeInfo::getId).max().orElse(0);
    }

    /** Returns whether the coordinators have found this server's history discarded. Its replicas then exchange no message. */
    boolean isSuspended() {
        return suspended;
    }

    void setSuspended(boolean isSuspended) {
        suspended = isSuspended;
    }

    boolean acceptsMessage(int peer, Envelope message) {
        return !isReplicaMessage(message) || (!suspended && (peer <= maxNodeId || acceptsUnknownNode.test(peer)));
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        if (!suspended
                || !isReplicaMessage(message.hasRelay() ? message.getRelay().getMessage() : message)) {
            network.send(peer, lane, message);
        }
    }

    @Override
    public boolean canSendReply(int peer, Lane lane) {
        return network.canSendReply(peer, lane);
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {
        network.setNodes(nodes);
    }

    /** The others are those of clients and routers, and those by which a server learns the topology. */
    private static boolean isReplicaMessage(Envelope message) {
        return switch (message.getBodyCase()) {
            case DATA_REQUEST,
                    DATA_REPLY,
                    DATA_RELAY,
                    ADMIN_REQUEST,
                    ADMIN_REPLY,
                    SHARD_QUERY,
                    SHARD_QUERY_REPLY,
                    SERVER_HEARTBEAT,
                    COORDINATOR_HEARTBEAT,
                    RELAY -> false;
            default -> true;
        };
    }
}
