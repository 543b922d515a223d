package io.shardfence.protocol;

/**
 * How often a shard with a move repeats its report to the coordinator leader. Each change of a copy's state is reported at once, so a
 * large cluster can repeat less often. See journal/decisions/leader-at-scale.md.
 */
public final class ReportIntervals {
    private static final long MIN_INTERVAL_MS = 100;
    /** Half of the time without progress from which the coordinator counts a move as stalled. */
    private static final long MAX_SENDING_INTERVAL_MS = 250;
    /** That of the periodic reports. */
    private static final long MAX_WAITING_INTERVAL_MS = 1_000;

    private static final int SHARDS_PER_MS = 2;

    private ReportIntervals() {}

    /** Returns the interval while a copy is scanned or catches up. The move slots bound the number of such shards. */
    public static long getSendingIntervalMs(int shardCount) {
        return Math.min(MAX_SENDING_INTERVAL_MS, getWaitingIntervalMs(shardCount));
    }

    /** Returns the interval while all copies wait for the coordinator, as those of a reshard do on every shard. */
    public static long getWaitingIntervalMs(int shardCount) {
        return Math.max(MIN_INTERVAL_MS, Math.min(MAX_WAITING_INTERVAL_MS, shardCount / SHARDS_PER_MS));
    }
}
