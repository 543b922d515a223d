package io.shardfence.shard.load;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.ShardState;
import java.util.List;

/**
 * Sizes the segments and table files of a load. Positions are hashes, so the source's bytes are taken to be spread evenly over them. Where
 * they are not, a file ends early or stays small.
 */
final class LoadSizes {
    private static final double POSITION_COUNT = 0x1p64;
    /** As for a copy, a file takes at most this share of a small disk. */
    private static final int DISK_SHARE = 512;

    private static final long MIN_DISK_SHARE_BYTES = 64 << 10;
    /** Leaves a margin for a wrong estimate, because the rest of a file that ends early is built only afterwards. */
    private static final double PLANNED_FILE_SHARE = 0.625;

    private final ServerContext server;
    private final ChunkSpace space;
    private final long maxFileBytes;
    /** How many positions have the rows of one file. */
    private final double piecePositionCount;

    LoadSizes(ServerContext server, ShardState state) {
        this.server = server;
        space = state.getSpace();
        long capacityBytes = server.store().getDiskUsage().capacityBytes();
        maxFileBytes = Math.min(
                2L * server.rules().getMaxTableBytes(),
                capacityBytes == 0 ? Long.MAX_VALUE : Math.max(MIN_DISK_SHARE_BYTES, capacityBytes / DISK_SHARE));
        long sourceBytes = Math.max(1, state.getFence().getLoad().getSource().getTableByteCount());
        piecePositionCount = POSITION_COUNT * PLANNED_FILE_SHARE * maxFileBytes / sourceBytes;
    }

    long getMaxFileBytes() {
        return maxFileBytes;
    }

    int getSegmentChunkCount() {
        double positionCount = piecePositionCount * server.rules().getSegmentTableCount();
        return (int) Math.max(1, Math.min(1, positionCount / POSITION_COUNT) * space.chunkCount());
    }

    long getLastPosition(List<ChunkRange> ranges) {
        return space.getLastPosition(ranges.get(ranges.size() - 1).getEnd() - 1);
    }

    /** Returns the last position of the piece of {@code ranges} that begins at {@code firstPosition}. The remaining pieces get equal sizes. */
    long findPieceEnd(List<ChunkRange> ranges, long firstPosition) {
        double totalCount = ranges.stream()
                .mapToDouble(range -> countPositions(range, firstPosition))
                .sum();
        long pieceCount = Math.round(totalCount / piecePositionCount);
        double remainingCount = totalCount / pieceCount;
        for (int index = 0; pieceCount > 1 && index < ranges.size(); index++) {
            ChunkRange range = ranges.get(index);
            double count = countPositions(range, firstPosition);
            if (count > remainingCount) {
                long start = getStart(range, firstPosition);
                long maxOffset = space.getLastPosition(range.getEnd() - 1) - start;
                // A double has fewer digits than a position.
                return start
                        + (Long.compareUnsigned((long) remainingCount, maxOffset) < 0
                                ? (long) remainingCount
                                : maxOffset);
            }
            remainingCount -= count;
        }
        return getLastPosition(ranges);
    }

    private double countPositions(ChunkRange range, long firstPosition) {
        long lastPosition = space.getLastPosition(range.getEnd() - 1);
        return Long.compareUnsigned(lastPosition, firstPosition) < 0
                ? 0
                : 2.0 * ((lastPosition - getStart(range, firstPosition)) >>> 1) + 1;
    }

    private long getStart(ChunkRange range, long firstPosition) {
        long start = space.getFirstPosition(range.getStart());
        return Long.compareUnsigned(start, firstPosition) > 0 ? start : firstPosition;
    }
}
