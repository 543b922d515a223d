package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the nodes that a command must call directly. The caller's cluster file may be older than the topology. */
public final class ClusterNodes {
    private ClusterNodes() {}

    /** Returns the cluster's nodes, or those of the cluster file if the coordinators do not answer. */
    public static List<NodeEntry> listNodes(AdminClient admin, ClusterFile file) {
        try {
            return admin.getTopology().getNodesList().stream()
                    .map(ClusterNodes::createEntry)
                    .toList();
        } catch (AdminException e) {
            return file.nodes();
        }
    }

    /**
     * Returns the nodes of the cluster file and of the topology by name. After a disaster either may be the newer one, and any
     * coordinator returns its topology without a quorum. Of two nodes with one name, the successor has the higher id.
     */
    public static Map<String, NodeEntry> findKnownNodes(AdminClient admin, ClusterFile file) {
        Map<String, NodeEntry> nodes = new LinkedHashMap<>();
        file.nodes().forEach(node -> nodes.put(node.name(), node));
        for (NodeEntry node : listNodes(admin, file)) {
            nodes.merge(node.name(), node, (inFile, inTopology) -> inTopology.id() > inFile.id() ? inTopology : inFile);
        }
        return nodes;
    }

    /** The caller needs only the name and the address. */
    private static NodeEntry createEntry(NodeInfo node) {
        NodeEntry.Role role =
                node.getRole() == NodeRole.NODE_ROLE_SERVER ? NodeEntry.Role.SERVER : NodeEntry.Role.COORDINATOR;
        return new NodeEntry(
                node.getId(),
                node.getName(),
                role,
                node.getHost(),
                node.getHost(),
                node.getPeerPort(),
                node.getHttpPort(),
                node.getRespPort(),
                node.getZone(),
                ".");
    }
}
