package io.shardfence.shard.copy;

/**
 * The credit that a server's copies have earned and their own writes have not used. A copy that waits for older ones earns
 * nothing, so its writes use this instead. All copies together then still grow more slowly than they are sent. See
 * journal/bugs/credit-1.md.
 */
final class SharedCredit {
    /** Bounds both the burst that an idle server admits, and how long it remembers the copies' initial credits. */
    private static final long MAX_BALANCE_BYTES = 1 << 20;

    private long balanceBytes;

    void onBatchAccepted(long rowByteCount) {
        balanceBytes = Math.min(MAX_BALANCE_BYTES, balanceBytes + (long) (WriteCredit.WRITE_FRACTION * rowByteCount));
    }

    /** Charges a write that its copy's own credit has admitted, so that no byte is spent twice. */
    void chargeWrite(int costBytes) {
        balanceBytes = Math.max(-MAX_BALANCE_BYTES, balanceBytes - costBytes);
    }

    /** Charges the write and returns true, unless it exceeds the balance. */
    boolean admitWrite(int costBytes) {
        boolean isAdmitted = costBytes <= balanceBytes;
        balanceBytes -= isAdmitted ? costBytes : 0;
        return isAdmitted;
    }
}
