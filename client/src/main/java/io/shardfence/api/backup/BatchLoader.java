package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowList;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** Sends one snapshot's rows as LOAD operations. The rows of one that the shard does not match go to {@code fallback}. */
final class BatchLoader implements RowConsumer {
    static final int MAX_BATCH_BYTES = 256 << 10;
    /** Covers a row's encoding, and bounds the time for which a batch of tiny rows occupies a server. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    private final BatchSender sender;
    private final LongUnaryOperator lastOwnedPositionLookup;
    private final int maxPendingCount;
    private final RowConsumer fallback;
    private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
    private final RowList.Builder rows = RowList.newBuilder();
    private int byteCount;
    private long lastOwnedPosition;

    interface BatchSender {
        CompletableFuture<DataResult> sendBatch(ByteString firstKey, ByteString encodedRows);
    }

    private record PendingBatch(ByteString encodedRows, CompletableFuture<DataResult> result) {}

    BatchLoader(
            BatchSender sender, LongUnaryOperator lastOwnedPositionLookup, int maxPendingCount, RowConsumer fallback) {
        this.sender = sender;
        this.lastOwnedPositionLookup = lastOwnedPositionLookup;
        this.maxPendingCount = maxPendingCount;
        this.fallback = fallback;
    }

    @Override
    public void acceptRow(ByteString key, ByteString value) throws InterruptedException {
        int rowBytes = ROW_OVERHEAD_BYTES + key.size() + value.size();
        if (rowBytes > MAX_BATCH_BYTES) {
            fallback.acceptRow(key, value);
            return;
        }
        long position = Positions.hashKey(key);
        if (byteCount + rowBytes > MAX_BATCH_BYTES || Long.compareUnsigned(position, lastOwnedPosition) > 0) {
            sendBatch();
            awaitBatches(maxPendingCount);
        }
        if (byteCount == 0) {
            lastOwnedPosition = lastOwnedPositionLookup.applyAsLong(position);
        }
        rows.addRows(RowChecksums.createRow(key, value));
        byteCount += rowBytes;
    }

    /** Returns once every row is written, or was passed to {@code fallback}. */
    void flushRows() throws InterruptedException {
        sendBatch();
        awaitBatches(0);
    }

    private void sendBatch() {
        if (byteCount > 0) {
            ByteString encodedRows = rows.build().toByteString();
            pendingBatches.add(new PendingBatch(
                    encodedRows, sender.sendBatch(rows.getRows(0).getKey(), encodedRows)));
            rows.clear();
            byteCount = 0;
        }
    }

    private void awaitBatches(int remainingCount) throws InterruptedException {
        while (pendingBatches.size() > remainingCount) {
            PendingBatch batch = pendingBatches.remove();
            if (Failures.awaitDefiniteResult(batch.result()).status() != DataResult.Status.OK) {
                for (Row row :
                        Protos.parse(RowList.parser(), batch.encodedRows()).getRowsList()) {
                    fallback.acceptRow(row.getKey(), row.getValue());
                }
            }
        }
    }
}
