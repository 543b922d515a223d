package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.table.DiskTableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.slf4j.LoggerFactory;

/**
 * Reads a {@link SnapshotView}. The writer thread opens that when it
 * reaches the snapshot's position among the writes, and calls wait for that in the background.
 */
final class RocksSnapshot implements StoreSnapshot {
    private final Context context;
    private final KeyRange range;
    private final CompletableFuture<SnapshotView> view = new CompletableFuture<>();
    /** One for the owner and one for each pending call, because native code would crash on a released snapshot. */
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private volatile boolean closed;

    RocksSnapshot(Context context, KeyRange range) {
        this.context = context;
        this.range = range;
    }

    /** Runs on the writer thread. */
    void openView() {
        view.complete(context.writer().openView(RowCursor.excludeReservedKeys(range)));
    }

    @Override
    public void readPage(
            List<KeyRange> ranges,
            int maxRowCount,
            int maxBytes,
            Consumer<StorePage> onPage,
            Consumer<StorePage> onDamage) {
        List<KeyRange> checkedRanges = checkRanges(ranges);
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        Runnable deliverIntactRows = () -> deliverPage(new StorePage(keys, values, null), onDamage);
        submitCall(context.threads().pageReaders, deliverIntactRows, () -> {
            long[] byteCount = {0};
            byte[] nextKey = visitRows(checkedRanges, ReadOptions::new, (key, cursor) -> {
                if (keys.size() >= maxRowCount || byteCount[0] >= maxBytes) {
                    return false;
                }
                byte[] value = cursor.getValue();
                keys.add(key);
                values.add(value);
                byteCount[0] += key.length + value.length;
                return true;
            });
            deliverPage(new StorePage(keys, values, nextKey), onPage);
        });
    }

    private void deliverPage(StorePage page, Consumer<StorePage> callback) {
        context.threads().runOnLogicThread(() -> {
            if (!closed) {
                callback.accept(page);
            }
        });
    }

    @Override
    public void exportTable(
            List<KeyRange> ranges,
            int strippedByteCount,
            byte[] newPrefix,
            long maxBytes,
            Consumer<TableExport> onExport) {
        List<KeyRange> checkedRanges = checkRanges(ranges);

        context.database().moves.recordActivity();
        submitCall(context.threads().exporters, () -> {}, () -> {
            Export export = writeTable(checkedRanges, strippedByteCount, newPrefix, maxBytes);
            context.threads().runOnLogicThread(() -> deliverExport(export, onExport));
        });
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            releaseReference();
        }
    }

    private Export writeTable(List<KeyRange> ranges, int strippedByteCount, byte[] newPrefix, long maxBytes)
            throws RocksDBException {
        try (TableWriter writer = new TableWriter(context.database().exportOptions, maxBytes, context.tableFiles())) {
            TableExport result = writer.finish(visitRows(
                    ranges,
                    () -> new ReadOptions().setFillCache(false).setReadaheadSize(StateDatabase.READAHEAD_BYTES),
                    (key, cursor) -> !closed
                            && writer.addRow(StoreSnapshot.replacePrefix(key, strippedByteCount, newPrefix), cursor)));
            return new Export(result, result.table() == null ? null : FileChannel.open(writer.file.getPath()));
        } catch (IOException | UncheckedIOException e) {
            LoggerFactory.getLogger(RocksStateStore.class).warn("cannot write an export to memory: {}", e.getMessage());
            return new Export(TableExport.FAILED, null);
        }
    }

    private void deliverExport(Export export, Consumer<TableExport> onExport) {
        TableFile table = export.result().table();
        if (table != null) {
            context.tableFiles().addExport(table, Objects.requireNonNull(export.channel()));
        }
        if (!closed) {
            onExport.accept(export.result());
        } else if (table != null) {
            context.tableFiles().deleteExport(table.getId());
        }
    }

    /** Returns the key that {@code visitor} refused, or null if it took all. */
    private byte @Nullable [] visitRows(List<KeyRange> ranges, Supplier<ReadOptions> options, RowVisitor visitor)
            throws RocksDBException {
        SnapshotView openedView = context.threads().awaitResult(view);
        SnapshotView.SharedSnapshot base = openedView.acquireBase();
        try {
            for (KeyRange subrange : ranges) {
                try (RowCursor cursor =
                        openedView.openCursor(context.database().rocks, options.get(), subrange, base)) {
                    for (byte[] key = cursor.advance(); key != null; key = cursor.advance()) {
                        if (!visitor.visit(key, cursor)) {
                            return key;
                        }
                    }
                }
            }
            return null;
        } finally {
            context.views().releaseSnapshot(base);
        }
    }

    private void submitCall(StoreThreads.Pool pool, Runnable onDamage, StoreThreads.Task call) {
        referenceCount.incrementAndGet();
        pool.submit(() -> {
            try {
                if (!closed) {
                    context.errors().runReportingCorruption(call, onDamage);
                }
            } finally {
                releaseReference();
            }
        });
    }

    private void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            context.threads().writer.submit(() -> context.writer().closeView(view.join()));
        }
    }

    /** Returns the ranges that are not empty. */
    private List<KeyRange> checkRanges(List<KeyRange> ranges) {
        context.threads().checkRunning();
        if (closed || !ranges.stream().allMatch(range::encloses)) {
            throw new IllegalStateException("the snapshot of " + range + " is closed, or does not enclose " + ranges);
        }
        return ranges.stream()
                .map(RowCursor::excludeReservedKeys)
                .filter(subrange -> !subrange.isEmpty())
                .toList();
    }

    /** What the snapshots of a store share. */
    record Context(
            StateDatabase database,
            StoreThreads threads,
            BackgroundErrors errors,
            SnapshotViews views,
            StoreWriter writer,
            DiskTableFiles tableFiles) {}

    private record Export(TableExport result, @Nullable FileChannel channel) {}

    private interface RowVisitor {
        boolean visit(byte[] key, RowCursor cursor) throws RocksDBException;
    }
}
