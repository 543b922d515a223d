package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Streams a backup's rows to a cluster. It never overwrites a row: one that exists must equal the backup's. */
final class RowLoader {
    private static final int MAX_PENDING_BYTES = 16 << 20;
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

    static void writeMissingRows(ShardfenceClient client, BackupSet backup, ShardBoundaries boundaries)
            throws IOException, InterruptedException {
        RowLoader loader = new RowLoader(client, OperationKind.OPERATION_KIND_SET_IF_ABSENT);
        int readerCount =
                Math.min(ParallelTasks.THREAD_COUNT, backup.getSnapshots().size());
        int maxBatchCount = MAX_PENDING_BYTES / BatchLoader.MAX_BATCH_BYTES / readerCount;
        loader.sendSnapshots(backup, path -> {
            BatchLoader batches = new BatchLoader(
                    (key, rows) -> loader.operations.sendOperation(OperationKind.OPERATION_KIND_LOAD, key, rows),
                    boundaries::getLastPositionOfRange,
                    maxBatchCount,
                    loader::sendRow);
            SnapshotInfo snapshot = SnapshotReader.readSnapshot(path, batches);
            batches.flushRows();
            return snapshot;
        });
    }

    /** Writes nothing, and fails as {@code rejected} unless every row exists. */
    static void compareRows(ShardfenceClient client, BackupSet backup) throws IOException, InterruptedException {
        RowLoader loader = new RowLoader(client, OperationKind.OPERATION_KIND_GET);
        loader.sendSnapshots(backup, path -> SnapshotReader.readSnapshot(path, loader::sendRow));
    }

    private void sendSnapshots(BackupSet backup, ParallelTasks.Task<Path, SnapshotInfo> sender)
            throws IOException, InterruptedException {
        ParallelTasks.runTasks(backup.getSnapshots(), expected -> {
            SnapshotInfo actual = sender.runTask(expected.path());
            if (!actual.equals(expected)) {
                throw Failures.createRejected(expected.path() + " changed after it was verified");
            }
            return actual;
        });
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
