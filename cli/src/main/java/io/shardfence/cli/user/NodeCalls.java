package io.shardfence.cli.user;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Calls many nodes in parallel. */
final class NodeCalls {
    private static final int MAX_THREAD_COUNT = 64;

    private NodeCalls() {}

    /** Returns the results in the order of {@code nodes}. */
    static <T> List<T> callNodes(List<NodeEntry> nodes, Function<NodeEntry, T> call) {
        ExecutorService executor = Executors.newFixedThreadPool(MAX_THREAD_COUNT);
        try {
            List<CompletableFuture<T>> results = nodes.stream()
                    .map(node -> CompletableFuture.supplyAsync(() -> call.apply(node), executor))
                    .toList();
            return results.stream().map(CompletableFuture::join).toList();
        } finally {
            executor.shutdown();
        }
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

    /** Returns the cluster's nodes, or those of the cluster file if the coordinators do not answer. */
    static List<NodeEntry> listNodes(AdminClient admin, ClusterFile file) {
        try {
            return admin.getTopology().getNodesList().stream()
                    .map(NodeCalls::createEntry)
                    .toList();
        } catch (AdminException e) {
            return file.nodes();
        }
    }
}
