package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Compares a backup's rows with those of a cluster. For a restore that release 0.5.0 or an earlier one began, it also adds the missing ones. */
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

    /** Overwrites no row: one that exists must equal the backup's. */
    static void writeMissingRows(ShardfenceClient client, RowSource source) throws IOException, InterruptedException {
        new RowLoader(client, OperationKind.OPERATION_KIND_SET_IF_ABSENT).sendRows(source);
    }

    /** Writes nothing, and fails as {@code rejected} unless every row exists. */
    static void compareRows(ShardfenceClient client, RowSource source) throws IOException, InterruptedException {
        new RowLoader(client, OperationKind.OPERATION_KIND_GET).sendRows(source);
    }

    private void sendRows(RowSource source) throws IOException, InterruptedException {
        source.readRows(this::sendRow);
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
