package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.RowCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides a scan by the estimated sizes of its chunks. It assumes that the bytes of a chunk are spread evenly over its positions. */
final class ScanPlanner {
    /** A chunk is divided into this many steps, which keeps the arithmetic on unsigned positions exact. */
    private static final int STEPS_PER_CHUNK = 1 << 10;

    interface ChunkSizes {
        long sumBytes(int startChunk, int endChunk);
    }

    private ScanPlanner() {}

    /** Returns a position within {@code ranges} that follows {@code startPosition} by about {@code byteCount} bytes, or null. */
    static @Nullable RowCursor findEnd(
            ChunkSpace space, ChunkSizes sizes, List<ChunkRange> ranges, long startPosition, long byteCount) {
        int firstChunk = space.getChunk(startPosition);
        long passedStepCount = Long.divideUnsigned(
                startPosition - space.getFirstPosition(firstChunk), getStepWidth(space, firstChunk));
        long remainingBytes =
                byteCount + sizes.sumBytes(firstChunk, firstChunk + 1) * passedStepCount / STEPS_PER_CHUNK;
        for (ChunkRange range : ranges) {
            int start = Math.max(firstChunk, range.getStart());
            long rangeBytes = start < range.getEnd() ? sizes.sumBytes(start, range.getEnd()) : 0;
            if (rangeBytes > remainingBytes) {
                long position = findPosition(space, sizes, start, range.getEnd(), remainingBytes);
                return Long.compareUnsigned(position, startPosition) > 0
                        ? RowCursor.newBuilder().setPosition(position).build()
                        : null;
            }
            remainingBytes -= rangeBytes;
        }
        return null;
    }

    /** The chunks from {@code start} to {@code end} must have more than {@code byteCount} bytes. */
    private static long findPosition(ChunkSpace space, ChunkSizes sizes, int start, int end, long byteCount) {
        int low = start;
        long remainingBytes = byteCount;
        for (int high = end; high - low > 1; ) {
            int middle = (low + high) >>> 1;
            long lowerBytes = sizes.sumBytes(low, middle);
            if (lowerBytes > remainingBytes) {
                high = middle;
            } else {
                low = middle;
                remainingBytes -= lowerBytes;
            }
        }
        long stepCount = remainingBytes * STEPS_PER_CHUNK / sizes.sumBytes(low, low + 1);
        return space.getFirstPosition(low) + stepCount * getStepWidth(space, low);
    }

    private static long getStepWidth(ChunkSpace space, int chunk) {
        return Long.divideUnsigned(space.getLastPosition(chunk) - space.getFirstPosition(chunk), STEPS_PER_CHUNK);
    }
}
