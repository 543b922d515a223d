package io.shardfence.shard;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.Row;
import io.shardfence.shard.state.RowFormat;

/**
 * Makes a copy catch up however hot its rows are: once its scan has ended, users may add to its backlog only a fraction of
 * what it sends. That also bounds what is left to send during the freeze.
 */
final class WriteCredit {
    static final double WRITE_FRACTION = 0.75;

    private final long initialBytes;
    private long balanceBytes;

    WriteCredit(long initialBytes) {
        this.initialBytes = initialBytes;
        this.balanceBytes = initialBytes;
    }

    boolean isExhausted() {
        return balanceBytes <= 0;
    }

    /** Returns whether even the rewrite of a key in the backlog must wait, since the key may be sent before it is applied. */
    boolean delaysRewrites() {
        return balanceBytes < -initialBytes / 2;
    }

    /** Returns whether writes that could not be delayed have made the backlog too large for a freeze. */
    boolean isOverdrawn() {
        return balanceBytes < -initialBytes - Limits.MAX_VALUE_BYTES;
    }

    void chargeWrite(int byteCount) {
        balanceBytes -= byteCount;
    }

    /** A reset may have returned the charge already, so a refund raises the balance at most to its initial value. */
    void refundWrite(int byteCount) {
        balanceBytes += Math.max(0, Math.min(byteCount, initialBytes - balanceBytes));
    }

    /**
     * Counts the bytes of {@code batch} as writes are charged: without message headers and row trailers. With them, small
     * rows and batches without a change would earn more credit than their writes cost.
     */
    void onChangesAccepted(CopyBatch batch, RowFormat rowFormat) {
        long byteCount = 0;
        for (Row row : batch.getRowsList()) {
            byteCount += row.getKey().size()
                    + rowFormat.decodeValue(row.getValue().toByteArray()).size();
        }
        for (ByteString key : batch.getDeletedKeysList()) {
            byteCount += key.size();
        }
        for (ByteString deleteRecord : batch.getDeleteRecordsList()) {
            byteCount += deleteRecord.size();
        }
        balanceBytes += (long) (WRITE_FRACTION * byteCount);
    }

    void resetBalance() {
        balanceBytes = initialBytes;
    }
}
