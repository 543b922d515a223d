package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreSnapshot;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Checks the rows of one table file, and decides where it ends. */
final class TableScan implements BulkScan.Visitor {
    private final UnaryOperator<byte[]> keyMapper;
    private final long maxBytes;
    private final RowCheck check;
    private final Sink sink;
    private byte @Nullable [] lastKey;
    private boolean rejected;
    private long rowByteCount;

    /** Takes the rows that have passed the check. */
    interface Sink {
        void addRow(byte[] key, ByteBuffer value) throws RocksDBException;
    }

    TableScan(UnaryOperator<byte[]> keyMapper, long maxBytes, RowCheck check, Sink sink) {
        this.keyMapper = keyMapper;
        this.maxBytes = maxBytes;
        this.check = check;
        this.sink = sink;
    }

    @Override
    public boolean visitRow(byte[] storeKey, ByteBuffer value) throws RocksDBException {
        byte[] key = keyMapper.apply(storeKey);
        if (lastKey != null && StoreSnapshot.isExportComplete(rowByteCount, maxBytes, lastKey, key)) {
            return false;
        }
        rejected = !check.checkRow(key, value);
        if (rejected) {
            return false;
        }
        rowByteCount += key.length + value.limit();
        sink.addRow(key, value);
        lastKey = key;
        return true;
    }

    boolean hasRejectedRow() {
        return rejected;
    }

    long getRowByteCount() {
        return rowByteCount;
    }
}
