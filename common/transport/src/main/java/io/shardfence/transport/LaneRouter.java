package io.shardfence.transport;

import io.netty.channel.Channel;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.env.TransferThread;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.NodeInfo;
import java.util.List;
import java.util.SplittableRandom;

/** Joins a node's two event loops. It is the logic thread's network, and its access to the loop of {@link Lane#TABLE}. */
final class LaneRouter implements Network, TransferThread {
    private final PeerNetwork mainNetwork;
    private final PeerNetwork tableNetwork;
    private final Environment tableEnvironment;

    LaneRouter(int nodeId, PeerNetwork mainNetwork, PeerNetwork tableNetwork) {
        this.mainNetwork = mainNetwork;
        this.tableNetwork = tableNetwork;
        tableEnvironment =
                new Environment(nodeId, tableNetwork.getScheduler(), tableNetwork, new SplittableRandom(), Tracer.NONE);
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        mainNetwork.send(peer, lane, message);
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

    @Override
    public void setVersions(VersionRange supported, int activeVersion) {
        mainNetwork.setVersions(supported, activeVersion);
        tableNetwork.execute(() -> tableNetwork.setVersions(supported, activeVersion));
    }

    @Override
    public void setHistoryStatus(HistoryStatus status) {
        mainNetwork.setHistoryStatus(status);
        tableNetwork.execute(() -> tableNetwork.setHistoryStatus(status));
    }

    /** A notice on {@link Lane#TABLE} would not reach the logic of its receiver. */
    @Override
    public void setLostNodes(List<Integer> nodes) {
        mainNetwork.setLostNodes(nodes);
    }

    @Override
    public Environment getEnvironment() {
        return tableEnvironment;
    }

    @Override
    public void addEndpoint(Endpoint endpoint) {
        tableNetwork.execute(() -> tableNetwork.addEndpoint(endpoint));
    }

    @Override
    public void execute(Runnable task) {
        tableNetwork.execute(task);
    }

    @Override
    public void runOnLogicThread(Runnable task) {
        mainNetwork.execute(task);
    }

    void acceptConnection(Channel channel) {
        Sockets.configurePeerChannel(channel);
        channel.pipeline().addLast(new LaneDetector(mainNetwork, tableNetwork));
    }
}
