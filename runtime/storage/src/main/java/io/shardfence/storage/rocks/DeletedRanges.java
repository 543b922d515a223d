package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/**
 * The deleted ranges whose space is not back yet, and that have not been written since. Only the writer thread uses it.
 *
 * <p>RocksDB unlinks the files within a range whatever they hold. That would take rows from an older snapshot, from the
 * state that a crash restores, and from later writes, so a range waits for the first two and is cut by the third. It
 * can also unlink the range's own tombstone, and so expose rows in the files that remain. A second tombstone in the
 * memtable covers those for readers, each newer snapshot hides these ranges itself, and after a crash a record under
 * the empty key repeats the tombstones.
 */
final class DeletedRanges {
    /** A range beyond these limits is left to ordinary compaction. */
    private static final int MAX_LARGE_RANGE_COUNT = 1_024;

    private static final int MAX_SMALL_RANGE_COUNT = 1 << 16;
    private static final long NOT_UNLINKED = Long.MAX_VALUE;

    private final StateDatabase database;
    private final RangeMap<Deletion> largeRanges = new RangeMap<>();
    private final IdentityHashMap<Snapshot, KeyRange> openSnapshots = new IdentityHashMap<>();
    private List<GarbageMap.Garbage> smallRanges = new ArrayList<>();
    private boolean recordChanged;
    private final AtomicLong pointDeletionCount = new AtomicLong();

    /** Must precede every read of the database. */
    DeletedRanges(StateDatabase database) throws RocksDBException {
        this.database = database;
        List<KeyRange> ranges = StoreRecord.decode(database.rocks.get(StoreRecord.KEY), database.directory);
        ranges.forEach(range -> largeRanges.put(range, new Deletion(0, NOT_UNLINKED)));
        writeTombstones(ranges);
    }

    /** The caller writes the tombstone next. */
    void addLargeRange(KeyRange range) {
        if (largeRanges.size() < MAX_LARGE_RANGE_COUNT) {
            largeRanges.put(range, new Deletion(database.rocks.getLatestSequenceNumber() + 1, NOT_UNLINKED));
            recordChanged = true;
        }
    }

    void addSmallRange(KeyRange range, long byteCount) {
        countPointDeletion();
        if (smallRanges.size() < MAX_SMALL_RANGE_COUNT) {
            smallRanges.add(new GarbageMap.Garbage(range, byteCount));
        }
    }

    void countPointDeletion() {
        pointDeletionCount.incrementAndGet();
    }

    /** Any thread may call it. */
    long getPointDeletionCount() {
        return pointDeletionCount.get();
    }

    void excludeKey(byte[] key) {
        if (largeRanges.findEntry(key) != null) {
            excludeRange(KeyRange.createClosed(key, key));
        }
    }

    void excludeRange(KeyRange range) {
        RangeMap.Entry<Deletion> entry = largeRanges.findEntry(range.start());
        if (entry != null && largeRanges.size() >= MAX_LARGE_RANGE_COUNT) {
            // A split would exceed the limit.
            recordChanged |=
                    largeRanges.remove(new KeyRange(range.start(), entry.range().end()));
        }
        recordChanged |= largeRanges.remove(range);
    }

    void addRecordIfChanged(WriteBatch batch) throws RocksDBException {
        if (recordChanged) {
            batch.put(StoreRecord.KEY, StoreRecord.encode(largeRanges.mergeRanges(entry -> true)));
            recordChanged = false;
        }
    }

    List<KeyRange> listOverlapping(KeyRange range) {
        return largeRanges.listOverlapping(range).stream()
                .map(RangeMap.Entry::range)
                .toList();
    }

    Snapshot openSnapshot(KeyRange range) {
        Snapshot snapshot = database.rocks.getSnapshot();
        openSnapshots.put(snapshot, range);
        return snapshot;
    }

    void releaseSnapshot(Snapshot snapshot) {
        openSnapshots.remove(snapshot);
        database.rocks.releaseSnapshot(snapshot);
    }

