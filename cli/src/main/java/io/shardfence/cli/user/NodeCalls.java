package io.shardfence.cli.user;

import io.shardfence.config.NodeEntry;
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
}
