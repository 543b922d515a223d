package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.overlay.SortedOverlay;
import io.shardfence.storage.rocks.view.SnapshotView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.slf4j.LoggerFactory;

/**
 * Reads the rows of a view without RocksDB's merging iterator: it decodes the blocks of the last level, and merges the other levels, the
 * memtables and the overlay into them. At a range tombstone, a file that a compaction has removed, damage or any other error, it leaves the
 * rest of the range to that iterator, which also reports the damage. See journal/decisions/block-scans.md.
 */
final class BlockScan implements AutoCloseable {
    /** Opening the files costs more than a smaller scan gains. So does listing all files, for each of them. */
    private static final long MIN_TABLE_BYTES = 256 << 10;

    private static final long MIN_TABLE_BYTES_PER_LISTED_FILE = 1 << 10;

    private final RocksSnapshot.Context context;
    private final SortedOverlay overlay;
    private final SnapshotView.SharedSnapshot base;
    private final BulkScan scan;
    private final ReadOptions lookupOptions;
    private final ReadOptions memtableOptions;
    private final RocksIterator memtableRows;
    private final List<LiveTable> tables;
    private final NavigableSet<byte[]> deletedKeys = new TreeSet<>(Arrays::compareUnsigned);
    private final List<KeyRange> tombstones = new ArrayList<>();
    private final Map<LiveTable, TableSource> openTables = new HashMap<>();
    private final PriorityQueue<EntrySource> sources = new PriorityQueue<>(BlockScan::compareEntries);
    private ArrayDeque<LiveTable> pendingTables = new ArrayDeque<>();

    /** The source of the last entry. It stays out of the queue while it has the lowest key. */
    private @Nullable EntrySource current;

    private long rowCount;

    /** Either the visitor has refused {@code refusedKey}, or it has had all rows before {@code remainder}, which may be empty. */
    @SuppressWarnings("ArrayRecordComponent")
    record Result(byte @Nullable [] refusedKey, KeyRange remainder) {}

    /** Takes over the reference to {@code base}. The view of {@code overlay} must have no preserved rows. */
    BlockScan(
            RocksSnapshot.Context context,
            SortedOverlay overlay,
            SnapshotView.SharedSnapshot base,
            List<KeyRange> ranges,
            BulkScan scan) {
        this.context = context;
        this.overlay = overlay;
        this.base = base;
        this.scan = scan;
        lookupOptions = new ReadOptions().setSnapshot(base.snapshot()).setFillCache(false);
        memtableOptions = new ReadOptions().setSnapshot(base.snapshot()).setReadTier(ReadTier.MEMTABLE_TIER);
        // In this order, the rows of a memtable that is flushed meanwhile are read twice, and not missed.
        memtableRows = context.database().rocks.newIterator(memtableOptions);
        KeyRange hull = ranges.stream().reduce(BlockScan::createHull).orElseThrow();
        tables = context.database().listTables().stream()
                .filter(table -> table.range().overlaps(hull))
                .sorted(Comparator.comparing(table -> table.range().start(), Arrays::compareUnsigned))
                .toList();
        base.deletions()
                .visitDeletions(
                        key -> {
                            if (hull.contains(key)) {
                                deletedKeys.add(key);
                            }
                        },
                        tombstones::add);
    }

    static boolean isCheaperThanIterator(StateDatabase database, List<KeyRange> ranges) throws RocksDBException {
        long fileCount =
                Long.parseLong(database.rocks.getProperty("rocksdb.num-files-at-level" + StateDatabase.LAST_LEVEL));
        long missingBytes = MIN_TABLE_BYTES + fileCount * MIN_TABLE_BYTES_PER_LISTED_FILE;
        for (int index = 0; index < ranges.size() && missingBytes > 0; index++) {
            missingBytes -= database.estimateTableBytes(ranges.get(index));
        }
        return missingBytes <= 0;
    }

