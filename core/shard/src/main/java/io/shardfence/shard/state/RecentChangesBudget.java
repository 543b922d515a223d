package io.shardfence.shard.state;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/** Limits the heap that all {@link RecentChanges} of one server take. The stored changed keys have whatever it evicts. */
public final class RecentChangesBudget {
    static final long MAX_HEAP_BYTES = 64 << 20;

    /** Those that are not empty. */
    private final Set<RecentChanges> caches = new LinkedHashSet<>();

    private long heapBytes;

    /** Records that the heap of {@code cache} has changed by {@code byteCount}. */
    void addHeapBytes(RecentChanges cache, long byteCount) {
        heapBytes += byteCount;
        if (cache.getHeapBytes() == 0) {
            caches.remove(cache);
        } else if (cache.getHeapBytes() == byteCount) {
            caches.add(cache);
        }
    }

    /** Evicts from the largest caches, because a copy that is close to its cutover has a small one. */
    void evictExcess() {
        while (heapBytes > MAX_HEAP_BYTES) {
            Collections.max(caches, Comparator.comparingLong(RecentChanges::getHeapBytes))
                    .removeOlderHalf();
        }
    }
}
