package io.shardfence.shard;

import io.shardfence.protocol.Limits;

/**
 * Makes a copy catch up however hot its rows are: once its scan has ended, users may add to its backlog only a fraction of
 * what it sends. That also bounds what is left to send during the freeze.
 */
final class WriteCredit {
    private static final double WRITE_FRACTION = 0.75;

    private final long initialBytes;
    private long balanceBytes;

    WriteCredit(long initialBytes) {
        this.initialBytes = initialBytes;
        this.balanceBytes = initialBytes;
    }

    boolean isExhausted() {
        return balanceBytes <= 0;
    }

    /** Returns whether writes that could not be delayed have made the backlog too large for a freeze. */
    boolean isOverdrawn() {
        return balanceBytes < -initialBytes - Limits.MAX_VALUE_BYTES;
    }

    void chargeWrite(int byteCount) {
        balanceBytes -= byteCount;
    }

    void onChangesAccepted(long byteCount) {
        balanceBytes += (long) (WRITE_FRACTION * byteCount);
    }

    void resetBalance() {
        balanceBytes = initialBytes;
    }
}
