package io.shardfence.shard.state;

import org.jspecify.annotations.Nullable;

/**
 * Estimates the bytes of the distinct keys that have changed in a copy from one change on. A catch-up sends each key once, however often
 * it was written. It is local to a replica, and serves only the progress that the donor reports.
 */
final class ChangeSample {
    private static final int MAX_ENTRY_COUNT = 32;
    private static final byte[] NO_VALUE = {};

    private final long firstIndex;
    private final ByteSample rows = new ByteSample();

    ChangeSample(long firstIndex) {
        this.firstIndex = firstIndex;
    }

    /** {@code storeKey} is laid out as a row's. {@code value} is null for a delete, which still sends its key. */
    void addChange(byte[] storeKey, byte @Nullable [] value) {
        ChunkSamples.updateSample(
                rows, storeKey, StoreKeys.getKeyLength(storeKey), value == null ? NO_VALUE : value, MAX_ENTRY_COUNT);
    }

    /** Estimates an upper bound for the changes from {@code index} on. Each that precedes the sample counts {@code meanChangeBytes}. */
    long estimateBytesFrom(long index, long meanChangeBytes) {
        return rows.getByteCount() + Math.max(0, firstIndex - index) * meanChangeBytes;
    }
}
