package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.PlacementRules;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.ShardStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Empties a shard chunk by chunk, giving runs of adjacent chunks to the lightest shards that the rules allow. */
final class DrainDriver extends JobDriver {
    private static final int MAX_RUN_LENGTH = 16;

    private final ShardLoads loads;
    private int nextChunk;
    private int recipient = -1;
    private int runLength;

    DrainDriver(String id, LeaderContext context, Proposer proposer, MoveOpener opener, ShardLoads loads) {
        super(id, context, proposer, opener);
        this.loads = loads;
    }

    /** Returns the active shards that may receive {@code chunk}. A rule that allows none of them does not block a drain. */
    static List<Integer> getAllowedRecipients(ClusterState state, int chunk, int drainedShard) {
        PlacementRules.Rule rule = state.placementRules.findRule(chunk);
        List<Integer> allowed = rule == null
                ? List.of()
                : rule.shards().stream()
                        .filter(shard -> shard != drainedShard
                                && state.membership.getStatus(shard) == ShardStatus.SHARD_STATUS_ACTIVE)
                        .toList();
        return allowed.isEmpty() ? state.membership.getActiveShards() : allowed;
    }

    @Override
    void advanceJob(ActiveJob job) {
        int shard = job.getShard();
        ChunkMap map = context.state().map;
        if (map.getChunkCount(shard) == 0) {
            proposeCommit(List.of());
            return;
        }
        if (!hasFreeSlot(job) || !context.isResponsive(shard)) {
            return;
        }
        long targetLoad = getTargetLoad(shard);
        // The cursor wraps, so chunks whose moves were aborted get another turn.
        int maxVisitCount = Math.min(
                map.getChunkCount(shard), context.state().getSettings().getMaxConcurrentMoves() + copies.size());
        for (int count = 0; count < maxVisitCount && hasFreeSlot(job); count++) {
            int chunk = map.findNextChunk(shard, nextChunk);
            chunk = chunk >= 0 ? chunk : map.findNextChunk(shard, 0);
            nextChunk = chunk + 1;
            if (!opener.isChunkHeld(chunk, shard)
                    && chooseRecipient(getAllowedRecipients(context.state(), chunk, shard), targetLoad)) {
                opener.openSingleMove(chunk, recipient, id);
                runLength++;
            }
        }
    }

    @Override
    JobProgress getProgress(ActiveJob job) {
        JobProgress logged = job.getDescription().getProgress();
        long remainingBytes = context.reports().getReport(job.getShard()).getByteCount();
        return logged.toBuilder()
                .setBytesTotal(logged.getBytesDone() + remainingBytes)
                .build();
    }

    @Override
    Collection<Integer> getRequiredShards(ActiveJob job) {
        return List.of(job.getShard());
    }

    /** Returns the mean load of the active shards once the drain has finished. */
    private long getTargetLoad(int drainedShard) {
        List<Integer> active = context.state().membership.getActiveShards();
        return (loads.getLoad(drainedShard)
                        + active.stream().mapToLong(loads::getLoad).sum())
                / active.size();
    }

    private boolean chooseRecipient(List<Integer> allowed, long targetLoad) {
        boolean continuesRun = recipient >= 0
                && runLength < MAX_RUN_LENGTH
                && allowed.contains(recipient)
                && context.isResponsive(recipient)
                && loads.getMaxLoad(recipient) < targetLoad;
        if (!continuesRun) {
            recipient = allowed.stream()
                    .filter(context::isResponsive)
                    .min(Comparator.comparingLong(loads::getMaxLoad))
                    .orElse(-1);
            runLength = 0;
        }
        return recipient >= 0;
    }
}
