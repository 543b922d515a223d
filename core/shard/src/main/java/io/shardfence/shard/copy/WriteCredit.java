package io.shardfence.shard.copy;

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
    /** The cost of the writes that exceeded the balance. Only half of each credit repays it, so that smaller writes go on. */
    private long debtBytes;
    /** What was admitted during a hold. It takes half of each credit first, but bars no large write, because it can last for minutes. */
    private long holdDebtBytes;
    /** The size of the one write that may exceed the balance. Only a transaction can be much larger than a value. */
    private int maxWriteBytes = Limits.MAX_VALUE_BYTES;

    WriteCredit(long initialBytes) {
        this.initialBytes = initialBytes;
        this.balanceBytes = initialBytes;
    }

    boolean isExhausted() {
        return !allowsOverdraft() || holdDebtBytes > 0;
    }

    /** One write at a time may exceed the balance. Even a free rewrite can add to the backlog, if its key is sent before it is applied. */
    boolean admitsWrite(int costBytes) {
        return costBytes == 0 ? balanceBytes >= -initialBytes / 2 : costBytes <= balanceBytes || allowsOverdraft();
    }

    private boolean allowsOverdraft() {
        return balanceBytes > 0 && debtBytes == 0;
    }

    /** Returns whether writes that could not be delayed have made the backlog too large for a freeze. */
    boolean isOverdrawn() {
        return getNetBalance() < -initialBytes - maxWriteBytes;
    }

    /** Keeps one write of {@code byteCount} bytes from overdrawing the credit, or a stream of them would prevent every freeze. */
    void recordWriteSize(int byteCount) {
        maxWriteBytes = Math.max(maxWriteBytes, byteCount);
    }

    void chargeWrite(int byteCount) {
        if (byteCount <= balanceBytes) {
            balanceBytes -= byteCount;
        } else {
            debtBytes += byteCount;
        }
    }

    void chargeAppliedWrite(int byteCount) {
        balanceBytes -= byteCount;
    }

    long getInitialBytes() {
        return initialBytes;
    }

    long getNetBalance() {
        return balanceBytes - debtBytes - holdDebtBytes;
    }

    /** A negative {@code byteCount} is a debt. */
    void setBalance(long byteCount) {
        balanceBytes = Math.max(0, byteCount);
        debtBytes = Math.max(0, -byteCount);
        holdDebtBytes = 0;
    }

    /** A negative {@code byteCount} is the debt of a hold. */
    void setBalanceAfterHold(long byteCount) {
        setBalance(Math.max(0, byteCount));
        holdDebtBytes = Math.max(0, -byteCount);
    }

    /** A reset may have returned the charge already, so a refund raises the balance at most to its initial value. */
    void refundWrite(int byteCount) {
        long cancelledBytes = Math.min(debtBytes, byteCount);
        debtBytes -= cancelledBytes;
        balanceBytes += Math.max(0, Math.min(byteCount - cancelledBytes, initialBytes - balanceBytes));
    }

    /** Charges the keys of {@code batch} that stay in the backlog, because a free rewrite was applied while it was built. */
    void chargeRelistedKeys(CopyBatch batch, RowFormat rowFormat, long unlistedBytes) {
        balanceBytes -= Math.max(0, countChangeBytes(batch, rowFormat) - unlistedBytes);
    }

    void onChangesAccepted(long changeBytes) {
        addCredit((long) (WRITE_FRACTION * changeBytes));
    }

    /**
     * Counts the bytes of {@code batch} as writes are charged: without message headers and row trailers. With them, small
     * rows and batches without a change would earn more credit than their writes cost.
     */
    static long countChangeBytes(CopyBatch batch, RowFormat rowFormat) {
        long byteCount = 0;
        for (Row row : batch.getRowsList()) {
            byteCount += row.getKey().size()
                    + rowFormat.getValueLength(row.getValue().toByteArray());
        }
        for (ByteString key : batch.getDeletedKeysList()) {
            byteCount += key.size();
        }
        for (ByteString deleteRecord : batch.getDeleteRecordsList()) {
            byteCount += deleteRecord.size();
        }
        return byteCount;
    }

    void addCredit(long earnedBytes) {
        long repaidHoldBytes = Math.min(holdDebtBytes, (earnedBytes + 1) / 2);
        holdDebtBytes -= repaidHoldBytes;
        long remainingBytes = earnedBytes - repaidHoldBytes;
        long repaidBytes = Math.min(debtBytes, (remainingBytes + 1) / 2);
        debtBytes -= repaidBytes;
        balanceBytes += remainingBytes - repaidBytes;
    }

    void resetBalance() {
        setBalance(initialBytes);
    }
}
