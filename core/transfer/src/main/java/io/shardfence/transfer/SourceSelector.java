package io.shardfence.transfer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Knows how much of one file each source has, and chooses the source to pull from. */
final class SourceSelector {
    /** In order of preference. */
    final List<Integer> nodes;

    /** Negative for a source that lacks the file, and absent for one that has not answered. */
    private final Map<Integer, Long> readableByteCounts = new LinkedHashMap<>();

    private int currentIndex;

    SourceSelector(List<Integer> nodes) {
        this.nodes = nodes;
    }

    int getCurrent() {
        return nodes.get(currentIndex);
    }

    long getReadableByteCount(int source) {
        return readableByteCounts.getOrDefault(source, 0L);
    }

    boolean areAllMissing() {
        return nodes.stream().allMatch(source -> getReadableByteCount(source) < 0);
    }

    void onStatus(int source, long readableByteCount) {
        readableByteCounts.put(source, readableByteCount);
    }

    /** Moves to the next source in cyclic order that satisfies {@code isUsable}, if there is one. */
    boolean advance(IntPredicate isUsable) {
        for (int step = 1; step < nodes.size(); step++) {
            int index = (currentIndex + step) % nodes.size();
            if (isUsable.test(nodes.get(index))) {
                currentIndex = index;
                return true;
            }
        }
        return false;
    }
}
