package io.shardfence.server.node;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.coordinator.CoordinatorNode;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.env.NodeVersion;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.raft.lost.LostNodeRecovery;
import io.shardfence.raft.volume.MarkerKeeper;
import io.shardfence.routing.ClusterClient;
import io.shardfence.shard.node.ServerNode;
import io.shardfence.transport.AcceptedChannel;
import io.shardfence.transport.EventLoopRuntime;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a running node that its listeners use. The client, the Raft host, the node logic and the topology are
 * confined to the event loop.
 *
 * @param serverNode null on a coordinator
 * @param coordinatorNode null on a server
 * @param security null in a loopback cluster without credentials
 */
public record NodeContext(
        ClusterFile clusterFile,
        NodeEntry node,
        EventLoopRuntime runtime,
        ClusterClient client,
        RaftHost raftHost,
        @Nullable ServerNode serverNode,
        @Nullable CoordinatorNode coordinatorNode,
        Supplier<Topology> topology,
        NodeVersion version,
        @Nullable ListenerSecurity security) {

    /** It is confined to the event loop. */
    public NodeHistory getHistory() {
        return serverNode != null
                ? serverNode.getHistory()
                : Objects.requireNonNull(coordinatorNode).getHistory();
    }

    /** It is confined to the event loop. */
    public MarkerKeeper getMarkerKeeper() {
        return serverNode != null
                ? serverNode.getMarkerKeeper()
                : Objects.requireNonNull(coordinatorNode).getMarkerKeeper();
    }

    /** It is confined to the event loop. */
    public LostNodeRecovery getLostNodeRecovery() {
        return serverNode != null
                ? serverNode.getLostNodeRecovery()
                : Objects.requireNonNull(coordinatorNode).getLostNodeRecovery();
    }

    /** Listens on {@code port} of the node's address, with TLS if the cluster has credentials. It blocks. */
    public Channel bind(
            int port, Function<ListenerSecurity, SslContext> sslContextSelector, Consumer<Channel> initializer) {
        return bindDispatcher(
                port,
                sslContextSelector,
                accepted -> accepted.register(accepted.getListenerLoop(), initializer, () -> {}));
    }

    /** As {@link #bind}, but {@code dispatcher} chooses each connection's event loop. */
    public Channel bindDispatcher(
            int port, Function<ListenerSecurity, SslContext> sslContextSelector, Consumer<AcceptedChannel> dispatcher) {
        Consumer<Channel> tlsInitializer = channel -> {
            if (security != null) {
                channel.pipeline().addLast(sslContextSelector.apply(security).newHandler(channel.alloc()));
            }
        };
        return runtime.bindDispatcher(node.listenHost(), port, tlsInitializer, dispatcher);
    }
}
