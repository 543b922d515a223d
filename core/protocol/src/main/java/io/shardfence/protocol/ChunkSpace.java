package io.shardfence.protocol;

import io.shardfence.protocol.wire.ChunkRange;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;

/** Divides the positions into {@code chunkCount} ranges whose sizes differ by at most 1. */
public record ChunkSpace(int chunkCount) {
    public ChunkSpace {
        if (chunkCount < 1 || chunkCount > Limits.MAX_CHUNK_COUNT) {
            throw new IllegalArgumentException(
                    "chunk count must be from 1 to " + Limits.MAX_CHUNK_COUNT + ", but is " + chunkCount);
        }
    }

    /** Returns floor(position * chunkCount / 2^64). */
    public int getChunk(long position) {
        return (int) (Math.multiplyHigh(position, chunkCount) + ((position >> 63) & chunkCount));
    }

    /** Returns ceil(chunk * 2^64 / chunkCount), which wraps to 0 for {@code chunkCount} itself. */
    public long getFirstPosition(int chunk) {
        long high = (long) chunk << 32;
        long low = (high % chunkCount) << 32;
        return ((high / chunkCount) << 32) + (low + chunkCount - 1) / chunkCount;
    }

    public long getLastPosition(int chunk) {
        return getFirstPosition(chunk + 1) - 1;
    }

    /**
     * Returns the digest of the chunks from {@code start} to {@code end} (exclusive). That of a set of chunks is the sum over its ranges.
     * The terms of adjacent ranges cancel, so the sum depends only on the set's positions, and a split does not change it.
     */
    public long digestRange(int start, int end) {
        return hashBoundary(end) - hashBoundary(start);
    }

    private long hashBoundary(int chunk) {
        // The end of the last chunk wraps to position 0, so it needs another value.
        return HashCommon.murmurHash3(chunk == chunkCount ? -1 : getFirstPosition(chunk));
    }

    /** Returns whether each of {@code coarseChunkCount} chunks consists of whole chunks of this space. */
    public boolean isRefinementOf(int coarseChunkCount) {
        return coarseChunkCount > 0 && chunkCount % coarseChunkCount == 0;
    }

    /** Returns the chunks of this space that have the positions of {@code ranges}, which refer to {@code coarseChunkCount}. */
    public List<ChunkRange> refineRanges(List<ChunkRange> ranges, int coarseChunkCount) {
        if (!isRefinementOf(coarseChunkCount)) {
            throw new IllegalArgumentException(
                    "chunk count " + chunkCount + " is not a multiple of " + coarseChunkCount);
        }
        return ranges.stream()
                .map(range -> scaleRange(range, chunkCount / coarseChunkCount))
                .toList();
    }

    /** Returns the same positions among {@code factor} times as many chunks. */
    public static ChunkRange scaleRange(ChunkRange range, int factor) {
        return createRange(range.getStart() * factor, range.getEnd() * factor);
    }

    /** Returns the first index after {@code start} whose owner is another, or {@code end}. */
    public static int findRunEnd(short[] owners, int start, int end) {
        // Comparing the array with itself, shifted by one, uses vector instructions.
        int offset = Arrays.mismatch(owners, start, end - 1, owners, start + 1, end);
        return offset < 0 ? end : start + offset + 1;
    }

    public static ChunkRange createRange(int start, int end) {
        return ChunkRange.newBuilder().setStart(start).setEnd(end).build();
    }
}
