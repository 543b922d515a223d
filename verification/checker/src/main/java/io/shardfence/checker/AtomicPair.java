package io.shardfence.checker;

/** Two keys of one tag that every write changes together, to the same value id. */
public record AtomicPair(int firstKey, int secondKey) {
    /** What one atomic read returned, with {@link OperationLog#NO_ROW} for an absent row. */
    record Read(AtomicPair pair, long firstValue, long secondValue, String description) {}
}
