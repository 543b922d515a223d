package io.shardfence.shard.state;

import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.LossAcceptance;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.ShardCheckpoint;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The owned positions in which an {@link OwnershipRepair} has found that rows are lost. A key without a row there may have one that an
 * import will bring back, so the shard gives no answer that depends on its absence. The positions move with their chunks, and only a
 * {@link LossAcceptance} removes them.
 *
 * <p>Cluster version 8 has no acceptance. There the positions stay when their chunks move, restrict nothing, and are reported for a day.
 */
public final class IncompleteRanges {
    /** Every report carries the ranges. Further ones are merged into the last, which then also covers intact chunks. */
    static final int MAX_REPORTED_RANGE_COUNT = 256;

    private static final long VERSION_8_DURATION_US = TimeUnit.DAYS.toMicros(1);

    private final ShardState state;
    private PositionSet positions;
    /** An acceptance applies only if it was logged after this cluster time, because its sender knew of no later loss. */
    private long lossTimeUs;

    IncompleteRanges(ShardState state, ShardCheckpoint checkpoint) {
        this.state = state;
        positions = new PositionSet(checkpoint.getIncompletePositionsList());
        lossTimeUs = checkpoint.getIncompleteTimeUs();
    }

    /** Returns the positions whose absent rows must not be reported as absent. */
    public PositionSet getRestrictedPositions() {
        return isEnforced() ? positions : PositionSet.EMPTY;
    }

    /** Returns the positions that have lost rows, as of the wall time {@code nowUs}. */
    public PositionSet getPositions(long nowUs) {
        return isEnforced() || nowUs - lossTimeUs < VERSION_8_DURATION_US ? positions : PositionSet.EMPTY;
    }

    void saveCheckpoint(ShardCheckpoint.Builder checkpoint) {
        checkpoint.addAllIncompletePositions(positions.bounds()).setIncompleteTimeUs(lossTimeUs);
    }

    boolean isEnforced() {
        return state.getClusterVersion() >= VersionRange.VERSION_9;
    }

    void replacePositions(PositionSet replacement, long timeUs) {
        state.markCheckpointChanged();
        positions = replacement;
        lossTimeUs = timeUs;
    }

    /** Must precede the change to cluster version 9. The rows of a loss that is no longer reported may have been imported long ago. */
    void dropOutdatedPositions(long nowUs) {
        if (!positions.isEmpty()) {
            replacePositions(
                    getPositions(nowUs).retainAll(toPositions(state.ownership.getOwnedRanges())),
                    Math.min(lossTimeUs, nowUs));
        }
    }

    /**
     * Adds {@code lost}, which may be empty, as of the last directive. A shard whose log may have been rolled back may also have lost the
     * import that an earlier acceptance followed, so that acceptance no longer applies.
     */
    void recordLoss(PositionSet lost) {
        if (isEnforced() && !(lost.isEmpty() && positions.isEmpty())) {
            replacePositions(positions.addAll(lost), state.getFence().getTimeUs());
        }
    }

    void removeChunks(List<ChunkRange> chunks) {
        if (!getRestrictedPositions().isEmpty()) {
            replacePositions(positions.removeAll(toPositions(chunks)), lossTimeUs);
        }
    }

    void exportPositions(List<ChunkRange> chunks, PrepareMove.Builder prepare) {
        if (!getRestrictedPositions().isEmpty()) {
            prepare.addAllIncompletePositions(
                            positions.retainAll(toPositions(chunks)).bounds())
                    .setIncompleteTimeUs(lossTimeUs);
        }
    }

    void importPositions(PrepareMove prepare) {
        if (prepare.getIncompletePositionsCount() > 0) {
            replacePositions(
                    positions.addAll(new PositionSet(prepare.getIncompletePositionsList())),
                    Math.max(positions.isEmpty() ? 0 : lossTimeUs, prepare.getIncompleteTimeUs()));
        }
    }

    void applyAcceptance(LossAcceptance acceptance) {
        if (!positions.isEmpty() && acceptance.getTimeUs() > lossTimeUs) {
            replacePositions(positions.removeAll(new PositionSet(acceptance.getPositionsList())), lossTimeUs);
        }
    }

    private PositionSet toPositions(List<ChunkRange> chunks) {
        return PositionSet.createFromChunks(state.getSpace(), chunks);
    }
}
