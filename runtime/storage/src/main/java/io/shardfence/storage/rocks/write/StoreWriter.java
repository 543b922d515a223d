package io.shardfence.storage.rocks.write;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import io.shardfence.storage.rocks.database.RocksExtensions;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreRecord;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.monitor.BackgroundMonitor;
import io.shardfence.storage.rocks.overlay.Ingestion;
import io.shardfence.storage.rocks.overlay.RangeMap;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import io.shardfence.storage.rocks.overlay.Write;
import io.shardfence.storage.rocks.overlay.WriteBatchCheck;
import io.shardfence.storage.rocks.view.DeletedRanges;
import io.shardfence.storage.rocks.view.PreservedRows;
import io.shardfence.storage.rocks.view.SmallRanges;
import io.shardfence.storage.rocks.view.SnapshotView;
import io.shardfence.storage.rocks.view.SnapshotViews;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.slf4j.LoggerFactory;

/** Moves the overlay's writes into the database, a committed batch at a time. Only the writer thread uses it. */
public final class StoreWriter {
    /** A range with more joins the {@link DeletedRanges}, whose count is limited. */
    private static final int MAX_POINT_DELETED_ROW_COUNT = 128;

    private static final int MAX_POINT_DELETED_BYTES = 256 << 10;
    private static final long RETRY_INTERVAL_MS = 250;
    private static final int MAX_UNLINK_ATTEMPT_COUNT = 20;
    private static final long MAX_INGESTION_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private final StateDatabase database;
    private final StoreThreads threads;
    private final Flusher flusher;
    private final DeletedRanges deletedRanges;
    private final SnapshotViews views;
    private final BackgroundMonitor monitor;
    private final BackgroundErrors errors;
    private final IngestExternalFileOptions ingestionOptions;
    private final IngestExternalFileOptions storeFileOptions;
    /** The writes of the open batch that the database does not have. */
    private List<Write> stagedWrites = new ArrayList<>();

    /** The first {@link #indexedWriteCount} staged writes. Small moves take thousands of snapshots within one batch. */
    private SortedOverlay stagedIndex = new SortedOverlay();

    private int indexedWriteCount;

    private volatile boolean backlogged;

    public StoreWriter(
            StateDatabase database,
            StoreThreads threads,
            Flusher flusher,
            DeletedRanges deletedRanges,
            SnapshotViews views,
            BackgroundMonitor monitor,
            BackgroundErrors errors) {
        this.errors = errors;
        this.database = database;
        this.threads = threads;
        this.flusher = flusher;
        this.deletedRanges = deletedRanges;
        this.views = views;
        this.monitor = monitor;
        ingestionOptions = createIngestionOptions();
        // The file keeps its sequence numbers, so older snapshots may see its rows. None is open in its range.
        storeFileOptions =
                RocksExtensions.allowStoreFiles(createIngestionOptions()).setSnapshotConsistency(false);
    }

    private IngestExternalFileOptions createIngestionOptions() {
        return database.instance
                .registerResource(new IngestExternalFileOptions())
                .setMoveFiles(true)
                .setWriteGlobalSeqno(false)
                // RocksDB would wait for ever for a flush that failed.
                .setAllowBlockingFlush(false);
    }

    /** Any thread may call it. While so many batches wait that writes may soon stall, no ingestion is delayed. */
    public void setBacklogged(boolean backlogged) {
        this.backlogged = backlogged;
    }

    /** See {@link DeletedRanges}. It changes no visible row, so it may run within any batch. */
    public void retireRange(KeyRange range) throws RocksDBException, IOException {
        try (WriteBatch batch = new WriteBatch()) {
            deletedRanges.retireRange(batch, range);
            retryWhileDiskIsFull(() -> deletedRanges.writeBatch(batch));
        }
    }

    public void stageWrites(List<Write> writes) throws RocksDBException, IOException {
        for (Write write : writes) {
            if (write instanceof Ingestion ingestion) {
                // After a crash, the log's replay would otherwise set marks that cover the file.
                retryWhileDiskIsFull(database.marks::saveChanges);
                Optional<KeyRange> range = ingestion.loadRange();
                ingestion.complete(range.isPresent() && ingestTable(ingestion, range.orElseThrow()));
                if (!ingestion.hasSucceeded()) {
                    ingestion.findFailureWrite().ifPresent(stagedWrites::add);
                }
            } else {
                stagedWrites.add(write);
            }
        }
    }

