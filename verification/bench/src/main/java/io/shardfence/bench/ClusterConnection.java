package io.shardfence.bench;

import com.google.protobuf.ByteString;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.checker.PositionRange;
import io.shardfence.client.DataResult;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.recording.Observations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One Java client. */
final class ClusterConnection implements DataConnection, ControlConnection {
    private final ShardfenceClient client;

    ClusterConnection(ClusterFile file) {
        client = ShardfenceClient.connect(file, TIMEOUT);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The future never fails: a failure is a status of the result.
    public void executeOperation(OperationKind kind, ByteString key, ByteString value, Consumer<DataResult> callback) {
        client.execute(kind, key, value).thenAccept(callback);
    }

    @Override
    public CompletableFuture<AdminReply> sendRequestAsync(AdminRequest request) {
        return client.sendAdminRequest(request, TIMEOUT);
    }

    @Override
    public CompletableFuture<List<PositionRange>> listPositions(int shard) {
        return client.readOwnership(shard)
                .thenApply(reply ->
                        Observations.toPositionRanges(new ChunkSpace(reply.getChunkCount()), reply.getChunksList()));
    }

    ShardfenceClient getClient() {
        return client;
    }

    @Override
    public void close() {
        client.close();
    }
}
