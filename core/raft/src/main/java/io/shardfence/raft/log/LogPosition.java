package io.shardfence.raft.log;

/** The end of a log. A greater position is more up to date. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean isAtLeast(LogPosition other) {
        return compareTo(other) >= 0;
    }
}
