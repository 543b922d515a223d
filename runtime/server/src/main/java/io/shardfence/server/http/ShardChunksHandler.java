package io.shardfence.server.http;

import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PositionRange;
import io.shardfence.protocol.wire.ShardChunksQuery;
import io.shardfence.protocol.wire.ShardChunksReply;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.routing.ClusterClient;
import io.shardfence.routing.QueryResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the chunks that a shard itself says it owns. No coordinator takes part in the read. */
record ShardChunksHandler(ClusterClient client, QueryGate gate) {
    private static final int MAX_UNMERGED_CHUNKS = 2_000_000;

    Route createRoute() {
        return new Route("GET", HttpApi.SHARD_CHUNKS_PATH, Route.Access.READ_ONLY, this::handleRequest);
    }

    private CompletableFuture<Response> handleRequest(Request request) {
        ShardChunksQuery query = ProtoBinder.STRICT
                .bindFields(request.parseFields(), ShardChunksQuery.newBuilder())
                .build();
        return gate.submitQuery(
                RequestTimeouts.getTimeoutMs(query.getTimeoutMs(), false),
                (timeoutMs, encoder) -> answerQuery(query, timeoutMs, encoder));
    }

    private CompletableFuture<Response> answerQuery(ShardChunksQuery query, int timeoutMs, Executor encoder) {
        if (query.getShard() < client.getTopology().getShardsCount()) {
            return readChunks(query, timeoutMs, encoder);
        }
        // This node's topology may predate the shard, so only the coordinator leader can say that it does not exist.
        CompletableFuture<AdminReply> status = new CompletableFuture<>();
        client.sendAdminRequest(
                AdminRequest.newBuilder()
                        .setStatus(StatusQuery.getDefaultInstance())
                        .build(),
                timeoutMs / 2 + 1,
                status::complete);
        return status.thenCompose(reply -> {
            int shardCount = reply.getStatus().getShardCount();
            return reply.hasStatus() && query.getShard() >= shardCount
                    ? CompletableFuture.completedFuture(Response.createError(
                            OutcomeStatus.OUTCOME_STATUS_NOT_FOUND,
                            "there is no shard " + query.getShard() + "; the shard count is " + shardCount))
                    : readChunks(query, timeoutMs / 2 + 1, encoder);
        });
    }

    private CompletableFuture<Response> readChunks(ShardChunksQuery query, int timeoutMs, Executor encoder) {
        CompletableFuture<QueryResult> result = new CompletableFuture<>();
        client.listChunks(query.getShard(), timeoutMs, result::complete);

        return result.thenApplyAsync(chunks -> encodeResult(query, chunks), encoder);
    }

    private static Response encodeResult(ShardChunksQuery query, QueryResult result) {
        if (!result.isOk()) {
            return Response.createError(OutcomeStatus.OUTCOME_STATUS_RETRYABLE, result.reason());
        }
        ChunkSpace space = new ChunkSpace(result.reply().getChunkCount());
        List<ChunkRange> ranges = result.reply().getChunksList();
        int chunkCount = ranges.stream()
                .mapToInt(range -> range.getEnd() - range.getStart())
                .sum();
        if (!query.getMerge() && chunkCount > MAX_UNMERGED_CHUNKS) {
            return Response.createError(
                    OutcomeStatus.OUTCOME_STATUS_REJECTED,
                    "the shard owns " + chunkCount + " chunks, more than " + MAX_UNMERGED_CHUNKS + "; add ?merge=true");
        }
        // The fields of a ShardChunksReply. Millions of messages in memory at once would lengthen the collector's
        // pauses.
        Stream<PositionRange> chunks = ranges.stream().flatMap(range -> {
            int step = query.getMerge() ? range.getEnd() - range.getStart() : 1;
            return IntStream.iterate(range.getStart(), chunk -> chunk < range.getEnd(), chunk -> chunk + step)
                    .mapToObj(chunk -> PositionRange.newBuilder()
                            .setStart(space.getFirstPosition(chunk))
                            .setEnd(space.getLastPosition(chunk + step - 1))
                            .build());
        });
        Map<String, @Nullable Object> reply = ProtoTrees.toTree(
                ShardChunksReply.newBuilder().setShard(query.getShard()).build());
        reply.put("chunks", chunks);
        return Response.createJson(200, reply);
    }
}
