package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.SstFileMetaData;

/**
 * Decides when a nearly full disk has all levels merged into the last, a slice at a time. Nothing else would
 * drop old versions once growth is refused, because RocksDB compacts only as data arrives.
 */
final class FullCompaction {
    private static final int MIN_SLICE_COUNT = 8;
    private static final int MAX_FILES_PER_SLICE = 64;

    private final StateDatabase database;
    private final BackgroundMonitor monitor;
    private final LongSupplier pointDeletionCount;
    private final ArrayDeque<KeyRange> slices = new ArrayDeque<>();
    /** Differs from every count at first, because the deletions before a restart are unknown. */
    private long compactedDeletionCount = -1;

    private long startTimeNs;
    private long nextStartTimeNs = System.nanoTime();

    FullCompaction(StateDatabase database, BackgroundMonitor monitor, LongSupplier pointDeletionCount) {
        this.database = database;
        this.monitor = monitor;
        this.pointDeletionCount = pointDeletionCount;
    }

    /** Returns the next range to compact, or null if none is due. */
    @Nullable
    KeyRange takeSlice() {
        if (!monitor.isDiskNearlyFull()) {
            slices.clear();
        } else if (!slices.isEmpty()) {
            // Passes take at most half of the time.
            nextStartTimeNs = 2 * System.nanoTime() - startTimeNs;
        } else if (System.nanoTime() - nextStartTimeNs >= 0) {
            startIfDue();
        }
        return slices.poll();
    }

    private void startIfDue() {
        long deletionCount = pointDeletionCount.getAsLong();
        boolean due = monitor.getUpperLevelBytes() >= monitor.getUsage().reserveBytes() / 8
                || deletionCount != compactedDeletionCount;
        if (!due) {
            return;
        }
        compactedDeletionCount = deletionCount;
        startTimeNs = System.nanoTime();
        List<SstFileMetaData> files = database.rocks
                .getColumnFamilyMetaData()
                .levels()
                .get(StateDatabase.LAST_LEVEL)
                .files();
        int step = Math.min(MAX_FILES_PER_SLICE, 1 + files.size() / MIN_SLICE_COUNT);
        byte[] start = {0};
        for (int index = step; index < files.size(); index += step) {
            slices.add(new KeyRange(start, files.get(index - 1).largestKey()));
            start = files.get(index).smallestKey();
        }
        byte[] end = new byte[StoreSnapshot.TABLE_PREFIX_BYTES];
        Arrays.fill(end, (byte) 0xff);
        slices.add(new KeyRange(start, end));
    }
}
