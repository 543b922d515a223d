package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** Owned and staged rows. A write reads nothing. */
final class RowStore {
    private final KeyValueStore store;
    private final ChunkSamples samples;
    private final PrefetchedKeys prefetched;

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

    /** Writes the row, or deletes it if {@code value} is null. Returns the change in the chunk's size. */
    long writeRow(long storageId, RowAddress row, byte @Nullable [] value) {
        byte[] rowKey = StoreKeys.encodeRow(storageId, row);
        if (value == null) {
            store.delete(rowKey);
        } else {
            store.put(rowKey, value);
        }
        prefetched.updateValue(rowKey, value);
        return samples.recordRow(row.chunk(), rowKey, value);
    }
}
