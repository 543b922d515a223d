package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreFiles;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import io.shardfence.storage.rocks.database.TableEntries;
import io.shardfence.storage.table.MemoryFile;
import io.shardfence.storage.table.ThreadCounters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.TableProperties;

/**
 * Writes one range of a checkpoint into two files in memory: a copy of its base, and the latest entry of each key in the other files.
 * Those cannot travel as they are, because they span many bases, and RocksDB ingests overlapping files only all at once.
 */
final class StoreFileExport {
    private static final Comparator<Source> MERGE_ORDER = Comparator.comparing(
                    (Source source) -> source.entries().getKey(), Arrays::compareUnsigned)
            .thenComparing(Comparator.comparingLong(Source::getSequence).reversed());

    private final RocksSnapshot.Context context;
    private final KeyRange range;
    private final RowCheck check;
    private final Map<TableFile, FileChannel> channels = new LinkedHashMap<>();
    private @Nullable TableFile baseFile;
    private @Nullable TableFile changesFile;
    private long rowByteCount;

    StoreFileExport(RocksSnapshot.Context context, KeyRange range, RowCheck check) {
        this.context = context;
        this.range = range;
        this.check = check;
    }

    /** Returns false if the range has no base, a range tombstone, a rejected row, or more changes than rows in its base. */
    boolean writeFiles(CheckpointLayout layout) throws RocksDBException, IOException {
        LiveTable base = layout.findBase(range).orElse(null);
        if (base == null) {
            return false;
        }
        List<Source> sources = new ArrayList<>();
        try {
            for (LiveTable table : layout.listOverlappingTables(range)) {
                TableEntries entries = new TableEntries(table.path(), context.database().checkpointOptions);
                sources.add(new Source(table, entries));
                TableProperties properties = entries.reader.getTableProperties();
                if (RangeTombstones.readRanges(table.path(), properties.getNumRangeDeletions()).stream()
                        .anyMatch(range::overlaps)) {
                    return false;
                } else if (table.equals(base)) {
                    rowByteCount = properties.getRawKeySize()
                            + properties.getRawValueSize()
                            - TableEntries.TRAILER_BYTES * properties.getNumEntries();
                }
            }
            if (!writeChanges(sources.stream()
                    .filter(source -> !source.table().equals(base))
                    .toList())) {
                return false;
            }
        } finally {
            sources.forEach(source -> source.entries().close());
        }
        copyBase(base);
        return true;
    }

    /** Runs on the logic thread. */
    StoreFiles.Export publishFiles() {
        channels.forEach(context.tableFiles()::addExport);
        return new StoreFiles.Export(Objects.requireNonNull(baseFile), changesFile, rowByteCount);
    }

    void discardFiles() throws IOException {
        for (FileChannel channel : channels.values()) {
            channel.close();
        }
    }

    /** The copy is verified, and not the original, so the checksum covers no byte that RocksDB has not checked. */
    private void copyBase(LiveTable base) throws RocksDBException, IOException {
        try (MemoryFile copy = new MemoryFile();
                FileChannel output = FileChannel.open(copy.getPath(), StandardOpenOption.WRITE);
                SstFileReader reader = new SstFileReader(context.database().exportOptions)) {
            baseFile = context.tableFiles().copyFile(base.path(), output).toTableFile(TableWriter.createTableId());
            reader.open(copy.getPath().toString());
            reader.verifyChecksum();
            channels.put(baseFile, FileChannel.open(copy.getPath()));
        }
    }

    private boolean writeChanges(List<Source> sources) throws RocksDBException, IOException {
        PriorityQueue<Source> queue = new PriorityQueue<>(MERGE_ORDER);
        for (Source source : sources) {
            if (source.entries().seekEntry(range.start())) {
                queue.add(source);
            }
        }
        long byteCount = 0;
        long pacedByteCount = 0;
        long pacedTimeNs = ThreadCounters.readBlockedTimeNs();
        byte[] lastKey = null;
        try (TableWriter writer = new TableWriter()) {
            for (Source source;
                    (source = queue.poll()) != null
                            && range.contains(source.entries().getKey()); ) {
                byte[] key = source.entries().getKey();
                if (!Arrays.equals(key, lastKey)) {
                    lastKey = key;
                    byte[] value = source.entries().getValue();
                    byteCount += key.length + (value == null ? 0 : value.length);
                    if (byteCount > rowByteCount || (value != null && !check.checkRow(key, ByteBuffer.wrap(value)))) {
                        return false;
                    } else if (value == null) {
                        writer.addDeletion(key);
                    } else {
                        writer.addRow(key, ByteBuffer.wrap(value));
                    }
                }
                if (byteCount - pacedByteCount >= StateDatabase.READAHEAD_BYTES) {
                    context.tableFiles()
                            .paceRead(
                                    byteCount - pacedByteCount,
                                    Math.max(0, ThreadCounters.readBlockedTimeNs() - pacedTimeNs));
                    pacedByteCount = byteCount;
                    pacedTimeNs = ThreadCounters.readBlockedTimeNs();
                }
                if (source.entries().advance()) {
                    queue.add(source);
                }
            }
            TableExport export = writer.finish(byteCount, null);
            rowByteCount += byteCount;
            changesFile = export.table();
            if (changesFile != null) {
                channels.put(changesFile, FileChannel.open(writer.file.getPath()));
            }
            return !export.failed();
        }
    }

    private record Source(LiveTable table, TableEntries entries) {
        long getSequence() {
            return Math.max(entries.getSequence(), table.minSequence());
        }
    }
}
