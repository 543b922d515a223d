package io.shardfence.raft.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The terms of consecutive entries, run-length encoded. Terms never decrease along a log. */
final class TermRuns {
    private final LongArrayList startIndexes = new LongArrayList();
    private final LongArrayList terms = new LongArrayList();

    void reset(long index, long term) {
        startIndexes.clear();
        terms.clear();
        append(index, term);
    }

    void append(long index, long term) {
        if (terms.isEmpty() || terms.getLong(terms.size() - 1) != term) {
            startIndexes.add(index);
            terms.add(term);
        }
    }

    long getTerm(long index) {
        return terms.getLong(findRun(index));
    }

    /** Returns the last index whose term is at most {@code term}, which may be before or after the log. */
    long findLastIndex(long term) {
        int run = terms.size();
        while (run > 0 && terms.getLong(run - 1) > term) {
            run--;
        }
        return run == terms.size() ? Long.MAX_VALUE : startIndexes.getLong(run) - 1;
    }

    void removeAfter(long index) {
        int size = findRun(index) + 1;
        startIndexes.size(size);
        terms.size(size);
    }

    void removeBefore(long index) {
        int run = findRun(index);
        startIndexes.removeElements(0, run);
        terms.removeElements(0, run);
        startIndexes.set(0, index);
    }

    private int findRun(long index) {
        int lastRun = terms.size() - 1;
        if (index >= startIndexes.getLong(lastRun)) {
            return lastRun;
        }
        int run = Arrays.binarySearch(startIndexes.elements(), 0, lastRun, index);
        return run >= 0 ? run : -run - 2;
    }
}
