package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Collects deleted ranges that are too small to compact alone, and finds the spans where they add up. */
final class GarbageMap {
    /** The map starts again at this size, and leaves what it held to ordinary compaction. */
    private static final int MAX_RANGE_COUNT = 1 << 16;

    /** Less garbage than this share of a table file does not justify rewriting files. */
    private static final int MIN_GARBAGE_DIVISOR = 16;

    private static final int MAX_LIVE_FILES_PER_SPAN = 2;

    private final TreeMap<byte[], Garbage> ranges = new TreeMap<>(Arrays::compareUnsigned);
    private final long tableFileBytes;
    private final ToLongFunction<KeyRange> sizeEstimator;
    private boolean changed;

    /** {@code sizeEstimator} returns the bytes of a range in the table files, including garbage. */
    GarbageMap(long tableFileBytes, ToLongFunction<KeyRange> sizeEstimator) {
        this.tableFileBytes = tableFileBytes;
        this.sizeEstimator = sizeEstimator;
    }

    boolean isWorthCompacting(long garbageByteCount) {
        return garbageByteCount >= tableFileBytes / MIN_GARBAGE_DIVISOR;
    }

    void add(Garbage garbage) {
        if (ranges.size() >= MAX_RANGE_COUNT) {
            ranges.clear();
        }
        ranges.put(garbage.range().start(), garbage);
        changed = true;
    }

    /** Removes a span that is worth compacting and returns it, or returns null if there is none. */
    @Nullable
    KeyRange takeSpan() {
        KeyRange span = changed ? findSpan(List.copyOf(ranges.values())) : null;
        changed = span != null;
        if (span != null) {
            ranges.subMap(span.start(), span.end()).clear();
        }
        return span;
    }

    private @Nullable KeyRange findSpan(List<Garbage> candidates) {
        long garbageBytes = candidates.stream().mapToLong(Garbage::byteCount).sum();
        if (!isWorthCompacting(garbageBytes)) {
            return null;
        }
        KeyRange span = new KeyRange(
                candidates.get(0).range().start(),
                candidates.get(candidates.size() - 1).range().end());
        if (candidates.size() == 1
                || sizeEstimator.applyAsLong(span) - garbageBytes <= MAX_LIVE_FILES_PER_SPAN * tableFileBytes) {
            return span;
        }
        int middle = candidates.size() / 2;
        KeyRange first = findSpan(candidates.subList(0, middle));
        return first != null ? first : findSpan(candidates.subList(middle, candidates.size()));
    }

    record Garbage(KeyRange range, long byteCount) {}
}
