package io.shardfence.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.shardfence.protocol.wire.NodeInfo;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The peer addresses of the nodes. Host names are resolved off the event loop, because a lookup can block. */
final class AddressBook {
    /** Each link has at most one lookup queued. */
    private static final Executor RESOLVER =
            Executors.newFixedThreadPool(4, new DefaultThreadFactory("shardfence-resolver", true));

    private final Executor logicExecutor;
    private final WarningLog warnings;
    private final Map<Integer, NodeInfo> nodes = new HashMap<>();
    private final Map<Integer, NodeInfo> configuredNodes = new HashMap<>();

    AddressBook(Executor logicExecutor, WarningLog warnings) {
        this.logicExecutor = logicExecutor;
        this.warnings = warnings;
    }

    /** Sets the addresses of the cluster file. A node binds those, so they override the ones with which it joined. */
    void setConfiguredNodes(List<NodeInfo> fileNodes) {
        fileNodes.forEach(node -> configuredNodes.put(node.getId(), node));
        nodes.putAll(configuredNodes);
    }

    /**
     * Returns the ids whose address changed. A node that is not listed keeps its address: ids are never reused, and a
     * replica that replays old topologies must still reach the nodes that joined later.
     */
    List<Integer> updateNodes(List<NodeInfo> newNodes) {
        List<Integer> changedIds = new ArrayList<>();
        for (NodeInfo stored : newNodes) {
            NodeInfo configured = configuredNodes.get(stored.getId());
            NodeInfo node = configured != null && configured.getName().equals(stored.getName()) ? configured : stored;
            NodeInfo previous = nodes.put(node.getId(), node);
            if (previous != null
                    && !(previous.getHost().equals(node.getHost()) && previous.getPeerPort() == node.getPeerPort())) {
                changedIds.add(node.getId());
            }
        }
        return changedIds;
    }

    String getNodeName(int nodeId) {
        NodeInfo node = nodes.get(nodeId);
        return node == null ? "node " + nodeId : node.getName();
    }

    /** Calls {@code callback} on the event loop, with null if the node or its host name is unknown. */
    void resolveAddress(int nodeId, Consumer<@Nullable InetSocketAddress> callback) {
        NodeInfo node = nodes.get(nodeId);
        if (node == null) {
            callback.accept(null);
        } else if (NetUtil.createByteArrayFromIpAddressString(node.getHost()) != null) {
            callback.accept(new InetSocketAddress(node.getHost(), node.getPeerPort()));
        } else {
            RESOLVER.execute(() -> {
                InetSocketAddress address = new InetSocketAddress(node.getHost(), node.getPeerPort());
                logicExecutor.execute(() -> {
                    if (address.isUnresolved()) {
                        warnings.logWarning("cannot resolve host " + node.getHost() + " of node " + node.getName());
                    }
                    callback.accept(address.isUnresolved() ? null : address);
                });
            });
        }
    }
}
