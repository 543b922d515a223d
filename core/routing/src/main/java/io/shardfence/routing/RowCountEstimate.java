package io.shardfence.routing;

import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.ListChunks;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.Topology;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One estimate of the cluster's rows. A large cluster is extrapolated from a sample of its shards, so the cost is bounded. */
final class RowCountEstimate {
    private static final int MAX_SHARD_COUNT = 64;

    private final boolean isSample;
    private final Consumer<QueryResult> callback;
    private int pendingCount;
    private long rowCount;
    /** The fraction of all positions that the replies cover. */
    private double coveredFraction;

    private @Nullable QueryResult failure;

    private RowCountEstimate(int queryCount, boolean isSample, Consumer<QueryResult> callback) {
        this.pendingCount = queryCount;
        this.isSample = isSample;
        this.callback = callback;
    }

    /** The result has the estimate as its {@code row_count}. The same shards are asked each time, so that it changes smoothly. */
    static void estimateRowCount(
            ShardQueries queries, Topology topology, long timeoutMs, Consumer<QueryResult> callback) {
        int shardCount = topology.getShardsCount();
        int queryCount = Math.min(shardCount, MAX_SHARD_COUNT);
        RowCountEstimate estimate = new RowCountEstimate(queryCount, queryCount < shardCount, callback);
        for (int index = 0; index < queryCount; index++) {
            ShardQuery.Builder query = ShardQuery.newBuilder()
                    .setShard(
                            topology.getShards(index * shardCount / queryCount).getId())
                    .setListChunks(ListChunks.newBuilder().setCountsRows(true));
            queries.sendToLeader(query, timeoutMs, estimate::addResult);
        }
    }

    private void addResult(QueryResult result) {
        ShardQueryReply reply = result.reply();
        failure = result.isOk() ? failure : result;
        rowCount += reply.getRowCount();
        for (ChunkRange range : reply.getChunksList()) {
            coveredFraction += (double) (range.getEnd() - range.getStart()) / reply.getChunkCount();
        }
        if (--pendingCount == 0) {
            callback.accept(failure != null ? failure : createResult());
        }
    }

    private QueryResult createResult() {
        if (isSample && coveredFraction == 0) {
            return QueryResult.createFailure(ResultCode.RESULT_CODE_UNAVAILABLE, "the sampled shards own no chunks");
        }
        ShardQueryReply.Builder reply = ShardQueryReply.newBuilder()
                .setCode(ResultCode.RESULT_CODE_OK)
                .setRowCount(isSample ? Math.round(rowCount / coveredFraction) : rowCount);
        return new QueryResult(reply.build(), 0, "");
    }
}
