package io.shardfence.raft;

/**
 * Size thresholds of one process.
 *
 * @param checkpointBytes a checkpoint starts after this many bytes were applied or written to the state store
 * @param checkpointIntervalMs a checkpoint starts after about this time if anything changed
 * @param retainedLogBytes checkpointed log that is kept, so that a lagging replica needs no snapshot
 * @param cacheBytes entries kept in memory, over all groups
 * @param windowBytes unacknowledged entries for each follower of each group
 * @param snapshotPageBytes keys and values in one snapshot message
 */
public record RaftLimits(
        long checkpointBytes,
        long checkpointIntervalMs,
        long retainedLogBytes,
        long cacheBytes,
        int windowBytes,
        int snapshotPageBytes) {
    public static final RaftLimits DEFAULT = new RaftLimits(64 << 20, 15_000, 128 << 20, 32 << 20, 4 << 20, 256 << 10);

    /** Makes checkpoints, snapshots, cache misses and full windows frequent under a small load. */
    public static final RaftLimits TINY = new RaftLimits(4 << 10, 500, 2 << 10, 1 << 10, 8 << 10, 256);

    public RaftLimits {
        if (checkpointBytes < 1 || checkpointIntervalMs < 1 || windowBytes < 1 || snapshotPageBytes < 1) {
            throw new IllegalArgumentException("checkpointBytes, checkpointIntervalMs, windowBytes and"
                    + " snapshotPageBytes must be positive, but are " + checkpointBytes + ", " + checkpointIntervalMs
                    + ", " + windowBytes + " and " + snapshotPageBytes);
        }
    }
}
