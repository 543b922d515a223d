package io.shardfence.storage.rocks.snapshot;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.BulkVisitor;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreFiles;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.view.RowCursor;
import io.shardfence.storage.rocks.view.SnapshotViews;
import io.shardfence.storage.rocks.write.StoreWriter;
import io.shardfence.storage.table.DiskTableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractTableFilter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.slf4j.LoggerFactory;

/** Reads pages and exports of a {@link RowSource} in the background. */
public final class RocksSnapshot implements StoreSnapshot {
    private final Context context;
    private final KeyRange range;
    private final RowSource source;
    private final Runnable onClose;
    /** One for the owner and one for each pending call, because native code would crash on a released snapshot. */
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** Completes when the snapshot is closed and has no pending call. */
    private final CompletableFuture<Void> release = new CompletableFuture<>();

    private volatile boolean closed;

    private @Nullable CheckpointFiles files;

    public RocksSnapshot(Context context, KeyRange range, RowSource source, Runnable onClose) {
        this.source = source;
        this.onClose = onClose;
        this.context = context;
        this.range = range;
    }

    @Override
    public void readPage(
            List<KeyRange> ranges,
            int maxRowCount,
            int maxBytes,
            Consumer<StorePage> onPage,
            Consumer<StorePage> onDamage) {
        readPage(ranges, false, maxRowCount, maxBytes, onPage, onDamage);
    }

    @Override
    public void readReversePage(KeyRange keyRange, int maxRowCount, int maxBytes, Consumer<StorePage> onPage) {
        readPage(List.of(keyRange), true, maxRowCount, maxBytes, onPage, page -> {});
    }

    private void readPage(
            List<KeyRange> ranges,
            boolean reverse,
            int maxRowCount,
            int maxBytes,
            Consumer<StorePage> onPage,
            Consumer<StorePage> onDamage) {
        List<KeyRange> checkedRanges = checkRanges(ranges);
        referenceCount.incrementAndGet();
        context.threads().pageReads.submitRead(() -> {
            List<byte[]> keys = new ArrayList<>();
            List<byte[]> values = new ArrayList<>();
            Runnable[] delivery = {() -> onDamage.accept(new StorePage(keys, values, null))};
            runCall(() -> {
                long[] byteCount = {0};
                byte[] nextKey = visitRows(checkedRanges, reverse, (key, cursor) -> {
                    if (keys.size() >= maxRowCount || byteCount[0] >= maxBytes) {
                        return false;
                    }
                    byte[] value = cursor.getValue();
                    keys.add(key);
                    values.add(value);
                    byteCount[0] += key.length + value.length;
                    return true;
                });
                delivery[0] = () -> onPage.accept(new StorePage(keys, values, nextKey));
            });
            return () -> {
                if (!closed) {
                    delivery[0].run();
                }
            };
        });
    }

    @Override
    public void scanRows(
            List<KeyRange> ranges, int minVersion, BulkVisitor visitor, Consumer<byte @Nullable []> onEnd) {
        submitBulkScan(ranges, minVersion, false, visitor, onEnd);
    }

    @Override
    public void checkRows(List<KeyRange> ranges, BulkVisitor visitor, Consumer<byte @Nullable []> onEnd) {
        submitBulkScan(ranges, 0, true, visitor, onEnd);
    }

    private void submitBulkScan(
            List<KeyRange> ranges,
            int minVersion,
            boolean isCheck,
            BulkVisitor visitor,
            Consumer<byte @Nullable []> onEnd) {
        List<KeyRange> checkedRanges = checkRanges(ranges);
        referenceCount.incrementAndGet();
        context.threads()
                .bulkReaders
                .submit(() -> runCall(() -> {
                    byte[] nextKey = runBulkScan(
                            checkedRanges, minVersion, isCheck, (key, value) -> visitor.visitRow(key, 0, value));
                    context.threads().runOnLogicThread(() -> {
                        if (!closed) {
                            onEnd.accept(nextKey);
                        }
                    });
                }));
    }

    /**
     * Only {@link #checkRows} uses a {@link BlockScan}, so that no stored row depends on it. RocksDB's own readahead grows with each file's scan. A
     * fixed one would waste most of what it reads from small levels.
     */
    private byte @Nullable [] runBulkScan(
            List<KeyRange> ranges, int minVersion, boolean isCheck, BulkScan.Visitor visitor) throws RocksDBException {
        // This call waits until the writer thread has opened the view.
        try (AbstractTableFilter filter = source.createFilter(minVersion)) {
            return visitRanges(
                    ranges,
                    filter,
                    isCheck,
                    new BulkScan((key, value) -> !closed && visitor.visitRow(key, value), context.tableFiles()));
        }
    }

