package io.shardfence.bench;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.checker.PositionRange;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sends queries over HTTP, which works whatever the version of the cluster's peer protocol. */
final class HttpControlConnection implements ControlConnection {
    private static final int MAX_CONCURRENT_REQUESTS = 32;

    private final ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_REQUESTS);
    private final AdminClient admin;

    HttpControlConnection(AdminClient admin) {
        this.admin = admin.withTimeout(DataConnection.TIMEOUT);
    }

    @Override
    public CompletableFuture<AdminReply> sendRequestAsync(AdminRequest request) {
        return CompletableFuture.supplyAsync(() -> admin.sendRequest(request), executor);
    }

    @Override
    public CompletableFuture<List<PositionRange>> listPositions(int shard) {
        return CompletableFuture.supplyAsync(
                () -> admin.getShardChunks(shard, true).getChunksList().stream()
                        .map(range -> new PositionRange(range.getStart(), range.getEnd()))
                        .toList(),
                executor);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