    public void commitStagedWrites() throws RocksDBException, IOException {
        writeBatch(stagedWrites);
        replaceStagedWrites(new ArrayList<>());
        unlinkCorruptFiles();
    }

    /** Returns {@code range} as the logic saw it after the staged writes. */
    public SnapshotView openView(KeyRange range) throws RocksDBException, IOException {
        if (database.rocks.getLatestSequenceNumber() == 0) {
            // Compaction takes a snapshot at sequence number 0 for none, and drops its ingested rows once they are
            // deleted. A store
            // without a write has no record, so this deletion only advances the number.
            writeBatch(List.of(new Write.Point(0, StoreRecord.KEY, null)));
        }
        SortedOverlay overlay = new SortedOverlay(range, deletedRanges.getPublishedRanges());
        stagedWrites.subList(indexedWriteCount, stagedWrites.size()).forEach(stagedIndex::apply);
        indexedWriteCount = stagedWrites.size();
        stagedIndex.applyTo(overlay, range);
        return views.openView(range, overlay);
    }

    public void closeView(SnapshotView view) throws RocksDBException, IOException {
        views.closeView(view);
        PreservedRows rows = view.preservedRows;
        if (rows != null) {
            deletePreservedRows(rows.getRange());
        }
    }

    /** Returns false if {@code view} is closed. It changes no visible row, so it may run within any batch. */
    public boolean preserveRows(SnapshotView view, List<Write.Point> rows) throws RocksDBException, IOException {
        if (view.changes == null) {
            return false;
        }
        PreservedRows preservedRows = Objects.requireNonNullElse(
                view.preservedRows, new PreservedRows(database.rocks.getLatestSequenceNumber() + 1));
        view.preservedRows = preservedRows;
        writeBatch(rows.stream().<Write>map(preservedRows::encodeRow).toList());
        return true;
    }

    public void deletePreservedRows(KeyRange range) throws RocksDBException, IOException {
        try (WriteBatch batch = new WriteBatch()) {
            addRangeDeletion(batch, range);
            retryWhileDiskIsFull(() -> deletedRanges.writeBatch(batch));
        }
    }

    private void replaceStagedWrites(List<Write> writes) {
        stagedWrites = writes;
        stagedIndex = new SortedOverlay();
        indexedWriteCount = 0;
    }

    /** Compaction cannot remove a damaged file, and the next write to its range would prevent unlinking it. */
    private void unlinkCorruptFiles() throws RocksDBException {
        for (int attempt = 0;
                attempt < MAX_UNLINK_ATTEMPT_COUNT
                        && errors.listCorruptRanges().stream().anyMatch(deletedRanges::isUnlinkable);
                attempt++) {
            // RocksDB skips a file while a compaction is trying to read it.
            threads.sleep(attempt == 0 ? 0 : RETRY_INTERVAL_MS);
            flusher.flushAndWait();
            deletedRanges.unlinkFiles(flusher.getDurableSequence());
        }
    }

    /** Writes atomically. */
    private void writeBatch(List<Write> writes) throws RocksDBException, IOException {
        RangeMap<Boolean> ranges = new RangeMap<>();
        List<Write.Point> points = new ArrayList<>(writes.size());
        for (int index = writes.size() - 1; index >= 0; index--) {
            if (writes.get(index) instanceof Write.RangeDeletion deletion) {
                ranges.put(deletion.range(), true);
            } else if (writes.get(index) instanceof Write.Point point && ranges.findEntry(point.key()) == null) {
                points.add(point);
            }
        }
        // The sort is stable, so the latest write of a key comes first. Sorted keys also enter the memtable faster.
        Collections.sort(points);
        awaitCompaction();
        flusher.awaitMemtableSpace();
        try (WriteBatch batch = new WriteBatch(points.stream()
                .mapToInt(point -> point.getByteCount() + Long.BYTES)
                .sum())) {
            for (KeyRange range : ranges.mergeRanges(entry -> true)) {
                addRangeDeletion(batch, range);
                database.moves.recordActivity();
            }
            views.recordPoints(points);
            List<Write.Point> addedPoints = addPoints(batch, points);
            monitor.recordWrite(batch.getDataSize(), countTablePrefixes(points));
            retryWhileDiskIsFull(() -> deletedRanges.writeBatch(batch));
            // Only this thread starts a flush, so the failure keeps a wrong row off the disk, and a restart replays the
            // log.
            if (!WriteBatchCheck.containsPoints(batch.data(), addedPoints)) {
                throw new IOException(
                        "a write changed in memory before it reached the store; check this machine's memory");
            }
        }
    }

