package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyValueStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Owned and staged rows. A write reads nothing. */
final class RowStore {
    private final KeyValueStore store;
    private final ChunkSamples samples;
    private final PrefetchedValues prefetched;

    RowStore(KeyValueStore store, ChunkSamples samples, PrefetchedValues prefetched) {
        this.store = store;
        this.samples = samples;
        this.prefetched = prefetched;
    }

    /** Adds to {@code keys} what {@link #hasRow} needs from the store. */
    void collectRead(long storageId, RowAddress row, List<byte[]> keys) {
        byte[] rowKey = StoreKeys.encodeRow(storageId, row);
        if (samples.mayHaveRows(row.chunk(), row.chunk() + 1)) {
            keys.add(rowKey);
        } else {
            prefetched.putValue(rowKey, null);
        }
    }

    boolean hasRow(long storageId, RowAddress row) {
        return prefetched.getValue(StoreKeys.encodeRow(storageId, row)) != null;
    }

    /** Writes the row, or deletes it if {@code value} is null. Returns the change in the chunk's size. */
    long writeRow(long storageId, RowAddress row, byte @Nullable [] value) {
        byte[] rowKey = StoreKeys.encodeRow(storageId, row);
        if (value == null) {
            store.delete(rowKey);
        } else {
            store.put(rowKey, value);
        }
        prefetched.replaceValue(rowKey, value);
        return samples.recordRow(row.chunk(), rowKey, value);
    }
}
