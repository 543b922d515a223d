package io.shardfence.storage.rocks;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.DamagedKeysException;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.IngestionCapacity;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableOutput;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.MoveActivity;
import io.shardfence.storage.rocks.database.RocksInstance;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StateStoreOptions;
import io.shardfence.storage.rocks.database.StoreSizes;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.monitor.BackgroundMonitor;
import io.shardfence.storage.rocks.monitor.StoreDisk;
import io.shardfence.storage.rocks.overlay.Ingestion;
import io.shardfence.storage.rocks.overlay.Overlay;
import io.shardfence.storage.rocks.overlay.RangeMap;
import io.shardfence.storage.rocks.overlay.RowCache;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import io.shardfence.storage.rocks.overlay.Write;
import io.shardfence.storage.rocks.reclaim.GarbageCompactor;
import io.shardfence.storage.rocks.reclaim.GarbageSampler;
import io.shardfence.storage.rocks.reclaim.ManualCompactions;
import io.shardfence.storage.rocks.reclaim.Reclaimer;
import io.shardfence.storage.rocks.reclaim.SmallFileMerger;
import io.shardfence.storage.rocks.snapshot.Checkpoints;
import io.shardfence.storage.rocks.snapshot.LiveRowSource;
import io.shardfence.storage.rocks.snapshot.RocksSnapshot;
import io.shardfence.storage.rocks.snapshot.RowTableOutput;
import io.shardfence.storage.rocks.snapshot.SnapshotRenewer;
import io.shardfence.storage.rocks.snapshot.ViewCheckpoints;
import io.shardfence.storage.rocks.view.DeletedRanges;
import io.shardfence.storage.rocks.view.PreservedRows;
import io.shardfence.storage.rocks.view.RowCursor;
import io.shardfence.storage.rocks.view.SnapshotViews;
import io.shardfence.storage.rocks.write.Flusher;
import io.shardfence.storage.rocks.write.StoreWriter;
import io.shardfence.storage.table.DiskTableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * A leveled RocksDB database without a write-ahead log. Writes collect in an {@link Overlay}, and the {@link
 * StoreWriter} applies each committed batch atomically, so a flush is valid at any moment. The empty key, and those that begin with 0xff, are reserved.
 */
public final class RocksStateStore implements StateStore, AutoCloseable {
    /** Each committed batch that waits costs every read a lookup. */
    private static final int MAX_WAITING_BATCH_COUNT = 64;

    /** A shorter stall only delays writes. */
    private static final long CONGESTED_BATCH_AGE_MS = 1_000;

    private static final int CONGESTED_READ_COUNT = 4_096;

    private final DiskTableFiles tableFiles;
    private final StoreThreads threads;
    private final BackgroundErrors errors;
    private final StateDatabase database;
    private final SnapshotViews views;
    private final DeletedRanges deletedRanges;
    private final BackgroundMonitor monitor;
    private final Flusher flusher;
    private final StoreWriter writer;
    private final PointReader reader;
    private final RocksSnapshot.Context snapshotContext;
    private final Checkpoints checkpoints;
    private final ManualCompactions compactions;
    private final AtomicBoolean removingTombstones = new AtomicBoolean();
    private final Overlay overlay;

    /** Callbacks and background failures go to {@code logicExecutor}. */
    public RocksStateStore(Path directory, StateStoreOptions options, Executor logicExecutor) {
        this(
                directory,
                options,
                logicExecutor,
                StoreDisk.forDirectory(directory),
                Reclaimer.ROUND_INTERVAL_MS,
                new MoveActivity(MoveActivity.IDLE_TIMEOUT_MS));
    }

