package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.StorePage;
import io.shardfence.storage.table.DiskTableFiles;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one page of a long scan. It reports the delays of its reads to the pacer, and blocks to keep the pacer's rate. */
final class BulkPage {
    private final int maxBytes;
    private final DiskTableFiles tableFiles;
    private final List<byte[]> keys = new ArrayList<>();
    private final List<byte[]> values = new ArrayList<>();
    private long byteCount;
    private long pacedByteCount;
    private long pacedTimeNs = System.nanoTime();

    BulkPage(int maxBytes, DiskTableFiles tableFiles) {
        this.maxBytes = maxBytes;
        this.tableFiles = tableFiles;
    }

    /** Adds the cursor's value under {@code key}, or returns false if the page is full. */
    boolean addRow(byte[] key, RowCursor cursor) {
        if (byteCount >= maxBytes) {
            return false;
        }
        byte[] value = cursor.getValue();
        keys.add(key);
        values.add(value);
        byteCount += key.length + value.length;
        if (byteCount - pacedByteCount >= StateDatabase.READAHEAD_BYTES) {
            paceReads();
        }
        return true;
    }

    StorePage finish(byte @Nullable [] nextKey) {
        if (byteCount > pacedByteCount) {
            paceReads();
        }
        return new StorePage(keys, values, nextKey);
    }

    private void paceReads() {
        tableFiles.paceRead(byteCount - pacedByteCount, System.nanoTime() - pacedTimeNs);
        pacedTimeNs = System.nanoTime();
        pacedByteCount = byteCount;
    }
}
