package io.shardfence.storage.rocks.reclaim;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.StoreThreads;
import io.shardfence.storage.rocks.view.SnapshotViews;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.TableProperties;

/**
 * Measures by how much a compaction would shrink a table file. It reads the files and keeps no account of deletions, so no
 * restart or limit makes it forget any. Only one thread uses it.
 */
public final class GarbageSampler {
    private static final int WINDOW_BYTES = 64 << 10;
    private static final int ROWS_PER_WINDOW = 16;

    /** Covers the prefix and the position of a row's key. */
    private static final int BISECTED_KEY_BYTES = 32;

    private static final byte[] NO_BYTES = {};

    private final StateDatabase database;
    private final StoreThreads threads;
    private final SnapshotViews views;
    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteBuffer emptyBuffer = ByteBuffer.allocateDirect(0);

    public GarbageSampler(StateDatabase database, StoreThreads threads, SnapshotViews views) {
        this.database = database;
        this.threads = threads;
        this.views = views;
    }

    /**
     * Returns the share of bytes by which the rows of {@code table} have shrunk through later deletions and overwrites,
     * from at most {@code maxWindowCount} random windows. A row that the oldest snapshot needs counts as unchanged.
     */
    double sampleShrinkage(LiveTable table, int maxWindowCount) throws RocksDBException, IOException {
        List<SampledRow> rows = readRows(table, (int) Math.min(maxWindowCount, 1 + table.byteCount() / WINDOW_BYTES));
        double shrinkage = computeShrinkage(rows, null);
        if (shrinkage <= 0) {
            return 0;
        }
        // Only the writer thread can use a snapshot that it does not own.
        return threads.callOnWriter(() -> {
            Snapshot snapshot = views.findOldestSnapshot();
            return snapshot == null ? shrinkage : Math.min(shrinkage, computeShrinkage(rows, snapshot));
        });
    }

    /** Returns the share of {@code table} that is tombstones and older versions of its own rows. It reads the whole file. */
    double measureRetainedVersions(LiveTable table) {
        try (SstFileReader reader = new SstFileReader(database.instance.getOptions());
                ReadOptions options = new ReadOptions()) {
            reader.open(table.path().toString());
            long visibleBytes = 0;
            try (SstFileReaderIterator iterator =
                    reader.newIterator(options.setFillCache(false).setReadaheadSize(StateDatabase.READAHEAD_BYTES))) {
                for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                    visibleBytes += getRowBytes(iterator);
                }
                iterator.status();
            }
            TableProperties properties = reader.getTableProperties();
            // A stored key ends with its sequence number.
            long storedBytes =
                    properties.getRawKeySize() - Long.BYTES * properties.getNumEntries() + properties.getRawValueSize();
            return 1 - (double) visibleBytes / Math.max(1, storedBytes);
        } catch (RocksDBException e) {
            // As in readRows.
            return 0;
        }
    }

    private List<SampledRow> readRows(LiveTable table, int windowCount) {
        List<SampledRow> rows = new ArrayList<>();
        try (SstFileReader reader = new SstFileReader(database.instance.getOptions());
                ReadOptions options = new ReadOptions()) {
            reader.open(table.path().toString());
            try (SstFileReaderIterator iterator = reader.newIterator(options.setFillCache(false))) {
                for (int index = 0; index < windowCount; index++) {
                    iterator.seek(findKey(table.range(), (index + random.nextDouble()) / windowCount));
                    readWindow(iterator, rows);
                }
            }
            return rows;
        } catch (RocksDBException e) {
            // A file that is being unlinked looks damaged. Reads, compactions and the scrub report real damage.
            return List.of();
        }
    }

    /** Selects rows in proportion to their size, so that a few large ones among many small ones are found. */
    private void readWindow(SstFileReaderIterator iterator, List<SampledRow> rows) throws RocksDBException {
        int stepBytes = WINDOW_BYTES / ROWS_PER_WINDOW;
        for (int offset = 0; offset < WINDOW_BYTES && iterator.isValid(); iterator.next()) {
            int rowBytes = getRowBytes(iterator);
            int weight = (offset + rowBytes) / stepBytes - offset / stepBytes;
            if (weight > 0) {
                rows.add(new SampledRow(iterator.key(), rowBytes, weight));
            }
            offset += rowBytes;
        }
        iterator.status();
    }

    private int getRowBytes(SstFileReaderIterator iterator) {
        return iterator.key(emptyBuffer.clear()) + iterator.value(emptyBuffer.clear());
    }

    private double computeShrinkage(List<SampledRow> rows, @Nullable Snapshot snapshot) throws RocksDBException {
        double shrinkage = 0;
        long totalWeight = 0;
        try (ReadOptions options = new ReadOptions().setFillCache(false)) {
            options.setSnapshot(snapshot);
            for (SampledRow row : rows) {
                int valueBytes = database.rocks.get(options, row.key(), NO_BYTES);
                double currentBytes = valueBytes == RocksDB.NOT_FOUND ? 0 : row.key().length + valueBytes;
                shrinkage += row.weight() * (1 - currentBytes / row.byteCount());
                totalWeight += row.weight();
            }
        }
        return shrinkage / Math.max(1, totalWeight);
    }

    /** Returns a key that about {@code share} of the bytes of {@code range} precede. */
    private byte[] findKey(KeyRange range, double share) {
        long lowBytes = 0;
        long highBytes = database.estimateTableBytes(range);
        double targetBytes = share * highBytes;
        byte[] low = range.start();
        byte[] high = range.end();
        for (int step = 0; step < Byte.SIZE * BISECTED_KEY_BYTES && highBytes - lowBytes > WINDOW_BYTES / 2; step++) {
            byte[] middle = computeMiddle(low, high);
            KeyRange lowerPart = new KeyRange(range.start(), middle);
            long middleBytes = lowerPart.isEmpty() ? 0 : database.estimateTableBytes(lowerPart);
            if (middleBytes > targetBytes) {
                high = middle;
                highBytes = middleBytes;
            } else {
                low = middle;
                lowBytes = middleBytes;
            }
        }
        return low;
    }

    private static byte[] computeMiddle(byte[] low, byte[] high) {
        byte[] digits = new BigInteger(1, Arrays.copyOf(low, BISECTED_KEY_BYTES))
                .add(new BigInteger(1, Arrays.copyOf(high, BISECTED_KEY_BYTES)))
                .shiftRight(1)
                // Keeps the leading zeros.
                .setBit(Byte.SIZE * BISECTED_KEY_BYTES)
                .toByteArray();
        return Arrays.copyOfRange(digits, 1, digits.length);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record SampledRow(byte[] key, int byteCount, int weight) {}
}
