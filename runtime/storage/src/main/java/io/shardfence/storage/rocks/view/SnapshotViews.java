package io.shardfence.storage.rocks.view;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import io.shardfence.storage.rocks.overlay.Write;
import io.shardfence.storage.rocks.view.SnapshotView.SharedSnapshot;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/** The open views of a store, and the changes to their ranges. Only the writer thread uses it, unless a method says otherwise. */
public final class SnapshotViews {
    /** No two points are equal, so a binary search ends before the first that has the key. */
    private static final Comparator<Write.Point> LOWER_BOUND_ORDER =
            (point, probe) -> Arrays.compareUnsigned(point.key(), probe.key()) | 1;

    private final StateDatabase database;
    private final StoreThreads threads;
    private final Set<SnapshotView> views = new LinkedHashSet<>();
    private final Set<Snapshot> snapshots = Collections.newSetFromMap(new IdentityHashMap<>());
    private UnflushedDeletions unflushedDeletions = UnflushedDeletions.NONE;

    public SnapshotViews(StateDatabase database, StoreThreads threads) {
        this.database = database;
        this.threads = threads;
    }

    public SnapshotView openView(KeyRange range, SortedOverlay overlay) {
        SnapshotView view = new SnapshotView(range, overlay, takeSnapshot());
        views.add(view);
        return view;
    }

    public void closeView(SnapshotView view) {
        views.remove(view);
        view.changes = null;
        releaseSnapshot(view.getBase());
    }

    /** Returns the views from the oldest to the newest. */
    public List<SnapshotView> listViews() {
        return List.copyOf(views);
    }

    public SharedSnapshot takeSnapshot() {
        Snapshot snapshot = database.rocks.getSnapshot();
        snapshots.add(snapshot);
        return new SharedSnapshot(snapshot, unflushedDeletions, new AtomicInteger(1));
    }

    /** Any thread may call it. */
    public void releaseSnapshot(SharedSnapshot shared) {
        if (shared.referenceCount().decrementAndGet() == 0) {
            threads.writer.submit(() -> {
                snapshots.remove(shared.snapshot());
                database.rocks.releaseSnapshot(shared.snapshot());
            });
        }
    }

    /** RocksDB cannot close with an open snapshot. */
    public void releaseAllSnapshots() {
        snapshots.forEach(database.rocks::releaseSnapshot);
        snapshots.clear();
    }

    public @Nullable Snapshot findOldestSnapshot() {
        return snapshots.stream()
                .min(Comparator.comparingLong(Snapshot::getSequenceNumber))
                .orElse(null);
    }

    /** Returns whether a view shows rows of {@code range} from before {@code sequence}. */
    boolean hasOlderView(KeyRange range, long sequence) {
        return views.stream().anyMatch(view -> view.openSequence < sequence && view.range.overlaps(range));
    }

    public void recordPoints(List<Write.Point> sortedPoints) {
        long byteCount = 0;
        for (SnapshotView view : views) {
            RangeChanges changes = view.changes;
            if (changes != null) {
                Write.Point probe = new Write.Point(0, view.range.start(), null);
                for (int index = -1 - Collections.binarySearch(sortedPoints, probe, LOWER_BOUND_ORDER);
                        index < sortedPoints.size()
                                && view.range.contains(sortedPoints.get(index).key());
                        index++) {
                    changes.addKey(sortedPoints.get(index).key());
                }
                byteCount += changes.getByteCount();
            }
        }
        if (byteCount > database.sizes.getChangedKeyBytes()) {
            views.stream()
                    .map(view -> view.changes)
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingLong(RangeChanges::getByteCount))
                    .ifPresent(RangeChanges::collapse);
        }
    }

    /** Every deletion of a key must enter its batch here. */
    public void addDeletion(WriteBatch batch, byte[] key) throws RocksDBException {
        batch.delete(key);
        unflushedDeletions = unflushedDeletions.addDeletion(key, null);
    }

    /** Every range tombstone must enter its batch here. */
    void addTombstone(WriteBatch batch, KeyRange range) throws RocksDBException {
        batch.deleteRange(range.start(), range.end());
        unflushedDeletions = unflushedDeletions.addDeletion(range.start(), range.end());
    }

    /** The memtable was switched after the last batch, and no other waited for its flush. */
    public void recordFlushStart() {
        unflushedDeletions = unflushedDeletions.beginFlush();
    }

    /** No memtable waits for its flush. */
    public void recordFlushEnd() {
        unflushedDeletions = unflushedDeletions.endFlush();
    }

    /** For a tombstone or an ingestion. A range that only joins the {@link DeletedRanges} keeps its rows. */
    public void recordRange(KeyRange range) {
        for (SnapshotView view : views) {
            if (view.changes != null) {
                view.changes.addRange(range);
            }
        }
    }
}
