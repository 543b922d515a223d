package io.shardfence.storage.rocks.database;

import io.shardfence.config.DescriptorLimits;

/**
 * Divides the memory budget, and scales the files to the disk, so that the space that compaction needs is a small share
 * of a disk of any size. See journal/decisions/leveled-state-store.md.
 */
public record StoreSizes(long memoryBudgetBytes, long diskCapacityBytes) {
    private static final long MIB = 1 << 20;

    /** What a table reader holds outside the block cache. */
    private static final long OPEN_FILE_BYTES = 8 << 10;

    private static final int MAX_OPEN_FILE_COUNT = 16_384;

    /** Above the size of a compaction of level 0 on a disk that is short of space. */
    private static final int RESERVED_MEMTABLE_COUNT = 16;

    private static final long MIN_BASE_LEVEL_BYTES = 32 * MIB;
    private static final long BASE_LEVEL_BYTES_PER_PREFIX = 2 * MIB;
    private static final int MAX_BASE_LEVEL_MEMTABLE_COUNT = 4;

    /**
     * Also the size at which level 0 is compacted. Ingestions wait for that compaction, so it must be short. But it writes,
     * syncs and later unlinks a few files for each of {@code prefixCount} table prefixes, and each delays the log's syncs.
     */
    public long getBaseLevelBytes(int prefixCount) {
        return Math.min(
                MAX_BASE_LEVEL_MEMTABLE_COUNT * getMemtableBytes(),
                Math.max(MIN_BASE_LEVEL_BYTES, Integer.highestOneBit(prefixCount) * BASE_LEVEL_BYTES_PER_PREFIX));
    }

    /** Committed batches that wait for the writer. */
    public long getOverlayBytes() {
        return Math.min(Math.min(memoryBudgetBytes / 16, diskCapacityBytes / 128), 64 * MIB);
    }

    /** The keys that were written within the ranges of open snapshots. */
    public long getChangedKeyBytes() {
        return getOverlayBytes() / 2;
    }

    /** One memtable fills while another is flushed. */
    public long getMemtableBytes() {
        return Math.max(MIB, Math.min(Math.min(memoryBudgetBytes / 8, diskCapacityBytes / 512), 128 * MIB));
    }

    int getOpenFileCount() {
        int maxCount = Math.min(
                MAX_OPEN_FILE_COUNT, DescriptorLimits.readProcessLimits().getMaxTableFileCount());
        return (int) Math.min(memoryBudgetBytes / 32 / OPEN_FILE_BYTES, maxCount);
    }

    /** The JVM limits its direct buffers to the size of the heap, and the network needs most of that. */
    public long getRowCacheBytes() {
        return Math.min(memoryBudgetBytes / 8, Runtime.getRuntime().maxMemory() / 4);
    }

    /** The block cache holds the indexes and filters too. */
    long getCacheBytes() {
        return memoryBudgetBytes
                - getRowCacheBytes()
                - getOverlayBytes()
                - getChangedKeyBytes()
                - 2 * getMemtableBytes()
                - getOpenFileCount() * OPEN_FILE_BYTES;
    }

    /** Reclaiming a chunk rewrites the file at each of its ends, and a copy's files of 16 MiB must count as full enough. */
    public long getTableFileBytes() {
        return Math.max(MIB, Math.min(diskCapacityBytes / 512, 24 * MIB));
    }

    /**
     * Level 0 and the base level are compacted in one piece, which needs their size in free space or fails for ever. So
     * writes wait while they exceed this, given {@code spareBytes} beyond the reserve. A compaction is due by then.
     */
    public long getMaxLevel0CompactionBytes(long spareBytes) {
        return Math.max(spareBytes / 4, RESERVED_MEMTABLE_COUNT / 2 * getMemtableBytes());
    }

    /** The free space that flushes, compactions and the log need, so that deletions still work. */
    public long getReserveBytes(long liveTableBytes) {
        long compactionBytes = Math.min(RESERVED_MEMTABLE_COUNT * getMemtableBytes(), liveTableBytes / 10);
        return Math.min(diskCapacityBytes / 20, 1024 * MIB + compactionBytes + liveTableBytes / 100);
    }
}
