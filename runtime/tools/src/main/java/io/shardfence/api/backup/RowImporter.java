package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.ClusterClient;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Writes rows in any order into a live cluster, as ordinary writes. Rows of one key take effect in their order. */
public final class RowImporter {
    private static final int MAX_PENDING_BYTES = 4 << 20;
    /** Charged for each row, which bounds the pending rows however small they are. */
    private static final int ROW_OVERHEAD_BYTES = 1 << 10;

    /** A skipped row of a range that has lost rows, whose value differs from that of the existing row. */
    private static final DataResult CONFLICT =
            new DataResult(DataResult.Status.NO_MATCH, ByteString.EMPTY, "the existing row has another value");

    private final RetryingSender operations;
    private final OperationKind kind;
    private final Object2ObjectLinkedOpenHashMap<ByteString, PendingWrite> pendingWrites =
            new Object2ObjectLinkedOpenHashMap<>();
    private int pendingBytes;
    private long skippedCount;
    private long conflictCount;
    private ByteString firstConflictKey = ByteString.EMPTY;

    private record PendingWrite(ByteString key, int byteCount, CompletableFuture<DataResult> result) {}

    private RowImporter(RetryingSender.OperationSender sender, boolean overwrite) {
        operations = RetryingSender.createForLiveCluster(sender, System::nanoTime);
        kind = overwrite ? OperationKind.OPERATION_KIND_SET : OperationKind.OPERATION_KIND_SET_IF_ABSENT;
    }

    /**
     * Returns how many rows were skipped because their keys exist, which is 0 with {@code overwrite}. Only then are deletes applied.
     *
     * <p>In a range that has lost rows, an existing row may be from an earlier import of an older source. Nothing shows which value is the
     * newer one, so if they differ, this throws {@code rejected} after it has written all missing rows. See journal/bugs/known-8.md.
     * That rejection claims the written rows as a success does, so an {@link EntryCheck} precedes both.
     */
    public static long importRows(ShardfenceClient client, RowSource source, boolean overwrite)
            throws IOException, InterruptedException {
        client.markAsImporter();
        return importRows(client::execute, source, overwrite, new EntryCheck(client));
    }

    static long importRows(
            RetryingSender.OperationSender sender, RowSource source, boolean overwrite, FinalCheck finalCheck)
            throws IOException, InterruptedException {
        RowImporter importer = new RowImporter(sender, overwrite);
        RowConsumer rows = (key, value) -> importer.sendWrite(importer.kind, key, value);
        source.readRows(overwrite ? importer.addDeletes(rows) : rows);
        while (!importer.pendingWrites.isEmpty()) {
            importer.awaitOldestWrite();
        }
        finalCheck.run();
        importer.requireNoConflict();
        return importer.skippedCount;
    }

    private void requireNoConflict() {
        if (conflictCount > 0) {
            throw Failures.createRejected("every missing row was imported, but in ranges that have lost rows, "
                    + conflictCount
                    + " of the input's rows differ from existing ones, which were kept; the first key is '"
                    + firstConflictKey.toStringUtf8()
                    + "'. If the existing rows are newer, the import is complete. If they are from an older source, repeat it"
                    + " with --overwrite, which also replaces users' writes since the loss");
        }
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
        CompletableFuture<DataResult> result = operations.sendOperation(operation, key, value);
        pendingWrites.put(
                key,
                new PendingWrite(
                        key,
                        byteCount,
                        operation == OperationKind.OPERATION_KIND_SET_IF_ABSENT
                                ? result.thenCompose(written -> compareSkippedRow(written, key, value))
                                : result));
    }

    /** Returns {@code written}, {@link #CONFLICT}, or the failure of the read. */
    private CompletableFuture<DataResult> compareSkippedRow(DataResult written, ByteString key, ByteString value) {
        if (!written.equals(ClusterClient.NO_MATCH_IN_INCOMPLETE_RANGE)) {
            return CompletableFuture.completedFuture(written);
        }
        return operations
                .sendOperation(OperationKind.OPERATION_KIND_GET, key, ByteString.EMPTY)
                .thenApply(existing -> {
                    if (existing.status() == DataResult.Status.OK
                            && !existing.value().equals(value)) {
                        return CONFLICT;
                    }
                    return existing.isFailure() ? existing : written;
                });
    }

    private void awaitOldestWrite() throws InterruptedException {
        PendingWrite write = pendingWrites.removeFirst();
        pendingBytes -= write.byteCount();
        DataResult result = Failures.awaitDefiniteResult(write.result());
        if (result.status() == DataResult.Status.NO_MATCH && kind == OperationKind.OPERATION_KIND_SET_IF_ABSENT) {
            skippedCount++;
        }
        if (result.equals(CONFLICT) && conflictCount++ == 0) {
            firstConflictKey = write.key();
        }
    }
}
