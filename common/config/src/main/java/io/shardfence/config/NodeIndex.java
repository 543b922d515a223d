package io.shardfence.config;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the rules that span several nodes, one entry at a time so that the parser can name the line. */
final class NodeIndex {
    private final Map<String, NodeEntry> nodesByName = new HashMap<>();
    private final Map<String, String> ownerNames = new HashMap<>();
    private boolean hasCoordinator;

    void add(NodeEntry node) {
        if (nodesByName.put(node.name(), node) != null) {
            throw new ConfigException("two nodes are named " + node.name());
        }
        claimResource(node, "id " + node.id());
        claimResource(node, "data_directory " + node.dataDirectory() + " on " + node.host());
        for (int port : node.getPorts()) {
            claimResource(node, "address " + node.formatAddress(port));
        }
        hasCoordinator |= node.role() == NodeEntry.Role.COORDINATOR;
    }

    void checkHasCoordinator() {
        if (!hasCoordinator) {
            throw new ConfigException("nodes must include at least one coordinator");
        }
    }

    void checkLeaving(List<String> names) {
        for (String name : names) {
            if (!nodesByName.containsKey(name)) {
                throw new ConfigException("leaving names " + Checks.quoteValue(name) + ", which is not in nodes");
            }
        }
    }

    void checkReplicas(InitialShard shard) {
        for (String name : shard.replicas()) {
            NodeEntry node = nodesByName.get(name);
            if (node == null || node.role() != NodeEntry.Role.SERVER) {
                throw new ConfigException("replica " + Checks.quoteValue(name) + " is not the name of a server");
            }
        }
    }

    private void claimResource(NodeEntry node, String resource) {
        String ownerName = ownerNames.put(resource, node.name());
        if (ownerName != null) {
            throw new ConfigException(resource + " of " + node.name() + " is already used by " + ownerName);
        }
    }
}
