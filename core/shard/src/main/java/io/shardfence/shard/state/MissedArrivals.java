package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which rows a shard may keep of the chunks that the map assigns to it. Owning a chunk proves nothing, because it may have left and
 * returned in the entries that the shard has lost. Nor does a prepared copy, whose move may have been aborted and repeated. See
 * outdated_rows.pml.
 */
final class MissedArrivals {
    private final ChunkSpace space;
    private final List<ChunkTransfer> arrivals;
    private final Set<Long> committedCopyIds = new LinkedHashSet<>();
    private final BitSet outdatedChunks;

    /** {@code state} must precede the correction in {@code directive}. */
    MissedArrivals(ShardState state, Directive directive) {
        space = new ChunkSpace(directive.getChunkCount());
        arrivals = directive.getOwnershipCorrection().getArrivalsList();
        Map<Long, Long> mapVersionsByMoveId = new LinkedHashMap<>();
        arrivals.forEach(arrival -> mapVersionsByMoveId.put(arrival.getMoveId(), arrival.getMapVersion()));
        directive.getCopiesList().stream()
                .filter(listed -> listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED)
                .forEach(listed -> mapVersionsByMoveId.put(listed.getMoveId(), listed.getMapVersion()));
        outdatedChunks = collectChunksArrivedAfter(state.getMapVersion());
        for (Copy copy : state.copies.getAll()) {
            Long mapVersion = mapVersionsByMoveId.get(copy.getMoveId());
            if (copy.state == CopyState.COPY_STATE_PREPARED && mapVersion != null) {
                committedCopyIds.add(copy.getId());
                BitSet returnedChunks = collectChunksArrivedAfter(mapVersion);
                for (ChunkRange range :
                        space.refineRanges(copy.ranges, state.getSpace().chunkCount())) {
                    for (int chunk = range.getStart(); chunk < range.getEnd(); chunk++) {
                        outdatedChunks.set(chunk, returnedChunks.get(chunk));
                    }
                }
            }
        }
    }

    /** Returns whether {@code copy} is prepared, and the move of that Prepare has committed. */
    boolean isCommitted(Copy copy) {
        return committedCopyIds.contains(copy.getId());
    }

    /** Returns the chunks, by the directive's count, that have arrived later than the rows which the shard owns or has committed. */
    BitSet getOutdatedChunks() {
        return outdatedChunks;
    }

    private BitSet collectChunksArrivedAfter(long mapVersion) {
        BitSet chunks = new BitSet();
        for (ChunkTransfer arrival : arrivals) {
            if (arrival.getMapVersion() > mapVersion) {
                space.refineRanges(arrival.getRangesList(), arrival.getChunkCount())
                        .forEach(range -> chunks.set(range.getStart(), range.getEnd()));
            }
        }
        return chunks;
    }
}
