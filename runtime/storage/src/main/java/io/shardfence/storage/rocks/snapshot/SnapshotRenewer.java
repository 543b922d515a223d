package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.monitor.BackgroundMonitor;
import io.shardfence.storage.rocks.overlay.Write;
import io.shardfence.storage.rocks.view.PreservedRows;
import io.shardfence.storage.rocks.view.RangeChanges;
import io.shardfence.storage.rocks.view.RowCursor;
import io.shardfence.storage.rocks.view.SnapshotView;
import io.shardfence.storage.rocks.view.SnapshotView.SharedSnapshot;
import io.shardfence.storage.rocks.view.SnapshotViews;
import io.shardfence.storage.rocks.write.StoreWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/**
 * Moves old views to a new RocksDB snapshot, because a snapshot keeps the overwritten and deleted rows of all ranges on the
 * disk. The rows that changed within a view's range become its {@link PreservedRows}. See journal/decisions/snapshot-renewal.md.
 */
public final class SnapshotRenewer {
    /** In units of {@code Reclaimer.ROUND_INTERVAL_MS}. */
    public static final int INTERVAL_MULTIPLIER = 2;

    /** While the disk has room, a view must be this many intervals old. The views of copies end earlier. */
    private static final int MIN_AGE_INTERVAL_COUNT = 10;

    private static final int BATCH_BYTES = 256 << 10;

    private final StateDatabase database;
    private final StoreThreads threads;
    private final BackgroundErrors errors;
    private final SnapshotViews views;
    private final StoreWriter writer;
    private final BackgroundMonitor monitor;
    private final long intervalNs;

    public SnapshotRenewer(RocksSnapshot.Context context, BackgroundMonitor monitor, long intervalMs) {
        database = context.database();
        threads = context.threads();
        errors = context.errors();
        views = context.views();
        writer = context.writer();
        this.monitor = monitor;
        intervalNs = TimeUnit.MILLISECONDS.toNanos(intervalMs);
    }

    public void runRound() throws RocksDBException, IOException {
        long minAgeNs = intervalNs * (monitor.isSpaceLow() ? 1 : MIN_AGE_INTERVAL_COUNT);
        for (SnapshotView view : threads.callOnWriter(views::listViews)) {
            if (System.nanoTime() - view.openTimeNs < minAgeNs) {
                return;
            }
            Optional<Renewal> renewal = threads.callOnWriter(() -> beginRenewal(view));
            if (renewal.isPresent()) {
                renewal.orElseThrow().run();
            }
        }
    }

    /** Runs on the writer thread. Returns nothing if the view has the present state as its base, or will get no other. */
    Optional<Renewal> beginRenewal(SnapshotView view) {
        RangeChanges changes = view.changes;
        if (changes == null
                || view.getBase().snapshot().getSequenceNumber() == database.rocks.getLatestSequenceNumber()) {
            return Optional.empty();
        }
        view.changes = new RangeChanges(view.range);
        return Optional.of(new Renewal(view, changes, view.acquireBase(), views.takeSnapshot()));
    }

    /** A preserved row takes its space twice until compaction drops the original. */
    private long getMaxPreservedBytes() {
        DiskUsage usage = monitor.getUsage();
        return Math.max(usage.reserveBytes() / 16, (usage.freeBytes() - usage.getMarginBytes()) / 2);
    }

    final class Renewal {
        private final SnapshotView view;
        private final RangeChanges changes;
        private final SharedSnapshot oldBase;
        private final SharedSnapshot newBase;
        private final List<Write.Point> unwrittenRows = new ArrayList<>();
        private long unwrittenBytes;
        private long remainingBytes = getMaxPreservedBytes();

        /** The view has closed, or keeps its old snapshot until it does. */
        private boolean abandoned;

        Renewal(SnapshotView view, RangeChanges changes, SharedSnapshot oldBase, SharedSnapshot newBase) {
            this.view = view;
            this.changes = changes;
            this.oldBase = oldBase;
            this.newBase = newBase;
        }

        void run() throws RocksDBException, IOException {
            errors.runReportingCorruption(this::preserveChangedRows, () -> abandoned = true);
            threads.callOnWriter(() -> {
                if (abandoned) {
                    view.changes = null;
                }
                views.releaseSnapshot(view.changes == null ? newBase : view.replaceBase(newBase));
                views.releaseSnapshot(oldBase);
                return true;
            });
        }

        private void preserveChangedRows() throws RocksDBException, IOException {
            try (ReadOptions options = createOptions(oldBase)) {
                for (byte[] key : changes.keys) {
                    preserveRow(key, options);
                }
                for (KeyRange subrange : changes.subranges.mergeRanges(entry -> true)) {
                    preserveDifferences(subrange, options);
                }
            }
            writeRows();
        }

        private void preserveDifferences(KeyRange subrange, ReadOptions oldOptions)
                throws RocksDBException, IOException {
            try (RowCursor oldRows = openCursor(oldBase, subrange);
                    RowCursor newRows = openCursor(newBase, subrange)) {
                byte[] oldKey = oldRows.advance();
                byte[] newKey = newRows.advance();
                while (!abandoned && (oldKey != null || newKey != null)) {
                    threads.checkRunning();
                    int order = oldKey == null ? 1 : newKey == null ? -1 : Arrays.compareUnsigned(oldKey, newKey);
                    if (order != 0 || !Arrays.equals(oldRows.getValue(), newRows.getValue())) {
                        preserveRow(Objects.requireNonNull(order <= 0 ? oldKey : newKey), oldOptions);
                    }
                    oldKey = order <= 0 ? oldRows.advance() : oldKey;
                    newKey = order >= 0 ? newRows.advance() : newKey;
                }
            }
        }

        private void preserveRow(byte[] key, ReadOptions oldOptions) throws RocksDBException, IOException {
            PreservedRows rows = view.preservedRows;
            if (abandoned || view.overlay.hidesKey(key) || (rows != null && rows.containsKey(database.rocks, key))) {
                return;
            }
            Write.Point row = new Write.Point(0, key, database.rocks.get(oldOptions, key));
            unwrittenRows.add(row);
            unwrittenBytes += row.getByteCount();
            if (unwrittenBytes >= BATCH_BYTES) {
                writeRows();
            }
        }

        private void writeRows() throws RocksDBException, IOException {
            remainingBytes -= unwrittenBytes;
            abandoned |= remainingBytes < 0;
            if (!abandoned && !unwrittenRows.isEmpty()) {
                abandoned = !threads.callOnWriter(() -> writer.preserveRows(view, unwrittenRows));
            }
            unwrittenRows.clear();
            unwrittenBytes = 0;
        }

        private RowCursor openCursor(SharedSnapshot base, KeyRange subrange) {
            return new RowCursor(database.rocks, createOptions(base), subrange, view.overlay);
        }

        private static ReadOptions createOptions(SharedSnapshot base) {
            return new ReadOptions().setFillCache(false).setSnapshot(base.snapshot());
        }
    }
}
