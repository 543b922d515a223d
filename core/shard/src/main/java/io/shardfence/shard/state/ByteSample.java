package io.shardfence.shard.state;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Estimates the bytes of one chunk from a sample of its rows, which a write updates without reading the old row. A row
 * is in the sample with probability size / 2^level, decided by its key's hash, and counts as the larger of the two. At
 * level 0 the count is exact. See journal/decisions/chunk-sizes.md.
 */
final class ByteSample {
    /** Holds the size of the largest row. The other bits of an entry are the top of the key's hash. */
    private static final int SIZE_BITS = 21;

    private static final long SIZE_MASK = (1L << SIZE_BITS) - 1;
    private static final int MAX_LEVEL = 31;

    /** Set in the encoded level if an offset follows it. */
    private static final int INHERITED_FLAG = 0x40;

    /** Ascending. */
    private long[] entries = LongArrays.EMPTY_ARRAY;

    private int level;
    /** The weights of the entries, plus the offset of an inherited sample. Only such a one can be negative. */
    private long byteCount;

    private boolean inherited;

    static ByteSample decode(ByteBuffer buffer) {
        ByteSample sample = new ByteSample();
        int header = buffer.get();
        sample.level = header & ~INHERITED_FLAG;
        sample.inherited = header != sample.level;
        long offset = sample.inherited ? buffer.getLong() : 0;
        sample.entries = new long[buffer.remaining() / Long.BYTES];
        buffer.asLongBuffer().get(sample.entries);
        sample.byteCount = offset + sample.sumWeights();
        return sample;
    }

    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(1 + (entries.length + (inherited ? 1 : 0)) * Long.BYTES);
        if (inherited) {
            buffer.put((byte) (level | INHERITED_FLAG)).putLong(byteCount - sumWeights());
        } else {
            buffer.put((byte) level);
        }
        buffer.asLongBuffer().put(entries);
        return buffer.array();
    }

    long getByteCount() {
        return Math.max(0, byteCount);
    }

    /** At level 0 the count is exact. An inherited sample describes a larger chunk, so it is scaled. */
    double estimateRowCount() {
        double rowCount = 0;
        for (long entry : entries) {
            rowCount += (double) getWeight(entry) / (entry & SIZE_MASK);
        }
        return inherited && entries.length > 0 ? rowCount * getByteCount() / sumWeights() : rowCount;
    }

    boolean isInherited() {
        return inherited;
    }

    /**
     * Returns the sample of one part of a split chunk. An entry does not tell in which part its row lies, so each part
     * inherits all entries. It begins at {@code partByteCount}, and its writes then change it as they would the whole.
     */
    ByteSample createPart(long partByteCount, int maxEntryCount) {
        ByteSample part = new ByteSample();
        part.entries = entries.clone();
        part.level = level;
        part.byteCount = partByteCount;
        part.inherited = true;
        part.limitEntries(maxEntryCount);
        return part;
    }

    /** Repeats here the writes that have turned {@code before} into {@code after}, as far as those samples show them. */
    void replayChanges(ByteSample before, ByteSample after, int maxEntryCount) {
        for (long entry : before.entries) {
            if (after.isSampled(entry) && Arrays.binarySearch(after.entries, entry) < 0) {
                setRowSize(entry, 0, maxEntryCount);
            }
        }
        for (long entry : after.entries) {
            if (Arrays.binarySearch(before.entries, entry) < 0) {
                setRowSize(entry, (int) (entry & SIZE_MASK), maxEntryCount);
            }
        }
    }

    /** Records the rows that {@code other} has sampled. Repeating it changes nothing. */
    void addRows(ByteSample other, int maxEntryCount) {
        raiseLevel(Math.max(level, other.level));
        for (long entry : other.entries) {
            setRowSize(entry, (int) (entry & SIZE_MASK), maxEntryCount);
        }
    }

    /** Records a row's new size, where 0 means no row. Returns whether the sample changed. */
    boolean setRowSize(long keyHash, int rowBytes, int maxEntryCount) {
        long fingerprint = keyHash & ~SIZE_MASK;
        long entry = fingerprint | Math.min(rowBytes, SIZE_MASK);
        // No entry has size 0, so the search yields the index at which this key's entry is or belongs.
        int index = -Arrays.binarySearch(entries, fingerprint) - 1;
        boolean wasSampled = index < entries.length && (entries[index] & ~SIZE_MASK) == fingerprint;
        boolean sampled = isSampled(entry);
        if (wasSampled ? entries[index] == entry : !sampled) {
            return false;
        }
        byteCount += (sampled ? getWeight(entry) : 0) - (wasSampled ? getWeight(entries[index]) : 0);
        if (sampled != wasSampled) {
            int tailIndex = wasSampled ? index + 1 : index;
            int tailLength = entries.length - tailIndex;
            long[] resized = Arrays.copyOf(entries, entries.length + (sampled ? 1 : -1));
            System.arraycopy(entries, tailIndex, resized, resized.length - tailLength, tailLength);
            entries = resized;
        }
        if (sampled) {
            entries[index] = entry;
        }
        limitEntries(maxEntryCount);
        return true;
    }

    private void limitEntries(int maxEntryCount) {
        while (entries.length > maxEntryCount && level < MAX_LEVEL) {
            raiseLevel(level + 1);
        }
    }

    private void raiseLevel(int newLevel) {
        level = newLevel;
        entries = Arrays.stream(entries).filter(this::isSampled).toArray();
        byteCount = inherited ? byteCount : sumWeights();
    }

    private boolean isSampled(long entry) {
        return entry >>> Integer.SIZE << level < (entry & SIZE_MASK) << Integer.SIZE;
    }

    private long getWeight(long entry) {
        return Math.max(entry & SIZE_MASK, 1L << level);
    }

    private long sumWeights() {
        long total = 0;
        for (long entry : entries) {
            total += getWeight(entry);
        }
        return total;
    }
}
