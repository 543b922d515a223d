package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.Positions;
import io.shardfence.routing.ScanCursors;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of one SCAN reply, and its cursor. A cursor has 53 bits, so that it is exact as a JavaScript number. Usually it is a
 * bucket, which is the top 43 bits of a position, followed by zeros. Inside a large bucket, as that of a {@code {tag}} can be, it
 * is a handle of {@link ScanCursors} followed by a one.
 */
final class ScannedKeys {
    private static final int CURSOR_BITS = ScanCursors.HANDLE_BITS + 1;
    private static final int BUCKET_BITS = 43;
    private static final int ZERO_BITS = CURSOR_BITS - BUCKET_BITS;

    static final long BUCKET_COUNT = 1L << BUCKET_BITS;

    private final List<Entry> entries = new ArrayList<>();
    private long memoryBytes;

    private record Entry(Reply.Bulk key, long bucket) {}

    static boolean isValidCursor(long cursor) {
        return cursor >>> CURSOR_BITS == 0 && (hasHandle(cursor) || Long.numberOfTrailingZeros(cursor) >= ZERO_BITS);
    }

    static boolean hasHandle(long cursor) {
        return (cursor & 1) == 1;
    }

    static long getHandle(long cursor) {
        return cursor >>> 1;
    }

    /** For a cursor without a handle. */
    static long getFirstPosition(long cursor) {
        return cursor << (Long.SIZE - CURSOR_BITS);
    }

    static long getBucket(long position) {
        return position >>> (Long.SIZE - BUCKET_BITS);
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    void addKey(ByteString key) {
        // A copy, because the key would keep its whole page in memory.
        Reply.Bulk copy = new Reply.Bulk(UnsafeByteOperations.unsafeWrap(key.toByteArray()));
        entries.add(new Entry(copy, getBucket(Positions.hashKey(key))));
        memoryBytes += copy.getMemoryBytes();
    }

    /** Leaves out the keys of the unfinished bucket {@code nextBucket}, which the next call returns. */
    Reply createReplyBefore(long nextBucket) {
        return createReply((nextBucket % BUCKET_COUNT) << ZERO_BITS, nextBucket);
    }

    Reply createReplyWithHandle(long handle) {
        return createReply(handle << 1 | 1, BUCKET_COUNT);
    }

    private Reply createReply(long cursor, long endBucket) {
        List<Reply> keys = entries.stream()
                .filter(entry -> entry.bucket() < endBucket)
                .<Reply>map(Entry::key)
                .toList();
        return Reply.createArray(List.of(Reply.createBulk(Long.toString(cursor)), Reply.createArray(keys)));
    }
}
