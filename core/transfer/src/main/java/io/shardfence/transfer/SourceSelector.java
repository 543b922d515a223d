package io.shardfence.transfer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Knows how much of one file each source has, and chooses the source to pull from. */
final class SourceSelector {
    static final int NONE = 0;

    private static final long MISSING = -1;
    private static final long UNKNOWN = -2;
    private static final long CORRUPT = -3;

    /** In order of preference: the readable bytes, or one of the negative constants. */
    private Map<Integer, Long> states = new LinkedHashMap<>();

    private int current = NONE;

    void setSources(List<Integer> sources) {
        Map<Integer, Long> newStates = new LinkedHashMap<>();
        sources.forEach(source -> newStates.put(source, states.getOrDefault(source, UNKNOWN)));
        states = newStates;
        if (!states.containsKey(current)) {
            current = sources.isEmpty() ? NONE : sources.get(0);
        }
    }

    Set<Integer> getSources() {
        return states.keySet();
    }

    int getCurrent() {
        return current;
    }

    /** Returns a negative number if the source has nothing to offer. */
    long getReadableByteCount(int source) {
        return states.getOrDefault(source, UNKNOWN);
    }

    boolean isMissing(int source) {
        return getReadableByteCount(source) == MISSING;
    }

    boolean isCorrupt(int source) {
        return getReadableByteCount(source) == CORRUPT;
    }

    boolean areAllMissingOrCorrupt() {
        return states.keySet().stream().allMatch(source -> isMissing(source) || isCorrupt(source));
    }

    void onStatus(int source, long readableByteCount) {
        if (!isCorrupt(source)) {
            states.replace(source, Math.max(MISSING, readableByteCount));
        }
    }

    void markCorrupt(int source) {
        states.replace(source, CORRUPT);
    }

    /** Moves to the next source in cyclic order that satisfies {@code isUsable}, if there is one. */
    boolean advance(IntPredicate isUsable) {
        List<Integer> sources = List.copyOf(states.keySet());
        int index = sources.indexOf(current);
        for (int step = 1; step < sources.size(); step++) {
            int source = sources.get((index + step) % sources.size());
            if (isUsable.test(source)) {
                current = source;
                return true;
            }
        }
        return false;
    }
}
