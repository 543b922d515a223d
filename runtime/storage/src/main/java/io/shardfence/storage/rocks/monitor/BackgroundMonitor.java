package io.shardfence.storage.rocks.monitor;

import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.IngestionCapacity;
import io.shardfence.protocol.env.TokenBucket;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreThreads;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the database and the disk from its own thread, because RocksDB's properties take the database mutex. It paces
 * flushes, compactions and unlinks, and slows writes while compaction is behind.
 */
public final class BackgroundMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundMonitor.class);
    private static final long SAMPLE_INTERVAL_MS = 250;
    private static final long STALLED_SAMPLE_INTERVAL_MS = 50;
    private static final long DEFAULT_BYTES_PER_SECOND = 64 << 20;
    private static final long MIN_BYTES_PER_SECOND = 6 << 20;
    private static final long UNLIMITED_BYTES_PER_SECOND = 4L << 30;
    private static final long RECLAIMING_BYTES_PER_SECOND = 64 << 20;
    /** The mean rate falls below this about 6 s after one full file. */
    private static final long IDLE_INGESTION_BYTES_PER_SECOND = 256 << 10;

    private static final long MIN_INGESTION_BYTES_PER_SECOND = 32 << 20;

    /** Whatever rate is requested, the compaction debt is paid within this time, and a memtable within the next. */
    private static final int DEBT_DEADLINE_S = 40;

    private static final int FLUSH_DEADLINE_S = 4;
    private static final int WRITE_RATE_MULTIPLIER = 5;
    /** Beyond this, every two files in level 0 double the rate. */
    private static final int PACED_LEVEL0_FILE_COUNT = 12;

    /** Exceeds the interval at which a stalled caller asks again. */
    private static final long MAX_WRITE_CREDIT_US = 50_000;

    /**
     * A disk stays nearly full until this many reserves are free. The excess is more than a leader's exports take, or each
     * leader of a full shard would hand over as soon as it began to move rows away.
     */
    private static final double RECOVERY_RESERVE_COUNT = 1.5;

    private static final int MIN_LEVEL_MULTIPLIER = 10;
    private static final int MAX_LEVEL_MULTIPLIER = 40;

    public final UnlinkPacer unlinks;
    public final TokenBucket writeThrottle = new TokenBucket(() -> System.nanoTime() / 1000, MAX_WRITE_CREDIT_US);

    private final StateDatabase database;
    private final StoreThreads threads;
    private final BackgroundErrors errors;
    private final StoreDisk disk;
    private final IngestionGate ingestionGate = new IngestionGate(getNowMs());
    private final AtomicLong writtenByteCount = new AtomicLong();
    private final AtomicLong ingestedByteCount = new AtomicLong();
    private final AtomicInteger reclaimingCount = new AtomicInteger();
    private long sampleTimeNs = System.nanoTime();
    private long writeBytesPerSecond;
    private long ingestedBytesPerSecond;
    /** The rate at the last sample, without what reclamation adds. */
    private long baseBytesPerSecond;

    private volatile long requestedBytesPerSecond = DEFAULT_BYTES_PER_SECOND;
    private volatile DiskUsage usage = new DiskUsage(0, 0, 0, 0, 0, 0);
    private volatile int maxPrefixCount;
    private int appliedPrefixCount;
    private int levelMultiplier = MIN_LEVEL_MULTIPLIER;
    private volatile long upperLevelBytes;
    private volatile boolean throttling;
    private volatile boolean compactionBehind;
    private volatile boolean diskNearlyFull;

    public BackgroundMonitor(StateDatabase database, StoreThreads threads, BackgroundErrors errors, StoreDisk disk)
            throws RocksDBException {
        this.database = database;
        this.threads = threads;
        this.errors = errors;
        this.disk = disk;
        unlinks = new UnlinkPacer(database);
        takeSample();
    }

    public void setRequestedRate(long bytesPerSecond) {
        requestedBytesPerSecond = bytesPerSecond;
    }

    /** Only the writer thread calls it. */
    public void recordWrite(long byteCount, int prefixCount) {
        maxPrefixCount = Math.max(maxPrefixCount, prefixCount);
        writtenByteCount.addAndGet(byteCount);
    }

    public void recordIngestion(long byteCount) {
        ingestedByteCount.addAndGet(byteCount);
        ingestionGate.recordIngestion(getNowMs());
    }

    public IngestionCapacity requestIngestionCapacity() {
        return ingestionGate.requestCapacity(database.level0Compactions.isRunning(), getNowMs());
    }

    public void beginReclaiming() {
        reclaimingCount.incrementAndGet();
        threads.monitor.submit(this::applyRate);
    }

    public void endReclaiming() {
        reclaimingCount.decrementAndGet();
    }

    public DiskUsage getUsage() {
        return usage;
    }

    public long getUpperLevelBytes() {
        return upperLevelBytes;
    }

    /** Returns whether the {@link #writeThrottle} has a finite rate. */
    public boolean isThrottling() {
        return throttling;
    }

    public boolean isCompactionBehind() {
        return compactionBehind;
    }

    public boolean isDiskNearlyFull() {
        return diskNearlyFull;
    }

    /** Returns whether old versions must be dropped as fast as the disk allows. */
    public boolean isSpaceLow() {
        DiskUsage sample = usage;
        return sample.freeBytes() < sample.getMarginBytes();
    }

    private void takeSample() throws RocksDBException {
        sampleWriteRate();
        RocksDB rocks = database.rocks;
        long liveBytes = rocks.getLongProperty("rocksdb.live-sst-files-size");
        long debtBytes = rocks.getLongProperty("rocksdb.estimate-pending-compaction-bytes");
        int level0FileCount = Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0"));
        // The finished output of running compactions, and files that wait to be unlinked.
        long transientBytes =
                Math.max(unlinks.sampleObsoleteBytes(liveBytes), database.fileManager.getTotalSize() - liveBytes);
        Map<String, String> statistics = rocks.getMapProperty("rocksdb.cfstats");
        upperLevelBytes = Math.max(0, liveBytes - getLevelBytes(statistics, StateDatabase.LAST_LEVEL));
        long freeBytes = disk.getFreeBytes();
        long reserveBytes = database.sizes.getReserveBytes(liveBytes);
        usage = new DiskUsage(
                disk.getCapacityBytes(), freeBytes, liveBytes, debtBytes, reserveBytes, disk.getDeviceId());
        long requiredBytes = diskNearlyFull ? (long) (RECOVERY_RESERVE_COUNT * reserveBytes) : reserveBytes;
        setDiskNearlyFull(
                errors.isDiskFull() || freeBytes + Math.min(transientBytes, reserveBytes / 2) < requiredBytes);
        long spareBytes = freeBytes + transientBytes + upperLevelBytes - reserveBytes;
        adaptBaseLevel();
        adaptLevelMultiplier(liveBytes - upperLevelBytes, spareBytes);
        long level0CompactionBytes =
                getLevelBytes(statistics, 0) + getLevelBytes(statistics, rocks.getLongProperty("rocksdb.base-level"));
        long maxLevel0CompactionBytes =
                database.sizes.getMaxLevel0CompactionBytes(freeBytes + transientBytes - reserveBytes);
        // Compaction cannot catch up on a full disk or past a damaged file, and the writer may hold the deletions that
        // help.
        boolean canCompact = !errors.isDiskFull() && errors.listCorruptRanges().isEmpty();
        CompactionBacklog backlog = new CompactionBacklog(
                canCompact ? debtBytes : 0,
                level0FileCount,
                (double) level0CompactionBytes / maxLevel0CompactionBytes,
                (double) upperLevelBytes / Math.max(1, spareBytes));
        boolean isLevel0Due = level0FileCount >= StateDatabase.LEVEL0_FILE_COUNT
                || getLevelBytes(statistics, 0) >= database.sizes.getBaseLevelBytes(appliedPrefixCount);
        ingestionGate.recordSample(
                level0FileCount, canCompact && isLevel0Due, database.level0Compactions.isRunning(), getNowMs());
        double pressure = backlog.computePressure();
        compactionBehind = pressure >= 1;
        writeThrottle.setRate(backlog.computeWriteBytesPerSecond());
        throttling = pressure > 0;
        boolean unpaced = throttling || isSpaceLow();
        database.compactionPriority.setUrgent(unpaced || level0FileCount > PACED_LEVEL0_FILE_COUNT);
        // Ingestions wait for a compaction of level 0, so it takes their place on the disk.
        boolean ingesting =
                ingestedBytesPerSecond > IDLE_INGESTION_BYTES_PER_SECOND || ingestionGate.hasWaitingFile(getNowMs());
        database.compactionPriority.setLevel0Urgent(ingesting);
        long ingestionRate = ingesting && (isLevel0Due || database.level0Compactions.isRunning())
                ? Math.max(MIN_INGESTION_BYTES_PER_SECOND, 2 * ingestedBytesPerSecond)
                : 0;
        baseBytesPerSecond = unpaced
                ? UNLIMITED_BYTES_PER_SECOND
                : Math.max(ingestionRate, computePacedRate(debtBytes, level0FileCount));
        applyRate();
        unlinks.updateRate(usage, transientBytes, isSpaceLow() || errors.isDiskFull(), reclaimingCount.get() > 0);
        threads.monitor.schedule(
                unpaced && debtBytes + writeBytesPerSecond > 0 ? STALLED_SAMPLE_INTERVAL_MS : SAMPLE_INTERVAL_MS,
                this::takeSample);
    }

    private static long getNowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** RocksDB appends a fraction of zeros to the integer, after the decimal separator of the process's locale. */
    private static long getLevelBytes(Map<String, String> statistics, long level) {
        String text = statistics.getOrDefault("compaction.L" + level + ".SizeBytes", "0");
        return Long.parseLong(text.replaceFirst("\\D.*", ""));
    }

    /** A larger multiplier makes the upper levels smaller, at the cost of more rewriting. */
    private void adaptLevelMultiplier(long lastLevelBytes, long spareBytes) throws RocksDBException {
        double neededMultiplier = 2.0 * lastLevelBytes / Math.max(1, spareBytes);
        int multiplier = levelMultiplier;
        if (neededMultiplier > multiplier && multiplier < MAX_LEVEL_MULTIPLIER) {
            multiplier *= 2;
        } else if (neededMultiplier < multiplier / 3.0 && multiplier > MIN_LEVEL_MULTIPLIER) {
            multiplier /= 2;
        } else {
            return;
        }
        levelMultiplier = multiplier;
        setOption("max_bytes_for_level_multiplier", multiplier);
    }

    private void adaptBaseLevel() {
        int prefixCount = maxPrefixCount;
        long byteCount = database.sizes.getBaseLevelBytes(prefixCount);
        if (byteCount != database.sizes.getBaseLevelBytes(appliedPrefixCount)) {
            appliedPrefixCount = prefixCount;
            setOption("max_bytes_for_level_base", byteCount);
        }
    }

    private void setOption(String name, long value) {
        try {
            // The typed setter throws on every value.
            database.rocks.setOptions(
                    MutableColumnFamilyOptions.parse(name + "=" + value).build());
        } catch (RocksDBException e) {
            // The option applies before RocksDB saves it to a file, which nothing reads.
            LOG.warn("cannot save the options of {}: {}", database.directory, e.getMessage());
        }
    }

    private void sampleWriteRate() {
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sampleTimeNs);
        if (elapsedMs >= SAMPLE_INTERVAL_MS) {
            writeBytesPerSecond =
                    Math.max(writtenByteCount.getAndSet(0) * 1000 / elapsedMs, writeBytesPerSecond * 9 / 10);
            ingestedBytesPerSecond += (ingestedByteCount.getAndSet(0) * 1000 / elapsedMs - ingestedBytesPerSecond) / 8;
            sampleTimeNs = System.nanoTime();
        }
    }

    private long computePacedRate(long debtBytes, int level0FileCount) throws RocksDBException {
        long memtableBytes = database.rocks.getLongProperty("rocksdb.cur-size-all-mem-tables");
        long neededRate = MIN_BYTES_PER_SECOND
                + WRITE_RATE_MULTIPLIER * writeBytesPerSecond
                + debtBytes / DEBT_DEADLINE_S
                + memtableBytes / FLUSH_DEADLINE_S;
        double urgency = Math.pow(2, Math.max(0, level0FileCount - PACED_LEVEL0_FILE_COUNT) / 2.0);
        return Math.min(UNLIMITED_BYTES_PER_SECOND, Math.max(requestedBytesPerSecond, (long) (urgency * neededRate)));
    }

    private void applyRate() {
        boolean reclaiming = reclaimingCount.get() > 0 || unlinks.isBlockedByCompaction();
        long reclaimingRate = reclaiming && !database.moves.isActive() ? RECLAIMING_BYTES_PER_SECOND : 0;
        database.rateLimiter.setBytesPerSecond(Math.max(baseBytesPerSecond, reclaimingRate));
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
