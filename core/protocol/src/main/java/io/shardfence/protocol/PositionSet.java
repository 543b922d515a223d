package io.shardfence.protocol;

import io.shardfence.protocol.wire.ChunkRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * An immutable set of positions. {@code bounds} has the first and the last position of each range, as messages carry them. The ranges
 * ascend as unsigned numbers, and neither overlap nor touch.
 */
public record PositionSet(List<Long> bounds) {
    public static final PositionSet EMPTY = new PositionSet(List.of());

    public PositionSet {
        bounds = List.copyOf(bounds);
    }

    /** Both positions are inclusive. */
    public static PositionSet createRange(long firstPosition, long lastPosition) {
        return new PositionSet(List.of(firstPosition, lastPosition));
    }

    public static PositionSet createFromChunks(ChunkSpace space, List<ChunkRange> ranges) {
        return createUnion(ranges.stream()
                .map(range -> createRange(
                        space.getFirstPosition(range.getStart()), space.getLastPosition(range.getEnd() - 1)))
                .toList());
    }

    public static PositionSet createUnion(Collection<PositionSet> sets) {
        List<List<Long>> ranges = new ArrayList<>();
        for (PositionSet set : sets) {
            for (int index = 0; index < set.bounds.size(); index += 2) {
                ranges.add(set.bounds.subList(index, index + 2));
            }
        }
        ranges.sort(Comparator.comparing(range -> range.get(0), Long::compareUnsigned));
        List<Long> merged = new ArrayList<>();
        for (List<Long> range : ranges) {
            int lastIndex = merged.size() - 1;
            if (merged.isEmpty()
                    || (merged.get(lastIndex) != -1
                            && Long.compareUnsigned(merged.get(lastIndex) + 1, range.get(0)) < 0)) {
                merged.addAll(range);
            } else if (Long.compareUnsigned(merged.get(lastIndex), range.get(1)) < 0) {
                merged.set(lastIndex, range.get(1));
            }
        }
        return new PositionSet(merged);
    }

    public boolean isEmpty() {
        return bounds.isEmpty();
    }

    public boolean contains(long position) {
        return overlapsRange(position, position);
    }

    /** Both positions are inclusive. */
    public boolean overlapsRange(long firstPosition, long lastPosition) {
        if (bounds.isEmpty()) {
            return false;
        }
        int match = Collections.binarySearch(bounds, firstPosition, Long::compareUnsigned);
        int nextIndex = -match - 1;
        // If the next bound has an odd index, it ends the range that contains firstPosition.
        return match >= 0
                || nextIndex % 2 == 1
                || (nextIndex < bounds.size() && Long.compareUnsigned(bounds.get(nextIndex), lastPosition) <= 0);
    }

    public PositionSet addAll(PositionSet other) {
        return createUnion(List.of(this, other));
    }

    public PositionSet removeAll(PositionSet other) {
        return computeComplement().addAll(other).computeComplement();
    }

    public PositionSet retainAll(PositionSet other) {
        return removeAll(other.computeComplement());
    }

    /** Returns a superset with at most {@code maxRangeCount} ranges, whose last one also covers all further ranges and their gaps. */
    public PositionSet limitRangeCount(int maxRangeCount) {
        if (bounds.size() <= 2 * maxRangeCount) {
            return this;
        }
        List<Long> limited = new ArrayList<>(bounds.subList(0, 2 * maxRangeCount - 1));
        limited.add(bounds.get(bounds.size() - 1));
        return new PositionSet(limited);
    }

    private PositionSet computeComplement() {
        List<Long> gaps = new ArrayList<>();
        long gapStart = 0;
        for (int index = 0; index < bounds.size(); index += 2) {
            if (bounds.get(index) != 0) {
                gaps.addAll(List.of(gapStart, bounds.get(index) - 1));
            }
            gapStart = bounds.get(index + 1) + 1;
        }
        if (bounds.isEmpty() || gapStart != 0) {
            gaps.addAll(List.of(gapStart, -1L));
        }
        return new PositionSet(gaps);
    }
}
