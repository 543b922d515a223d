package io.shardfence.simulator.conformance;

import java.util.HashMap;
import java.util.Map;

/** Numbers the ids of the code in order of appearance, as the model does. */
final class IdTable<T> {
    private final Map<T, Integer> indexes = new HashMap<>();
    private final int firstIndex;

    IdTable(int firstIndex) {
        this.firstIndex = firstIndex;
    }

    boolean contains(T id) {
        return indexes.containsKey(id);
    }

    int getIndex(T id) {
        return indexes.computeIfAbsent(id, unused -> firstIndex + indexes.size());
    }
}
