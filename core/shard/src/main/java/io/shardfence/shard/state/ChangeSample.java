package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;

/**
 * Estimates the bytes of the distinct keys that have changed in a copy from one change on. A catch-up sends each key once, however often
 * it was written. It is local to a replica, and serves only the progress that the donor reports.
 */
final class ChangeSample {
    private static final int MAX_ENTRY_COUNT = 32;

    private final long firstIndex;
    private final ByteSample rows = new ByteSample();

    ChangeSample(long firstIndex) {
        this.firstIndex = firstIndex;
    }

    void addChange(ByteString key, int rowBytes) {
        rows.setRowSize(Positions.hashWholeKey(key), rowBytes, MAX_ENTRY_COUNT);
    }

    /** Estimates an upper bound for the changes from {@code index} on. Each that precedes the sample counts {@code meanChangeBytes}. */
    long estimateBytesFrom(long index, long meanChangeBytes) {
        return rows.getByteCount() + Math.max(0, firstIndex - index) * meanChangeBytes;
    }
}