    Result visitRows(KeyRange range, BulkScan.Visitor visitor) throws RocksDBException {
        if (tombstones.stream().anyMatch(range::overlaps)) {
            return new Result(null, range);
        }
        byte[] lastKey = null;
        while (true) {
            EntrySource source;
            ByteBuffer value;
            try {
                if (lastKey == null) {
                    beginRange(range);
                }
                do {
                    source = readNextEntry(range);
                } while (source != null && Arrays.equals(source.key, lastKey));
                if (source == null) {
                    return new Result(null, new KeyRange(range.end(), range.end()));
                } else if (overlay.findDeletedRange(source.key) != null) {
                    // The iterator seeks past the deleted rows.
                    return new Result(null, new KeyRange(source.key, range.end()));
                }
                value = source.getValue();
            } catch (RocksDBException | IOException e) {
                LoggerFactory.getLogger(BlockScan.class)
                        .debug("the iterator reads the rest of {}: {}", range, e.toString());
                byte[] nextKey = lastKey == null ? range.start() : Arrays.copyOf(lastKey, lastKey.length + 1);
                return new Result(null, new KeyRange(nextKey, range.end()));
            }
            lastKey = source.key;
            if (value != null) {
                rowCount++;
                if (!visitor.visitRow(lastKey, value)) {
                    return new Result(lastKey, range);
                }
            }
        }
    }

    @Override
    public void close() {
        memtableRows.close();
        memtableOptions.close();
        lookupOptions.close();
        context.views().releaseSnapshot(base);
        context.database().blockScanRowCount.addAndGet(rowCount);
        openTables.values().forEach(TableSource::close);
    }

    private static int compareEntries(EntrySource source, EntrySource other) {
        int order = Arrays.compareUnsigned(source.key, other.key);
        return order != 0 ? order : Long.compare(other.sequence, source.sequence);
    }

    private static KeyRange createHull(KeyRange range, KeyRange other) {
        return new KeyRange(
                Arrays.compareUnsigned(range.start(), other.start()) < 0 ? range.start() : other.start(),
                Arrays.compareUnsigned(range.end(), other.end()) > 0 ? range.end() : other.end());
    }

    private void beginRange(KeyRange range) throws RocksDBException, IOException {
        current = null;
        sources.clear();
        closeTablesOutside(range);
        pendingTables = tables.stream()
                .filter(table -> table.range().overlaps(range))
                .collect(Collectors.toCollection(ArrayDeque::new));
        addSource(new EntrySource.OverlayPoints(overlay.iteratePoints(range, false)));
        addSource(new EntrySource.LookedUpKeys(
                deletedKeys.subSet(range.start(), range.end()).iterator(),
                key -> context.database().rocks.get(lookupOptions, key)));
        addSource(new EntrySource.MemtableRows(memtableRows, range));
    }

    /** Returns the source of the next entry, or null at the end of {@code range}. A file is opened when the scan reaches its first key. */
    private @Nullable EntrySource readNextEntry(KeyRange range) throws RocksDBException, IOException {
        EntrySource previous = current;
        if (previous != null && previous.advance()) {
            if ((sources.isEmpty() || compareEntries(previous, sources.element()) < 0) && !isTableDue(previous)) {
                return previous;
            }
            sources.add(previous);
        }
        while (isTableDue(sources.peek())) {
            LiveTable table = pendingTables.remove();
            closeTablesOutside(range.intersect(new KeyRange(table.range().start(), range.end())));
            TableSource source = openTables.get(table);
            if (source == null) {
                source = TableSource.open(
                        table, base.snapshot().getSequenceNumber(), context.database().checkpointOptions, scan);
                openTables.put(table, source);
            }
            source.setRange(range);
            addSource(source);
        }
        current = sources.poll();
        return current;
    }

    private boolean isTableDue(@Nullable EntrySource next) {
        return !pendingTables.isEmpty()
                && (next == null
                        || Arrays.compareUnsigned(
                                        pendingTables.element().range().start(), next.key)
                                <= 0);
    }

    /** A file that ends before {@code unreadRange} has no entry left in the queue, because the scan has passed its last key. */
    private void closeTablesOutside(KeyRange unreadRange) {
        openTables.entrySet().removeIf(entry -> {
            boolean isOutside = !entry.getKey().range().overlaps(unreadRange);
            if (isOutside) {
                entry.getValue().close();
            }
            return isOutside;
        });
    }

    private void addSource(EntrySource source) throws RocksDBException, IOException {
        if (source.advance()) {
            sources.add(source);
        }
    }
}
