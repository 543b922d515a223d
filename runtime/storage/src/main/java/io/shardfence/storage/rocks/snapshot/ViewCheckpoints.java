package io.shardfence.storage.rocks.snapshot;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreRecord;
import io.shardfence.storage.rocks.monitor.BackgroundMonitor;
import io.shardfence.storage.rocks.overlay.Write;
import io.shardfence.storage.rocks.view.RowCursor;
import io.shardfence.storage.rocks.view.SnapshotView;
import io.shardfence.storage.rocks.write.Flusher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Saves open views as {@link Checkpoints}. RocksDB can link only its present files, so a view is renewed at the instant of the links. It
 * then differs from those files by its overlay and its preserved rows, which are written into the checkpoint. It runs on the
 * renewer's thread, so no other renewal intervenes. See journal/bugs/aging-1.md.
 */
public final class ViewCheckpoints {
    private final RocksSnapshot.Context context;
    private final Flusher flusher;
    private final BackgroundMonitor monitor;
    private final SnapshotRenewer renewer;
    private final Checkpoints checkpoints;

    /** The view of {@code source} stays open until {@code onEnd} has run. The checkpoint is deleted after {@code release}. */
    public record Request(LiveRowSource source, ByteString label, Runnable onEnd, CompletableFuture<Void> release) {}

    private record LinkedView(
            Request request, SnapshotView view, Path directory, Optional<SnapshotRenewer.Renewal> renewal) {}

    public ViewCheckpoints(
            RocksSnapshot.Context context,
            Flusher flusher,
            BackgroundMonitor monitor,
            SnapshotRenewer renewer,
            Checkpoints checkpoints) {
        this.context = context;
        this.flusher = flusher;
        this.monitor = monitor;
        this.renewer = renewer;
        this.checkpoints = checkpoints;
    }

    /** All requests of a round share their flushes, because each flush adds a file to level 0. */
    public void saveRequestedViews() throws RocksDBException, IOException {
        List<Request> requests = Stream.generate(context.checkpointRequests()::poll)
                .takeWhile(Objects::nonNull)
                .toList();
        if (requests.isEmpty() || monitor.isSpaceLow()) {
            requests.forEach(request -> request.onEnd().run());
            return;
        }
        requests.forEach(request -> request.source().awaitView());
        // The writer goes on during this flush, and so waits only for a small one below.
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        context.threads().writer.submit(() -> flusher.request(() -> durable.complete(true)));
        context.threads().awaitResult(durable);
        // Checkpoints.limitSpace sees only finished checkpoints, so the differences of a round share this budget.
        DiskUsage usage = monitor.getUsage();
        AtomicLong budgetBytes = new AtomicLong(Math.max(0, usage.freeBytes() - usage.getMarginBytes()) / 2);
        for (LinkedView linked : context.threads().callOnWriter(() -> linkViews(requests))) {
            completeCheckpoint(linked, budgetBytes);
        }
    }

    private List<LinkedView> linkViews(List<Request> requests) throws RocksDBException {
        flusher.flushAndWait();
        List<LinkedView> linkedViews = new ArrayList<>();
        for (Request request : requests) {
            SnapshotView view = request.source().awaitView();
            Path directory = checkpoints.chooseDirectory();
            checkpoints.linkCheckpoint(directory, view.range);
            linkedViews.add(new LinkedView(request, view, directory, renewer.beginRenewal(view)));
        }
        return linkedViews;
    }

    private void completeCheckpoint(LinkedView linked, AtomicLong budgetBytes) throws RocksDBException, IOException {
        Request request = linked.request();
        SnapshotView view = linked.view();
        Path directory = linked.directory();
        if (linked.renewal().isPresent()) {
            linked.renewal().orElseThrow().run();
        }
        // A view whose changed rows did not fit keeps its old base, which is not that of the links.
        if (context.threads().callOnWriter(() -> view.changes == null)) {
            checkpoints.scheduleDeletion(directory);
            request.onEnd().run();
            return;
        }
        var unused = request.release().thenRun(() -> checkpoints.scheduleDeletion(directory));
        checkpoints.completeEditedCheckpoint(
                directory,
                view.range,
                request.label(),
                () -> writeDifferences(view, directory, budgetBytes),
                request.onEnd());
    }

    /** A later renewal may add preserved rows meanwhile. They have the view's values too, so they do no harm. */
    private void writeDifferences(SnapshotView view, Path directory, AtomicLong budgetBytes)
            throws RocksDBException, IOException {
        StateDatabase database = context.database();
        long byteCount = 0;
        try (RocksDB checkpoint = RocksDB.open(database.checkpointOptions, directory.toString());
                RowCursor.PointSource differences = view.openDifferences(database.rocks);
                FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            // The record also lists ranges that were deleted after the view was opened, and the overlay has the earlier
            // ones.
            checkpoint.delete(database.writeOptions, StoreRecord.KEY);
            for (KeyRange range : view.overlay.listDeletedRanges(view.range)) {
                checkpoint.deleteRange(database.writeOptions, range.start(), range.end());
            }
            for (Write.Point point = differences.readNextPoint(); point != null; point = differences.readNextPoint()) {
                context.threads().checkRunning();
                byteCount += point.getByteCount();
                if (byteCount > budgetBytes.get()) {
                    throw new IOException(
                            "its changed rows exceed the " + budgetBytes + " bytes that the disk can spare");
                }
                byte[] value = point.value();
                if (value == null) {
                    checkpoint.delete(database.writeOptions, point.key());
                } else {
                    checkpoint.put(database.writeOptions, point.key(), value);
                }
            }
            checkpoint.flush(options);
        }
        budgetBytes.addAndGet(-byteCount);
    }
}
