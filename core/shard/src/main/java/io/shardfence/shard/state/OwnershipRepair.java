package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.OwnershipCorrection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aligns a shard with the chunk map after {@code recover --lost-nodes}. Its survivor may lack the commits of moves that the other
 * shard has applied and the coordinators have closed, which would leave chunks with two owners or none.
 */
public final class OwnershipRepair {
    private static final Logger LOG = LoggerFactory.getLogger(OwnershipRepair.class);

    /** Further ranges are merged into the last, which then also covers intact chunks. */
    private static final int MAX_INCOMPLETE_RANGE_COUNT = 256;

    private final ShardState state;
    private final OwnershipCorrection correction;
    private final int chunkCount;
    private final BitSet assignedChunks = new BitSet();
    private final BitSet incompleteChunks = new BitSet();

    OwnershipRepair(ShardState state, Directive directive) {
        this.state = state;
        correction = directive.getOwnershipCorrection();
        chunkCount = directive.getChunkCount();
        correction.getOwnedChunksList().forEach(range -> assignedChunks.set(range.getStart(), range.getEnd()));
    }

    /** From now on the shard serves nothing, and applies only a directive that has the correction for {@code doubtId}. */
    public static boolean doubtOwnership(ShardState state, long doubtId) {
        state.replaceFence(
                state.getFence().toBuilder().setOwnershipDoubtId(doubtId).build());
        return true;
    }

    /** Returns whether the map assigns the chunks of {@code copy} to this shard, which has staged a whole scan of them. */
    boolean shouldCommit(Copy copy) {
        boolean isStaged = copy.state == CopyState.COPY_STATE_PREPARED
                || (copy.state == CopyState.COPY_STATE_COPYING && copy.cursor.getScanComplete());
        return !copy.outgoing
                && isStaged
                && refineRanges(copy).stream()
                        .allMatch(range -> assignedChunks.nextClearBit(range.getStart()) >= range.getEnd());
    }

    /** A copy that is not prepared lacks the donor's last changes. It must precede the split to the directive's chunk count. */
    void recordCommit(Copy copy) {
        if (copy.state != CopyState.COPY_STATE_PREPARED) {
            refineRanges(copy).forEach(range -> incompleteChunks.set(range.getStart(), range.getEnd()));
        }
    }

    /** Gives up the chunks that the map assigns to others, and takes the missing ones as empty. It must follow the split. */
    void alignOwnership(Consumer<Extent> discardRows) {
        BitSet surplusChunks = new BitSet();
        state.ownership.getOwnedRanges().forEach(range -> surplusChunks.set(range.getStart(), range.getEnd()));
        BitSet missingChunks = (BitSet) assignedChunks.clone();
        missingChunks.andNot(surplusChunks);
        surplusChunks.andNot(assignedChunks);
        for (ChunkRange range : listRanges(surplusChunks)) {
            state.addByteCount(-state.samples.sumBytes(range.getStart(), range.getEnd()));
            state.ownership.getOwnedExtents(range.getStart(), range.getEnd()).forEach(discardRows);
            state.ownership.forgetChunks(range.getStart(), range.getEnd());
        }
        for (ChunkRange range : listRanges(missingChunks)) {
            state.ownership.assign(new Extent(
                    range.getStart(),
                    range.getEnd(),
                    state.shard,
                    state.rules.getStorageId(0),
                    correction.getMapVersion()));
        }
        if (!surplusChunks.isEmpty() || !missingChunks.isEmpty()) {
            state.commitCount++;
            state.mapVersion = Math.max(state.mapVersion, correction.getMapVersion());
        }
        incompleteChunks.or(missingChunks);
        recordIncompleteChunks();
    }

    private void recordIncompleteChunks() {
        List<Long> positions = new ArrayList<>();
        for (ChunkRange range : listRanges(incompleteChunks)) {
            if (positions.size() < 2 * MAX_INCOMPLETE_RANGE_COUNT) {
                positions.add(state.getSpace().getFirstPosition(range.getStart()));
            } else {
                positions.remove(positions.size() - 1);
            }
            positions.add(state.getSpace().getLastPosition(range.getEnd() - 1));
        }
        state.incompletePositions = List.copyOf(positions);
        if (!positions.isEmpty()) {
            // No record tells an incremental backup of the rows that these chunks have lost.
            state.deleteRecords.dropVersionsBelow(state.getRowFormat().getVersion() + 1);
            LOG.warn(
                    "shard={} has lost rows of the chunks that had just moved to it; restore them from a backup: ranges={}",
                    state.shard,
                    Positions.formatRanges(positions));
        }
    }

    private List<ChunkRange> refineRanges(Copy copy) {
        return new ChunkSpace(chunkCount)
                .refineRanges(copy.ranges, state.getSpace().chunkCount());
    }

    private static List<ChunkRange> listRanges(BitSet chunks) {
        List<ChunkRange> ranges = new ArrayList<>();
        int start = chunks.nextSetBit(0);
        while (start >= 0) {
            int end = chunks.nextClearBit(start);
            ranges.add(ChunkSpace.createRange(start, end));
            start = chunks.nextSetBit(end);
        }
        return ranges;
    }
}
