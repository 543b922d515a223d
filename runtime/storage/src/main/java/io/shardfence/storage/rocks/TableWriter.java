package io.shardfence.storage.rocks;

import io.shardfence.protocol.RowDigest;
import io.shardfence.protocol.env.ExportedFile;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.table.DiskTableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;
import org.slf4j.LoggerFactory;

/** Writes one exported table file. Values pass through a direct buffer, and never enter the heap. */
final class TableWriter implements ExportedFile, AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final ThreadLocal<ByteBuffer> KEY_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));
    private static final ThreadLocal<ByteBuffer> VALUE_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));

    private final Options options;
    private final RowDigest readRows = new RowDigest();
    private final DiskTableFiles tableFiles;
    private final long maxBytes;
    private final long tableId;
    private final SstFileWriter writer;
    private final ByteBuffer keyBuffer = KEY_BUFFER.get();
    private final ByteBuffer valueBuffer = VALUE_BUFFER.get();
    private byte @Nullable [] lastKey;
    private long rowByteCount;
    private boolean finished;

    TableWriter(StateDatabase database, DiskTableFiles tableFiles, long maxBytes) {
        this.tableFiles = tableFiles;
        this.maxBytes = maxBytes;
        tableId = tableFiles.generateId();
        options = database.instance.getOptions();
        writer = new SstFileWriter(database.exportOptions, options);
    }

    /** Adds the cursor's value under {@code key}, or returns false if the file must end before it. */
    boolean addRow(byte[] key, RowCursor cursor) throws RocksDBException {
        if (lastKey == null) {
            writer.open(tableFiles.getPath(tableId).toString());
        } else if (StoreSnapshot.isExportComplete(rowByteCount, maxBytes, lastKey, key)) {
            return false;
        }
        int valueLength = cursor.copyValue(valueBuffer);
        if (key.length <= BUFFER_BYTES && valueLength <= BUFFER_BYTES) {
            readRows.addRow(keyBuffer.clear().put(key).flip(), valueBuffer);
            writer.put(keyBuffer, valueBuffer);
        } else {
            byte[] value = cursor.getValue();
            readRows.addRow(ByteBuffer.wrap(key), ByteBuffer.wrap(value));
            writer.put(key, value);
        }
        lastKey = key;
        rowByteCount += key.length + valueLength;
        return true;
    }

    TableExport finish(byte @Nullable [] nextKey) throws RocksDBException, IOException {
        if (lastKey == null) {
            return TableExport.NO_ROWS;
        }
        writer.finish();
        TableFile table = verifyRows(readRows);
        if (table == null) {
            LoggerFactory.getLogger(RocksStateStore.class)
                    .warn(
                            "exported table file {} differs from the rows that were read, and is discarded; check this machine's hardware",
                            Long.toHexString(tableId));
            return TableExport.FAILED;
        }
        finished = true;
        return new TableExport(table, rowByteCount, nextKey, false);
    }

    @Override
    public TableFile describeFile() {
        try {
            return tableFiles.describeFile(tableId);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public @Nullable RowDigest digestRows() {
        try (SstFileReader reader = new SstFileReader(options);
                ReadOptions readOptions =
                        new ReadOptions().setFillCache(false).setReadaheadSize(StateDatabase.READAHEAD_BYTES)) {
            reader.open(tableFiles.getPath(tableId).toString());
            // An iteration does not read the filters.
            reader.verifyChecksum();
            try (SstFileReaderIterator iterator = reader.newIterator(readOptions)) {
                RowDigest digest = new RowDigest();
                for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                    if (iterator.key(keyBuffer.clear()) <= BUFFER_BYTES
                            && iterator.value(valueBuffer.clear()) <= BUFFER_BYTES) {
                        digest.addRow(keyBuffer, valueBuffer);
                    } else {
                        digest.addRow(ByteBuffer.wrap(iterator.key()), ByteBuffer.wrap(iterator.value()));
                    }
                }
                iterator.status();
                return digest;
            }
        } catch (RocksDBException e) {
            return null;
        }
    }

    /** Deletes the file unless it is finished. */
    @Override
    public void close() throws IOException {
        writer.close();
        if (!finished) {
            Files.deleteIfExists(tableFiles.getPath(tableId));
        }
    }
}
