package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The keys of an outgoing copy that changed since its last batch, in the order of their last change. This is a cache
 * of the stored changed keys, with which the last batch before a cutover costs no scan. A follower knows of no batch, and
 * keeps the newest keys, so that it needs no scan either when it comes to lead.
 */
public final class RecentChanges {
    /** What a listed key takes on the heap beyond its bytes. */
    private static final int KEY_OVERHEAD_BYTES = 128;

    private final Object2ObjectLinkedOpenHashMap<ByteString, Change> changes = new Object2ObjectLinkedOpenHashMap<>(0);
    private final int maxKeyCount;
    private final RecentChangesBudget budget;
    /** Every change from this index on is listed, or superseded by one that is. */
    private long firstIndex;

    private long byteCount;
    private long heapBytes;
    private int supersededBytes = Integer.MAX_VALUE;

    /** {@code checksum} is that of {@link ChangedKeys#computeChecksum}, or null in a record of data directory 7 or earlier. */
    record Change(
            ByteString key,
            long index,
            int rowBytes,
            @Nullable Integer checksum) {}

    RecentChanges(long firstIndex, int maxKeyCount, RecentChangesBudget budget) {
        this.budget = budget;
        this.firstIndex = firstIndex;
        this.maxKeyCount = maxKeyCount;
    }

    /** Returns the bytes of the key and the stored value of the listed change of {@code key}, or 0 if there is none. */
    public int getListedBytes(ByteString key) {
        Change change = changes.get(key);
        return change == null ? 0 : change.rowBytes() - ChunkSamples.getRowBytes(0, 0);
    }

    /** Returns what {@link #getListedBytes} gave just before the last change, or the largest int if none is new since the last call. */
    public int takeSupersededBytes() {
        int result = supersededBytes;
        supersededBytes = Integer.MAX_VALUE;
        return result;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getByteCount() {
        return byteCount;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    Collection<Change> getAll() {
        return changes.values();
    }

    void addChange(Change change) {
        supersededBytes = getListedBytes(change.key());
        // The map keeps the key of its first entry, so a superseding change would retain a second copy.
        Change superseded = changes.remove(change.key());
        changes.put(change.key(), change);
        byteCount += change.rowBytes() - (superseded == null ? 0 : superseded.rowBytes());
        if (superseded == null) {
            addHeapBytes(getHeapBytes(change));
        }
        if (changes.size() > maxKeyCount) {
            removeOldest();
        }
        budget.evictExcess();
    }

    void removeBelow(long index) {
        firstIndex = Math.max(firstIndex, index);
        while (!changes.isEmpty() && getAll().iterator().next().index() < index) {
            Change removed = changes.removeFirst();
            byteCount -= removed.rowBytes();
            addHeapBytes(-getHeapBytes(removed));
        }
    }

    void removeOlderHalf() {
        for (int keptCount = changes.size() / 2; changes.size() > keptCount; ) {
            removeOldest();
        }
    }

    private void removeOldest() {
        removeBelow(getAll().iterator().next().index() + 1);
    }

    private void addHeapBytes(long addedBytes) {
        heapBytes += addedBytes;
        budget.addHeapBytes(this, addedBytes);
    }

    private static int getHeapBytes(Change change) {
        return KEY_OVERHEAD_BYTES + change.key().size();
    }
}
