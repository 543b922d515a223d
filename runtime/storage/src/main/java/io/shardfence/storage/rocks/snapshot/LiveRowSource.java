package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.view.RowCursor;
import io.shardfence.storage.rocks.view.SnapshotView;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractTableFilter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/** Reads a {@link SnapshotView}. The writer thread opens that when it reaches its position among the writes, and reads wait for it. */
public final class LiveRowSource implements RowSource {
    private final RocksSnapshot.Context context;
    private final CompletableFuture<SnapshotView> view = new CompletableFuture<>();

    public LiveRowSource(RocksSnapshot.Context context) {
        this.context = context;
    }

    /** Runs on the writer thread. */
    public void openView(KeyRange range) throws RocksDBException, IOException {
        view.complete(context.writer().openView(RowCursor.excludeReservedKeys(range)));
    }

    SnapshotView awaitView() {
        return context.threads().awaitResult(view);
    }

    @Override
    public byte @Nullable [] visitRows(KeyRange range, boolean reverse, ReadOptions options, RowCursor.Visitor visitor)
            throws RocksDBException {
        SnapshotView openedView = awaitView();
        SnapshotView.SharedSnapshot base = openedView.acquireBase();
        try (RowCursor cursor = openedView.openCursor(context.database().rocks, options, range, reverse, base)) {
            return cursor.visitRows(visitor);
        } finally {
            context.views().releaseSnapshot(base);
        }
    }

    @Override
    public @Nullable AbstractTableFilter createFilter(int minVersion) throws RocksDBException {
        // Once the view is open, the writer has made all earlier changes of the marks.
        KeyRange range = awaitView().range;
        StateDatabase database = context.database();
        long mark = database.marks.findMark(range, minVersion);
        return mark == 0 ? null : database.tableNumbers.createFilter(database.rocks, mark);
    }

    @Override
    public @Nullable BlockScan openBlockScan(List<KeyRange> ranges, BulkScan scan) throws RocksDBException {
        SnapshotView openedView = awaitView();
        if (!BlockScan.isCheaperThanIterator(context.database(), ranges)) {
            return null;
        }
        // The rows are preserved before the base is replaced, so a base without them is still right by itself.
        SnapshotView.SharedSnapshot base = openedView.acquireBase();
        if (openedView.preservedRows != null) {
            context.views().releaseSnapshot(base);
            return null;
        }
        return new BlockScan(context, openedView.overlay, base, ranges, scan);
    }

    @Override
    public void close() {
        context.threads().writer.submit(() -> context.writer().closeView(view.join()));
    }
}
