package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Collection;

/**
 * The keys of an outgoing copy that changed since its last batch, in the order of their last change. This is a leader's
 * cache of the stored changed keys, with which the last batch before a cutover costs no scan.
 */
public final class RecentChanges {
    private final Object2ObjectLinkedOpenHashMap<ByteString, Change> changes = new Object2ObjectLinkedOpenHashMap<>(0);
    private final int maxKeyCount;
    /** Every change from this index on is listed, or superseded by one that is. */
    private long firstIndex;

    private long byteCount;

    record Change(ByteString key, long index, int rowBytes) {}

    RecentChanges(long firstIndex, int maxKeyCount) {
        this.firstIndex = firstIndex;
        this.maxKeyCount = maxKeyCount;
    }

    public boolean containsKey(ByteString key) {
        return changes.containsKey(key);
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getByteCount() {
        return byteCount;
    }

    Collection<Change> getAll() {
        return changes.values();
    }

    void addChange(Change change) {
        Change superseded = changes.putAndMoveToLast(change.key(), change);
        byteCount += change.rowBytes() - (superseded == null ? 0 : superseded.rowBytes());
        if (changes.size() > maxKeyCount) {
            removeBelow(getAll().iterator().next().index() + 1);
        }
    }

    void removeBelow(long index) {
        firstIndex = Math.max(firstIndex, index);
        while (!changes.isEmpty() && getAll().iterator().next().index() < index) {
            byteCount -= changes.removeFirst().rowBytes();
        }
    }
}
