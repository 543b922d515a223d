package io.shardfence.raft.snapshot;

/**
 * How many bytes a group may log while its snapshot arrives. A part of the budget is there at once, and the rest is
 * released in step with the transfer, so that writes are slowed evenly and never stopped until its end.
 */
public final class WriteAllowance {
    private static final double INITIAL_FRACTION = 0.25;
    /** The rest of the budget absorbs a low estimate of the snapshot's size, and stalls. */
    private static final double TARGET_FRACTION = 0.75;
    /** Released over a whole transfer even if the target was passed. */
    private static final double MIN_GRADUAL_FRACTION = 0.1;

    private final long totalByteCount;
    private double allowedBytes;
    private long receivedByteCount;

    /** {@code totalByteCount} estimates the snapshot's size, and must be positive. */
    public WriteAllowance(long budgetBytes, long totalByteCount, long receivedByteCount) {
        this.totalByteCount = totalByteCount;
        this.receivedByteCount = receivedByteCount;
        allowedBytes = INITIAL_FRACTION * budgetBytes;
    }

    public long getAllowedBytes() {
        return (long) allowedBytes;
    }

    /** Bytes that were logged beyond the allowance lower the later pace, and are not owed at once. */
    public void recordProgress(long newReceivedByteCount, long loggedBytes, long budgetBytes) {
        long stepBytes = newReceivedByteCount - receivedByteCount;
        if (stepBytes > 0) {
            allowedBytes = Math.max(allowedBytes, (double) loggedBytes);
            double remainingBytes = Math.max(stepBytes, totalByteCount - receivedByteCount);
            allowedBytes += stepBytes
                    * Math.max(
                            (TARGET_FRACTION * budgetBytes - allowedBytes) / remainingBytes,
                            MIN_GRADUAL_FRACTION * budgetBytes / totalByteCount);
            receivedByteCount = newReceivedByteCount;
        }
    }
}
