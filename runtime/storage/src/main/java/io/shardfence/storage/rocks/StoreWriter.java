package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** Moves the overlay's writes into the database, a committed batch at a time. Only the writer thread uses it. */
final class StoreWriter {
    /** A range with more is deleted by a range tombstone. Each of those slows reads until it is compacted. */
    private static final int MAX_POINT_DELETED_ROW_COUNT = 128;

    private static final int MAX_POINT_DELETED_BYTES = 256 << 10;
    private static final long RETRY_INTERVAL_MS = 250;
    private static final int MAX_UNLINK_ATTEMPT_COUNT = 20;
    private static final String INGESTION_LINK = "ingestion.link";

    private final StateDatabase database;
    private final StoreThreads threads;
    private final Flusher flusher;
    private final DeletedRanges deletedRanges;
    private final BackgroundMonitor monitor;
    private final BackgroundErrors errors;
    private final IngestExternalFileOptions ingestionOptions;
    private final ByteBuffer emptyBuffer = ByteBuffer.allocateDirect(0);
    /** The writes of the open batch that the database does not have. */
    private List<Write> stagedWrites = new ArrayList<>();

    StoreWriter(
            StateDatabase database,
            StoreThreads threads,
            Flusher flusher,
            DeletedRanges deletedRanges,
            BackgroundMonitor monitor,
            BackgroundErrors errors) {
        this.errors = errors;
        this.database = database;
        this.threads = threads;
        this.flusher = flusher;
        this.deletedRanges = deletedRanges;
        this.monitor = monitor;
        ingestionOptions = database.instance
                .registerResource(new IngestExternalFileOptions())
                .setMoveFiles(true)
                .setWriteGlobalSeqno(false)
                // RocksDB would wait for ever for a flush that failed.
                .setAllowBlockingFlush(false);
    }

    void stageWrites(List<Write> writes) throws RocksDBException, IOException {
        for (Write write : writes) {
            if (write instanceof Ingestion ingestion) {
                ingestTable(ingestion);
            } else {
                stagedWrites.add(write);
            }
        }
    }

    void commitStagedWrites() throws RocksDBException, IOException {
        writeBatch(stagedWrites);
        stagedWrites = new ArrayList<>();
        unlinkCorruptFiles();
    }

    /** Returns what a RocksDB snapshot that is taken now needs on top, to show {@code range} as the logic saw it. */
    SortedOverlay createOverlay(KeyRange range) {
        SortedOverlay overlay = new SortedOverlay(range);
        deletedRanges.listOverlapping(range).forEach(overlay::deleteRange);
        stagedWrites.forEach(overlay::apply);
        return overlay;
    }

    /** Compaction cannot remove a damaged file, and the next write to its range would prevent unlinking it. */
    private void unlinkCorruptFiles() throws RocksDBException {
        for (int attempt = 0;
                attempt < MAX_UNLINK_ATTEMPT_COUNT
                        && errors.listCorruptRanges().stream().anyMatch(deletedRanges::scheduleUnlink);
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
            }
            addPoints(batch, points);
            deletedRanges.addRecordIfChanged(batch);
            monitor.recordWrite(batch.getDataSize());
            retryWhileDiskIsFull(() -> database.rocks.write(database.writeOptions, batch));
        }
    }

    private void awaitCompaction() throws RocksDBException {
        while (monitor.isCompactionBehind()) {
            flusher.waitBriefly();
        }
    }

    private void addPoints(WriteBatch batch, List<Write.Point> sortedPoints) throws RocksDBException {
        Write.Point previous = null;
        for (Write.Point point : sortedPoints) {
            if (point.equals(previous)) {
                continue;
            }
            previous = point;
            if (point.value() == null) {
                batch.delete(point.key());
                deletedRanges.countPointDeletion();
            } else {
                batch.put(point.key(), point.value());
                deletedRanges.excludeKey(point.key());
            }
        }
    }

    private void addRangeDeletion(WriteBatch batch, KeyRange range) throws RocksDBException {
        List<byte[]> keys = new ArrayList<>();
        long byteCount = listFewKeys(range, keys);
        if (byteCount < 0) {
            batch.deleteRange(range.start(), range.end());
            deletedRanges.addLargeRange(range);
        } else if (!keys.isEmpty()) {
            for (byte[] key : keys) {
                batch.delete(key);
            }
            deletedRanges.addSmallRange(range, byteCount);
        }
    }

    /** Adds all keys of {@code range} and returns the size of its rows, or returns -1 if it is too large or damaged. */
    private long listFewKeys(KeyRange range, List<byte[]> keys) throws RocksDBException {
        ReadOptions options = new ReadOptions().setMaxSkippableInternalKeys(16L * MAX_POINT_DELETED_ROW_COUNT);
        try (RowCursor cursor = new RowCursor(database.rocks, options, range, new SortedOverlay(range))) {
            long byteCount = 0;
            for (byte[] key = cursor.advance(); key != null; key = cursor.advance()) {
                keys.add(key);
                byteCount += key.length + cursor.copyValue(emptyBuffer);
                if (keys.size() > MAX_POINT_DELETED_ROW_COUNT || byteCount > MAX_POINT_DELETED_BYTES) {
                    return -1;
                }
            }
            return byteCount;
        } catch (RocksDBException e) {
            if (StateDatabase.isCorruption(e.getStatus()) || hasCode(e, Status.Code.Incomplete)) {
                return -1;
            }
            throw e;
        }
    }

    /** An ingestion cannot be part of a batch, so it precedes its batch, together with the earlier writes of its range. */
    private void ingestTable(Ingestion ingestion) throws RocksDBException, IOException {
        KeyRange range = ingestion.loadRange();
        List<Write> earlierWrites = extractStagedWrites(range);
        if (!earlierWrites.isEmpty()) {
            writeBatch(earlierWrites);
        }
        // A file that overlaps others goes to level 0.
        awaitCompaction();
        deletedRanges.excludeRange(range);
        retryWhileDiskIsFull(() -> {
            try {
                ingestLink(ingestion.getPath());
            } catch (RocksDBException e) {
                if (!hasCode(e, Status.Code.InvalidArgument)) {
                    throw e;
                }
                // The memtable overlaps the file.
                flusher.flushAndWait();
                ingestLink(ingestion.getPath());
            }
        });
        ingestion.complete();
    }

    /** RocksDB removes the name that it is given, and the file's owner still needs its own. */
    private void ingestLink(Path table) throws RocksDBException, IOException {
        Path link = database.directory.resolve(INGESTION_LINK);
        Files.deleteIfExists(link);
        Files.createLink(link, table);
        database.rocks.ingestExternalFile(List.of(link.toString()), ingestionOptions);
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
        stagedWrites = outside;
        return inside;
    }

    /** Meanwhile the overlay fills, and the store reports a write stall. */
    private void retryWhileDiskIsFull(StoreThreads.Task task) throws RocksDBException, IOException {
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

    private static boolean hasCode(RocksDBException error, Status.Code code) {
        return error.getStatus() != null && error.getStatus().getCode() == code;
    }
}
