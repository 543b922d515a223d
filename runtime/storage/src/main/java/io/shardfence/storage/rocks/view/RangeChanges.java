package io.shardfence.storage.rocks.view;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.overlay.RangeMap;
import java.util.Arrays;
import java.util.TreeSet;

/** The keys and subranges of one range that RocksDB may have changed since a snapshot. */
public final class RangeChanges {
    /** The heap that an entry takes beyond its keys. */
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    public final TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    public final RangeMap<Boolean> subranges = new RangeMap<>();
    private final KeyRange range;
    private long byteCount;

    public RangeChanges(KeyRange range) {
        this.range = range;
    }

    void addKey(byte[] key) {
        if (subranges.findEntry(key) == null && keys.add(key)) {
            byteCount += ENTRY_OVERHEAD_BYTES + key.length;
        }
    }

    /** Only the part of {@code changedRange} within the range counts. */
    void addRange(KeyRange changedRange) {
        KeyRange subrange = range.intersect(changedRange);
        if (!subrange.isEmpty()) {
            subranges.put(subrange, true);
            byteCount += 2L * ENTRY_OVERHEAD_BYTES + subrange.start().length + subrange.end().length;
        }
    }

    /** Frees the memory, by treating the whole range as changed. */
    void collapse() {
        keys.clear();
        subranges.put(range, true);
        byteCount = 0;
    }

    long getByteCount() {
        return byteCount;
    }
}
