package io.shardfence.raft.context;

import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.raft.RaftLimits;

/**
 * How much of the disk the logs may take at present. See journal/decisions/log-retention.md.
 *
 * @param absentMemberBytes the newest bytes of the log store whose entries are kept for any member that needs them
 * @param liveMemberBytes the same for a member that accepts entries
 * @param backlogBytes the unapplied log of one replica, beyond which it asks for no more entries
 */
public record DiskBudget(
        long flushBytes, long tableBytes, long absentMemberBytes, long liveMemberBytes, long backlogBytes) {
    private static final int FLUSHES_PER_DISK = 64;
    private static final int TABLES_PER_DISK = 256;
    private static final int BACKLOGS_PER_DISK = 32;
    private static final int RETAINED_LOGS_PER_DISK = 4;

    /** The log gets half of the space that rows could still use, so it shrinks before they reach the reserve. */
    public static DiskBudget compute(RaftLimits limits, DiskUsage usage, long logBytes) {
        long capacityBytes = usage.capacityBytes();
        long spareBytes = Math.max(0, usage.freeBytes() + logBytes - usage.reserveBytes());
        long retainedBytes =
                Math.min(limits.retainedLogBytes(), Math.min(capacityBytes / RETAINED_LOGS_PER_DISK, spareBytes / 2));
        long flushBytes = Math.min(limits.flushBytes(), capacityBytes / FLUSHES_PER_DISK + 1);
        boolean nearlyFull = usage.freeBytes() < usage.reserveBytes();
        return new DiskBudget(
                flushBytes,
                Math.min(limits.tableBytes(), capacityBytes / TABLES_PER_DISK + 1),
                nearlyFull ? 0 : retainedBytes,
                nearlyFull ? 0 : retainedBytes + 2 * flushBytes,
                Math.max(retainedBytes, Math.min(limits.backlogBytes(), capacityBytes / BACKLOGS_PER_DISK + 1)));
    }
}
