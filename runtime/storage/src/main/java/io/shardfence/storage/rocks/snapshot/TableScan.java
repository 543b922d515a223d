package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Checks the rows of one table file, and decides where it ends. */
final class TableScan implements BulkScan.Visitor {
    private final int strippedByteCount;
    private final byte[] newPrefix;
    private final long maxBytes;
    private final RowCheck check;
    private final Sink sink;
    /** They alternate, and are reused while the keys have one length, so that a row leaves less garbage. */
    private byte[] lastKey = {};

    private byte[] spareKey = {};
    private boolean rejected;
    private long rowByteCount;

    /** Takes the rows that have passed the check. Both arguments are valid only during the call. */
    interface Sink {
        void addRow(byte[] key, ByteBuffer value) throws IOException;
    }

    TableScan(int strippedByteCount, byte[] newPrefix, long maxBytes, RowCheck check, Sink sink) {
        this.strippedByteCount = strippedByteCount;
        this.newPrefix = newPrefix;
        this.maxBytes = maxBytes;
        this.check = check;
        this.sink = sink;
    }

    @Override
    public boolean visitRow(byte[] storeKey, ByteBuffer value) {
        byte[] key = replacePrefix(storeKey);
        if (rowByteCount > 0 && StoreSnapshot.isExportComplete(rowByteCount, maxBytes, lastKey, key)) {
            return false;
        }
        rejected = !check.checkRow(key, value);
        if (rejected) {
            return false;
        }
        rowByteCount += key.length + value.limit();
        try {
            sink.addRow(key, value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        spareKey = lastKey;
        lastKey = key;
        return true;
    }

    boolean hasRejectedRow() {
        return rejected;
    }

    long getRowByteCount() {
        return rowByteCount;
    }

    private byte[] replacePrefix(byte[] storeKey) {
        int suffixLength = storeKey.length - strippedByteCount;
        if (spareKey.length != newPrefix.length + suffixLength) {
            return StoreSnapshot.replacePrefix(storeKey, strippedByteCount, newPrefix);
        }
        System.arraycopy(storeKey, strippedByteCount, spareKey, newPrefix.length, suffixLength);
        return spareKey;
    }
}
