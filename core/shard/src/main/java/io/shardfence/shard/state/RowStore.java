package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyValueStore;
import java.util.Arrays;
import java.util.function.LongConsumer;
import net.openhft.hashing.LongHashFunction;
import org.jspecify.annotations.Nullable;

/** Owned and staged rows, and their digests. */
final class RowStore {
    /** Counted for each row, so that only a chunk without rows has a byte count of 0. */
    static final int ROW_OVERHEAD_BYTES = 8;

    private static final LongHashFunction HASH = LongHashFunction.xx();

    private final KeyValueStore store;
    private final ChunkDigests digests;
    /** Holds only rows that exist, or that were discarded under a storage id that their chunk never has again. */
    private final RowDigestCache cache;

    private final long cacheNamespace;

    RowStore(KeyValueStore store, ChunkDigests digests, RowDigestCache cache) {
        this.store = store;
        this.digests = digests;
        this.cache = cache;
        this.cacheNamespace = cache.createNamespace();
    }

    byte @Nullable [] get(long storageId, RowAddress row) {
        return digests.mayHaveRows(row.chunk(), row.chunk() + 1)
                ? store.get(StoreKeys.encodeRow(storageId, row.position(), row.key()))
                : null;
    }

    /** Returns whether any row lies from {@code first} to {@code last}, both inclusive. */
    boolean hasRows(long storageId, RowAddress first, RowAddress last) {
        boolean[] found = {false};
        if (digests.mayHaveRows(first.chunk(), last.chunk() + 1)) {
            byte[] lastKey = StoreKeys.encodeRow(storageId, last.position(), last.key());
            store.scan(
                    StoreKeys.encodeRow(storageId, first.position(), first.key()),
                    Arrays.copyOf(lastKey, lastKey.length + 1),
                    (key, value) -> {
                        found[0] = true;
                        return false;
                    });
        }
        return found[0];
    }

    /** Writes the row at once. The chunk's digest changes, and {@code onByteChange} runs, once the old row is known. */
    void overwrite(long storageId, RowAddress row, byte[] value, LongConsumer onByteChange) {
        int chunk = row.chunk();
        byte[] storeKey = StoreKeys.encodeRow(storageId, row.position(), row.key());
        RowDigest digest = computeDigest(storeKey, value);
        RowDigest cached = cache.put(cache.computeFingerprint(cacheNamespace, storeKey), digest);
        if (cached != null || !digests.mayHaveRows(chunk, chunk + 1)) {
            store.put(storeKey, value);
            onByteChange.accept(updateDigest(chunk, cached == null ? RowDigest.NO_ROW : cached, digest));
            return;
        }
        digests.beginPendingChange(chunk);
        store.exchange(storeKey, value, oldValue -> {
            RowDigest oldDigest = computeDigest(storeKey, oldValue);
            return () -> {
                digests.endPendingChange(chunk);
                onByteChange.accept(updateDigest(chunk, oldDigest, digest));
            };
        });
    }

    /** Replaces {@code oldValue} by {@code newValue}, where null means no row. Returns the change in bytes. */
    long replace(long storageId, RowAddress row, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
        byte[] storeKey = StoreKeys.encodeRow(storageId, row.position(), row.key());
        if (oldValue != null) {
            cache.remove(cache.computeFingerprint(cacheNamespace, storeKey));
        }
        if (newValue != null) {
            store.put(storeKey, newValue);
        } else if (oldValue != null) {
            store.delete(storeKey);
        }
        return updateDigest(row.chunk(), computeDigest(storeKey, oldValue), computeDigest(storeKey, newValue));
    }

    private long updateDigest(int chunk, RowDigest oldRow, RowDigest newRow) {
        long byteChange = (long) newRow.byteCount() - oldRow.byteCount();
        digests.add(chunk, byteChange, newRow.checksum() - oldRow.checksum());
        return byteChange;
    }

    private static RowDigest computeDigest(byte[] storeKey, byte @Nullable [] value) {
        if (value == null) {
            return RowDigest.NO_ROW;
        }
        // The storage id is left out, because it differs between donor and recipient.
        int keyLength = StoreKeys.getKeyLength(storeKey);
        long keyHash = HASH.hashBytes(storeKey, storeKey.length - keyLength, keyLength);
        return new RowDigest(
                ROW_OVERHEAD_BYTES + keyLength + value.length,
                HASH.hashLong(Long.rotateLeft(keyHash, 1) ^ HASH.hashBytes(value)));
    }
}
