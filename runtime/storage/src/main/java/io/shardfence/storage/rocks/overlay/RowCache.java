package io.shardfence.storage.rocks.overlay;

import io.shardfence.protocol.env.KeyRange;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import net.openhft.hashing.LongHashFunction;
import org.jspecify.annotations.Nullable;

/**
 * The recently read keys and their values, outside the heap. Only the logic thread uses it, and {@link Overlay} reports every
 * change to it. See journal/decisions/row-cache.md.
 *
 * <p>Records are appended to a ring, whose positions only grow. So the oldest are evicted by being overwritten, and a record
 * is invalid if its position precedes the last change of a range that has its key. A record that is read shortly before its
 * eviction from the ring or the index is appended again. The index is a table of buckets of one cache line each.
 */
public final class RowCache {
    /** What {@link #getValue} returns for a key that is not cached. */
    public static final byte[] MISS = new byte[0];

    /** A larger value has a block of its own, which the block cache holds as compactly. */
    static final int MAX_RECORD_BYTES = 32 << 10;

    /** Beyond this many changed ranges, all records are invalidated. */
    static final int MAX_CHANGED_RANGE_COUNT = 4_096;

    private static final int PAGE_BYTES = 256 << 10;
    private static final int RECORD_ALIGNMENT_BYTES = 16;
    private static final int BYTES_PER_INDEX_ENTRY = 128;
    private static final int BUCKET_SIZE = 8;
    private static final int TAG_BITS = 12;
    private static final long TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int STRIPE_COUNT = 1 << 14;

    // A record is a checksum of the rest, the key's length, the value's length or ABSENT_LENGTH, the key and the value.
    private static final int KEY_LENGTH_OFFSET = 4;
    private static final int VALUE_LENGTH_OFFSET = 8;
    private static final int HEADER_BYTES = 12;
    private static final int ABSENT_LENGTH = -1;

    private final LongHashFunction hashFunction;
    private final CRC32C checksum = new CRC32C();
    private final byte[] record = new byte[MAX_RECORD_BYTES];
    private final ByteBuffer recordView = ByteBuffer.wrap(record);
    /** Each is allocated when the ring first reaches it. */
    private final ByteBuffer[] pages;

    private final long ringBytes;
    private final int bucketCount;
    /** For the keys of each stripe, the change count after their last write. */
    private final long[] stripeChangeCounts = new long[STRIPE_COUNT];

    /** Each entry is a record's position and a part of its key's hash, or 0. Empty until the first record. */
    private LongBuffer index = LongBuffer.allocate(0);
    /** The end of the ring when each range last changed. */
    private RangeMap<Long> changedRanges = new RangeMap<>();

    private long endPosition = RECORD_ALIGNMENT_BYTES;
    private long minValidPosition = endPosition;
    private long changeCount;
    private long rangeChangeCount;

    /** It takes at most {@code capacityBytes}, but at least two pages. */
    public RowCache(long capacityBytes, long hashSeed) {
        hashFunction = LongHashFunction.xx3(hashSeed);
        long pageCount = capacityBytes / (PAGE_BYTES + PAGE_BYTES / BYTES_PER_INDEX_ENTRY * Long.BYTES);
        pages = new ByteBuffer[Math.toIntExact(Math.max(2, pageCount))];
        ringBytes = (long) pages.length * PAGE_BYTES;
        bucketCount = Math.toIntExact(ringBytes / BYTES_PER_INDEX_ENTRY / BUCKET_SIZE);
    }

    /** Returns {@link #MISS}, or the value, which is null for an absent key. */
    public byte @Nullable [] getValue(byte[] key) {
        long hash = hashFunction.hashBytes(key);
        int entryIndex = findEntry(key, hash);
        if (entryIndex < 0) {
            return MISS;
        }
        long position = getPosition(index.get(entryIndex));
        RangeMap.Entry<Long> change = changedRanges.findEntry(key);
        if (change != null && position < change.value()) {
            index.put(entryIndex, 0);
            return MISS;
        }
        int valueOffset = HEADER_BYTES + key.length;
        int valueLength = recordView.getInt(VALUE_LENGTH_OFFSET);
        byte[] value = valueLength == ABSENT_LENGTH
                ? null
                : Arrays.copyOfRange(record, valueOffset, valueOffset + valueLength);
        if (endPosition - position > ringBytes / 4 * 3 || findOldestEntry(hash) == entryIndex) {
            index.put(entryIndex, appendRecord(key, hash, value));
        }
        return value;
    }

    /** Returns what {@link #addValue} needs for a read that begins now. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Adds the result of a read, unless its key may have changed since {@link #getChangeCount} returned {@code startCount}. */
    public void addValue(byte[] key, byte @Nullable [] value, long startCount) {
        long hash = hashFunction.hashBytes(key);
        if (Math.max(rangeChangeCount, stripeChangeCounts[getStripe(hash)]) > startCount || !fitsRecord(key, value)) {
            return;
        }
        if (index.capacity() == 0) {
            index = ByteBuffer.allocateDirect(bucketCount * BUCKET_SIZE * Long.BYTES)
                    .asLongBuffer();
        }
        int entryIndex = findEntry(key, hash);
        index.put(entryIndex >= 0 ? entryIndex : findOldestEntry(hash), appendRecord(key, hash, value));
    }

