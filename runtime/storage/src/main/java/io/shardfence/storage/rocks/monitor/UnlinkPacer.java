package io.shardfence.storage.rocks.monitor;

import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.storage.rocks.database.StateDatabase;
import java.io.File;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/**
 * Decides when, and how fast, obsolete table files leave the disk. The file system may discard their blocks, which delays
 * the log's fsync, so they stay while moves run and the disk has room. Only the monitor thread updates it.
 */
public final class UnlinkPacer {
    private static final String OBSOLETE_BYTES_PROPERTY = "rocksdb.obsolete-sst-files-size";
    private static final long MIN_BYTES_PER_SECOND = 64 << 20;
    private static final long MIN_MOVING_BYTES_PER_SECOND = 16 << 20;
    /** A compaction of garbage reads several times what it writes. */
    private static final long RECLAIMING_BYTES_PER_SECOND = 256 << 20;

    private static final int MIN_BLOCKED_FILE_COUNT = 10;
    private static final int BACKLOG_DEADLINE_S = 5;
    private static final int MOVING_BACKLOG_DEADLINE_S = 20;

    /** A larger backlog would itself be a burst at its deadline. */
    private static final long MAX_DEFERRED_BYTES = 4L << 30;

    /** Of the free space beyond the margin. */
    private static final double MAX_DEFERRED_SHARE = 0.125;

    /** RocksDB renames an obsolete file shortly after it has left the database. */
    private static final int TRASH_SAMPLE_COUNT = 4;

    /** A purge lists the directory, so one that has freed nothing is repeated only after this many samples. */
    private static final int MAX_SKIPPED_PURGE_COUNT = 20;

    private final StateDatabase database;
    private long lastRetainedBytes = Long.MAX_VALUE;
    private int remainingTrashSampleCount;
    private long bytesPerSecond;
    private long unpurgedBytes;
    private int skippedPurgeCount;
    /** Stays until the moves end, so that a long run of them frees space steadily instead of in bursts. */
    private boolean limitReached;

    private volatile long deletedRangeBytes;
    private volatile boolean deferring;

    UnlinkPacer(StateDatabase database) {
        this.database = database;
    }

    public boolean isDeferring() {
        return deferring;
    }

    /** Any thread may call it, with the bytes of deleted ranges in files that are not obsolete yet. */
    public void setDeletedRangeBytes(long byteCount) {
        deletedRangeBytes = byteCount;
    }

    /**
     * Returns the bytes of the files that wait to be unlinked. RocksDB's file manager does not count ingested files, so this
     * lists the directory, but only after files have left the database.
     */
    long sampleObsoleteBytes(long liveBytes) throws RocksDBException {
        long deferredBytes = database.rocks.getLongProperty(OBSOLETE_BYTES_PROPERTY);
        purgeOverlookedFiles(deferredBytes);
        if (liveBytes + deferredBytes < lastRetainedBytes) {
            remainingTrashSampleCount = TRASH_SAMPLE_COUNT;
        }
        lastRetainedBytes = liveBytes + deferredBytes;
        if (remainingTrashSampleCount == 0) {
            return deferredBytes;
        }
        File[] trash = database.directory.toFile().listFiles((parent, name) -> name.endsWith(".trash"));
        if (trash == null || trash.length == 0) {
            remainingTrashSampleCount--;
            return deferredBytes;
        }
        return deferredBytes + Stream.of(trash).mapToLong(File::length).sum();
    }

    void updateRate(DiskUsage usage, long obsoleteBytes, boolean needsSpace, boolean reclaiming)
            throws RocksDBException {
        double maxBytes =
                Math.min(MAX_DEFERRED_BYTES, MAX_DEFERRED_SHARE * (usage.freeBytes() - usage.getMarginBytes()));
        boolean moving = database.moves.isActive();
        limitReached = moving && (limitReached || needsSpace || obsoleteBytes + deletedRangeBytes > maxBytes);
        long previousRate = Math.max(bytesPerSecond, reclaiming ? RECLAIMING_BYTES_PER_SECOND : 0);
        bytesPerSecond = computeRate(moving, obsoleteBytes, (long) maxBytes, previousRate);
        // The rate 0 unlinks at once.
        database.fileManager.setDeleteRateBytesPerSecond(needsSpace ? 0 : bytesPerSecond);
        setDeferring(moving && !limitReached);
    }

    /** During moves only the excess over {@code maxDeferredBytes} is due, so the rate settles at that of the new garbage. */
    public static long computeRate(boolean moving, long obsoleteBytes, long maxDeferredBytes, long previousRate) {
        if (moving) {
            return Math.max(
                    MIN_MOVING_BYTES_PER_SECOND, (obsoleteBytes - maxDeferredBytes) / MOVING_BACKLOG_DEADLINE_S);
        }
        long neededRate = Math.max(MIN_BYTES_PER_SECOND, obsoleteBytes / BACKLOG_DEADLINE_S);
        // The rate stays until the backlog is gone.
        return obsoleteBytes < MIN_BYTES_PER_SECOND ? neededRate : Math.max(neededRate, previousRate);
    }

    /** RocksDB keeps an obsolete file until every compaction that is older than the file has ended. */
    boolean isBlockedByCompaction() {
        return unpurgedBytes >= MIN_BLOCKED_FILE_COUNT * database.sizes.getTableFileBytes();
    }

    /** If a point read or an estimate is the last user of an obsolete file, RocksDB keeps it until the next flush. */
    private void purgeOverlookedFiles(long byteCount) throws RocksDBException {
        // An unchanged size can also be that of another file, or of one whose purge an ingestion has prevented.
        if (!deferring
                && byteCount > 0
                && (byteCount != unpurgedBytes || ++skippedPurgeCount > MAX_SKIPPED_PURGE_COUNT)) {
            skippedPurgeCount = 0;
            setDeferring(true);
            setDeferring(false);
        }
        unpurgedBytes = database.rocks.getLongProperty(OBSOLETE_BYTES_PROPERTY) == byteCount ? byteCount : 0;
    }

    private void setDeferring(boolean defers) throws RocksDBException {
        if (defers && !deferring) {
            database.rocks.disableFileDeletions();
        } else if (!defers && deferring) {
            database.rocks.enableFileDeletions();
        }
        deferring = defers;
    }
}