    /** RocksDB cannot close with an open snapshot. */
    void releaseAllSnapshots() {
        List.copyOf(openSnapshots.keySet()).forEach(this::releaseSnapshot);
    }

    /** If {@code range} is deleted whole and in no snapshot, has the next {@link #unlinkFiles} cover it, and returns true. */
    boolean scheduleUnlink(KeyRange range) {
        RangeMap.Entry<Deletion> entry = largeRanges.findEntry(range.start());
        if (entry == null || !entry.range().encloses(range) || isVisibleToSnapshot(entry)) {
            return false;
        }
        largeRanges.put(entry.range(), new Deletion(entry.value().sequence(), NOT_UNLINKED));
        return true;
    }

    boolean hasRangeAbove(long durableSequence) {
        return largeRanges.listEntries().stream()
                .anyMatch(entry -> entry.value().sequence() > durableSequence);
    }

    /** No other thread may flush during this call, because the second tombstones must stay in the memtable. */
    void unlinkFiles(long durableSequence) throws RocksDBException {
        Predicate<RangeMap.Entry<Deletion>> isSafe =
                entry -> entry.value().sequence() <= durableSequence && !isVisibleToSnapshot(entry);
        Deletion unlinked = new Deletion(0, database.rocks.getLatestSequenceNumber() + 1);
        // A range that is already unlinked still counts, because a file may reach from it into a new one.
        List<KeyRange> ranges = largeRanges.mergeRanges(isSafe).stream()
                .filter(range -> largeRanges.listOverlapping(range).stream()
                        .anyMatch(entry -> entry.value().unlinkSequence() == NOT_UNLINKED))
                .toList();
        writeTombstones(ranges);
        List<byte[]> bounds = ranges.stream()
                .flatMap(range -> Stream.of(range.start(), range.end()))
                .toList();
        database.rocks.deleteFilesInRanges(database.rocks.getDefaultColumnFamily(), bounds, false);
        ranges.forEach(range -> largeRanges.put(range, unlinked));
    }

    /** Returns the unlinked ranges that a compaction would empty now. A snapshot of any range prevents that. */
    List<RangeMap.Entry<Deletion>> listCompactableRanges() {
        long oldestSequence = openSnapshots.keySet().stream()
                .mapToLong(Snapshot::getSequenceNumber)
                .min()
                .orElse(NOT_UNLINKED - 1);
        return largeRanges.listEntries().stream()
                .filter(entry -> entry.value().unlinkSequence() <= oldestSequence)
                .toList();
    }

    /** Forgets the parts of {@code finished} that have not been deleted again, or else has them unlinked once more. */
    void finishRange(RangeMap.Entry<Deletion> finished, boolean succeeded) {
        for (RangeMap.Entry<Deletion> entry : largeRanges.listOverlapping(finished.range())) {
            if (!entry.value().equals(finished.value())) {
                continue;
            }
            if (succeeded) {
                recordChanged |= largeRanges.remove(entry.range());
            } else {
                largeRanges.put(entry.range(), new Deletion(0, NOT_UNLINKED));
            }
        }
    }

    List<GarbageMap.Garbage> takeSmallRanges() {
        List<GarbageMap.Garbage> ranges = smallRanges;
        smallRanges = new ArrayList<>();
        return ranges;
    }

    private boolean isVisibleToSnapshot(RangeMap.Entry<Deletion> entry) {
        return openSnapshots.entrySet().stream()
                .anyMatch(snapshot ->
                        snapshot.getKey().getSequenceNumber() < entry.value().sequence()
                                && snapshot.getValue().overlaps(entry.range()));
    }

    private void writeTombstones(List<KeyRange> ranges) throws RocksDBException {
        if (ranges.isEmpty()) {
            return;
        }
        try (WriteBatch batch = new WriteBatch()) {
            for (KeyRange range : ranges) {
                batch.deleteRange(range.start(), range.end());
            }
            database.rocks.write(database.writeOptions, batch);
        }
    }

    /** The first RocksDB sequence numbers of the batches with the first tombstone and with the second. */
    record Deletion(long sequence, long unlinkSequence) {}
}
