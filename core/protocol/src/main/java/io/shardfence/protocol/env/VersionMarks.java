package io.shardfence.protocol.env;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The marks of one key range. A mark is an ascending number that says how far the store had been written when a version
 * began, so that nothing up to it holds a row of that version or a later one. The mark 0 covers nothing. Immutable.
 */
public final class VersionMarks {
    public static final VersionMarks EMPTY = new VersionMarks(new TreeMap<>());

    /** As many as the row versions whose deletes a shard may keep. */
    private static final int MAX_MARK_COUNT = 512;

    private final NavigableMap<Integer, Long> marksByVersion;

    public VersionMarks(SortedMap<Integer, Long> marksByVersion) {
        this.marksByVersion = new TreeMap<>(marksByVersion);
        while (this.marksByVersion.size() > MAX_MARK_COUNT) {
            this.marksByVersion.pollFirstEntry();
        }
    }

    /**
     * Ignores a version that is not above all earlier ones. The log's replay repeats versions, after files that were ingested
     * later have become durable. A rollback repeats them too, while the deleted rows of the former history are still in files.
     */
    public VersionMarks addMark(int version, long mark) {
        if (marksByVersion.ceilingKey(version) != null) {
            return this;
        }
        TreeMap<Integer, Long> marks = new TreeMap<>(marksByVersion);
        marks.put(version, mark);
        return new VersionMarks(marks);
    }

    /** Lowers the marks of the versions above {@code lastKeptVersion} to at most {@code maxMark}. */
    public VersionMarks limitMarks(int lastKeptVersion, long maxMark) {
        TreeMap<Integer, Long> marks = new TreeMap<>(marksByVersion);
        marks.tailMap(lastKeptVersion, false).replaceAll((version, mark) -> Math.min(mark, maxMark));
        return marks.equals(marksByVersion) ? this : new VersionMarks(marks);
    }

    /** Returns the highest mark up to which no row has {@code minVersion} or a later one. */
    public long findMark(int minVersion) {
        return marksByVersion.headMap(minVersion, true).values().stream().reduce(0L, Math::max);
    }

    public SortedMap<Integer, Long> getMarksByVersion() {
        return Collections.unmodifiableSortedMap(marksByVersion);
    }
}
