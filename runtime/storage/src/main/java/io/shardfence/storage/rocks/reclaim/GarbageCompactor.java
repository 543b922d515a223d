package io.shardfence.storage.rocks.reclaim;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.monitor.BackgroundMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * Compacts the table files whose rows were deleted or have shrunk. RocksDB would not, because it compacts by the size of
 * the new data, and a deletion is small. Each pass samples all files in random order: a few in each round, and without a
 * pause while it finds garbage. See journal/decisions/garbage-sampling.md.
 */
public final class GarbageCompactor {
    private static final double MIN_GARBAGE_SHARE = 0.1;
    private static final double NEARLY_FULL_MIN_GARBAGE_SHARE = 0.01;

    /** A file below this share of the full size is not worth a compaction, which also rewrites level 0. */
    private static final double MIN_FILE_SHARE = 1.0 / 64;

    private static final int FILES_PER_ROUND = 2;
    private static final int FILES_AFTER_GARBAGE = 32;
    private static final int WINDOW_COUNT = 16;
    private static final int MAX_FILES_PER_COMPACTION = 32;

    /** One pass can miss garbage. After this many without a write, an idle store reads nothing. */
    private static final int MAX_IDLE_PASS_COUNT = 4;

    private final StateDatabase database;
    private final BackgroundMonitor monitor;
    private final GarbageSampler sampler;
    private final ManualCompactions compactions;
    private final Random random = new Random(1);
    /** The indexes in {@link #tables} that this pass has yet to sample. */
    private final List<Integer> pendingIndexes = new ArrayList<>();

    /** The results of {@link GarbageSampler#measureRetainedVersions}, which never change. */
    private final Map<Path, Double> retainedShares = new HashMap<>();

    private List<LiveTable> tables = List.of();
    private PassInputs lastInputs = new PassInputs(0, 0, false);
    private int idlePassCount;

    public GarbageCompactor(
            StateDatabase database, BackgroundMonitor monitor, GarbageSampler sampler, ManualCompactions compactions) {
        this.database = database;
        this.monitor = monitor;
        this.sampler = sampler;
        this.compactions = compactions;
    }

    public void runRound() throws RocksDBException, IOException {
        if (pendingIndexes.isEmpty()) {
            startPass();
        }
        boolean expectsGarbage = monitor.isDiskNearlyFull();
        int remainingFileCount = expectsGarbage ? FILES_AFTER_GARBAGE : FILES_PER_ROUND;
        while (remainingFileCount > 0 && !pendingIndexes.isEmpty() && !compactions.isDeferred()) {
            int index = pendingIndexes.remove(pendingIndexes.size() - 1);
            LiveTable table = tables.get(index);
            if (!isCandidate(table)) {
                continue;
            }
            remainingFileCount--;
            if (hasGarbage(table, expectsGarbage)) {
                KeyRange range = extendRange(index);
                if (isWorthCompacting(range)) {
                    idlePassCount = 0;
                    expectsGarbage = true;
                    remainingFileCount = compactions.compactUnlessDeferred(range) ? FILES_AFTER_GARBAGE : 0;
                }
            }
        }
    }

    private void startPass() throws RocksDBException {
        PassInputs inputs = new PassInputs(
                database.rocks.getLatestSequenceNumber(), getOldestSnapshotSequence(), monitor.isDiskNearlyFull());
        if (!inputs.equals(lastInputs)) {
            lastInputs = inputs;
            idlePassCount = 0;
        }
        if (idlePassCount < MAX_IDLE_PASS_COUNT) {
            idlePassCount++;
            tables = database.listTables();
            retainedShares
                    .keySet()
                    .retainAll(tables.stream().map(LiveTable::path).collect(Collectors.toSet()));
            IntStream.range(0, tables.size()).forEach(pendingIndexes::add);
            Collections.shuffle(pendingIndexes, random);
        }
    }

    /** Returns the range of the file at {@code index}, and of the adjacent files in its level that have garbage too. */
    private KeyRange extendRange(int index) throws RocksDBException, IOException {
        int level = tables.get(index).level();
        int first = index;
        int last = index;
        while (last - first + 1 < MAX_FILES_PER_COMPACTION && hasGarbageAt(first - 1, level)) {
            first--;
        }
        while (last - first + 1 < MAX_FILES_PER_COMPACTION && hasGarbageAt(last + 1, level)) {
            last++;
        }
        return new KeyRange(
                tables.get(first).range().start(), tables.get(last).range().end());
    }

    /** The compaction of even the smallest range rewrites about ten files above the last level. */
    private boolean isWorthCompacting(KeyRange range) {
        return monitor.isDiskNearlyFull()
                || database.estimateTableBytes(range)
                        >= Math.min(
                                MIN_GARBAGE_SHARE * monitor.getUpperLevelBytes(),
                                database.sizes.getTableFileBytes() / 2.0);
    }

    private boolean hasGarbageAt(int index, int level) throws RocksDBException, IOException {
        return index >= 0
                && index < tables.size()
                && tables.get(index).level() == level
                && hasGarbage(tables.get(index), true);
    }

    /**
     * Excludes most files above the last level, which are a small part of all that a compaction of their range rewrites: the
     * files below them, and the wider ones above.
     */
    private boolean isCandidate(LiveTable table) {
        return table.byteCount() >= MIN_FILE_SHARE * database.sizes.getTableFileBytes()
                && (table.isInLastLevel() || table.byteCount() >= MIN_GARBAGE_SHARE * monitor.getUpperLevelBytes())
                && Files.exists(table.path())
                && table.byteCount() >= MIN_GARBAGE_SHARE * database.estimateTableBytes(table.range());
    }

    private boolean hasGarbage(LiveTable table, boolean expectsGarbage) throws RocksDBException, IOException {
        if (!Files.exists(table.path())) {
            return false;
        }
        boolean nearlyFull = monitor.isDiskNearlyFull();
        long rangeBytes = Math.max(table.byteCount(), database.estimateTableBytes(table.range()));
        double minGarbageBytes = rangeBytes * (nearlyFull ? NEARLY_FULL_MIN_GARBAGE_SHARE : MIN_GARBAGE_SHARE);
        if (nearlyFull
                && table.isInLastLevel()
                && rangeBytes - table.byteCount() >= minGarbageBytes
                && monitor.getUpperLevelBytes() >= monitor.getUsage().reserveBytes() / 8) {
            // The upper levels may be all overwrites, and no new data pushes them down once growth is refused.
            return true;
        }
        double minShare = minGarbageBytes / table.byteCount();
        return hasRetainedVersions(table, minShare)
                || ((expectsGarbage || sampler.sampleShrinkage(table, 1) >= minShare)
                        && sampler.sampleShrinkage(table, WINDOW_COUNT) >= minShare);
    }

    /** The rows of a file in the last level all have one sequence number, unless it was written for an open snapshot. */
    private boolean hasRetainedVersions(LiveTable table, double minShare) throws RocksDBException {
        return table.isInLastLevel()
                && table.minSequence() != table.maxSequence()
                && table.maxSequence() <= getOldestSnapshotSequence()
                && retainedShares.computeIfAbsent(table.path(), path -> sampler.measureRetainedVersions(table))
                        >= minShare;
    }

    private long getOldestSnapshotSequence() throws RocksDBException {
        return database.rocks.getLongProperty("rocksdb.num-snapshots") == 0
                ? Long.MAX_VALUE
                : database.rocks.getLongProperty("rocksdb.oldest-snapshot-sequence");
    }

    /** A pass can find new garbage only if one of these has changed. */
    private record PassInputs(long sequence, long oldestSnapshotSequence, boolean diskNearlyFull) {}
}
