package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.api.data.KeyPage;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RowCursor;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads rows from a live cluster. Each is as of some moment during the read, so together they are not one instant. */
public final class ClusterRows {
    private static final int PAGE_KEY_COUNT = 1_000;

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
            for (int start = 0; start < keys.get().size(); start += PAGE_KEY_COUNT) {
                readKeys(keys.get().subList(start, Math.min(keys.get().size(), start + PAGE_KEY_COUNT)), consumer);
            }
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
        List<CompletableFuture<DataResult>> reads = keys.stream()
                .map(key -> operations.sendOperation(OperationKind.OPERATION_KIND_GET, key, ByteString.EMPTY))
                .toList();
        for (int index = 0; index < keys.size(); index++) {
            DataResult result = Failures.awaitDefiniteResult(reads.get(index));
            if (result.status() == DataResult.Status.OK) {
                consumer.acceptRow(keys.get(index), result.value());
            }
        }
    }
}
