package io.shardfence.storage.rocks.reclaim;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.monitor.BackgroundMonitor;
import io.shardfence.storage.rocks.overlay.RangeMap;
import io.shardfence.storage.rocks.view.DeletedRanges;
import io.shardfence.storage.rocks.write.Flusher;
import io.shardfence.storage.rocks.write.StoreWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.rocksdb.RocksDBException;

/**
 * Gives back the space of the {@link DeletedRanges}, in rounds on its own thread, by unlinking the files within them. A file
 * that reaches beyond a range is split first. Unlike a compaction of the range, that works while snapshots of other ranges
 * are open. See journal/decisions/space-reclamation.md.
 */
public final class Reclaimer {
    public static final long ROUND_INTERVAL_MS = 500;

    /** While moves run, a round does nothing unless it is one of this many. Each flush adds a file to level 0. */
    private static final int MOVING_ROUND_STRIDE = 4;

    /**
     * In a run of moves the next chunk often completes the file at the end of a range. So ranges are retired after the
     * moves, within these two limits.
     */
    private static final double MAX_DEFERRED_FREE_SHARE = 0.05;

    private static final int MAX_DEFERRED_RANGE_COUNT = DeletedRanges.MAX_RANGE_COUNT / 4;

    private static final int MAX_REMAINING_FILE_COUNT = 2;
    private static final int PIECES_PER_FILE = 32;
    private static final int MIN_DELETED_PIECE_COUNT = 4;

    private final StateDatabase database;
    private final StoreThreads threads;
    private final BackgroundErrors errors;
    private final BackgroundMonitor monitor;
    private final Flusher flusher;
    private final DeletedRanges deletedRanges;
    private final StoreWriter writer;
    private final ManualCompactions compactions;
    private long roundCount;

    public Reclaimer(
            StateDatabase database,
            StoreThreads threads,
            BackgroundErrors errors,
            BackgroundMonitor monitor,
            Flusher flusher,
            DeletedRanges deletedRanges,
            StoreWriter writer,
            ManualCompactions compactions) {
        this.database = database;
        this.threads = threads;
        this.errors = errors;
        this.monitor = monitor;
        this.flusher = flusher;
        this.deletedRanges = deletedRanges;
        this.writer = writer;
        this.compactions = compactions;
    }

    public void runRound() throws RocksDBException, IOException {
        try {
            boolean moving = database.moves.isActive();
            boolean deferrable = moving && !hasUrgentRange();
            if (deferrable && ++roundCount % MOVING_ROUND_STRIDE != 0) {
                return;
            }
            if (!deferrable || !monitor.unlinks.isDeferring()) {
                flushDeletions();
            }
            List<KeyRange> ranges = unlinkFiles();
            long byteCount =
                    ranges.stream().mapToLong(database::estimateTableBytes).sum();
            if (!errors.isDiskFull()) {
                boolean due = !moving
                        || monitor.isSpaceLow()
                        || byteCount
                                > MAX_DEFERRED_FREE_SHARE * monitor.getUsage().freeBytes();
                reclaimRanges(
                        ranges.stream().filter(range -> due || isUrgent(range)).toList());
                limitRangeCount();
            }
        } catch (RocksDBException e) {
            errors.handleError(e);
        }
    }

    private void flushDeletions() {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        threads.writer.submit(() -> {
            if (deletedRanges.hasRangeAbove(flusher.getDurableSequence())) {
                monitor.beginReclaiming();
                flusher.request(() -> {
                    monitor.endReclaiming();
                    durable.complete(true);
                });
            } else {
                durable.complete(true);
            }
        });
        threads.awaitResult(durable);
    }

    private List<KeyRange> unlinkFiles() throws RocksDBException, IOException {
        return threads.callOnWriter(() -> deletedRanges.unlinkFiles(flusher.getDurableSequence()));
    }

    private void reclaimRanges(List<KeyRange> ranges) throws RocksDBException, IOException {
        if (ranges.isEmpty()) {
            return;
        }
        RangeMap<Boolean> rangeMap = new RangeMap<>();
        ranges.forEach(range -> rangeMap.put(range, true));
        List<KeyRange> splitRanges = new ArrayList<>(ranges);
        for (LiveTable table : database.listTables()) {
            if (table.level() > 0 && !splitTable(table, rangeMap)) {
                splitRanges.removeIf(table.range()::overlaps);
            }
        }
        for (KeyRange range : splitRanges) {
            retireRange(range);
            // Files of level 0 are neither unlinked nor split.
            if (isUrgent(range)
                    || database.estimateTableBytes(range)
                            >= MAX_REMAINING_FILE_COUNT * database.sizes.getTableFileBytes()) {
                compactions.compactRange(range);
            }
        }
    }

    /** Splits {@code table} if enough of it lies within {@code ranges}. Returns false if the next round must look
     * again, because another compaction may have taken the file or its pieces. */
    private boolean splitTable(LiveTable table, RangeMap<Boolean> ranges) throws RocksDBException, IOException {
        long pieceBytes = database.sizes.getTableFileBytes() / PIECES_PER_FILE;
        if (ranges.listOverlapping(table.range()).stream()
                .noneMatch(
                        entry -> estimateOverlapBytes(table, entry.range()) >= MIN_DELETED_PIECE_COUNT * pieceBytes)) {
            return true;
        }
        monitor.beginReclaiming();
        try {
            int pieceCount = compactions.rewriteTables(List.of(table), pieceBytes);
            unlinkFiles();
            return pieceCount == 1;
        } finally {
            monitor.endReclaiming();
        }
    }

    private double estimateOverlapBytes(LiveTable table, KeyRange range) {
        return (double) table.byteCount()
                * database.estimateTableBytes(table.range().intersect(range))
                / Math.max(1, database.estimateTableBytes(table.range()));
    }

    /** Retires the smallest ranges, also if a snapshot needs them, so that a large one can always be added. */
    private void limitRangeCount() throws RocksDBException, IOException {
        List<SizedRange> ranges = sortBySize(deletedRanges.getPublishedRanges().listEntries().stream()
                .map(RangeMap.Entry::range)
                .toList());
        monitor.unlinks.setDeletedRangeBytes(
                ranges.stream().mapToLong(SizedRange::byteCount).sum());
        for (int index = 0; index < ranges.size() - MAX_DEFERRED_RANGE_COUNT; index++) {
            retireRange(ranges.get(index).range());
        }
    }

    private void retireRange(KeyRange range) throws RocksDBException, IOException {
        threads.callOnWriter(() -> {
            writer.retireRange(range);
            return true;
        });
    }

    private List<SizedRange> sortBySize(List<KeyRange> ranges) {
        return ranges.stream()
                .map(range -> new SizedRange(range, database.estimateTableBytes(range)))
                .sorted(Comparator.comparingLong(SizedRange::byteCount))
                .toList();
    }

    private boolean hasUrgentRange() {
        return deletedRanges.getPublishedRanges().listEntries().stream().anyMatch(entry -> isUrgent(entry.range()));
    }

    /** A whole replica may be filled again by ingestions, which would stay above its remains and be rewritten. */
    private static boolean isUrgent(KeyRange range) {
        return !StoreSnapshot.haveSameTablePrefix(range.start(), range.end());
    }

    private record SizedRange(KeyRange range, long byteCount) {}
}
