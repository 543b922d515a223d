package io.shardfence.shard.state;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the rows that a server overwrote recently, so that their next overwrite need not read the store. It is
 * a set-associative LRU table of primitives, which the garbage collector never scans, and grows by segments to 16 MiB.
 */
public final class RowDigestCache {
    private static final int SEGMENT_COUNT = 256;
    private static final int MAX_SETS_PER_SEGMENT = 256;
    private static final int SLOTS_PER_SET = 8;
    /** A slot holds the two halves of the fingerprint, the checksum, and the byte count, which is 0 if it is free. */
    private static final int SLOT_LONGS = 4;

    private static final int LOW = 1;
    private static final int CHECKSUM = 2;
    private static final int BYTE_COUNT = 3;
    private static final int SET_LONGS = SLOTS_PER_SET * SLOT_LONGS;

    static final int MAX_ROW_COUNT = SEGMENT_COUNT * MAX_SETS_PER_SEGMENT * SLOTS_PER_SET;

    private final long[][] segments = new long[SEGMENT_COUNT][SET_LONGS];
    private final MessageDigest sha256;
    private long namespaceCount;

    /** 128 bits of a cryptographic hash, because users choose the keys and a collision would corrupt a chunk's digest. */
    record Fingerprint(long high, long low) {}

    public RowDigestCache() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JVM lacks the required algorithm SHA-256", e);
        }
    }

    /** Each opened state needs its own namespace, because a snapshot may have replaced its rows. */
    long createNamespace() {
        return namespaceCount++;
    }

    Fingerprint computeFingerprint(long namespace, byte[] storeKey) {
        sha256.update(ByteBuffer.allocate(Long.BYTES).putLong(namespace).array());
        ByteBuffer hash = ByteBuffer.wrap(sha256.digest(storeKey));
        return new Fingerprint(hash.getLong(), hash.getLong());
    }

    /** Stores {@code digest}, and returns the previous one or null if none was cached. */
    @Nullable
    RowDigest put(Fingerprint row, RowDigest digest) {
        long[] segment = segments[getSegmentIndex(row)];
        int slot = findSlot(segment, row);
        RowDigest previous = null;
        if (isMatch(segment, slot, row)) {
            previous = new RowDigest((int) segment[slot + BYTE_COUNT], segment[slot + CHECKSUM]);
        } else if (segment[slot + BYTE_COUNT] != 0 && segment.length < MAX_SETS_PER_SEGMENT * SET_LONGS) {
            segments[getSegmentIndex(row)] = growSegment(segment);
            return put(row, digest);
        }
        int set = getSetOffset(segment, row.low());
        System.arraycopy(segment, set, segment, set + SLOT_LONGS, slot - set);
        segment[set] = row.high();
        segment[set + LOW] = row.low();
        segment[set + CHECKSUM] = digest.checksum();
        segment[set + BYTE_COUNT] = digest.byteCount();
        return previous;
    }

    void remove(Fingerprint row) {
        long[] segment = segments[getSegmentIndex(row)];
        int slot = findSlot(segment, row);
        if (isMatch(segment, slot, row)) {
            int lastSlot = getSetOffset(segment, row.low()) + SET_LONGS - SLOT_LONGS;
            System.arraycopy(segment, slot + SLOT_LONGS, segment, slot, lastSlot - slot);
            Arrays.fill(segment, lastSlot, lastSlot + SLOT_LONGS, 0);
        }
    }

    /** Returns the offset of the row's slot, else of the first free one, else of the least recently used one. */
    private static int findSlot(long[] segment, Fingerprint row) {
        int slot = getSetOffset(segment, row.low());
        int lastSlot = slot + SET_LONGS - SLOT_LONGS;
        while (slot < lastSlot && segment[slot + BYTE_COUNT] != 0 && !isMatch(segment, slot, row)) {
            slot += SLOT_LONGS;
        }
        return slot;
    }

    private static boolean isMatch(long[] segment, int slot, Fingerprint row) {
        return segment[slot] == row.high() && segment[slot + LOW] == row.low() && segment[slot + BYTE_COUNT] != 0;
    }

    private static long[] growSegment(long[] segment) {
        long[] grown = new long[2 * segment.length];
        for (int slot = 0; slot < segment.length; slot += SLOT_LONGS) {
            if (segment[slot + BYTE_COUNT] != 0) {
                Fingerprint row = new Fingerprint(segment[slot], segment[slot + LOW]);
                System.arraycopy(segment, slot, grown, findSlot(grown, row), SLOT_LONGS);
            }
        }
        return grown;
    }

    private static int getSegmentIndex(Fingerprint row) {
        return (int) row.high() & (SEGMENT_COUNT - 1);
    }

    private static int getSetOffset(long[] segment, long low) {
        return ((int) low * SET_LONGS) & (segment.length - 1);
    }
}