    private byte @Nullable [] visitRanges(
            List<KeyRange> ranges, @Nullable AbstractTableFilter filter, boolean isCheck, BulkScan scan)
            throws RocksDBException {
        try (BlockScan blocks = isCheck ? source.openBlockScan(ranges, scan) : null) {
            byte[] nextKey = null;
            for (int index = 0; index < ranges.size() && nextKey == null; index++) {
                BlockScan.Result result = blocks == null
                        ? new BlockScan.Result(null, ranges.get(index))
                        : blocks.visitRows(ranges.get(index), scan::visitBlockRow);
                nextKey = result.refusedKey();
                if (nextKey == null && !result.remainder().isEmpty()) {
                    ReadOptions options = new ReadOptions().setFillCache(false);
                    nextKey = source.visitRows(
                            result.remainder(), false, filter == null ? options : options.setTableFilter(filter), scan);
                }
            }
            scan.paceReads();
            return nextKey;
        }
    }

    @Override
    public void exportTable(
            List<KeyRange> ranges,
            int strippedByteCount,
            byte[] newPrefix,
            long maxBytes,
            RowCheck check,
            Consumer<TableExport> onExport) {
        TableRequest request = new TableRequest(checkRanges(ranges), strippedByteCount, newPrefix, maxBytes, check);
        submitExport(() -> writeTable(request), onExport);
    }

    @Override
    public void checkTableRows(
            List<KeyRange> ranges,
            int strippedByteCount,
            byte[] newPrefix,
            long maxBytes,
            RowCheck check,
            Consumer<TableExport> onEnd) {
        TableRequest request = new TableRequest(checkRanges(ranges), strippedByteCount, newPrefix, maxBytes, check);
        submitExport(() -> new Export(scanTable(request, (key, value) -> {}), null), onEnd);
    }

    @Override
    public void saveCheckpoint(ByteString label) {
        if (closed || !(source instanceof LiveRowSource live)) {
            throw new IllegalStateException("the snapshot of " + range + " is closed, or is a checkpoint already");
        }
        referenceCount.incrementAndGet();
        context.checkpointRequests().add(new ViewCheckpoints.Request(live, label, this::releaseReference, release));
    }

    @Override
    public boolean isUnreadable() {
        return source instanceof CheckpointRowSource checkpoint && checkpoint.isUnreadable();
    }

    /** Makes this snapshot a checkpoint. */
    public RocksSnapshot addFiles(CheckpointFiles checkpointFiles) {
        files = checkpointFiles;
        return this;
    }

    @Override
    public @Nullable StoreFiles getFiles() {
        return files;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            if (files != null) {
                files.close();
            }
            releaseReference();
        }
    }

    private void submitExport(ExportTask task, Consumer<TableExport> onExport) {
        context.database().moves.recordActivity();
        referenceCount.incrementAndGet();
        context.threads()
                .exporters
                .submit(() -> runCall(() -> {
                    Export export = task.run();
                    context.threads().runOnLogicThread(() -> deliverExport(export, onExport));
                }));
    }

    /** The result has no file. */
    private TableExport scanTable(TableRequest request, TableScan.Sink sink) throws RocksDBException {
        TableScan scan = new TableScan(
                request.strippedByteCount(), request.newPrefix(), request.maxBytes(), request.check(), sink);
        byte[] nextKey = runBulkScan(request.ranges(), 0, false, scan);
        return scan.hasRejectedRow()
                ? TableExport.FAILED
                : new TableExport(null, scan.getRowByteCount(), nextKey, false);
    }

    private Export writeTable(TableRequest request) throws RocksDBException {
        try (TableWriter writer = new TableWriter()) {
            TableExport scanned = scanTable(request, writer::addRow);
            TableExport result = scanned.failed() ? scanned : writer.finish(scanned.rowByteCount(), scanned.nextKey());
            return new Export(result, result.table() == null ? null : FileChannel.open(writer.file.getPath()));
        } catch (IOException | UncheckedIOException e) {
            LoggerFactory.getLogger(RocksSnapshot.class).warn("cannot write an export to memory: {}", e.getMessage());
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
    private byte @Nullable [] visitRows(List<KeyRange> ranges, boolean reverse, RowCursor.Visitor visitor)
            throws RocksDBException {
        for (KeyRange subrange : ranges) {
            byte[] refusedKey = source.visitRows(subrange, reverse, new ReadOptions(), visitor);
            if (refusedKey != null) {
                return refusedKey;
            }
        }
        return null;
    }

    /** Releases the reference that the submitter of {@code call} has taken. */
    private void runCall(StoreThreads.Task call) throws RocksDBException, IOException {
        try {
            if (!closed) {
                context.errors().runReportingCorruption(call, () -> {});
            }
        } catch (RowSource.UnreadableException e) {
            LoggerFactory.getLogger(RocksSnapshot.class).warn("{}", e.getMessage());
        } finally {
            releaseReference();
        }
    }

    private void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            source.close();
            onClose.run();
            release.complete(null);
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
    public record Context(
            StateDatabase database,
            StoreThreads threads,
            BackgroundErrors errors,
            SnapshotViews views,
            StoreWriter writer,
            DiskTableFiles tableFiles,
            Queue<ViewCheckpoints.Request> checkpointRequests) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record TableRequest(
            List<KeyRange> ranges, int strippedByteCount, byte[] newPrefix, long maxBytes, RowCheck check) {}

    private interface ExportTask {
        Export run() throws RocksDBException;
    }

    private record Export(TableExport result, @Nullable FileChannel channel) {}
}
