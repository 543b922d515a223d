package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.TableEntries;
import io.shardfence.storage.sst.TableReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;

/** The entries of one table file that a snapshot sees. */
abstract class TableSource extends EntrySource implements AutoCloseable {
    private final LiveTable table;
    private final long snapshotSequence;
    private KeyRange range;
    private boolean started;

    private TableSource(LiveTable table, long snapshotSequence) {
        this.table = table;
        this.snapshotSequence = snapshotSequence;
        range = table.range();
    }

    /** The last level has nearly all bytes, and is read by blocks. The others are compressed with LZ4, and RocksDB reads them. */
    static TableSource open(LiveTable table, long snapshotSequence, Options options, BulkScan scan)
            throws RocksDBException, IOException {
        return table.isInLastLevel()
                ? new LastLevel(table, snapshotSequence, scan)
                : new UpperLevel(table, snapshotSequence, options);
    }

    /** Moves before the first entry of {@code newRange}. */
    void setRange(KeyRange newRange) {
        range = newRange;
        started = false;
    }

    @Override
    boolean advance() throws RocksDBException, IOException {
        do {
            if (!readEntry(range, !started)) {
                return false;
            }
            started = true;
            // The entries of an ingested file have the number 0.
            sequence = Math.max(sequence, table.minSequence());
        } while (sequence > snapshotSequence);
        return true;
    }

    @Override
    public abstract void close();

    /** Sets {@link #key} and {@link #sequence} to the first or the next entry of {@code keyRange}, and returns whether there is one. */
    abstract boolean readEntry(KeyRange keyRange, boolean isFirst) throws RocksDBException, IOException;

    private static final class LastLevel extends TableSource {
        private final FileChannel channel;
        private final TableReader reader;

        LastLevel(LiveTable table, long snapshotSequence, BulkScan scan) throws IOException {
            super(table, snapshotSequence);
            FileChannel file = scan.openFile(table.path());
            channel = file;
            try {
                reader = new TableReader((offset, target) -> scan.readFully(file, offset, target), table.byteCount());
            } catch (IOException e) {
                file.close();
                throw e;
            }
        }

        @Override
        boolean readEntry(KeyRange keyRange, boolean isFirst) throws IOException {
            boolean found = isFirst ? reader.seekEntry(keyRange) : reader.advance();
            key = reader.getKey();
            sequence = reader.getSequence();
            return found;
        }

        @Override
        @Nullable
        ByteBuffer getValue() {
            return reader.isDeletion() ? null : reader.getValue();
        }

        @Override
        public void close() {
            reader.close();
            try {
                channel.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static final class UpperLevel extends TableSource {
        private final TableEntries entries;
        private final List<KeyRange> tombstones;

        UpperLevel(LiveTable table, long snapshotSequence, Options options) throws RocksDBException, IOException {
            super(table, snapshotSequence);
            entries = new TableEntries(table.path(), options);
            try {
                tombstones = RangeTombstones.readRanges(
                        table.path(), entries.reader.getTableProperties().getNumRangeDeletions());
            } catch (RocksDBException | IOException e) {
                entries.close();
                throw e;
            }
        }

        @Override
        boolean readEntry(KeyRange keyRange, boolean isFirst) throws RocksDBException, IOException {
            if (isFirst && tombstones.stream().anyMatch(keyRange::overlaps)) {
                throw new IOException("a range tombstone overlaps the keys " + keyRange);
            }
            boolean found = isFirst ? entries.seekEntry(keyRange.start()) : entries.advance();
            key = entries.getKey();
            sequence = entries.getSequence();
            return found && keyRange.contains(key);
        }

        @Override
        @Nullable
        ByteBuffer getValue() {
            return wrapValue(entries.getValue());
        }

        @Override
        public void close() {
            entries.close();
        }
    }
}
