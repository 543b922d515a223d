package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.table.DiskTableFiles;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Reads, checks and paces the rows of one table file. Values pass through a direct buffer, and only large ones enter the heap. */
final class TableScan implements RowCursor.Visitor {
    static final int BUFFER_BYTES = 64 << 10;

    private static final ThreadLocal<ByteBuffer> VALUE_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));

    private final ByteBuffer valueBuffer = VALUE_BUFFER.get();
    private final UnaryOperator<byte[]> keyMapper;
    private final long maxBytes;
    private final RowCheck check;
    private final Sink sink;
    private final DiskTableFiles tableFiles;
    private byte @Nullable [] lastKey;
    private boolean rejected;
    private long rowByteCount;
    private long pacedRowByteCount;
    private long unpacedStoredByteCount;
    private long pacedTimeNs = System.nanoTime();

    /** Takes the rows that have passed the check. */
    interface Sink {
        /** Returns about how many bytes the row, with any earlier ones that were not yet counted, took on the disk. */
        long addRow(byte[] key, ByteBuffer value) throws RocksDBException;
    }

    TableScan(UnaryOperator<byte[]> keyMapper, long maxBytes, RowCheck check, Sink sink, DiskTableFiles tableFiles) {
        this.keyMapper = keyMapper;
        this.maxBytes = maxBytes;
        this.check = check;
        this.sink = sink;
        this.tableFiles = tableFiles;
    }

    @Override
    public boolean visit(byte[] storeKey, RowCursor cursor) throws RocksDBException {
        byte[] key = keyMapper.apply(storeKey);
        if (lastKey != null && StoreSnapshot.isExportComplete(rowByteCount, maxBytes, lastKey, key)) {
            return false;
        }
        int valueLength = cursor.copyValue(valueBuffer);
        ByteBuffer value = valueLength <= BUFFER_BYTES ? valueBuffer : ByteBuffer.wrap(cursor.getValue());
        rejected = !check.checkRow(key, value);
        if (rejected) {
            return false;
        }
        unpacedStoredByteCount += sink.addRow(key, value);
        lastKey = key;
        rowByteCount += key.length + valueLength;
        if (rowByteCount - pacedRowByteCount >= StateDatabase.READAHEAD_BYTES) {
            tableFiles.paceRead(unpacedStoredByteCount, System.nanoTime() - pacedTimeNs);
            pacedTimeNs = System.nanoTime();
            pacedRowByteCount = rowByteCount;
            unpacedStoredByteCount = 0;
        }
        return true;
    }

    boolean hasRejectedRow() {
        return rejected;
    }

    long getRowByteCount() {
        return rowByteCount;
    }
}
