package io.shardfence.coordinator.state;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.Split;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The model's Split. It changes no owner and no map version. See journal/decisions/chunk-splits.md. */
public final class SplitActions {
    private static final Logger LOG = LoggerFactory.getLogger(SplitActions.class);

    private final ClusterState state;
    private final StateContext context;

    SplitActions(ClusterState state, StateContext context) {
        this.state = state;
        this.context = context;
    }

    /** Returns what bars a split at present, or null. */
    public @Nullable String findBlocker() {
        if (!state.canOpenMoves("")) {
            return state.holds.isHeld() ? "the release of the holds" : "the end of a restore or an import";
        }
        ActiveJob reshard = state.jobs.findReservation(0, Integer.MAX_VALUE);
        if (reshard != null) {
            return "the end of job " + reshard.getId();
        }
        return state.copies.hasCommittedMove() ? "the shards to apply a committed move" : null;
    }

    boolean splitChunks(Split split) {
        int chunkCount = state.getTopology().getChunkCount();
        if (split.getChunkCount() != chunkCount || 2 * chunkCount > Limits.MAX_CHUNK_COUNT || findBlocker() != null) {
            return false;
        }
        // No copy outlives a split, so the two shards of a copy always have the same chunk count.
        int abortedCount = state.moves.abortMoves(copy -> true);
        context.hitProbeIf(abortedCount > 0, CoordinatorProbe.SPLIT_ABORTS_MOVE);
        state.jobs.getActive().forEach(this::countNewChunks);
        state.map.splitChunks();
        state.placementRules.splitChunks();
        state.membership.splitChunks();
        context.listener.onChunksSplit();
        LOG.info(
                "split every chunk: term={} chunk_count={} moves_aborted={}",
                context.term,
                2 * chunkCount,
                abortedCount);
        return true;
    }

    private void countNewChunks(ActiveJob drain) {
        Job.Builder job = drain.job.toBuilder();
        job.getProgressBuilder()
                .setChunksTotal(job.getProgress().getChunksTotal() + state.map.getChunkCount(drain.getShard()));
        drain.job = job.build();
    }
}
