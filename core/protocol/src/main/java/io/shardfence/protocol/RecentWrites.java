package io.shardfence.protocol;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * An upper bound on the logical time of each key's latest write. It is exact for the most recently written keys, and all
 * others share one bound. A key is given by {@link Positions#hashWholeKey}. See journal/decisions/abandoned-writes.md.
 */
public final class RecentWrites {
    static final int MAX_KEY_COUNT = 1 << 16;

    /** In the order of the latest writes. */
    private final Long2ObjectLinkedOpenHashMap<Writes> keys = new Long2ObjectLinkedOpenHashMap<>();

    private final Writes evicted = new Writes();

    /** Describes the latest run of writes by one writer, and the time of all earlier ones. */
    private static final class Writes {
        long writer;
        long maxSequence;
        long runTime;
        long earlierTime;
        /** When the latest write of any writer entered the log. The other times are those of arrivals. */
        long passTime;

        void addWrite(long newWriter, long sequence, long time) {
            if (newWriter != writer) {
                earlierTime = Math.max(earlierTime, runTime);
                writer = newWriter;
                maxSequence = sequence;
            }
            maxSequence = Math.max(maxSequence, sequence);
            runTime = Math.max(runTime, time);
        }

        long getConflictTime(long otherWriter, long sequence) {
            return Math.max(earlierTime, otherWriter != writer || maxSequence > sequence ? runTime : 0);
        }
    }

    /** Leaves out lower sequences of the same writer where it can, because they began before {@code sequence}. */
    public long getConflictTime(long keyHash, long writer, long sequence) {
        Writes writes = keys.get(keyHash);
        // A key may have been evicted before its latest write.
        return Math.max(
                evicted.getConflictTime(writer, sequence),
                writes == null ? 0 : writes.getConflictTime(writer, sequence));
    }

    /** Returns an upper bound on the {@code passTime} of every write of the key. */
    public long getLastPassTime(long keyHash) {
        Writes writes = keys.get(keyHash);
        return writes == null ? evicted.passTime : writes.passTime;
    }

    public void addWrite(long keyHash, long writer, long sequence, long time) {
        addWrite(keyHash, writer, sequence, time, time);
    }

    /** {@code passTime} must not decrease from one call to the next. */
    public void addWrite(long keyHash, long writer, long sequence, long time, long passTime) {
        Writes writes = keys.getAndMoveToLast(keyHash);
        if (writes == null) {
            writes = keys.size() < MAX_KEY_COUNT ? new Writes() : evictOldestKey();
            keys.put(keyHash, writes);
        }
        writes.addWrite(writer, sequence, time);
        writes.passTime = passTime;
    }

    /** Returns the emptied entry, so that a full table allocates nothing. */
    private Writes evictOldestKey() {
        Writes oldest = keys.removeFirst();
        evicted.addWrite(oldest.writer, oldest.maxSequence, oldest.runTime);
        evicted.earlierTime = Math.max(evicted.earlierTime, oldest.earlierTime);
        evicted.passTime = oldest.passTime;
        oldest.maxSequence = 0;
        oldest.runTime = 0;
        oldest.earlierTime = 0;
        return oldest;
    }
}
