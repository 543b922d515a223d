package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** One group's metadata, and where each of its entries is stored. An entry takes 24 bytes of memory. */
final class GroupLog {
    /** During replay, the location of an entry whose segment was freed. A later record relocates or discards it. */
    static final long MISSING = 0;

    private static final int MIN_CAPACITY = 1_024;

    private final SegmentList segments;
    private final LongArrayList locations = new LongArrayList();
    private final IntArrayList sizes = new IntArrayList();
    /** A leadership id uses all 63 bits, so nothing can share its word. */
    private final LongArrayList terms = new LongArrayList();

    private final IntArrayList tags = new IntArrayList();

    private long firstIndex = 1;
    /** The slots before this one belong to compacted entries. */
    private int firstSlot;

    ByteString metadata = ByteString.EMPTY;

    GroupLog(SegmentList segments) {
        this.segments = segments;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getNextIndex() {
        return firstIndex + locations.size() - firstSlot;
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
        return Arrays.copyOfRange(terms.elements(), firstSlot, terms.size());
    }

    byte[] copyTags() {
        byte[] copy = new byte[tags.size() - firstSlot];
        for (int position = 0; position < copy.length; position++) {
            copy[position] = (byte) tags.getInt(firstSlot + position);
        }
        return copy;
    }

    /** Returns the last entry stored below {@code location}, or 0. Relocation leaves locations in any order. */
    long findLastIndexBelow(long location) {
        for (long index = getNextIndex() - 1; index >= firstIndex; index--) {
            if (getLocation(index) < location) {
                return index;
            }
        }
        return 0;
    }

    /** Discards the entries from {@code nextIndex} onwards, or adds missing ones up to it. */
    void setNextIndex(long nextIndex) {
        int slotCount = getSlot(nextIndex);
        releaseSlots(slotCount, locations.size());
        // add() grows the arrays geometrically. size() would copy them for every entry.
        while (locations.size() < slotCount) {
            locations.add(MISSING);
            sizes.add(0);
            terms.add(0);
            tags.add(0);
        }
        locations.size(slotCount);
        sizes.size(slotCount);
        terms.size(slotCount);
        tags.size(slotCount);
    }

    void setEntry(long index, long term, byte tag, long location, int size) {
        int slot = getSlot(index);
        releaseSlots(slot, slot + 1);
        locations.set(slot, location);
        sizes.set(slot, size);
        terms.set(slot, term);
        tags.set(slot, tag);
        segments.addLiveEntries(location, 1, size);
    }

    /** Discards the entries below {@code newFirstIndex}, which is at most the next index. */
    void compact(long newFirstIndex) {
        int newFirstSlot = getSlot(newFirstIndex);
        releaseSlots(firstSlot, newFirstSlot);
        firstSlot = newFirstSlot;
        firstIndex = newFirstIndex;
        // Each call on a long log would otherwise move all of it.
        if (firstSlot >= locations.size() / 4) {
            removeCompactedSlots();
        }
    }

    void reset(long nextIndex) {
        compact(getNextIndex());
        firstIndex = nextIndex;
    }

    private int getSlot(long index) {
        return Math.toIntExact(index - firstIndex + firstSlot);
    }

    private void removeCompactedSlots() {
        int capacity = Math.max(MIN_CAPACITY, locations.size());
        locations.removeElements(0, firstSlot);
        sizes.removeElements(0, firstSlot);
        terms.removeElements(0, firstSlot);
        tags.removeElements(0, firstSlot);
        firstSlot = 0;
        if (locations.elements().length / 2 > capacity) {
            locations.trim(capacity);
            sizes.trim(capacity);
            terms.trim(capacity);
            tags.trim(capacity);
        }
    }

    private void releaseSlots(int startSlot, int endSlot) {
        for (int slot = startSlot; slot < endSlot; slot++) {
            if (locations.getLong(slot) != MISSING) {
                segments.addLiveEntries(locations.getLong(slot), -1, -sizes.getInt(slot));
            }
        }
    }
}
