package io.shardfence.storage.rocks.view;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreRecord;
import io.shardfence.storage.rocks.overlay.RangeMap;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The large deleted ranges whose rows RocksDB still has. They have no tombstone, because RocksDB would answer one by
 * compacting files that can simply be unlinked. Instead readers skip them, and the {@link StoreRecord} makes them durable.
 * A range is <i>retired</i> once its files are unlinked: a tombstone covers the rows that remain, if any.
 *
 * <p>RocksDB unlinks the files within a range whatever they hold. That would take rows from an older snapshot, from the
 * state that a crash restores, and from later writes, so a range waits for the first two and is cut by the third.
 *
 * <p>Only the writer thread uses it, except for {@link #getPublishedRanges} and {@link #isCurrent}.
 */
public final class DeletedRanges {
    /** Bounds the record. Further ranges get their tombstone at once, and the {@code GarbageSampler} finds their rows. */
    public static final int MAX_RANGE_COUNT = 2_048;

    private final StateDatabase database;
    private final SnapshotViews views;
    /** Each value is the first RocksDB sequence number of the batch that deleted the range. */
    private final RangeMap<Long> ranges = new RangeMap<>();
    /** Retired ranges that the durable record may still list, with the first sequence number of their retirement. */
    private final RangeMap<Long> retiredRanges = new RangeMap<>();

    private volatile RangeMap<Long> publishedRanges;
    private boolean changed;

    public DeletedRanges(StateDatabase database, SnapshotViews views) throws RocksDBException {
        this.database = database;
        this.views = views;
        StoreRecord.decode(database.rocks.get(StoreRecord.KEY), database.directory)
                .forEach(range -> ranges.put(range, 0L));
        publishedRanges = ranges.copy();
    }

    /** Returns the ranges as of the last written batch, in a map that never changes. */
    public RangeMap<Long> getPublishedRanges() {
        return publishedRanges;
    }

    /** A read without a snapshot is valid only if this holds after it, because unlinking can expose older versions. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isCurrent(RangeMap<Long> rangesBeforeRead) {
        return publishedRanges == rangesBeforeRead;
    }

    public void deleteRange(WriteBatch batch, KeyRange range) throws RocksDBException {
        if (ranges.size() < MAX_RANGE_COUNT) {
            ranges.put(range, database.rocks.getLatestSequenceNumber() + 1);
            changed = true;
        } else {
            addTombstone(batch, range);
        }
    }

    /** Must precede the put of {@code key} in {@code batch}. */
    public void excludeKey(WriteBatch batch, byte[] key) throws RocksDBException {
        RangeMap.Entry<Long> entry = ranges.findEntry(key);
        if (entry == null) {
            return;
        }
        if (ranges.size() < MAX_RANGE_COUNT) {
            changed |= ranges.remove(KeyRange.createClosed(key, key));
        } else {
            retireRange(batch, entry.range());
        }
    }

    /** Retires the deleted parts of {@code range}. */
    public void retireRange(WriteBatch batch, KeyRange range) throws RocksDBException {
        for (RangeMap.Entry<Long> entry : ranges.listOverlapping(range)) {
            KeyRange part = entry.range().intersect(range);
            retiredRanges.put(part, database.rocks.getLatestSequenceNumber() + 1);
            if (SmallRanges.listFewKeys(database, part, new SortedOverlay(part), 0, 0) == null) {
                addTombstone(batch, part);
            }
        }
        changed |= ranges.remove(range);
    }

    /** Writes {@code batch} atomically with the changes that the calls above made. It may be repeated after an error. */
    public void writeBatch(WriteBatch batch) throws RocksDBException {
        if (changed) {
            batch.put(StoreRecord.KEY, StoreRecord.encode(ranges.mergeRanges(entry -> true)));
        }
        if (batch.count() > 0) {
            database.rocks.write(database.writeOptions, batch);
        }
        if (changed) {
            publishedRanges = ranges.copy();
            changed = false;
        }
    }

    /** Returns the ranges that were deleted by {@code durableSequence} and are in no snapshot, with adjacent ones merged. */
    List<KeyRange> listUnlinkableRanges(long durableSequence) {
        return ranges.mergeRanges(
                entry -> entry.value() <= durableSequence && !views.hasOlderView(entry.range(), entry.value()));
    }

    /** Returns whether {@link #unlinkFiles} covers all of {@code range} after a flush. */
    public boolean isUnlinkable(KeyRange range) {
        return listUnlinkableRanges(Long.MAX_VALUE).stream().anyMatch(deleted -> deleted.encloses(range));
    }

    /** Returns whether a crash that loses the writes above {@code durableSequence} makes a part of {@code range} deleted again. */
    public boolean isDeletedAfterCrash(KeyRange range, long durableSequence) {
        return retiredRanges.listOverlapping(range).stream().anyMatch(entry -> entry.value() > durableSequence);
    }

    public boolean hasRangeAbove(long durableSequence) {
        return ranges.listEntries().stream().anyMatch(entry -> entry.value() > durableSequence);
    }

    /** Returns the ranges that it covered. RocksDB skips level 0, and files that are being compacted. */
    public List<KeyRange> unlinkFiles(long durableSequence) throws RocksDBException {
        retiredRanges.mergeRanges(entry -> entry.value() <= durableSequence).forEach(retiredRanges::remove);
        List<KeyRange> unlinkableRanges = listUnlinkableRanges(durableSequence);
        List<byte[]> bounds = unlinkableRanges.stream()
                .flatMap(range -> Stream.of(range.start(), range.end()))
                .toList();
        if (!bounds.isEmpty()) {
            database.manifestMarker.runRemovingEdit(
                    database.rocks,
                    () -> database.rocks.deleteFilesInRanges(database.rocks.getDefaultColumnFamily(), bounds, false));
        }
        // Adjacent chunks become one entry, and no snapshot or crash can need their rows any more.
        unlinkableRanges.forEach(range -> ranges.put(range, 0L));
        if (!changed && ranges.size() < publishedRanges.size()) {
            publishedRanges = ranges.copy();
        }
        return unlinkableRanges;
    }

    private void addTombstone(WriteBatch batch, KeyRange range) throws RocksDBException {
        views.recordRange(range);
        views.addTombstone(batch, range);
    }
}
