package io.shardfence.shard.state;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Estimates the bytes of one chunk from a sample of its rows, which a write updates without reading the old row. A row
 * is in the sample with probability size / 2^level, decided by its key's hash, and counts as the larger of the two. At
 * level 0 the count is exact. See journal/chunk-sizes.md.
 */
final class ByteSample {
    /** Holds the size of the largest row. The other bits of an entry are the top of the key's hash. */
    private static final int SIZE_BITS = 21;

    private static final long SIZE_MASK = (1L << SIZE_BITS) - 1;
    private static final int MAX_LEVEL = 31;

    /** Ascending. */
    private long[] entries = LongArrays.EMPTY_ARRAY;

    private int level;
    private long byteCount;

    static ByteSample decode(ByteBuffer buffer) {
        ByteSample sample = new ByteSample();
        sample.level = buffer.get();
        sample.entries = new long[buffer.remaining() / Long.BYTES];
        buffer.asLongBuffer().get(sample.entries);
        sample.byteCount = sample.sumWeights();
        return sample;
    }

    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(1 + entries.length * Long.BYTES).put((byte) level);
        buffer.asLongBuffer().put(entries);
        return buffer.array();
    }

    long getByteCount() {
        return byteCount;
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
        while (entries.length > maxEntryCount && level < MAX_LEVEL) {
            level++;
            entries = Arrays.stream(entries).filter(this::isSampled).toArray();
            byteCount = sumWeights();
        }
        return true;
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
