package io.shardfence.storage.rocks.overlay;

import io.shardfence.protocol.env.KeyRange;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import net.openhft.hashing.LongHashFunction;
import org.jspecify.annotations.Nullable;

/**
 * The recently read keys and their values, outside the heap. Only the logic thread changes it, and {@link Overlay} reports every
 * change to it. See journal/decisions/row-cache.md.
 *
 * <p>Records are appended to a ring, whose positions only grow. So the oldest are evicted by being overwritten, and a record
 * is invalid if its position precedes the last change of a range that has its key. A record that is read shortly before its
 * eviction from the ring or the index is appended again. The index is a table of buckets of one cache line each.
 *
 * <p>Other threads read without a lock. They copy a record, and then check that it has not been overwritten or invalidated. So each
 * change publishes the fields that they check before it changes anything else.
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
    private static final int ENTRIES_PER_INDEX_PAGE = 8 << 10;
    private static final int TAG_BITS = 12;
    private static final long TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int STRIPE_COUNT = 1 << 14;

    // A record is a checksum of the key and the value, the key's length, the value's length or ABSENT_LENGTH, the key
    // and the value.
    private static final int KEY_LENGTH_OFFSET = 4;
    private static final int VALUE_LENGTH_OFFSET = 8;
    private static final int HEADER_BYTES = 12;
    private static final int ABSENT_LENGTH = -1;

    private static final VarHandle INDEX_ENTRIES =
            MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final LongHashFunction hashFunction;
    /** Each is allocated when the ring first reaches it. */
    private final ByteBuffer[] pages;

    private final long ringBytes;
    private final int bucketCount;
    /**
     * The buckets that may have an entry. Most written keys are not cached, such as all of a follower's. Unlike the index, this set
     * fits in the processor's cache. Only the logic thread uses it.
     */
    private final BitSet usedBuckets;

    /** For the keys of each stripe, the change count after their last write. */
    private final long[] stripeChangeCounts = new long[STRIPE_COUNT];

    /**
     * Each entry is a record's position and a part of its key's hash, or 0. A page is allocated with its first entry, because clearing
     * the whole index would stall the event loop for 20 ms.
     */
    private final AtomicReferenceArray<@Nullable ByteBuffer> indexPages;
    /** The end of the ring when each range last changed. */
    private volatile RangeMap<Long> changedRanges = RangeMap.createConcurrent();

    /** No record from this position on is in a changed range. */
    private volatile long lastRangeChangePosition;

    /** Odd while {@link #changedRanges} changes. */
    private volatile long rangesVersion;

    private volatile long endPosition = RECORD_ALIGNMENT_BYTES;
    private volatile long minValidPosition = RECORD_ALIGNMENT_BYTES;
    private long changeCount;
    private long rangeChangeCount;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Hit(int entryIndex, long position, byte @Nullable [] value) {}

    /** It takes at most {@code capacityBytes}, but at least two pages. */
    public RowCache(long capacityBytes, long hashSeed) {
        hashFunction = LongHashFunction.xx3(hashSeed);
        long pageCount = capacityBytes / (PAGE_BYTES + PAGE_BYTES / BYTES_PER_INDEX_ENTRY * Long.BYTES);
        pages = new ByteBuffer[Math.toIntExact(Math.max(2, pageCount))];
        ringBytes = (long) pages.length * PAGE_BYTES;
        bucketCount = Math.toIntExact(ringBytes / BYTES_PER_INDEX_ENTRY / BUCKET_SIZE);
        usedBuckets = new BitSet(bucketCount + 1);
        // Clearing a BitSet's highest bit makes it search for the next one.
        usedBuckets.set(bucketCount);
        indexPages = new AtomicReferenceArray<>(bucketCount * BUCKET_SIZE / ENTRIES_PER_INDEX_PAGE + 1);
    }

    /** Returns {@link #MISS}, or the value, which is null for an absent key. */
    public byte @Nullable [] getValue(byte[] key) {
        long hash = hashKey(key);
        Hit hit = findRecord(key, hash);
        if (hit == null) {
            return MISS;
        } else if (isInChangedRange(key, hit.position())) {
            setEntry(hit.entryIndex(), 0);
            return MISS;
        } else if (isNearEviction(hit, hash)) {
            setEntry(hit.entryIndex(), appendRecord(key, hash, hit.value()));
        }
        return hit.value();
    }

    /** As {@link #getValue}, on any thread. A record that is due to be appended again is a miss, so that {@link #getValue} gets it next. */
    public byte @Nullable [] peekValue(byte[] key) {
        long hash = hashKey(key);
        Hit hit = findRecord(key, hash);
        return hit == null
                        || isInChangedRange(key, hit.position())
                        || isNearEviction(hit, hash)
                        || hit.position() < minValidPosition
                ? MISS
                : hit.value();
    }

    /** Returns what {@link #addValue} needs for a read that begins now. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Adds the result of a read, unless its key may have changed since {@link #getChangeCount} returned {@code startCount}. */
    public void addValue(byte[] key, byte @Nullable [] value, long startCount) {
        long hash = hashKey(key);
        if (Math.max(rangeChangeCount, stripeChangeCounts[getStripe(hash)]) > startCount || !fitsRecord(key, value)) {
            return;
        }
        Hit hit = findRecord(key, hash);
        setEntry(hit != null ? hit.entryIndex() : findOldestEntry(hash), appendRecord(key, hash, value));
    }

    /** The seed is secret, so that no client can choose keys that collide. */
    long hashKey(byte[] key) {
        return hashFunction.hashBytes(key);
    }

    /**
     * {@code hash} is a result of {@link #hashKey}. It reads no record, so that a write costs at most one cache line. A key that shares
     * the bucket and the tag is evicted too.
     */
    void invalidateKey(long hash) {
        stripeChangeCounts[getStripe(hash)] = ++changeCount;
        int firstIndex = getFirstEntryIndex(hash);
        if (!usedBuckets.get(firstIndex / BUCKET_SIZE)) {
            return;
        }
        boolean isUsed = false;
        for (int entryIndex = firstIndex; entryIndex < firstIndex + BUCKET_SIZE; entryIndex++) {
            long entry = getEntry(entryIndex);
            if ((entry & TAG_MASK) == (hash & TAG_MASK)) {
                setEntry(entryIndex, 0);
            } else {
                isUsed |= getPosition(entry) >= minValidPosition;
            }
        }
        usedBuckets.set(firstIndex / BUCKET_SIZE, isUsed);
    }

    void invalidateRange(KeyRange range) {
        rangeChangeCount = ++changeCount;
        long version = rangesVersion;
        rangesVersion = version + 1;
        lastRangeChangePosition = endPosition;
        if (changedRanges.size() >= MAX_CHANGED_RANGE_COUNT) {
            minValidPosition = endPosition;
            changedRanges = RangeMap.createConcurrent();
        } else if (minValidPosition < endPosition) {
            changedRanges.put(range, endPosition);
        }
        rangesVersion = version + 2;
    }

    /** It may also return true while another thread changes a range. */
    private boolean isInChangedRange(byte[] key, long position) {
        if (position >= lastRangeChangePosition) {
            return false;
        }
        long version = rangesVersion;
        RangeMap.Entry<Long> change = changedRanges.findEntry(key);
        VarHandle.acquireFence();
        return (change != null && position < change.value()) || version % 2 != 0 || version != rangesVersion;
    }

    private boolean isNearEviction(Hit hit, long hash) {
        return endPosition - hit.position() > ringBytes / 4 * 3 || findOldestEntry(hash) == hit.entryIndex();
    }

    private @Nullable Hit findRecord(byte[] key, long hash) {
        int firstIndex = getFirstEntryIndex(hash);
        for (int entryIndex = firstIndex; entryIndex < firstIndex + BUCKET_SIZE; entryIndex++) {
            long entry = getEntry(entryIndex);
            long position = getPosition(entry);
            if ((entry & TAG_MASK) == (hash & TAG_MASK) && position >= minValidPosition) {
                byte[] value = loadValue(position, key);
                if (value != MISS) {
                    return new Hit(entryIndex, position, value);
                }
            }
        }
        return null;
    }

    private int findOldestEntry(long hash) {
        int firstIndex = getFirstEntryIndex(hash);
        int oldestIndex = firstIndex;
        long oldestEntry = getEntry(firstIndex);
        for (int entryIndex = firstIndex + 1; entryIndex < firstIndex + BUCKET_SIZE && oldestEntry != 0; entryIndex++) {
            long entry = getEntry(entryIndex);
            if (Long.compareUnsigned(entry, oldestEntry) < 0) {
                oldestIndex = entryIndex;
                oldestEntry = entry;
            }
        }
        return oldestIndex;
    }

    /**
     * Returns {@link #MISS} if the record has another key, or has changed in memory. Replicas apply entries to these values, so they
     * must not differ.
     */
    private byte @Nullable [] loadValue(long position, byte[] key) {
        ByteBuffer page = pages[getPageIndex(position)];
        int offset = (int) (position % PAGE_BYTES);
        int valueLength = page.getInt(offset + VALUE_LENGTH_OFFSET);
        long byteCount = (long) HEADER_BYTES + key.length + Math.max(0, valueLength);
        if (page.getInt(offset + KEY_LENGTH_OFFSET) != key.length
                || valueLength < ABSENT_LENGTH
                || byteCount > Math.min(MAX_RECORD_BYTES, PAGE_BYTES - offset)) {
            return MISS;
        }
        byte[] storedKey = new byte[key.length];
        page.get(offset + HEADER_BYTES, storedKey);
        byte[] value = valueLength == ABSENT_LENGTH ? null : new byte[valueLength];
        if (value != null) {
            page.get(offset + HEADER_BYTES + key.length, value);
        }
        int checksum = page.getInt(offset);
        VarHandle.acquireFence();
        return Arrays.equals(storedKey, key) && checksum == computeChecksum(key, value) ? value : MISS;
    }

    /** Returns the record's index entry. */
    private long appendRecord(byte[] key, long hash, byte @Nullable [] value) {
        int byteCount = HEADER_BYTES + key.length + (value == null ? 0 : value.length);
        long remainingBytes = PAGE_BYTES - endPosition % PAGE_BYTES;
        long position = byteCount > remainingBytes ? endPosition + remainingBytes : endPosition;
        long newEndPosition =
                (position + byteCount + RECORD_ALIGNMENT_BYTES - 1) / RECORD_ALIGNMENT_BYTES * RECORD_ALIGNMENT_BYTES;
        endPosition = newEndPosition;
        minValidPosition = Math.max(minValidPosition, newEndPosition - ringBytes);
        VarHandle.storeStoreFence();

        int pageIndex = getPageIndex(position);
        if (pages[pageIndex] == null) {
            pages[pageIndex] = ByteBuffer.allocateDirect(PAGE_BYTES);
        }
        int offset = (int) (position % PAGE_BYTES);
        ByteBuffer page = pages[pageIndex]
                .putInt(offset, computeChecksum(key, value))
                .putInt(offset + KEY_LENGTH_OFFSET, key.length)
                .putInt(offset + VALUE_LENGTH_OFFSET, value == null ? ABSENT_LENGTH : value.length)
                .put(offset + HEADER_BYTES, key);
        if (value != null) {
            page.put(offset + HEADER_BYTES + key.length, value);
        }
        return (position / RECORD_ALIGNMENT_BYTES) << TAG_BITS | (hash & TAG_MASK);
    }

    private static int computeChecksum(byte[] key, byte @Nullable [] value) {
        CRC32C checksum = new CRC32C();
        checksum.update(key);
        if (value != null) {
            checksum.update(value);
        }
        return (int) checksum.getValue() ^ (value == null ? ABSENT_LENGTH : value.length);
    }

    private long getEntry(int entryIndex) {
        ByteBuffer page = indexPages.get(entryIndex / ENTRIES_PER_INDEX_PAGE);
        return page == null
                ? 0
                : (long) INDEX_ENTRIES.getAcquire(page, entryIndex % ENTRIES_PER_INDEX_PAGE * Long.BYTES);
    }

    private void setEntry(int entryIndex, long entry) {
        if (entry != 0) {
            usedBuckets.set(entryIndex / BUCKET_SIZE);
        }
        ByteBuffer page = indexPages.get(entryIndex / ENTRIES_PER_INDEX_PAGE);
        if (page == null) {
            if (entry == 0) {
                return;
            }
            page = ByteBuffer.allocateDirect(ENTRIES_PER_INDEX_PAGE * Long.BYTES);
            indexPages.set(entryIndex / ENTRIES_PER_INDEX_PAGE, page);
        }
        INDEX_ENTRIES.setRelease(page, entryIndex % ENTRIES_PER_INDEX_PAGE * Long.BYTES, entry);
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