    private void awaitCompaction() throws RocksDBException {
        while (monitor.isCompactionBehind()) {
            flusher.waitBriefly();
        }
    }

    private static int countTablePrefixes(List<Write.Point> sortedPoints) {
        int count = 0;
        for (int index = 0; index < sortedPoints.size(); index++) {
            if (index == 0
                    || !StoreSnapshot.haveSameTablePrefix(
                            sortedPoints.get(index - 1).key(),
                            sortedPoints.get(index).key())) {
                count++;
            }
        }
        return count;
    }

    /** Returns the points that it added: the first of each key. */
    private List<Write.Point> addPoints(WriteBatch batch, List<Write.Point> sortedPoints) throws RocksDBException {
        List<Write.Point> addedPoints = new ArrayList<>(sortedPoints.size());
        Write.Point previous = null;
        for (Write.Point point : sortedPoints) {
            if (point.equals(previous)) {
                continue;
            }
            previous = point;
            addedPoints.add(point);
            if (point.value() == null) {
                views.addDeletion(batch, point.key());
            } else {
                deletedRanges.excludeKey(batch, point.key());
                batch.put(point.key(), point.value());
            }
        }
        return addedPoints;
    }

    private void addRangeDeletion(WriteBatch batch, KeyRange range) throws RocksDBException {
        List<byte[]> keys = SmallRanges.listFewKeys(
                database,
                range,
                new SortedOverlay(range, deletedRanges.getPublishedRanges()),
                MAX_POINT_DELETED_ROW_COUNT,
                MAX_POINT_DELETED_BYTES);
        if (keys == null) {
            deletedRanges.deleteRange(batch, range);
        } else if (!keys.isEmpty()) {
            views.recordRange(range);
            for (byte[] key : keys) {
                views.addDeletion(batch, key);
            }
        }
    }

    /** An ingestion cannot be part of a batch, so it precedes its batch, together with the earlier writes of its range. */
    private boolean ingestTable(Ingestion ingestion, KeyRange range) throws RocksDBException, IOException {
        List<Path> tables = ingestion.getPaths();
        List<Write> earlierWrites = extractStagedWrites(range);
        if (!earlierWrites.isEmpty()) {
            writeBatch(earlierWrites);
        }
        if (ingestion.isStoreFile()
                && !deletedRanges.getPublishedRanges().listOverlapping(range).isEmpty()) {
            // Retiring the range here would leave a tombstone in the file's way.
            return false;
        }
        // A file that overlaps others goes to level 0.
        awaitCompaction();
        prepareRange(range);
        awaitLevel0Compaction();
        database.moves.recordActivity();
        views.recordRange(range);
        monitor.recordIngestion(
                tables.stream().mapToLong(table -> table.toFile().length()).sum());
        try {
            if (!linkTables(tables)) {
                return false;
            }
            retryWhileDiskIsFull(() -> ingestAfterNeededFlush(tables.size(), ingestion.isStoreFile()));
            database.manifestMarker.saveSyncedEnd();
            return true;
        } catch (RocksDBException | IOException e) {
            if (ingestion.isStoreFile()
                    && e instanceof RocksDBException error
                    && StateDatabase.hasCode(error, Status.Code.InvalidArgument)) {
                // RocksDB has refused the file before it wrote the manifest.
                database.ingestionLinks.deleteLinks();
                return false;
            }
            // If the cause lies in the database and not in the file, its next write or flush fails too.
            LoggerFactory.getLogger(StoreWriter.class)
                    .warn("cannot ingest the received files {}: {}", tables, e.toString());
            if (e instanceof RocksDBException) {
                discardFailedIngestion();
            }
            return false;
        }
    }

    /** Returns false if a file is gone. A paused or abandoned transfer deletes its files without waiting for their ingestion. */
    private boolean linkTables(List<Path> tables) throws RocksDBException, IOException {
        try {
            retryWhileDiskIsFull(() -> database.ingestionLinks.createLinks(tables));
            return true;
        } catch (NoSuchFileException e) {
            if (tables.stream().allMatch(Files::exists)) {
                throw e;
            }
            LoggerFactory.getLogger(StoreWriter.class)
                    .info("one of the received files {} was deleted before its ingestion", tables);
            database.ingestionLinks.deleteLinks();
            return false;
        }
    }