    RocksStateStore(
            Path directory,
            StateStoreOptions options,
            Executor logicExecutor,
            StoreDisk disk,
            long reclaimIntervalMs,
            MoveActivity moves) {
        tableFiles = new DiskTableFiles(
                directory.resolve("tables"), () -> getDiskUsage().getMarginBytes(), this::countBackgroundBytes);
        StoreSizes sizes = new StoreSizes(options.memoryBudgetBytes(), disk.getCapacityBytes());
        RocksInstance instance = new RocksInstance(directory, StateDatabase.createColumnFamilyProperties(sizes));
        threads = new StoreThreads(instance, logicExecutor);
        CompletableFuture<RocksDB> openedDatabase = new CompletableFuture<>();
        errors = new BackgroundErrors(threads, () -> threads.awaitResult(openedDatabase));
        try {
            database = new StateDatabase(
                    directory,
                    sizes,
                    options,
                    disk.supportsDirectIo(),
                    moves,
                    instance,
                    errors.createListener(threads.monitor::submit));
            openedDatabase.complete(database.rocks);
            views = new SnapshotViews(database, threads);
            deletedRanges = new DeletedRanges(database, views);
            monitor = new BackgroundMonitor(database, threads, errors, disk);
        } catch (RocksDBException | RuntimeException e) {
            threads.close(() -> {});
            instance.close();
            tableFiles.close();
            throw e instanceof RocksDBException error
                    ? instance.createError("open", error)
                    : StorageException.forFailure("cannot open " + directory, e);
        }
        flusher = new Flusher(database, threads, deletedRanges, views);
        writer = new StoreWriter(database, threads, flusher, deletedRanges, views, monitor, errors);
        RowCache cache = new RowCache(
                sizes.getRowCacheBytes(), ThreadLocalRandom.current().nextLong());
        overlay = new Overlay(cache);
        reader = new PointReader(database, threads, errors, deletedRanges, cache);
        snapshotContext = new RocksSnapshot.Context(
                database, threads, errors, views, writer, tableFiles, new ConcurrentLinkedQueue<>());
        threads.writer.submit(() ->
                writer.deletePreservedRows(PreservedRows.getRangeThrough(database.rocks.getLatestSequenceNumber())));
        long highestTableNumber = database.tableNumbers.getHighestNumber();
        threads.writer.submit(() -> writer.retryWhileDiskIsFull(() -> database.marks.loadMarks(highestTableNumber)));
        checkpoints = new Checkpoints(snapshotContext);
        compactions = new ManualCompactions(database, errors, monitor);
        startReclamation(reclaimIntervalMs);
        // A flush that RocksDB started by itself may fail too, and only the flusher repeats it.
        threads.writer.repeat(Reclaimer.ROUND_INTERVAL_MS, flusher::poll);
        if (options.partitionsTables()) {}
    }

    @Override
    public void compactAllFiles() {
        threads.reclaimer.submit(() -> compactions.compactRange(BackgroundErrors.ALL_KEYS));
    }

    @Override
    public TableOutput openTableOutput() throws IOException {
        return new RowTableOutput(tableFiles);
    }

    @Override
    public DiskTableFiles getTableFiles() {
        return tableFiles;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        threads.checkRunning();
        try {
            return reader.readBlocking(overlay.lookUp(checkKey(key)));
        } catch (RocksDBException e) {
            throw createReadError("read", e);
        }
    }

    /** The database may get some of the overlay's writes meanwhile. They are blind, so repeating them changes nothing. */
    @Override
    public void scan(byte[] start, byte[] end, Visitor visitor) {
        threads.checkRunning();
        KeyRange range = RowCursor.excludeReservedKeys(new KeyRange(start, end));
        if (range.isEmpty()) {
            return;
        }
        try (RowCursor cursor = openCursor(range)) {
            cursor.visitRows((key, row) -> visitor.visit(key, row.getValue()));
        } catch (RocksDBException e) {
            throw createReadError("scan", e);
        }
    }

    @Override
    public byte @Nullable [] readCached(byte[] key) {
        byte[] value = overlay.readCached(key);
        return value == RowCache.MISS ? OMITTED_VALUE : value;
    }

    @Override
    public void read(List<byte[]> keys, long maxBytes, Consumer<List<byte @Nullable []>> onValues) {
        threads.checkRunning();
        keys.forEach(RocksStateStore::checkKey);
        reader.read(overlay, keys, maxBytes, onValues);
    }

    @Override
    public void estimateStoredBytes(KeyRange range, LongConsumer onEstimate) {
        threads.readers.submit(() -> {
            long byteCount = database.estimateStoredBytes(range);
            threads.runOnLogicThread(() -> onEstimate.accept(byteCount));
        });
    }

    @Override
    public void put(byte[] key, byte[] value) {
        overlay.addPoint(checkKey(key), value);
    }

    @Override
    public void delete(byte[] key) {
        overlay.addPoint(checkKey(key), null);
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        KeyRange range = RowCursor.excludeReservedKeys(new KeyRange(start, end));
        if (!range.isEmpty()) {
            overlay.addRangeDeletion(range);
        }
    }

    @Override
    public void ingestTable(long tableId, @Nullable FailureRecord failureRecord, Consumer<Boolean> onEnd) {
        ingestTables(List.of(tableId), failureRecord, onEnd);
    }

    @Override
    public void ingestTables(List<Long> tableIds, Consumer<Boolean> onEnd) {
        ingestTables(tableIds, null, onEnd);
    }

    private Ingestion addIngestion(List<Long> tableIds, @Nullable FailureRecord failureRecord) {
        return overlay.addIngestion(
                tableIds.stream().map(tableFiles::getPath).toList(), failureRecord, database::readTableRange);
    }

    private void ingestTables(List<Long> tableIds, @Nullable FailureRecord failureRecord, Consumer<Boolean> onEnd) {
        Ingestion ingestion = addIngestion(tableIds, failureRecord);
        // RocksDB syncs the file and the manifest before an ingestion returns.
        submitAfterWrites(() -> threads.runOnLogicThread(() -> onEnd.accept(ingestion.hasSucceeded())));
    }

