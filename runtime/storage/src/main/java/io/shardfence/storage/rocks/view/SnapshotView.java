package io.shardfence.storage.rocks.view;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import io.shardfence.storage.rocks.overlay.Write;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/**
 * The rows of a range at one instant: a RocksDB snapshot, the {@link PreservedRows} on top of it once the {@code
 * SnapshotRenewer} has replaced that snapshot, and the writes of the batch that was open.
 */
public final class SnapshotView {
    public final KeyRange range;
    public final SortedOverlay overlay;
    final long openSequence;
    public final long openTimeNs = System.nanoTime();

    /** Since the newest RocksDB snapshot, or null if that will not be replaced. Only the writer thread uses it. */
    public @Nullable RangeChanges changes;

    /** They are valid on top of every RocksDB snapshot that the view has had. Only the writer thread sets it. */
    public volatile @Nullable PreservedRows preservedRows;

    private SharedSnapshot base;

    SnapshotView(KeyRange range, SortedOverlay overlay, SharedSnapshot base) {
        this.range = range;
        this.overlay = overlay;
        this.base = base;
        openSequence = base.snapshot().getSequenceNumber();
        changes = new RangeChanges(range);
    }

    /** The caller must pass the result to {@link SnapshotViews#releaseSnapshot}. */
    public synchronized SharedSnapshot acquireBase() {
        base.referenceCount().incrementAndGet();
        return base;
    }

    /** Only the writer thread may use the result. */
    public synchronized SharedSnapshot getBase() {
        return base;
    }

    /** Takes over the caller's reference to {@code newBase}, and returns that to the previous one. */
    public synchronized SharedSnapshot replaceBase(SharedSnapshot newBase) {
        SharedSnapshot previousBase = base;
        base = newBase;
        return previousBase;
    }

    /** {@code acquiredBase} must be a result of {@link #acquireBase}. */
    public RowCursor openCursor(
            RocksDB database, ReadOptions options, KeyRange subrange, boolean reverse, SharedSnapshot acquiredBase) {
        options.setSnapshot(acquiredBase.snapshot());
        PreservedRows rows = preservedRows;
        return rows == null
                ? new RowCursor(database, options, subrange, reverse, overlay)
                : new RowCursor(
                        database,
                        options,
                        subrange,
                        reverse,
                        overlay,
                        rows.openSource(database, subrange, reverse, overlay.iteratePoints(subrange, reverse)));
    }

    /** Returns the rows that replace those of the base, apart from {@link SortedOverlay#listDeletedRanges}. A null value is a deletion. */
    public RowCursor.PointSource openDifferences(RocksDB database) {
        Iterator<Write.Point> overlayPoints = overlay.iteratePoints(range, false);
        PreservedRows rows = preservedRows;
        return rows == null
                ? () -> overlayPoints.hasNext() ? overlayPoints.next() : null
                : rows.openSource(database, range, false, overlayPoints);
    }

    /** Native code would crash on a released snapshot, so its users are counted. */
    public record SharedSnapshot(Snapshot snapshot, UnflushedDeletions deletions, AtomicInteger referenceCount) {}
}
