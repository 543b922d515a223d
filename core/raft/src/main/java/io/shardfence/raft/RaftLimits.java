package io.shardfence.raft;

/**
 * Size thresholds of one process. {@code DiskBudget} lowers those that concern the disk if it is small or filling up.
 *
 * @param flushBytes the state store is flushed after entries of this many bytes were applied
 * @param flushIntervalMs it is flushed after about this time if anything changed
 * @param retainedLogBytes the most log that is kept for lagging members, over all groups
 * @param backlogBytes the unapplied log that a replica may hold however little space its disk has
 * @param cacheBytes entries kept in memory, over all groups
 * @param windowBytes unacknowledged entries for each follower of each group
 * @param tableBytes keys and values in one table file of a snapshot
 */
public record RaftLimits(
        long flushBytes,
        long flushIntervalMs,
        long retainedLogBytes,
        long backlogBytes,
        long cacheBytes,
        int windowBytes,
        long tableBytes) {
    public static final RaftLimits DEFAULT =
            new RaftLimits(64 << 20, 15_000, 64L << 30, 128 << 20, 32 << 20, 4 << 20, 64 << 20);

    /** Makes flushes, snapshots, cache misses and full windows frequent under a small load. */
    public static final RaftLimits TINY = new RaftLimits(4 << 10, 500, 2 << 10, 32 << 10, 1 << 10, 8 << 10, 512);

    public RaftLimits {
        if (flushBytes < 1 || flushIntervalMs < 1 || backlogBytes < 1 || windowBytes < 1 || tableBytes < 1) {
            throw new IllegalArgumentException("flushBytes, flushIntervalMs, backlogBytes, windowBytes and tableBytes"
                    + " must be positive, but are " + flushBytes + ", " + flushIntervalMs + ", " + backlogBytes + ", "
                    + windowBytes + " and " + tableBytes);
        }
    }
}
