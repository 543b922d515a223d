package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Reads rows from a live cluster. Each is as of some moment during the read, so together they are not one instant. */
public final class ClusterRows {
    private static final int PAGE_KEY_COUNT = 1_000;

    /** A node also runs exports, for its HTTP route, and exits if its heap is exhausted. */
    private static final int HEAP_BYTES_PER_PENDING_BYTE = 16;

    private final ShardfenceClient client;
    private final RetryingSender operations;

    public ClusterRows(ShardfenceClient client) {
        this.client = client;
        operations = new RetryingSender(client::execute, System::nanoTime);
    }

    /** Reads the rows between two unsigned positions, both inclusive, in row order. */
    public void readPositions(long firstPosition, long lastPosition, RowConsumer consumer) throws InterruptedException {
        readRows(RowSelection.selectPositions(firstPosition, lastPosition), consumer);
    }

    /** Reads listed keys in their order, and any other selection in row order. */
    public void readRows(RowSelection selection, RowConsumer consumer) throws InterruptedException {
        Optional<List<ByteString>> keys = selection.findKeys();
        if (keys.isPresent()) {
            readKeys(keys.get(), consumer);
            return;
        }
        for (RowSelection.Range range : selection.listRanges()) {
            scanRange(range.firstPosition(), range.lastPosition(), selection, consumer);
        }
    }

    private void scanRange(long firstPosition, long lastPosition, RowSelection selection, RowConsumer consumer)
            throws InterruptedException {
        Optional<CompletableFuture<KeyPage>> request = Optional.of(client.scanKeys(
                RowCursor.newBuilder().setPosition(firstPosition).build(), PAGE_KEY_COUNT));
        while (request.isPresent()) {
            KeyPage page = Failures.awaitResult(request.get(), "read the cluster's keys");
            request = page.next()
                    .filter(next -> Long.compareUnsigned(next.getPosition(), lastPosition) <= 0)
                    .map(next -> client.scanKeys(next, PAGE_KEY_COUNT));
            readKeys(
                    page.keys().stream()
                            .filter(key -> Long.compareUnsigned(Positions.hashKey(key), lastPosition) <= 0)
                            .filter(selection::containsKey)
                            .toList(),
                    consumer);
        }
    }

    /** Skips the keys that have no row. */
    public void readKeys(List<ByteString> keys, RowConsumer consumer) throws InterruptedException {
        readKeys(operations, keys, consumer, Runtime.getRuntime().maxMemory());
    }

    /** The size of a value is unknown until it arrives, so each pending read counts as one of the largest size. */
    static void readKeys(RetryingSender operations, List<ByteString> keys, RowConsumer consumer, long heapBytes)
            throws InterruptedException {
        long maxPendingCount =
                Math.max(1, Math.min(PAGE_KEY_COUNT, heapBytes / HEAP_BYTES_PER_PENDING_BYTE / Limits.MAX_VALUE_BYTES));
        Queue<CompletableFuture<DataResult>> reads = new ArrayDeque<>();
        Iterator<ByteString> unsentKeys = keys.iterator();
        for (ByteString key : keys) {
            while (reads.size() < maxPendingCount && unsentKeys.hasNext()) {
                reads.add(operations.sendOperation(
                        OperationKind.OPERATION_KIND_GET, unsentKeys.next(), ByteString.EMPTY));
            }
            DataResult result = Failures.awaitDefiniteResult(reads.remove());
            if (result.status() == DataResult.Status.OK) {
                consumer.acceptRow(key, result.value());
            }
        }
    }
}
