package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;

/**
 * Gives back the space of deleted rows, in rounds on its own thread. A round unlinks the files within deleted ranges, and
 * then compacts what is worth its cost. See journal/space-reclamation.md.
 */
final class Reclaimer {
    static final long ROUND_INTERVAL_MS = 2_000;

    /**
     * Compacting the ends of a range rewrites several files, and in a run of moves the next chunk would have let them be
     * unlinked. So it waits until no range has been deleted for this many rounds, within the two limits below.
     */
    private static final int MIN_QUIET_ROUND_COUNT = 2;

    private static final double MAX_DEFERRED_FREE_SHARE = 0.05;
    private static final int MAX_DEFERRED_RANGE_COUNT = 256;

    private final StateDatabase database;
    private final StoreThreads threads;
    private final BackgroundErrors errors;
    private final BackgroundMonitor monitor;
    private final Flusher flusher;
    private final DeletedRanges deletedRanges;
    private final long intervalMs;
    private final GarbageMap garbage;
    private final FullCompaction fullCompaction;
    private final CompactRangeOptions rangeOptions;
    private final CompactRangeOptions sliceOptions;
    private long deadlineNs;
    private long lastUnlinkSequence;
    private long quietRoundCount;

    Reclaimer(
            StateDatabase database,
            StoreThreads threads,
            BackgroundErrors errors,
            BackgroundMonitor monitor,
            Flusher flusher,
            DeletedRanges deletedRanges,
            long intervalMs) {
        this.database = database;
        this.threads = threads;
        this.errors = errors;
        this.monitor = monitor;
        this.flusher = flusher;
        this.deletedRanges = deletedRanges;
        this.intervalMs = intervalMs;
        garbage = new GarbageMap(database.sizes.getTableFileBytes(), database::estimateTableBytes);
        fullCompaction = new FullCompaction(database, monitor, deletedRanges::getPointDeletionCount);
        // Forced, because a file of tombstones can move to the last level without being rewritten.
        rangeOptions = createOptions()
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
        sliceOptions = createOptions();
    }

    void start() {
        threads.reclaimer.submit(this::runRound);
    }

    private void runRound() throws RocksDBException {
        deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(intervalMs);
        try {
            unlinkFiles();
            if (!errors.isDiskFull()) {
                compactGarbage();
            }
        } catch (RocksDBException e) {
            errors.handleError(e);
        } finally {
            monitor.setReclaiming(false);
        }
        threads.reclaimer.schedule(
                Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadlineNs - System.nanoTime())), this::runRound);
    }

    private void unlinkFiles() throws RocksDBException {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        threads.writer.submit(() -> {
            if (deletedRanges.hasRangeAbove(flusher.getDurableSequence())) {
                flusher.request(() -> durable.complete(true));
            } else {
                durable.complete(true);
            }
        });
        threads.awaitResult(durable);
        callOnWriter(() -> {
            deletedRanges.unlinkFiles(flusher.getDurableSequence());
            return true;
        });
    }

    private void compactGarbage() throws RocksDBException {
        List<RangeMap.Entry<DeletedRanges.Deletion>> ranges = callOnWriter(deletedRanges::listCompactableRanges);
        long unlinkSequence = ranges.stream()
                .mapToLong(entry -> entry.value().unlinkSequence())
                .reduce(lastUnlinkSequence, Math::max);
        quietRoundCount = unlinkSequence > lastUnlinkSequence ? 0 : quietRoundCount + 1;
        lastUnlinkSequence = unlinkSequence;
        boolean isDue = quietRoundCount >= MIN_QUIET_ROUND_COUNT || monitor.isSpaceLow() || holdsMuchSpace(ranges);
        for (RangeMap.Entry<DeletedRanges.Deletion> entry : ranges) {
            if (isDue || spansTablePrefixes(entry.range())) {
                compactLargeRange(entry);
                if (isRoundOver()) {
                    return;
                }
            }
        }
        callOnWriter(deletedRanges::takeSmallRanges).forEach(garbage::add);
        for (KeyRange span = garbage.takeSpan(); span != null; span = isRoundOver() ? null : garbage.takeSpan()) {
            compactRange(span, rangeOptions);
        }
        for (KeyRange slice = fullCompaction.takeSlice();
                slice != null;
                slice = isRoundOver() ? null : fullCompaction.takeSlice()) {
            compactRange(slice, sliceOptions);
        }
    }

    private boolean holdsMuchSpace(List<RangeMap.Entry<DeletedRanges.Deletion>> ranges) {
        return ranges.size() > MAX_DEFERRED_RANGE_COUNT
                || ranges.stream()
                                .mapToLong(entry -> database.estimateTableBytes(entry.range()))
                                .sum()
                        > MAX_DEFERRED_FREE_SHARE * monitor.getUsage().freeBytes();
    }

    private void compactLargeRange(RangeMap.Entry<DeletedRanges.Deletion> entry) throws RocksDBException {
        long byteCount = database.estimateTableBytes(entry.range());
        boolean compacts = spansTablePrefixes(entry.range()) || garbage.isWorthCompacting(byteCount);
        if (!compacts) {
            garbage.add(new GarbageMap.Garbage(entry.range(), byteCount));
        }
        boolean succeeded = !compacts || compactRange(entry.range(), rangeOptions);
        threads.writer.submit(() -> deletedRanges.finishRange(entry, succeeded));
    }

    /** Such a range is filled again by ingestions, which would stay above its tombstone and be rewritten. */
    private static boolean spansTablePrefixes(KeyRange range) {
        return !StoreSnapshot.haveSameTablePrefix(range.start(), range.end());
    }

    private boolean compactRange(KeyRange range, CompactRangeOptions options) throws RocksDBException {
        monitor.setReclaiming(true);
        try {
            database.rocks.compactRange(database.rocks.getDefaultColumnFamily(), range.start(), range.end(), options);
            return true;
        } catch (RocksDBException e) {
            errors.handleError(e);
            return false;
        }
    }

    private boolean isRoundOver() {
        return System.nanoTime() - deadlineNs > 0;
    }

    private <T> T callOnWriter(Call<T> call) throws RocksDBException {
        CompletableFuture<Call<T>> outcome = new CompletableFuture<>();
        threads.writer.submit(() -> {
            try {
                T result = call.run();
                outcome.complete(() -> result);
            } catch (RocksDBException e) {
                outcome.complete(() -> {
                    throw e;
                });
            }
        });
        return threads.awaitResult(outcome).run();
    }

    private CompactRangeOptions createOptions() {
        return database.instance.registerResource(new CompactRangeOptions()).setAllowWriteStall(true);
    }

    private interface Call<T> {
        T run() throws RocksDBException;
    }
}
