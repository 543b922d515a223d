package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.DiskUsage;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the database and the disk from its own thread, because RocksDB's properties take the database mutex. It paces
 * flushes, compactions and unlinks, and decides when the writer must wait for compaction.
 */
final class BackgroundMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(RocksStateStore.class);
    private static final long SAMPLE_INTERVAL_MS = 250;
    private static final long STALLED_SAMPLE_INTERVAL_MS = 20;
    private static final long DEFAULT_BYTES_PER_SECOND = 64 << 20;
    private static final long MIN_BYTES_PER_SECOND = 8 << 20;
    private static final long UNLIMITED_BYTES_PER_SECOND = 4L << 30;
    private static final long RECLAIMING_BYTES_PER_SECOND = 128 << 20;
    private static final long MIN_UNLINKED_BYTES_PER_SECOND = 256 << 20;

    /** Whatever rate is requested, the compaction debt is paid within this time, and a memtable within the next. */
    private static final int DEBT_DEADLINE_S = 20;

    private static final int FLUSH_DEADLINE_S = 1;
    private static final int UNLINK_DEADLINE_S = 3;
    private static final int UNPACED_LEVEL0_FILE_COUNT = 10;
    private static final int STALLING_LEVEL0_FILE_COUNT = 20;
    private static final long MAX_DEBT_BYTES = 64L << 30;

    /** With fewer reserves than this free, old versions are dropped as fast as the disk allows. */
    private static final int LOW_SPACE_RESERVE_COUNT = 2;

    private final StateDatabase database;
    private final StoreThreads threads;
    private final BackgroundErrors errors;
    private final DiskSpace diskSpace;
    private long unlinkedBytesPerSecond;
    private volatile long requestedBytesPerSecond = DEFAULT_BYTES_PER_SECOND;
    private volatile DiskUsage usage = new DiskUsage(0, 0, 0, 0, 0);
    private volatile boolean reclaiming;
    private volatile boolean compactionBehind;
    private volatile boolean diskNearlyFull;

    BackgroundMonitor(StateDatabase database, StoreThreads threads, BackgroundErrors errors, DiskSpace diskSpace)
            throws RocksDBException {
        this.database = database;
        this.threads = threads;
        this.errors = errors;
        this.diskSpace = diskSpace;
        takeSample();
    }

    void setRequestedRate(long bytesPerSecond) {
        requestedBytesPerSecond = bytesPerSecond;
    }

    void setReclaiming(boolean reclaiming) {
        this.reclaiming = reclaiming;
    }

    DiskUsage getUsage() {
        return usage;
    }

    boolean isCompactionBehind() {
        return compactionBehind;
    }

    boolean isDiskNearlyFull() {
        return diskNearlyFull;
    }

    boolean isSpaceLow() {
        DiskUsage sample = usage;
        return sample.freeBytes() < LOW_SPACE_RESERVE_COUNT * sample.reserveBytes();
    }

    private void takeSample() throws RocksDBException {
        RocksDB rocks = database.rocks;
        long liveBytes = rocks.getLongProperty("rocksdb.live-sst-files-size");
        long debtBytes = rocks.getLongProperty("rocksdb.estimate-pending-compaction-bytes");
        int level0FileCount = Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0"));
        // The finished output of running compactions, and files that wait to be unlinked.
        long transientBytes = Math.max(0, database.fileManager.getTotalSize() - liveBytes);
        long freeBytes = diskSpace.getFreeBytes();
        long reserveBytes = database.sizes.getReserveBytes(liveBytes);
        usage = new DiskUsage(diskSpace.getCapacityBytes(), freeBytes, liveBytes, debtBytes, reserveBytes);
        setDiskNearlyFull(errors.isDiskFull() || freeBytes + Math.min(transientBytes, reserveBytes / 2) < reserveBytes);
        // Compaction cannot catch up on a full disk, and the writer may hold the deletions that would free it.
        compactionBehind = !errors.isDiskFull()
                && (level0FileCount >= STALLING_LEVEL0_FILE_COUNT
                        || debtBytes
                                > Math.min(
                                        MAX_DEBT_BYTES, Math.max(freeBytes, LOW_SPACE_RESERVE_COUNT * reserveBytes)));
        boolean unpaced = compactionBehind || level0FileCount >= UNPACED_LEVEL0_FILE_COUNT || isSpaceLow();
        database.rateLimiter.setBytesPerSecond(unpaced ? UNLIMITED_BYTES_PER_SECOND : computePacedRate(debtBytes));
        paceUnlinks(transientBytes);
        threads.monitor.schedule(
                unpaced && debtBytes > 0 ? STALLED_SAMPLE_INTERVAL_MS : SAMPLE_INTERVAL_MS, this::takeSample);
    }

    private long computePacedRate(long debtBytes) throws RocksDBException {
        long memtableBytes = database.rocks.getLongProperty("rocksdb.cur-size-all-mem-tables");
        long neededRate = MIN_BYTES_PER_SECOND + debtBytes / DEBT_DEADLINE_S + memtableBytes / FLUSH_DEADLINE_S;
        return Math.max(requestedBytesPerSecond, Math.max(neededRate, reclaiming ? RECLAIMING_BYTES_PER_SECOND : 0));
    }

    /** Unlinking a large file at once delays the log's fsync. The rate stays until the backlog is gone. */
    private void paceUnlinks(long transientBytes) {
        long neededRate = Math.max(MIN_UNLINKED_BYTES_PER_SECOND, transientBytes / UNLINK_DEADLINE_S);
        unlinkedBytesPerSecond = transientBytes < MIN_UNLINKED_BYTES_PER_SECOND
                ? neededRate
                : Math.max(neededRate, unlinkedBytesPerSecond);
        // The rate 0 unlinks at once.
        database.fileManager.setDeleteRateBytesPerSecond(isSpaceLow() ? 0 : unlinkedBytesPerSecond);
    }

    private void setDiskNearlyFull(boolean nearlyFull) {
        if (nearlyFull && !diskNearlyFull) {
            LOG.warn(
                    "the disk of {} has only {} MiB free, and {} MiB are reserved; growth is refused",
                    database.directory,
                    usage.freeBytes() >> 20,
                    usage.reserveBytes() >> 20);
        }
        diskNearlyFull = nearlyFull;
    }
}
