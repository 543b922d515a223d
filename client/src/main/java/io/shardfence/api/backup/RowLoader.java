package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Streams a backup's rows to a cluster, or compares them with its rows. */
public final class RowLoader {
    private static final int MAX_PENDING_BYTES = 16 << 20;
    private static final int MAX_BATCHES_PER_SOURCE = 16;
    /** Charged for each row, which bounds the pending rows at 16,384 however small they are. */
    private static final int ROW_OVERHEAD_BYTES = 1 << 10;

    private final RetryingSender operations;
    private final OperationKind firstOperation;
    private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);
    private volatile @Nullable AdminException failure;

    private RowLoader(ShardfenceClient client, OperationKind firstOperation) {
        operations = new RetryingSender(client::execute, System::nanoTime);
        this.firstOperation = firstOperation;
    }

    /** Overwrites no row: one that exists must equal the backup's. Each source is in row order. */
    public static void writeMissingRows(ShardfenceClient client, List<RowSource> sources)
            throws IOException, InterruptedException {
        new RowLoader(client, OperationKind.OPERATION_KIND_SET_IF_ABSENT)
                .sendBatches(OperationKind.OPERATION_KIND_LOAD, sources, ShardBoundaries.readBoundaries(client));
    }

    /** Writes the rows of {@code source}, which are in row order, whether or not they exist. */
    public static void replaceRows(ShardfenceClient client, RowSource source) throws IOException, InterruptedException {
        new RowLoader(client, OperationKind.OPERATION_KIND_SET)
                .sendBatches(
                        OperationKind.OPERATION_KIND_REPLACE, List.of(source), ShardBoundaries.readBoundaries(client));
    }

    /** Writes nothing, and fails as {@code rejected} unless every row exists. */
    public static void compareRows(ShardfenceClient client, RowSource source) throws IOException, InterruptedException {
        RowLoader loader = new RowLoader(client, OperationKind.OPERATION_KIND_GET);
        source.readRows(loader::sendRow);
        loader.awaitRows();
    }

    private void sendBatches(OperationKind kind, List<RowSource> sources, ShardBoundaries boundaries)
            throws IOException, InterruptedException {
        int readerCount = Math.min(ParallelTasks.THREAD_COUNT, sources.size());
        int maxBatchCount =
                Math.min(MAX_BATCHES_PER_SOURCE, MAX_PENDING_BYTES / BatchLoader.MAX_BATCH_BYTES / readerCount);
        ParallelTasks.runTasks(sources, source -> {
            BatchLoader batches = new BatchLoader(
                    (key, rows) -> operations.sendOperation(kind, key, rows),
                    boundaries::getLastPositionOfRange,
                    maxBatchCount,
                    this::sendRow);
            source.readRows(batches);
            batches.flushRows();
            return source;
        });
        awaitRows();
    }

    private void awaitRows() throws InterruptedException {
        pendingBytes.acquire(MAX_PENDING_BYTES);
        throwIfFailed();
    }

    private void sendRow(ByteString key, ByteString value) throws InterruptedException {
        throwIfFailed();
        PendingRow row = new PendingRow(key, value);
        pendingBytes.acquire(row.getChargedBytes());
        row.sendOperation(firstOperation);
    }

    private void throwIfFailed() {
        AdminException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    private final class PendingRow {
        private final ByteString key;
        private final ByteString value;

        PendingRow(ByteString key, ByteString value) {
            this.key = key;
            this.value = value;
        }

        int getChargedBytes() {
            return ROW_OVERHEAD_BYTES + key.size() + value.size();
        }

        void sendOperation(OperationKind kind) {
            boolean isRead = kind == OperationKind.OPERATION_KIND_GET;
            var unused = operations
                    .sendOperation(kind, key, isRead ? ByteString.EMPTY : value)
                    .thenAccept(result -> {
                        if (result.isFailure()) {
                            failRow(Failures.createRetryable(result.reason()));
                        } else if (isRead) {
                            compareValue(result);
                        } else if (result.status() == DataResult.Status.NO_MATCH) {
                            sendOperation(OperationKind.OPERATION_KIND_GET);
                        } else {
                            finishRow();
                        }
                    });
        }

        private void compareValue(DataResult result) {
            if (result.status() == DataResult.Status.OK && result.value().equals(value)) {
                finishRow();
            } else {
                failRow(Failures.createRejected(
                        "the cluster is not empty, and key '" + key.toStringUtf8() + "' differs from the backup"));
            }
        }

        private void failRow(AdminException cause) {
            if (failure == null) {
                failure = cause;
            }
            finishRow();
        }

        private void finishRow() {
            pendingBytes.release(getChargedBytes());
        }
    }
}
