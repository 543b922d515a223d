package io.shardfence.protocol;

import io.shardfence.protocol.wire.NodeAddress;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.Optional;

/** Compares the addresses of a cluster file with those of the topology. See journal/bugs/recovery-6.md. */
public final class NodeAddresses {
    private NodeAddresses() {}

    /** Returns the address of {@code nodeId} in {@code configured}, if {@code topology} lists that node at another one. */
    public static Optional<NodeAddress> findChangedAddress(int nodeId, Topology configured, Topology topology) {
        return findAddress(nodeId, configured)
                .filter(address ->
                        !findAddress(nodeId, topology).orElse(address).equals(address));
    }

    public static NodeInfo.Builder applyAddress(NodeInfo.Builder node, NodeAddress address) {
        return node.setHost(address.getHost())
                .setPeerPort(address.getPeerPort())
                .setHttpPort(address.getHttpPort())
                .setRespPort(address.getRespPort());
    }

    private static Optional<NodeAddress> findAddress(int nodeId, Topology topology) {
        return topology.getNodesList().stream()
                .filter(node -> node.getId() == nodeId)
                .findFirst()
                .map(node -> NodeAddress.newBuilder()
                        .setNode(nodeId)
                        .setHost(node.getHost())
                        .setPeerPort(node.getPeerPort())
                        .setHttpPort(node.getHttpPort())
                        .setRespPort(node.getRespPort())
                        .build());
    }
}
