package io.shardfence.server.http;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.NodeSummary;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds the nodes that lack a topology version, and so may still accept a user that it has removed. It runs on the logic thread. */
final class UnconfirmedNodes {
    static final int POLL_INTERVAL_MS = 250;

    /** A node reports its version twice a second. */
    static final int MAX_POLL_COUNT = 6;

    private UnconfirmedNodes() {}

    /**
     * Polls until all nodes have {@code version}, at most {@code pollCount} times. {@code pollShards} waits for one interval, and then
     * asks the leader. A failed poll confirms none of {@code names}.
     */
    static CompletableFuture<List<String>> findNames(
            long version, List<String> names, int pollCount, Supplier<CompletableFuture<AdminReply>> pollShards) {
        if (names.isEmpty() || pollCount <= 0) {
            return CompletableFuture.completedFuture(names);
        }
        return pollShards
                .get()
                .thenCompose(reply -> findNames(
                        version,
                        reply.hasShards()
                                ? reply.getShards().getNodesList().stream()
                                        .filter(node -> node.getTopologyVersion() < version)
                                        .map(NodeSummary::getName)
                                        .toList()
                                : names,
                        pollCount - 1,
                        pollShards));
    }
}
