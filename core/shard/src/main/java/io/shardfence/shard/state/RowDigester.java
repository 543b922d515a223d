package io.shardfence.shard.state;

import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StorePage;
import java.nio.ByteBuffer;
import net.openhft.hashing.LongHashFunction;

/** Checks the rows of one scan and digests their stored checksums. Replicas with equal rows get equal digests. */
final class RowDigester implements RowCheck {
    private static final LongHashFunction HASH = LongHashFunction.xx3();

    private final RowFormat format;
    private final int positionOffset;
    private long hash;
    private long damagedRowCount;

    /** The position of each row begins at {@code positionOffset} of its key. */
    RowDigester(RowFormat format, int positionOffset) {
        this.format = format;
        this.positionOffset = positionOffset;
    }

    @Override
    public boolean checkRow(byte[] key, ByteBuffer value) {
        return addRow(key, 0, value);
    }

    /** As {@link #checkRow}, for a key that begins at {@code keyOffset}. */
    boolean addRow(byte[] key, int keyOffset, ByteBuffer value) {
        long fingerprint = format.computeFingerprint(key, keyOffset + positionOffset, value);
        hash += hashFingerprint(fingerprint);
        damagedRowCount += fingerprint == RowFormat.DAMAGED ? 1 : 0;
        return fingerprint != RowFormat.DAMAGED;
    }

    /** Returns how many rows of {@code page} precede its first damaged one. */
    int countIntactRows(StorePage page) {
        int count = 0;
        while (count < page.keys().size()
                && checkRow(
                        page.keys().get(count), ByteBuffer.wrap(page.values().get(count)))) {
            count++;
        }
        return count;
    }

    static long hashFingerprint(long fingerprint) {
        return HASH.hashLong(fingerprint);
    }

    /** For records that have no value. */
    static long hashKeys(StorePage page) {
        return page.keys().stream().mapToLong(HASH::hashBytes).sum();
    }

    /** For one such record, whose key begins at {@code keyOffset}. */
    static long hashKey(byte[] key, int keyOffset) {
        return HASH.hashBytes(key, keyOffset, key.length - keyOffset);
    }

    long getHash() {
        return hash;
    }

    long getDamagedRowCount() {
        return damagedRowCount;
    }
}
