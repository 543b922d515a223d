package io.shardfence.shard.state;

import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.GarbageRange;
import io.shardfence.protocol.wire.ShardCheckpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The key ranges of dead rows and change records. Each replica deletes them at the pace of its {@link GarbageCollector}.
 * Repeating a deletion after a crash is harmless, because a storage id is never used again for a deleted range.
 */
final class Garbage {
    /** Above this size one range tombstone costs less than a tombstone for each key. */
    private static final long MAX_POINT_DELETE_BYTES = 32 << 10;

    private static final int MAX_KEYS_PER_STEP = 128;

    private final KeyValueStore store;
    private final ArrayDeque<GarbageRange> smallRanges = new ArrayDeque<>();
    private final ArrayDeque<GarbageRange> largeRanges = new ArrayDeque<>();

    Garbage(KeyValueStore store, ShardCheckpoint checkpoint) {
        this.store = store;
        checkpoint.getGarbageList().forEach(this::addRange);
    }

    void add(byte[] start, byte[] end, long byteCount) {
        if (byteCount > 0) {
            addRange(GarbageRange.newBuilder()
                    .setStart(UnsafeByteOperations.unsafeWrap(start))
                    .setEnd(UnsafeByteOperations.unsafeWrap(end))
                    .setByteCount(byteCount)
                    .build());
        }
    }

    boolean hasSmallRange() {
        return !smallRanges.isEmpty();
    }

    boolean hasLargeRange() {
        return !largeRanges.isEmpty();
    }

    /** Deletes up to {@link #MAX_KEYS_PER_STEP} keys of the oldest small range. */
    void deleteSomeKeys() {
        GarbageRange range = smallRanges.remove();
        List<byte[]> keys = new ArrayList<>();
        store.scan(range.getStart().toByteArray(), range.getEnd().toByteArray(), (key, value) -> {
            if (keys.size() < MAX_KEYS_PER_STEP) {
                return keys.add(key);
            }
            smallRanges.addFirst(range.toBuilder()
                    .setStart(UnsafeByteOperations.unsafeWrap(key))
                    .build());
            return false;
        });
        keys.forEach(store::delete);
    }

    void deleteLargeRange() {
        GarbageRange range = largeRanges.remove();
        store.deleteRange(range.getStart().toByteArray(), range.getEnd().toByteArray());
    }

    void saveCheckpoint(ShardCheckpoint.Builder checkpoint) {
        checkpoint.addAllGarbage(smallRanges).addAllGarbage(largeRanges);
    }

    private void addRange(GarbageRange range) {
        (range.getByteCount() > MAX_POINT_DELETE_BYTES ? largeRanges : smallRanges).add(range);
    }
}