    /** It reads no record, so that a write costs one cache line. A key that shares the bucket and the tag is evicted too. */
    void invalidateKey(byte[] key) {
        long hash = hashFunction.hashBytes(key);
        stripeChangeCounts[getStripe(hash)] = ++changeCount;
        if (minValidPosition < endPosition) {
            int firstIndex = getFirstEntryIndex(hash);
            for (int entryIndex = firstIndex; entryIndex < firstIndex + BUCKET_SIZE; entryIndex++) {
                if ((index.get(entryIndex) & TAG_MASK) == (hash & TAG_MASK)) {
                    index.put(entryIndex, 0);
                }
            }
        }
    }

    void invalidateRange(KeyRange range) {
        rangeChangeCount = ++changeCount;
        if (changedRanges.size() >= MAX_CHANGED_RANGE_COUNT) {
            changedRanges = new RangeMap<>();
            minValidPosition = endPosition;
        } else if (minValidPosition < endPosition) {
            changedRanges.put(range, endPosition);
        }
    }

    /** Returns the index of the entry of {@code key}, whose record is then in {@link #record}, or -1. */
    private int findEntry(byte[] key, long hash) {
        if (minValidPosition == endPosition) {
            return -1;
        }
        int firstIndex = getFirstEntryIndex(hash);
        for (int entryIndex = firstIndex; entryIndex < firstIndex + BUCKET_SIZE; entryIndex++) {
            long entry = index.get(entryIndex);
            if ((entry & TAG_MASK) != (hash & TAG_MASK) || getPosition(entry) < minValidPosition) {
                continue;
            }
            if (!loadRecord(getPosition(entry))) {
                index.put(entryIndex, 0);
            } else if (Arrays.equals(
                    record, HEADER_BYTES, HEADER_BYTES + recordView.getInt(KEY_LENGTH_OFFSET), key, 0, key.length)) {
                return entryIndex;
            }
        }
        return -1;
    }

    private int findOldestEntry(long hash) {
        int firstIndex = getFirstEntryIndex(hash);
        int oldestIndex = firstIndex;
        for (int entryIndex = firstIndex + 1; entryIndex < firstIndex + BUCKET_SIZE; entryIndex++) {
            oldestIndex =
                    Long.compareUnsigned(index.get(entryIndex), index.get(oldestIndex)) < 0 ? entryIndex : oldestIndex;
        }
        return oldestIndex;
    }

    /** Returns false if the record has changed in memory. Replicas apply entries to these values, so they must not differ. */
    private boolean loadRecord(long position) {
        ByteBuffer page = pages[getPageIndex(position)];
        int offset = (int) (position % PAGE_BYTES);
        int keyLength = page.getInt(offset + KEY_LENGTH_OFFSET);
        long byteCount = (long) HEADER_BYTES + keyLength + Math.max(0, page.getInt(offset + VALUE_LENGTH_OFFSET));
        if (keyLength < 0 || byteCount > Math.min(MAX_RECORD_BYTES, PAGE_BYTES - offset)) {
            return false;
        }
        page.get(offset, record, 0, (int) byteCount);
        return recordView.getInt(0) == computeChecksum((int) byteCount);
    }

    /** Returns the record's index entry. */
    private long appendRecord(byte[] key, long hash, byte @Nullable [] value) {
        recordView.putInt(KEY_LENGTH_OFFSET, key.length).put(HEADER_BYTES, key);
        recordView.putInt(VALUE_LENGTH_OFFSET, value == null ? ABSENT_LENGTH : value.length);
        int byteCount = HEADER_BYTES + key.length;
        if (value != null) {
            recordView.put(byteCount, value);
            byteCount += value.length;
        }
        recordView.putInt(0, computeChecksum(byteCount));
        long remainingBytes = PAGE_BYTES - endPosition % PAGE_BYTES;
        long position = byteCount > remainingBytes ? endPosition + remainingBytes : endPosition;
        int pageIndex = getPageIndex(position);
        if (pages[pageIndex] == null) {
            pages[pageIndex] = ByteBuffer.allocateDirect(PAGE_BYTES);
        }
        pages[pageIndex].put((int) (position % PAGE_BYTES), record, 0, byteCount);
        endPosition =
                (position + byteCount + RECORD_ALIGNMENT_BYTES - 1) / RECORD_ALIGNMENT_BYTES * RECORD_ALIGNMENT_BYTES;
        minValidPosition = Math.max(minValidPosition, endPosition - ringBytes);
        return (position / RECORD_ALIGNMENT_BYTES) << TAG_BITS | (hash & TAG_MASK);
    }

    private int computeChecksum(int byteCount) {
        checksum.reset();
        checksum.update(record, KEY_LENGTH_OFFSET, byteCount - KEY_LENGTH_OFFSET);
        return (int) checksum.getValue();
    }

    private int getFirstEntryIndex(long hash) {
        return (int) (((hash >>> 32) * bucketCount) >>> 32) * BUCKET_SIZE;
    }

    private int getPageIndex(long position) {
        return (int) (position / PAGE_BYTES % pages.length);
    }

    private static boolean fitsRecord(byte[] key, byte @Nullable [] value) {
        return HEADER_BYTES + key.length + (value == null ? 0 : value.length) <= MAX_RECORD_BYTES;
    }

    private static long getPosition(long entry) {
        return (entry >>> TAG_BITS) * RECORD_ALIGNMENT_BYTES;
    }

    private static int getStripe(long hash) {
        return (int) (hash >>> TAG_BITS) & (STRIPE_COUNT - 1);
    }
}
