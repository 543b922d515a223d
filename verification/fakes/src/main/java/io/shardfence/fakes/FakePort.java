package io.shardfence.fakes;

import io.shardfence.protocol.Histories;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.env.UnsupportedVersionException;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.NodeInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** One process's attachment to the {@link FakeNetwork}. */
public final class FakePort implements Network {
    private static final long MAX_REPLY_QUEUE_BYTES = 256 << 10;

    private final FakeNetwork network;
    private final int address;
    private final FakeProcess process;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<Endpoint> transferEndpoints = new ArrayList<>();
    private final Int2ObjectLinkedOpenHashMap<HistoryStatus> peerStatuses = new Int2ObjectLinkedOpenHashMap<>();
    private HistoryStatus historyStatus = HistoryStatus.getDefaultInstance();
    private List<Integer> lostNodes = List.of();

    FakePort(FakeNetwork network, int address, FakeProcess process) {
        this.network = network;
        this.address = address;
        this.process = process;
    }

    /** Every endpoint gets every message, as in a real process. A late one also gets the handshakes that it has missed. */
    public void addEndpoint(Endpoint endpoint) {
        endpoints.add(endpoint);
        peerStatuses.forEach((peer, status) -> {
            if (peer > 0) {
                endpoint.onHistoryStatus(peer, status);
            }
        });
    }

    public Environment createEnvironment(Tracer tracer) {
        Environment env = new Environment(Math.max(0, address), process, this, process.getRandom(), tracer);
        return new Environment(
                env.nodeId(),
                process,
                this,
                env.random(),
                tracer,
                new FakeTransferThread(process, env, transferEndpoints::add),
                env.version());
    }

    public FakeProcess getProcess() {
        return process;
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        if (!process.isCrashed()) {
            process.recordMessage(message.getSerializedSize());
            network.send(address, peer, lane, message);
        }
    }

    @Override
    public boolean canSendReply(int peer, Lane lane) {
        return network.getQueuedBytes(address, peer, lane) < MAX_REPLY_QUEUE_BYTES;
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {
        // The fake network routes by node id, so it needs no addresses.
    }

    @Override
    public void setHistoryStatus(HistoryStatus status) {
        long previousId = historyStatus.getHistory().getId();
        historyStatus = status;
        if (previousId != 0 && previousId != status.getHistory().getId()) {
            peerStatuses.keySet().forEach((int peer) -> {
                network.sendDisconnectHint(peer, address);
                network.sendDisconnectHint(address, peer);
            });
            peerStatuses.clear();
        }
    }

    @Override
    public void setLostNodes(List<Integer> nodes) {
        lostNodes = nodes;
    }

    /** Returns whether the handshake tells {@code peer} that it is lost, instead of refusing its history. */
    boolean notifiesLostNode(int peer, HistoryStatus status) {
        return lostNodes.contains(peer)
                && !Histories.areCompatible(historyStatus, status)
                && Histories.appliesLostNodes(historyStatus, status.getHistory());
    }

    HistoryStatus getHistoryStatus() {
        return historyStatus;
    }

    boolean hasPeerStatus(int peer, HistoryStatus status) {
        return status.equals(peerStatuses.get(peer));
    }

    /** Stands for a handshake or an announcement, and returns whether messages may follow. Each refusal is a new handshake. */
    boolean acceptPeerStatus(int peer, HistoryStatus status) {
        HistoryStatus previous = peerStatuses.put(peer, status);
        if (peer > 0 && (!status.equals(previous) || !Histories.areCompatible(historyStatus, status))) {
            endpoints.forEach(endpoint -> endpoint.onHistoryStatus(peer, status));
        }
        return Histories.areCompatible(historyStatus, status);
    }

    /** A message that has a cost waits for the process's thread. */
    void receiveMessage(int sender, Envelope message) {
        if (process.hasMessageCost()) {
            process.scheduleUs(0, () -> deliverMessage(sender, message));
        } else {
            deliverMessage(sender, message);
        }
    }

    private void deliverMessage(int sender, Envelope message) {
        process.recordMessage(message.getSerializedSize());
        List<Endpoint> receivers = message.hasTransfer() ? transferEndpoints : endpoints;
        try {
            for (int index = 0; index < receivers.size(); index++) {
                receivers.get(index).onMessage(sender, message);
            }
        } catch (UnsupportedVersionException e) {
            process.crash();
        }
    }

    void deliverDisconnect(int peer) {
        endpoints.forEach(endpoint -> endpoint.onDisconnect(peer));
        transferEndpoints.forEach(endpoint -> endpoint.onDisconnect(peer));
    }

    void deliverUnsent(int peer, Envelope message) {
        endpoints.forEach(endpoint -> endpoint.onUnsent(peer, message));
    }
}