    /** Only an ingestion waits until the mark is durable. Any other later write that survives a crash shows its version. */
    @Override
    public void markVersion(KeyRange range, int version) {
        submitAfterWrites(() -> {
            database.marks.updateMarks(
                    range, marks -> marks.addMark(version, database.tableNumbers.getHighestNumber()));
            threads.checkpointer.submit(() -> writer.retryWhileDiskIsFull(database.marks::saveChanges));
        });
    }

    @Override
    public void unmarkVersions(KeyRange range, int lastKeptVersion, int currentVersion) {
        submitAfterWrites(() -> {
            if (database.marks.updateMarks(
                    range, marks -> marks.limitMarks(lastKeptVersion, 0).addMark(currentVersion, 0))) {
                writer.retryWhileDiskIsFull(database.marks::saveChanges);
            }
        });
    }

    @Override
    public void ingestStoreFiles(List<Long> tableIds, Consumer<Boolean> onEnd) {
        Ingestion ingestion = addIngestion(tableIds, null);
        ingestion.markStoreFile();
        submitAfterWrites(() -> {
            if (!ingestion.hasSucceeded()) {
                ingestion.loadRange().ifPresent(this::removeTombstones);
            }
            threads.runOnLogicThread(() -> onEnd.accept(ingestion.hasSucceeded()));
        });
    }

    /** Runs on the writer thread. The {@link Reclaimer} compacts the deleted ranges, and a compaction of level 0 ends by itself. */
    private void removeTombstones(KeyRange range) {
        if (deletedRanges.getPublishedRanges().listOverlapping(range).isEmpty()
                && !database.level0Compactions.isRunning()
                && removingTombstones.compareAndSet(false, true)) {
            threads.reclaimer.submit(() -> {
                compactions.compactRange(range);
                removingTombstones.set(false);
            });
        }
    }

    @Override
    public StoreSnapshot openSnapshot(KeyRange range) {
        return openLiveSnapshot(range, () -> {});
    }

    @Override
    public StoreSnapshot openCheckpoint(KeyRange range, ByteString label) {
        if (getUncommittedByteCount() > 0) {
            throw new IllegalStateException("a checkpoint follows " + getUncommittedByteCount() + " uncommitted bytes");
        }
        Path directory = checkpoints.chooseDirectory();
        threads.writer.submit(() -> {
            // RocksDB would wait for ever for a flush that failed.
            flusher.flushAndWait();
            checkpoints.createCheckpoint(directory, range, label);
        });
        return openLiveSnapshot(range, () -> checkpoints.scheduleDeletion(directory))
                .addFiles(checkpoints.openFiles(directory, range));
    }

    @Override
    public void archiveRange(KeyRange range, String name) {
        createArchive(range, Path.of("diverged", name));
    }

    @Override
    public void retainRange(KeyRange range, String name) {
        createArchive(range, Path.of("discarded", name));
    }

    private void createArchive(KeyRange range, Path relativePath) {
        threads.writer.submit(() -> {
            flusher.flushAndWait();
            checkpoints.createArchive(range, relativePath);
        });
    }

    @Override
    public Map<ByteString, StoreSnapshot> recoverCheckpoints() {
        return checkpoints.recoverCheckpoints();
    }

    private RocksSnapshot openLiveSnapshot(KeyRange range, Runnable onClose) {
        LiveRowSource source = new LiveRowSource(snapshotContext);
        submitAfterWrites(() -> source.openView(range));
        return new RocksSnapshot(snapshotContext, range, source, onClose);
    }

    @Override
    public void commit() {
        if (overlay.getUncommittedByteCount() > 0) {
            submitAfterWrites(writer::commitStagedWrites);
            threads.writer.submit(overlay.closeBatch()::run);
        }
    }

    @Override
    public void flush(Runnable onDurable) {
        commit();
        threads.writer.submit(() -> flusher.request(() -> threads.runOnLogicThread(onDurable)));
    }

    @Override
    public long getUncommittedByteCount() {
        return overlay.getUncommittedByteCount();
    }

    @Override
    public boolean isWriteStalled() {
        return isThrottled() || isOverlayFull();
    }

    private boolean isThrottled() {
        long byteCount = overlay.takeNewByteCount();
        if (!monitor.isThrottling()) {
            return false;
        }
        monitor.writeThrottle.charge(byteCount);
        return monitor.writeThrottle.isDelaying();
    }

    private boolean isOverlayFull() {
        return overlay.getCommittedByteCount() >= database.sizes.getOverlayBytes()
                || overlay.getCommittedBatchCount() >= MAX_WAITING_BATCH_COUNT;
    }

