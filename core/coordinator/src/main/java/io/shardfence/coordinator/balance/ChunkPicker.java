package io.shardfence.coordinator.balance;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.PlacementRules;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Finds chunks that the balancer may move, among those of one placement rule or, if {@code rule} is null, of none. */
record ChunkPicker(LeaderContext context, MoveOpener opener, PlacementRules.@Nullable Rule rule) {
    /** Returns the chunk after {@code lastChunk} and any that already went to {@code recipient} or are moving, or -1. */
    int findAdjacentChunk(int lastChunk, int recipient) {
        ChunkMap map = context.state().map;
        int end = Math.min(map.getSpace().chunkCount(), lastChunk + 2 + opener.getMaxSlotCount());
        for (int chunk = lastChunk + 1; lastChunk >= 0 && chunk < end; chunk++) {
            int owner = map.getOwner(chunk);
            if (owner != recipient && !opener.isChunkHeld(chunk, owner)) {
                return skipExcludedChunks(chunk) == chunk ? chunk : -1;
            }
        }
        return -1;
    }

    /** Returns the lowest chunk of {@code donor} whose size bound is at most {@code maxByteCount}, or -1. */
    int findFirstChunk(int donor, long maxByteCount) {
        return context.reports().getDefaultSizeBound(donor) > maxByteCount
                ? -1
                : findMovableChunk(donor, rule == null ? 0 : rule.start(), getEndChunk(), maxByteCount);
    }

    /** Returns a random chunk of {@code donor} whose size bound is at most {@code maxByteCount}, or -1. */
    int pickRandomChunk(int donor, long maxByteCount) {
        ChunkMap map = context.state().map;
        if (map.getChunkCount(donor) == 0 || context.reports().getDefaultSizeBound(donor) > maxByteCount) {
            return -1;
        }
        RandomGenerator random = context.env().random();
        int start = rule == null ? 0 : rule.start();
        int end = getEndChunk();
        int pivot = rule == null
                ? map.selectChunk(donor, random.nextInt(map.getChunkCount(donor)))
                : random.nextInt(start, end);
        int chunk = findMovableChunk(donor, pivot, end, maxByteCount);
        return chunk >= 0 ? chunk : findMovableChunk(donor, start, pivot, maxByteCount);
    }

    /** See {@link MoveOpener#findMoveEnd}. */
    int findMoveEnd(int start, long maxAddedLoad) {
        return opener.findMoveEnd(start, maxAddedLoad, chunk -> skipExcludedChunks(chunk) == chunk);
    }

    private int getEndChunk() {
        return rule == null ? context.state().map.getSpace().chunkCount() : rule.end();
    }

    /** Each step skips a rule, a job, a moving chunk or one of the largest chunks, so the steps are few. */
    private int findMovableChunk(int donor, int start, int end, long maxByteCount) {
        ChunkMap map = context.state().map;
        int chunk = map.findNextChunk(donor, start);
        while (chunk >= 0 && chunk < end) {
            int next = skipExcludedChunks(chunk);
            if (next == chunk
                    && !opener.isChunkHeld(chunk, donor)
                    && context.reports().getSizeBound(donor, chunk) <= maxByteCount) {
                return chunk;
            }
            chunk = map.findNextChunk(donor, Math.max(next, chunk + 1));
        }
        return -1;
    }

    /** Returns {@code chunk}, or a later one if it is pinned, a job reserves it or it falls under another rule. */
    private int skipExcludedChunks(int chunk) {
        ActiveJob job = context.state().jobs.findReservation(chunk, chunk + 1);
        if (job != null) {
            return job.getChunks().getEnd();
        }
        PlacementRules.Rule matchingRule = context.state().placementRules.findRule(chunk);
        if (Objects.equals(matchingRule, rule)) {
            return opener.getPinnedChunks().isPinned(chunk) ? chunk + 1 : chunk;
        }
        return matchingRule == null ? chunk + 1 : matchingRule.end();
    }
}
