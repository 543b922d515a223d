package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Writes rows in any order into a live cluster, as ordinary writes. Rows of one key take effect in their order. */
public final class RowImporter {
    private static final int MAX_PENDING_BYTES = 4 << 20;
    /** Charged for each row, which bounds the pending rows however small they are. */
    private static final int ROW_OVERHEAD_BYTES = 1 << 10;

    private final RetryingSender operations;
    private final OperationKind kind;
    private final Object2ObjectLinkedOpenHashMap<ByteString, PendingWrite> pendingWrites =
            new Object2ObjectLinkedOpenHashMap<>();
    private int pendingBytes;
    private long skippedCount;

    private record PendingWrite(int byteCount, CompletableFuture<DataResult> result) {}

    private RowImporter(RetryingSender.OperationSender sender, boolean overwrite) {
        operations = RetryingSender.createForLiveCluster(sender, System::nanoTime);
        kind = overwrite ? OperationKind.OPERATION_KIND_SET : OperationKind.OPERATION_KIND_SET_IF_ABSENT;
    }

    /** Returns how many rows were skipped because their keys exist, which is 0 with {@code overwrite}. Only then are deletes applied. */
    public static long importRows(ShardfenceClient client, RowSource source, boolean overwrite)
            throws IOException, InterruptedException {
        client.markAsImporter();
        return importRows(client::execute, source, overwrite);
    }

    static long importRows(RetryingSender.OperationSender sender, RowSource source, boolean overwrite)
            throws IOException, InterruptedException {
        RowImporter importer = new RowImporter(sender, overwrite);
        RowConsumer rows = (key, value) -> importer.sendWrite(importer.kind, key, value);
        source.readRows(overwrite ? importer.addDeletes(rows) : rows);
        while (!importer.pendingWrites.isEmpty()) {
            importer.awaitOldestWrite();
        }
        return importer.skippedCount;
    }

    private ChangeConsumer addDeletes(RowConsumer rows) {
        return new ChangeConsumer() {
            @Override
            public void acceptRow(ByteString key, ByteString value) throws InterruptedException {
                rows.acceptRow(key, value);
            }

            @Override
            public void acceptDelete(ByteString key) throws InterruptedException {
                sendWrite(OperationKind.OPERATION_KIND_DELETE, key, ByteString.EMPTY);
            }
        };
    }

    private void sendWrite(OperationKind operation, ByteString key, ByteString value) throws InterruptedException {
        while (pendingBytes > MAX_PENDING_BYTES || pendingWrites.containsKey(key)) {
            awaitOldestWrite();
        }
        int byteCount = ROW_OVERHEAD_BYTES + key.size() + value.size();
        pendingBytes += byteCount;
        pendingWrites.put(key, new PendingWrite(byteCount, operations.sendOperation(operation, key, value)));
    }

    private void awaitOldestWrite() throws InterruptedException {
        PendingWrite write = pendingWrites.removeFirst();
        pendingBytes -= write.byteCount();
        if (Failures.awaitDefiniteResult(write.result()).status() == DataResult.Status.NO_MATCH
                && kind == OperationKind.OPERATION_KIND_SET_IF_ABSENT) {
            skippedCount++;
        }
    }
}