    @Override
    public boolean isCongested() {
        return (isOverlayFull() && overlay.getOldestBatchAgeMs() >= CONGESTED_BATCH_AGE_MS)
                || reader.getQueuedKeyCount() >= CONGESTED_READ_COUNT;
    }

    @Override
    public IngestionCapacity requestIngestionCapacity() {
        return monitor.requestIngestionCapacity();
    }

    @Override
    public boolean isDiskNearlyFull() {
        return monitor.isDiskNearlyFull();
    }

    @Override
    public long getOldestReadId() {
        return reader.getOldestReadId();
    }

    @Override
    public DiskUsage getDiskUsage() {
        return monitor.getUsage();
    }

    @Override
    public void recordMoveActivity() {
        database.moves.recordActivity();
    }

    @Override
    public void setBackgroundRate(long bytesPerSecond) {
        monitor.setRequestedRate(bytesPerSecond);
    }

    @Override
    public void setCorruptionListener(Consumer<KeyRange> listener) {
        errors.setCorruptionListener(listener);
    }

    /** As in a crash, the writes that are not durable may be lost. */
    @Override
    public void close() {
        if (database.rocks.isOwningHandle()) {
            threads.close(() -> database.rocks.cancelAllBackgroundWork(false));
            database.marks.saveChangesAtClose();
            checkpoints.closeDatabases();
            views.releaseAllSnapshots();
            tableFiles.close();
            database.instance.close();
        }
    }

    public StateDatabase getDatabase() {
        return database;
    }

    BackgroundErrors getErrors() {
        return errors;
    }

    private void startReclamation(long intervalMs) {
        Reclaimer reclaimer =
                new Reclaimer(database, threads, errors, monitor, flusher, deletedRanges, writer, compactions);
        threads.monitor.repeat(intervalMs, compactions::updateCancellation);
        threads.reclaimer.repeatInBackground(intervalMs, reclaimer::runRound);
        GarbageCompactor compactor =
                new GarbageCompactor(database, monitor, new GarbageSampler(database, threads, views), compactions);
        long renewalIntervalMs = SnapshotRenewer.INTERVAL_MULTIPLIER * intervalMs;
        SnapshotRenewer renewer = new SnapshotRenewer(snapshotContext, monitor, renewalIntervalMs);
        ViewCheckpoints viewCheckpoints = new ViewCheckpoints(snapshotContext, flusher, monitor, renewer, checkpoints);
        threads.renewer.repeatInBackground(renewalIntervalMs, () -> {
            viewCheckpoints.saveRequestedViews();
            renewer.runRound();
        });
        threads.checkpointer.repeat(
                Checkpoints.INTERVAL_MULTIPLIER * intervalMs, () -> checkpoints.limitSpace(monitor.getUsage()));
        SmallFileMerger merger = new SmallFileMerger(database, compactions);
        threads.compactor.repeatInBackground(intervalMs, () -> {
            if (!errors.isDiskFull()) {
                errors.runReportingCorruption(compactor::runRound, () -> {});
                merger.runRound();
            }
        });
    }

    private RowCursor openCursor(KeyRange range) {
        while (true) {
            RangeMap<Long> ranges = deletedRanges.getPublishedRanges();
            SortedOverlay sortedOverlay = new SortedOverlay(range, ranges);
            overlay.forEachWrite(write -> {
                if (!(write instanceof Ingestion ingestion) || ingestion.awaitIfOverlapping(range, threads)) {
                    sortedOverlay.apply(write);
                }
            });
            // Otherwise a batch that changed the ranges may have left the overlay already.
            if (deletedRanges.isCurrent(ranges)) {
                return new RowCursor(database.rocks, new ReadOptions(), range, sortedOverlay);
            }
        }
    }

    private RuntimeException createReadError(String action, RocksDBException cause) {
        StorageException error = database.instance.createError(action, cause);
        return errors.reportCorruption(cause) ? new DamagedKeysException(String.valueOf(error.getMessage())) : error;
    }

    private long countBackgroundBytes() {
        return database.rateLimiter.getTotalBytesThrough();
    }

    private void submitAfterWrites(StoreThreads.Task task) {
        writer.setBacklogged(2 * overlay.getCommittedByteCount() >= database.sizes.getOverlayBytes()
                || 2 * overlay.getCommittedBatchCount() >= MAX_WAITING_BATCH_COUNT);
        List<Write> writes = overlay.takeNewWrites();
        threads.writer.submit(() -> {
            writer.stageWrites(writes);
            task.run();
        });
    }

    private static byte[] checkKey(byte[] key) {
        if (key.length == 0 || key[0] == PreservedRows.RESERVED_KEY_PREFIX) {
            throw new IllegalArgumentException("the empty key and keys that begin with 0xff are reserved");
        }
        return key;
    }
}
