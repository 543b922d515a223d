package io.shardfence.raft;

/** The end of a log. A greater position is more up to date. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
    static final LogPosition EMPTY = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    boolean isAtLeast(LogPosition other) {
        return compareTo(other) >= 0;
    }
}
