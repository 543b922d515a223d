package io.shardfence.shard.node;

import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.DataRelay;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A server's network, in which each client that reaches it through another server is a peer too. It also forwards for others. */
final class RelayedClients implements Network {
    /** The oldest peer is then reused. A client ignores the replies that were meant for another. */
    private static final int MAX_CLIENT_COUNT = 1 << 16;

    private final Network network;
    private final List<Path> paths = new ArrayList<>();
    private final Map<Path, Integer> indexes = new LinkedHashMap<>();
    private List<NodeInfo> nodes = List.of();
    private int nextIndex;

    private record Path(int forwarder, int client) {}

    RelayedClients(Network network) {
        this.network = network;
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        Path path = findPath(peer);
        if (path == null) {
            network.send(peer, lane, message);
        } else {
            network.send(path.forwarder(), lane, DataRelays.wrapMessage(path.client(), message));
        }
    }

    @Override
    public boolean canSendReply(int peer, Lane lane) {
        Path path = findPath(peer);
        return network.canSendReply(path == null ? peer : path.forwarder(), lane);
    }

    @Override
    public void setNodes(List<NodeInfo> newNodes) {
        nodes = newNodes;
        network.setNodes(newNodes);
    }

    /** Forwards {@code relay}, or passes its request to {@code handler}. A forwarded reply is for the router of this process. */
    void onRelay(int peer, DataRelay relay, BiConsumer<Integer, Envelope> handler) {
        boolean isRequest = DataRelays.isRelayableRequest(relay.getMessage());
        if (relay.getSource() != 0) {
            if (isRequest) {
                handler.accept(getPeer(new Path(peer, relay.getSource())), relay.getMessage());
            }
        } else if (!isRequest || nodes.stream().anyMatch(node -> node.getId() == relay.getDestination())) {
            network.send(
                    relay.getDestination(),
                    Lane.DATA,
                    Envelope.newBuilder()
                            .setDataRelay(relay.toBuilder().setSource(peer))
                            .build());
        }
    }

    private @Nullable Path findPath(int peer) {
        return peer < MIN_CLIENT_PEER ? paths.get(MIN_CLIENT_PEER - 1 - peer) : null;
    }

    private int getPeer(Path path) {
        Integer index = indexes.get(path);
        if (index == null) {
            index = nextIndex;
            nextIndex = (nextIndex + 1) % MAX_CLIENT_COUNT;
            if (index < paths.size()) {
                indexes.remove(paths.set(index, path));
            } else {
                paths.add(path);
            }
            indexes.put(path, index);
        }
        return MIN_CLIENT_PEER - 1 - index;
    }
}
