package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyValueStore.ExchangeListener;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A write in the {@link WriteQueue}. Its order and equality are those of its key, so it is its own hash map key. */
final class PendingWrite implements Comparable<PendingWrite> {
    /** A memtable insert and a point read take about as long as processing this many bytes of values. */
    private static final int INSERT_COST = 1 << 10;

    private static final int READ_COST = 6 << 10;

    final byte[] key;
    /** Null for a deletion. */
    final byte @Nullable [] value;

    /** Set before the write is queued, if the writer must read the previous value. */
    @Nullable
    ExchangeListener listener;

    @Nullable
    Runnable listenerTask;

    /** A later write of the same key is queued, so this one need not reach the database. */
    volatile boolean superseded;

    private final int keyHash;

    PendingWrite(byte[] key, byte @Nullable [] value) {
        this.key = key;
        this.value = value;
        this.keyHash = Arrays.hashCode(key);
    }

    int getByteCount() {
        return key.length + (value == null ? 0 : value.length);
    }

    int getCost() {
        return getByteCount() + INSERT_COST + (listener == null ? 0 : READ_COST);
    }

    @Override
    public int compareTo(PendingWrite other) {
        return Arrays.compareUnsigned(key, other.key);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PendingWrite write && Arrays.equals(key, write.key);
    }

    @Override
    public int hashCode() {
        return keyHash;
    }
}
