package io.shardfence.transport;

import io.netty.channel.Channel;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import java.util.List;

/**
 * A node's network. {@link Lane#TABLE} has its own event loop, so that the logic thread never encodes, encrypts or copies
 * a piece of a table file, and no small message waits while that is done.
 */
final class LaneRouter implements Network {
    private final PeerNetwork mainNetwork;
    private final PeerNetwork tableNetwork;

    LaneRouter(PeerNetwork mainNetwork, PeerNetwork tableNetwork) {
        this.mainNetwork = mainNetwork;
        this.tableNetwork = tableNetwork;
        tableNetwork.addEndpoint(new Endpoint() {
            @Override
            public void onMessage(int peer, Envelope message) {
                mainNetwork.execute(() -> mainNetwork.deliverMessage(peer, message));
            }

            @Override
            public void onDisconnect(int peer) {
                mainNetwork.execute(() -> mainNetwork.reportDisconnect(peer));
            }
        });
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        if (lane == Lane.TABLE) {
            tableNetwork.execute(() -> tableNetwork.send(peer, lane, message));
        } else {
            mainNetwork.send(peer, lane, message);
        }
    }

    @Override
    public boolean canSendReply(int peer, Lane lane) {
        return mainNetwork.canSendReply(peer, lane);
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {
        mainNetwork.setNodes(nodes);
        tableNetwork.execute(() -> tableNetwork.setNodes(nodes));
    }

    void acceptConnection(Channel channel) {
        Sockets.configurePeerChannel(channel);
        channel.pipeline().addLast(new LaneDetector(mainNetwork, tableNetwork));
    }
}
