package io.shardfence.raft.snapshot;

import io.shardfence.raft.context.HostContext;

/**
 * Keeps a replica from fetching a snapshot again and again that does not fit on its disk. It judges a later offer by the
 * compression and the free space at which a file was last refused. See journal/bugs/space-2.md.
 */
final class RebuildSpaceCheck {
    private static final long FIRST_RETRY_DELAY_MS = 600_000;
    private static final long MAX_RETRY_DELAY_MS = 6 * 3_600_000;

    private final HostContext host;
    private double compressionRatio;
    private long unusableFreeBytes;
    private long refusedTransferId;
    private long retryDelayMs = FIRST_RETRY_DELAY_MS;

    /** From this time on a transfer begins whatever the estimate, which may be wrong. */
    private long retryTimeMs = Long.MIN_VALUE;

    RebuildSpaceCheck(HostContext host) {
        this.host = host;
    }

    /** {@code ratio} is the file bytes for each byte of rows in the file that did not fit. */
    void recordRefusal(long transferId, double ratio) {
        compressionRatio = ratio;
        // A write can also fail during a brief shortage that the sample of the free space has missed.
        unusableFreeBytes =
                Math.min(getFreeBytes(), host.stateStore.getDiskUsage().getMarginBytes());
        if (transferId != refusedTransferId) {
            refusedTransferId = transferId;
            retryTimeMs = host.getNowMs() + retryDelayMs;
            retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
        }
    }

    void reset() {
        retryDelayMs = FIRST_RETRY_DELAY_MS;
        retryTimeMs = Long.MIN_VALUE;
    }

    /** The refused transfer itself may go on, because it fetches nothing twice. */
    boolean canBeginFetching(long transferId, long rowByteCount) {
        return transferId == refusedTransferId
                || host.getNowMs() >= retryTimeMs
                || compressionRatio * rowByteCount <= (double) (getFreeBytes() - unusableFreeBytes);
    }

    private long getFreeBytes() {
        return host.stateStore.getDiskUsage().freeBytes();
    }
}
