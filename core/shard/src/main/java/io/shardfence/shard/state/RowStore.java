package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** Owned and staged rows. A write reads nothing. */
final class RowStore {
    /** A power of two. Positions that share a counter only cause needless snapshots. */
    private static final int WRITE_COUNTER_COUNT = 256;

    private final int[] writeCounts = new int[WRITE_COUNTER_COUNT];
    private final KeyValueStore store;
    private final ChunkSamples samples;
    private final PrefetchedKeys prefetched;
    private long writtenByteCount;

    RowStore(KeyValueStore store, ChunkSamples samples, PrefetchedKeys prefetched) {
        this.store = store;
        this.samples = samples;
        this.prefetched = prefetched;
    }

    boolean hasRow(long storageId, RowAddress row) {
        return getPrefetchedValue(storageId, row) != null;
    }

    byte @Nullable [] getPrefetchedValue(long storageId, RowAddress row) {
        return prefetched.getValue(StoreKeys.encodeRow(storageId, row));
    }

    /** Returns a number that changes with every write of a row at {@code position}. */
    int getWriteCount(long position) {
        return writeCounts[(int) position & (WRITE_COUNTER_COUNT - 1)];
    }

    /** Returns the bytes of the keys and values that this instance has written. */
    long getWrittenByteCount() {
        return writtenByteCount;
    }

    /** Writes the row, or deletes it if {@code value} is null. Returns the change in the chunk's size. */
    long writeRow(long storageId, RowAddress row, byte @Nullable [] value) {
        byte[] rowKey = StoreKeys.encodeRow(storageId, row);
        writeCounts[(int) row.position() & (WRITE_COUNTER_COUNT - 1)]++;
        if (value == null) {
            store.delete(rowKey);
        } else {
            store.put(rowKey, value);
            writtenByteCount += rowKey.length + value.length;
        }
        prefetched.updateValue(rowKey, value);
        return samples.recordRow(row.chunk(), rowKey, value);
    }
}