    /** After a failed manifest write, the next one goes to a new manifest, which lacks the ingestion. Only a flush with a write causes it. */
    private void discardFailedIngestion() throws RocksDBException, IOException {
        writeBatch(List.of(new Write.Point(0, PreservedRows.createFirstReservedKey(), null)));
        flusher.flushAndWait();
        database.ingestionLinks.deleteLinks();
    }

    private void ingestAfterNeededFlush(int fileCount, boolean isStoreFile) throws RocksDBException {
        try {
            ingestLinks(fileCount, isStoreFile ? storeFileOptions : ingestionOptions);
        } catch (RocksDBException e) {
            if (isStoreFile || !StateDatabase.hasCode(e, Status.Code.InvalidArgument)) {
                throw e;
            }
            // The memtable overlaps the file.
            flusher.flushAndWait();
            ingestLinks(fileCount, ingestionOptions);
        }
    }

    /** Takes {@code range} out of the deleted ranges, durably, because an ingestion is durable by itself. */
    private void prepareRange(KeyRange range) throws RocksDBException, IOException {
        if (!deletedRanges.getPublishedRanges().listOverlapping(range).isEmpty()) {
            // A copy that was rewound then needs no tombstone, which would keep its new files above the last level.
            if (deletedRanges.hasRangeAbove(flusher.getDurableSequence())) {
                flusher.flushAndWait();
            }
            retryWhileDiskIsFull(() -> deletedRanges.unlinkFiles(flusher.getDurableSequence()));
            retireRange(range);
        }
        if (deletedRanges.isDeletedAfterCrash(range, flusher.getDurableSequence())) {
            flusher.flushAndWait();
        }
    }

    private void awaitLevel0Compaction() throws RocksDBException {
        long deadlineNs = System.nanoTime() + MAX_INGESTION_DELAY_NS;
        // Snapshots wait for this thread, so the delay would also stop scans and the copies of small chunks.
        while (database.level0Compactions.isRunning()
                && !backlogged
                && !threads.pageReads.hasWaitingRead()
                && System.nanoTime() - deadlineNs < 0) {
            database.moves.recordActivity();
            flusher.waitBriefly();
        }
    }

    /** RocksDB removes the name that it is given, and the file's owner still needs its own. */
    private void ingestLinks(int fileCount, IngestExternalFileOptions options) throws RocksDBException {
        database.rocks.ingestExternalFile(database.ingestionLinks.listPaths(fileCount), options);
    }

    /** Removes the parts of the staged writes that lie within {@code range}, and returns them. */
    private List<Write> extractStagedWrites(KeyRange range) {
        List<Write> inside = new ArrayList<>();
        List<Write> outside = new ArrayList<>(stagedWrites.size());
        for (Write write : stagedWrites) {
            if (write instanceof Write.RangeDeletion deletion
                    && deletion.range().overlaps(range)) {
                KeyRange deleted = deletion.range();
                inside.add(new Write.RangeDeletion(write.index(), deleted.intersect(range)));
                Stream.of(new KeyRange(deleted.start(), range.start()), new KeyRange(range.end(), deleted.end()))
                        .filter(rest -> !rest.isEmpty())
                        .forEach(rest -> outside.add(new Write.RangeDeletion(write.index(), rest)));
            } else if (write instanceof Write.Point point && range.contains(point.key())) {
                inside.add(write);
            } else {
                outside.add(write);
            }
        }
        replaceStagedWrites(outside);
        return inside;
    }

    /** Meanwhile the overlay fills, and the store reports a write stall. */
    public void retryWhileDiskIsFull(StoreThreads.Task task) throws RocksDBException, IOException {
        while (true) {
            try {
                task.run();
                return;
            } catch (RocksDBException e) {
                if (!StateDatabase.isDiskFull(e.getStatus())) {
                    throw e;
                }
            } catch (IOException e) {
                if (!isDiskFull(database.directory)) {
                    throw e;
                }
            }
            threads.sleep(RETRY_INTERVAL_MS);
        }
    }

    /** Java reports the error number only as text in the user's language. */
    private static boolean isDiskFull(Path directory) {
        return directory.toFile().exists() && directory.toFile().getUsableSpace() < 1 << 20;
    }
}
