package io.shardfence.protocol.env;

/**
 * A recent sample of the disk of a {@link StateStore}.
 *
 * @param freeBytes what the file system has left for this process
 * @param liveTableBytes the store's table files, with the old versions that compaction has yet to drop
 * @param compactionDebtBytes an estimate of what compaction must rewrite to catch up
 * @param reserveBytes the free space below which {@link StateStore#isDiskNearlyFull} holds
 * @param deviceId the device number of the file system, or 0 if it is unknown
 */
public record DiskUsage(
        long capacityBytes,
        long freeBytes,
        long liveTableBytes,
        long compactionDebtBytes,
        long reserveBytes,
        long deviceId) {
    /** Returns the free space that the table files of copies leave, so that they cause no refused write. */
    public long getMarginBytes() {
        return getMarginBytes(reserveBytes);
    }

    /** Returns whether at most half of the reserve is free, so that the node must avoid every optional write. */
    public boolean isOutOfSpace() {
        return freeBytes <= reserveBytes / 2;
    }

    public static long getMarginBytes(long reserveBytes) {
        return reserveBytes * 5 / 2;
    }
}
