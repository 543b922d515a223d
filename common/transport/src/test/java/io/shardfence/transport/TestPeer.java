package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.TransferThread;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.NodeInfo;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A runtime on a free loopback port that records its events. Node id 0 makes it a client. */
final class TestPeer implements Endpoint, AutoCloseable {
    static final String HOST = "127.0.0.1";

    final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    final BlockingQueue<Delivery> unsentMessages = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> disconnects = new LinkedBlockingQueue<>();
    final BlockingQueue<HistoryStatus> historyStatuses = new LinkedBlockingQueue<>();
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    final EventLoopRuntime runtime;
    private Channel serverChannel;
    private int port;

    TestPeer(ClusterFile file, int nodeId) {
        runtime = nodeId == 0
                ? EventLoopRuntime.createClient(file, failures::add)
                : EventLoopRuntime.createNode(
                        file,
                        file.nodes().get(nodeId - 1),
                        false,
                        file.getCredentials() == null ? null : new NodeSecurity(file.getCredentials()),
                        failures::add);
        runtime.addEndpoint(this);
        if (nodeId != 0) {
            runtime.getEnvironment().transferThread().addEndpoint(this);
            startListening();
        }
    }

    /** Listens on the same port as before, if there was one. */
    void startListening() {
        serverChannel = runtime.listenForPeers(HOST, port);
        port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    void stopListening() {
        serverChannel.close().syncUninterruptibly();
    }

    int getPort() {
        return port;
    }

    void setAddress(int nodeId, String host, int peerPort) {
        setNode(NodeInfo.newBuilder()
                .setId(nodeId)
                .setHost(host)
                .setPeerPort(peerPort)
                .build());
    }

    /** It waits for the logic thread, which passes the address on to the table loop, because a later send may go there directly. */
    void setNode(NodeInfo node) {
        runtime.callOnEventLoop(() -> {
            runtime.getEnvironment().network().setNodes(List.of(node));
            return node;
        });
    }

    void setVersions(int minVersion, int maxVersion, int activeVersion) {
        runtime.callOnEventLoop(() -> {
            runtime.getEnvironment().network().setVersions(new VersionRange(minVersion, maxVersion), activeVersion);
            return activeVersion;
        });
    }

    void setHistory(long historyId, boolean verified) {
        HistoryStatus.Builder status = HistoryStatus.newBuilder().setVerified(verified);
        status.getHistoryBuilder().setId(historyId);
        runtime.callOnEventLoop(() -> {
            runtime.getEnvironment().network().setHistoryStatus(status.build());
            return historyId;
        });
    }

    @Override
    public void onHistoryStatus(int peer, HistoryStatus status) {
        historyStatuses.add(status);
    }

    void send(int peer, Lane lane, Envelope message) {
        TransferThread thread = runtime.getEnvironment().transferThread();
        if (lane == Lane.TABLE && thread != null) {
            thread.execute(() -> thread.getEnvironment().network().send(peer, lane, message));
        } else {
            runtime.execute(() -> runtime.getEnvironment().network().send(peer, lane, message));
        }
    }

    static <T> T takeEvent(BlockingQueue<T> events) throws InterruptedException {
        T event = events.poll(1, TimeUnit.MINUTES);
        assertThat(event).as("an event within the timeout").isNotNull();
        return event;
    }

    @Override
    public void onMessage(int peer, Envelope message) {
        deliveries.add(new Delivery(peer, message));
    }

    @Override
    public void onUnsent(int peer, Envelope message) {
        unsentMessages.add(new Delivery(peer, message));
    }

    @Override
    public void onDisconnect(int peer) {
        disconnects.add(peer);
    }

    @Override
    public void close() {
        runtime.close();
    }

    record Delivery(int peer, Envelope message) {}
}
