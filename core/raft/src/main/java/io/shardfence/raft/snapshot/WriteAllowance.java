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

    /** Within this time the leader learns that the allowance is exceeded again, after it has begun to admit writes. */
    private static final long BURST_DURATION_MS = 500;

    private final long totalByteCount;
    private double allowedBytes;
    private long receivedByteCount;
    /** The logged bytes up to which an excess is a deficit, or has raised {@link #allowedBytes} already. */
    private long accountedBytes;

    private long burstEndMs = Long.MIN_VALUE;

    /** {@code totalByteCount} estimates the snapshot's size, and must be positive. */
    public WriteAllowance(long budgetBytes, long totalByteCount, long receivedByteCount) {
        this.totalByteCount = totalByteCount;
        this.receivedByteCount = receivedByteCount;
        allowedBytes = INITIAL_FRACTION * budgetBytes;
    }

    public long getAllowedBytes() {
        return (long) allowedBytes;
    }

    /**
     * The burst that follows each release of the throttle is a deficit, which later progress must cover before the next release.
     * Any other excess, as from a stall, only lowers the later pace, because it could stop writes for most of the transfer.
     */
    public void recordProgress(long newReceivedByteCount, long loggedBytes, long budgetBytes, long nowMs) {
        accountedBytes = nowMs < burstEndMs ? loggedBytes : accountedBytes;
        long stepBytes = newReceivedByteCount - receivedByteCount;
        if (stepBytes > 0) {
            boolean wasExceeded = loggedBytes > allowedBytes;
            allowedBytes += Math.max(0, loggedBytes - Math.max(allowedBytes, (double) accountedBytes));
            accountedBytes = loggedBytes;
            double remainingBytes = Math.max(stepBytes, totalByteCount - receivedByteCount);
            allowedBytes += stepBytes
                    * Math.max(
                            (TARGET_FRACTION * budgetBytes - allowedBytes) / remainingBytes,
                            MIN_GRADUAL_FRACTION * budgetBytes / totalByteCount);
            receivedByteCount = newReceivedByteCount;
            burstEndMs = wasExceeded && loggedBytes <= allowedBytes ? nowMs + BURST_DURATION_MS : burstEndMs;
        }
    }
}
