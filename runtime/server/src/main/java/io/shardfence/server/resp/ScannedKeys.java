package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.Positions;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of one SCAN reply. A cursor has 53 bits, so that it is exact as a JavaScript number: a bucket, which is the
 * top 43 bits of a position, and a slice, which is 10 bits of a hash of the whole key. A reply holds whole buckets, or
 * whole slices of one that is too large, as a bucket with a {@code {tag}} can be. Both depend on the key alone.
 */
final class ScannedKeys {
    private static final int SLICE_BITS = 10;
    private static final int BUCKET_BITS = 43;

    static final int SLICE_COUNT = 1 << SLICE_BITS;
    static final long BUCKET_COUNT = 1L << BUCKET_BITS;
    static final long CURSOR_COUNT = BUCKET_COUNT * SLICE_COUNT;

    private final long firstBucket;
    private final int startSlice;
    private final List<Entry> entries = new ArrayList<>();
    /** Below SLICE_COUNT once the first bucket has proved too large. */
    private int endSlice = SLICE_COUNT;

    private long memoryBytes;

    private record Entry(Reply.Bulk key, long bucket, int slice) {}

    ScannedKeys(long cursor) {
        firstBucket = cursor >>> SLICE_BITS;
        startSlice = (int) (cursor % SLICE_COUNT);
    }

    static long getBucket(long position) {
        return position >>> (Long.SIZE - BUCKET_BITS);
    }

    long getFirstBucket() {
        return firstBucket;
    }

    long getFirstPosition() {
        return firstBucket << (Long.SIZE - BUCKET_BITS);
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    /** Returns whether a single slice exceeds the limit of a reply. */
    boolean isOverLimit() {
        return memoryBytes > MultiKeyExecution.MAX_REPLY_BYTES;
    }

    /** Keys must be added in the order of their positions. */
    void addKey(ByteString key) {
        long bucket = getBucket(Positions.hashKey(key));
        int slice = (int) (Positions.hashWholeKey(key) & (SLICE_COUNT - 1));
        if (bucket == firstBucket ? slice < startSlice || slice >= endSlice : endSlice < SLICE_COUNT) {
            return;
        }
        // A copy, because the key would keep its whole page in memory.
        Reply.Bulk copy = new Reply.Bulk(UnsafeByteOperations.unsafeWrap(key.toByteArray()));
        entries.add(new Entry(copy, bucket, slice));
        memoryBytes += copy.getMemoryBytes();
        while (isOverLimit() && endSlice - startSlice > 1) {
            endSlice = (startSlice + endSlice) / 2;
            entries.removeIf(entry -> entry.bucket() != firstBucket || entry.slice() >= endSlice);
            memoryBytes = entries.stream()
                    .mapToLong(entry -> entry.key().getMemoryBytes())
                    .sum();
        }
    }

    /** Leaves out the keys of the unfinished bucket {@code nextBucket}, which the next call returns. */
    Reply createReply(long nextBucket) {
        long cursor = endSlice < SLICE_COUNT ? firstBucket * SLICE_COUNT + endSlice : nextBucket * SLICE_COUNT;
        List<Reply> keys = entries.stream()
                .filter(entry -> entry.bucket() < nextBucket)
                .<Reply>map(Entry::key)
                .toList();
        return Reply.createArray(
                List.of(Reply.createBulk(Long.toString(cursor % CURSOR_COUNT)), Reply.createArray(keys)));
    }
}
