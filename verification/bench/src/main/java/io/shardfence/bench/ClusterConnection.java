package io.shardfence.bench;

import com.google.protobuf.ByteString;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.routing.DataResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One Java client, with blocking forms of the coordinator queries that a run needs. */
final class ClusterConnection implements DataConnection {
    static final AdminRequest STATUS_REQUEST = AdminRequest.newBuilder()
            .setStatus(StatusQuery.getDefaultInstance())
            .build();

    private final ShardfenceClient client;

    ClusterConnection(ClusterFile file) {
        client = ShardfenceClient.connect(file, TIMEOUT);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The future never fails: a failure is a status of the result.
    public void executeOperation(OperationKind kind, ByteString key, ByteString value, Consumer<DataResult> callback) {
        client.execute(kind, key, value).thenAccept(callback);
    }

    CompletableFuture<AdminReply> sendRequestAsync(AdminRequest request) {
        return client.sendAdminRequest(request, TIMEOUT);
    }

    AdminReply sendRequest(AdminRequest request) {
        return sendRequestAsync(request).join();
    }

    /** Returns a successful reply, retrying through an outage of the coordinator. */
    AdminReply sendQuery(AdminRequest.Builder request) {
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

    StatusReply getStatus() {
        return sendQuery(STATUS_REQUEST.toBuilder()).getStatus();
    }

    ShardfenceClient getClient() {
        return client;
    }

    @Override
    public void close() {
        client.close();
    }
}
