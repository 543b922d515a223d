package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.table.DiskTableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes one exported table file. Values pass through a direct buffer, and never enter the heap. */
final class TableWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final ThreadLocal<ByteBuffer> KEY_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));
    private static final ThreadLocal<ByteBuffer> VALUE_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));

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
        writer = new SstFileWriter(database.exportOptions, database.instance.getOptions());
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
            writer.put(keyBuffer.clear().put(key).flip(), valueBuffer);
        } else {
            writer.put(key, cursor.getValue());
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
        TableFile table = tableFiles.describeFile(tableId);
        finished = true;
        return new TableExport(table, rowByteCount, nextKey, false);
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
