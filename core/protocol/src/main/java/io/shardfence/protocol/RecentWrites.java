package io.shardfence.protocol;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * An upper bound on the logical time of each key's latest write. It is exact for the most recently written keys, and all
 * others share one bound. A key is given by {@link Positions#hashWholeKey}. See journal/decisions/abandoned-writes.md.
 *
 * <p>Every write passes through here, so the entries are rows of one array. They are reused in about the order of their addresses,
 * and the collector has no reference to track.
 */
public final class RecentWrites {
    static final int MAX_KEY_COUNT = 1 << 16;

    // An entry describes the latest run of writes by one writer, and the time of all earlier ones.
    private static final int KEY_HASH = 0;
    private static final int WRITER = 1;
    private static final int MAX_SEQUENCE = 2;
    private static final int RUN_TIME = 3;
    private static final int EARLIER_TIME = 4;

    /** When the latest write of any writer entered the log. The other times are those of arrivals. */
    private static final int PASS_TIME = 5;

    // The offsets of its neighbors in a circular list, which is in the order of the latest writes.
    private static final int OLDER = 6;
    private static final int NEWER = 7;
    private static final int FIELD_COUNT = 8;

    /** The entry of all evicted keys. It is also the head of the list, and the offset of a key that is not in the map. */
    private static final int EVICTED = 0;

    private final Long2IntOpenHashMap offsets = new Long2IntOpenHashMap(0, 0.5f);
    private long[] fields = new long[FIELD_COUNT];

    /** Leaves out lower sequences of the same writer where it can, because they began before {@code sequence}. */
    public long getConflictTime(long keyHash, long writer, long sequence) {
        int entry = offsets.get(keyHash);
        boolean runConflicts = writer != fields[entry + WRITER] || fields[entry + MAX_SEQUENCE] > sequence;
        return Math.max(fields[entry + EARLIER_TIME], runConflicts ? fields[entry + RUN_TIME] : 0);
    }

    /** Returns an upper bound on the {@code passTime} of every write of the key. */
    public long getLastPassTime(long keyHash) {
        return fields[offsets.get(keyHash) + PASS_TIME];
    }

    public void addWrite(long keyHash, long writer, long sequence, long time) {
        addWrite(keyHash, writer, sequence, time, time);
    }

    /** {@code passTime} must not decrease from one call to the next. */
    public void addWrite(long keyHash, long writer, long sequence, long time, long passTime) {
        int entry = offsets.get(keyHash);
        if (entry == EVICTED) {
            entry = offsets.size() < MAX_KEY_COUNT ? allocateEntry() : evictOldestKey();
            // The key may have been evicted before, but later evictions are those of other keys.
            System.arraycopy(fields, EVICTED, fields, entry, FIELD_COUNT);
            fields[entry + KEY_HASH] = keyHash;
            offsets.put(keyHash, entry);
        } else {
            unlinkEntry(entry);
        }
        linkAsNewest(entry);
        addToEntry(entry, writer, sequence, time);
        fields[entry + PASS_TIME] = passTime;
    }

    private void addToEntry(int entry, long writer, long sequence, long time) {
        if (writer != fields[entry + WRITER]) {
            raiseField(entry + EARLIER_TIME, fields[entry + RUN_TIME]);
            fields[entry + WRITER] = writer;
            fields[entry + MAX_SEQUENCE] = sequence;
        }
        raiseField(entry + MAX_SEQUENCE, sequence);
        raiseField(entry + RUN_TIME, time);
    }

    private void raiseField(int offset, long value) {
        fields[offset] = Math.max(fields[offset], value);
    }

    private int allocateEntry() {
        int entry = (offsets.size() + 1) * FIELD_COUNT;
        if (entry == fields.length) {
            fields = Arrays.copyOf(fields, Math.min(2 * fields.length, (MAX_KEY_COUNT + 1) * FIELD_COUNT));
        }
        return entry;
    }

    /** Returns its entry, for reuse. */
    private int evictOldestKey() {
        int oldest = (int) fields[EVICTED + NEWER];
        unlinkEntry(oldest);
        offsets.remove(fields[oldest + KEY_HASH]);
        addToEntry(EVICTED, fields[oldest + WRITER], fields[oldest + MAX_SEQUENCE], fields[oldest + RUN_TIME]);
        raiseField(EVICTED + EARLIER_TIME, fields[oldest + EARLIER_TIME]);
        fields[EVICTED + PASS_TIME] = fields[oldest + PASS_TIME];
        return oldest;
    }

    private void unlinkEntry(int entry) {
        fields[(int) fields[entry + OLDER] + NEWER] = fields[entry + NEWER];
        fields[(int) fields[entry + NEWER] + OLDER] = fields[entry + OLDER];
    }

    private void linkAsNewest(int entry) {
        int newest = (int) fields[EVICTED + OLDER];
        fields[entry + OLDER] = newest;
        fields[entry + NEWER] = EVICTED;
        fields[newest + NEWER] = entry;
        fields[EVICTED + OLDER] = entry;
    }
}
