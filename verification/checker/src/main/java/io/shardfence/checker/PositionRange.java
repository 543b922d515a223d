package io.shardfence.checker;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HexFormat;
import java.util.List;

/** The unsigned positions from {@code start} to {@code end}, both inclusive. */
public record PositionRange(long start, long end) {
    public boolean contains(long position) {
        return Long.compareUnsigned(start, position) <= 0 && Long.compareUnsigned(position, end) <= 0;
    }

    /**
     * Returns this range's term in the digest of a set of positions, which is the sum over its ranges. The terms of
     * adjacent ranges telescope, so the digest does not depend on how the set is divided into ranges.
     */
    long computeDigest() {
        long endHash = end == -1 ? 0x9e3779b97f4a7c15L : HashCommon.murmurHash3(end + 1);
        return endHash - HashCommon.murmurHash3(start);
    }

    static long computeDigest(List<PositionRange> ranges) {
        return ranges.stream().mapToLong(PositionRange::computeDigest).sum();
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(start) + ".." + HexFormat.of().toHexDigits(end);
    }
}
