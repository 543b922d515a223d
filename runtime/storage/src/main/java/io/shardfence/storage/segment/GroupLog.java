package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** One group's metadata, and where each of its entries is stored. */
final class GroupLog {
    /** During replay, the location of an entry whose segment was freed. A later record relocates or discards it. */
    static final long MISSING = 0;

    private final SegmentList segments;
    private final LongArrayList locations = new LongArrayList();
    private final IntArrayList sizes = new IntArrayList();
    private final LongArrayList terms = new LongArrayList();
    private long firstIndex = 1;

    ByteString metadata = ByteString.EMPTY;

    GroupLog(SegmentList segments) {
        this.segments = segments;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getNextIndex() {
        return firstIndex + locations.size();
    }

    boolean hasEntry(long index) {
        return index >= firstIndex && index < getNextIndex();
    }

    long getLocation(long index) {
        return locations.getLong(getSlot(index));
    }

    int getSize(long index) {
        return sizes.getInt(getSlot(index));
    }

    long[] copyTerms() {
        return terms.toLongArray();
    }

    /** Discards the entries from {@code nextIndex} onwards, or adds missing ones up to it. */
    void setNextIndex(long nextIndex) {
        int entryCount = getSlot(nextIndex);
        releaseSlots(entryCount, locations.size());
        // add() grows the arrays geometrically. size() would copy them for every entry.
        while (locations.size() < entryCount) {
            locations.add(MISSING);
            sizes.add(0);
            terms.add(0);
        }
        locations.size(entryCount);
        sizes.size(entryCount);
        terms.size(entryCount);
    }

    void setEntry(LogRecord record, long location) {
        int slot = getSlot(record.index());
        releaseSlots(slot, slot + 1);
        locations.set(slot, location);
        sizes.set(slot, record.getSize());
        terms.set(slot, record.term());
        segments.addLiveBytes(location, record.getSize());
    }

    /** Discards the entries below {@code newFirstIndex}, which is at most the next index. */
    void compact(long newFirstIndex) {
        int entryCount = getSlot(newFirstIndex);
        releaseSlots(0, entryCount);
        locations.removeElements(0, entryCount);
        sizes.removeElements(0, entryCount);
        terms.removeElements(0, entryCount);
        firstIndex = newFirstIndex;
    }

    void reset(long nextIndex) {
        setNextIndex(firstIndex);
        firstIndex = nextIndex;
    }

    private int getSlot(long index) {
        return Math.toIntExact(index - firstIndex);
    }

    private void releaseSlots(int startSlot, int endSlot) {
        for (int slot = startSlot; slot < endSlot; slot++) {
            if (locations.getLong(slot) != MISSING) {
                segments.addLiveBytes(locations.getLong(slot), -sizes.getInt(slot));
            }
        }
    }
}
