package io.shardfence.bench;

import io.shardfence.checker.PositionRange;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.HistoryQuery;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.OwnershipChange;
import io.shardfence.protocol.wire.ShardSummary;
import io.shardfence.protocol.wire.ShardsQuery;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends a run's queries to the coordinator and the shards. */
interface ControlConnection extends AutoCloseable {
    int HISTORY_PAGE_SIZE = 10_000;

    CompletableFuture<AdminReply> sendRequestAsync(AdminRequest request);

    /** Asks {@code shard} itself which positions it owns. */
    CompletableFuture<List<PositionRange>> listPositions(int shard);

    @Override
    void close();

    static AdminRequest.Builder createStatusRequest() {
        return AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance());
    }

    default AdminReply sendRequest(AdminRequest request) {
        return sendRequestAsync(request).join();
    }

    /** Returns a successful reply, retrying through an outage of the coordinator. */
    default AdminReply sendQuery(AdminRequest.Builder request) {
        long deadlineNs = RunClock.getNowNs() + CommandRecorder.MAX_RETRY_TIME.toNanos();
        while (true) {
            AdminReply reply = sendRequest(request.build());
            if (!reply.hasError()) {
                return reply;
            }
            if (reply.getError().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE
                    || RunClock.getNowNs() > deadlineNs) {
                throw new BenchException("query " + Protos.formatMessage(request) + " failed: "
                        + Protos.formatMessage(reply.getError()));
            }
            RunClock.sleepFor(CommandRecorder.RETRY_DELAY);
        }
    }

    default StatusReply getStatus() {
        return sendQuery(createStatusRequest()).getStatus();
    }

    default Topology getTopology() {
        // A linearizable read first, because any replica answers the topology query, also one that has applied nothing.
        getStatus();
        return sendQuery(AdminRequest.newBuilder().setTopology(TopologyQuery.getDefaultInstance()))
                .getTopology();
    }

    default List<ShardSummary> getShards() {
        return sendQuery(AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()))
                .getShards()
                .getShardsList();
    }

    default void readChanges(long afterVersion, Consumer<OwnershipChange> consumer) {
        HistoryQuery.Builder query =
                HistoryQuery.newBuilder().setAfterVersion(afterVersion).setLimit(HISTORY_PAGE_SIZE);
        HistoryReply page;
        do {
            page = sendQuery(AdminRequest.newBuilder().setHistory(query)).getHistory();
            page.getChangesList().forEach(consumer);
            query.setCursor(page.getNext());
        } while (page.hasNext());
    }
}
