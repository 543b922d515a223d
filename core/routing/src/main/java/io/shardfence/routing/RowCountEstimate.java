package io.shardfence.routing;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.ListChunks;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One estimate of the cluster's rows. A large cluster is extrapolated from a sample of its shards, so the cost is bounded. */
final class RowCountEstimate {
    private static final int MAX_SHARD_COUNT = 64;
    private static final long RETRY_DELAY_MS = 100;
    /** Above the interval between two refreshes of the topology. */
    private static final long MAX_RETRY_DURATION_MS = 2_000;
    /** Below the fraction of one chunk, and above the rounding error of their sum. */
    private static final double FRACTION_TOLERANCE = 1e-9;

    private final Scheduler scheduler;
    private final ShardQueries queries;
    private final TopologyCache topology;
    private final long deadlineMs;
    private final long retryDeadlineMs;
    private final Consumer<QueryResult> callback;

    /** {@code callback} gets the estimate as the {@code row_count} of its reply. */
    RowCountEstimate(
            Scheduler scheduler,
            ShardQueries queries,
            TopologyCache topology,
            long timeoutMs,
            Consumer<QueryResult> callback) {
        this.scheduler = scheduler;
        this.queries = queries;
        this.topology = topology;
        this.deadlineMs = scheduler.getNowMs() + timeoutMs;
        this.retryDeadlineMs = scheduler.getNowMs() + Math.min(MAX_RETRY_DURATION_MS, timeoutMs / 4);
        this.callback = callback;
    }

    /** The same shards are asked each time, so that the estimate changes smoothly. */
    void sendQueries() {
        List<ShardInfo> shards = topology.getTopology().getShardsList().stream()
                .filter(RowCountEstimate::mayOwnChunks)
                .toList();
        int queryCount = Math.min(shards.size(), MAX_SHARD_COUNT);
        List<QueryResult> results = new ArrayList<>();
        if (queryCount == 0) {
            scheduler.defer(() -> onResults(results, false));
        }
        for (int index = 0; index < queryCount; index++) {
            ShardQuery.Builder query = ShardQuery.newBuilder()
                    .setShard(shards.get(index * shards.size() / queryCount).getId())
                    .setListChunks(ListChunks.newBuilder().setCountsRows(true));
            queries.sendToLeader(query, Math.max(1, deadlineMs - scheduler.getNowMs()), result -> {
                results.add(result);
                if (results.size() == queryCount) {
                    onResults(results, queryCount < shards.size());
                }
            });
        }
    }

    /** The other shards may be unavailable while every row is served. */
    private static boolean mayOwnChunks(ShardInfo shard) {
        return switch (shard.getStatus()) {
            case SHARD_STATUS_RETIRED -> false;
            case SHARD_STATUS_FORMING ->
                shard.getInitialChunks().getStart() < shard.getInitialChunks().getEnd();
            default -> true;
        };
    }

    private void onResults(List<QueryResult> results, boolean isSample) {
        long rowCount = 0;
        double coveredFraction = 0;
        for (QueryResult result : results) {
            if (!result.isOk()) {
                callback.accept(result);
                return;
            }
            ShardQueryReply reply = result.reply();
            rowCount += reply.getRowCount();
            for (ChunkRange range : reply.getChunksList()) {
                coveredFraction += (double) (range.getEnd() - range.getStart()) / reply.getChunkCount();
            }
        }
        boolean lacksChunks = coveredFraction < (isSample ? FRACTION_TOLERANCE : 1 - FRACTION_TOLERANCE);
        if (lacksChunks && scheduler.getNowMs() + RETRY_DELAY_MS <= retryDeadlineMs) {
            // The missing chunks are changing their owner, or belong to shards that are newer than the topology.
            topology.requestRefresh();
            scheduler.schedule(RETRY_DELAY_MS, this::sendQueries);
        } else if (coveredFraction == 0) {
            callback.accept(
                    QueryResult.createFailure(ResultCode.RESULT_CODE_UNAVAILABLE, "the sampled shards own no chunks"));
        } else {
            ShardQueryReply.Builder reply = ShardQueryReply.newBuilder()
                    .setCode(ResultCode.RESULT_CODE_OK)
                    .setRowCount(Math.round(rowCount / coveredFraction));
            callback.accept(new QueryResult(reply.build(), 0, ""));
        }
    }
}
