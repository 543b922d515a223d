package io.shardfence.coordinator.query;

import io.shardfence.coordinator.balance.Balancer;
import io.shardfence.coordinator.balance.ChunkRepair;
import io.shardfence.coordinator.balance.ChunkSplitter;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.MoveTracker;
import io.shardfence.coordinator.move.ProgressMeter;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.move.TrackedCopy;
import io.shardfence.coordinator.move.TransferLimits;
import io.shardfence.coordinator.move.WaitReasons;
import io.shardfence.coordinator.placement.ReplicaProgress;
import io.shardfence.coordinator.placement.ReplicaRepair;
import io.shardfence.protocol.wire.StatusReply;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.Optional;

/** Describes the balancer's remaining work, its rate and what it waits for. */
public record BalancerQueries(
        LeaderContext context,
        Balancer balancer,
        MoveTracker moves,
        MoveOpener opener,
        ShardLoads loads,
        ProgressMeter meter,
        ChunkRepair chunkRepair,
        ReplicaProgress replicaProgress,
        ReplicaRepair replicaRepair) {
    /** Adds the moves in flight, the pending work and the forecast to {@code status}. Returns whether work remains to begin. */
    boolean describeBalancer(StatusReply.Builder status, boolean hasUsefulMove) {
        status.setMovesInFlight(opener.getMovesInFlight())
                .addAllPendingReplicaWork(replicaRepair.describePendingWork())
                .addAllPendingChunkWork(chunkRepair.describePendingWork())
                .addAllPendingChunkWork(ChunkSplitter.describePendingWork(context, balancer.isWindowOpen()));
        replicaProgress.describeProgress(status);
        return describeMoves(status, hasUsefulMove)
                || status.getPendingReplicaWorkCount() + status.getPendingChunkWorkCount() > 0;
    }

    private boolean describeMoves(StatusReply.Builder status, boolean hasUsefulMove) {
        List<TrackedCopy> copies = moves.getAll().stream()
                .filter(tracked -> tracked.job == null && !tracked.copy.isCommitted())
                .toList();
        if (copies.isEmpty() && !hasUsefulMove) {
            return false;
        }
        long remainingBytes =
                copies.stream().mapToLong(TrackedCopy::getRemainingByteCount).sum();
        long remainingMoveCount = copies.stream()
                .mapToLong(tracked -> tracked.copy.getChunkCount())
                .sum();
        if (hasUsefulMove) {
            for (Int2LongMap.Entry surplus : balancer.estimateSurplusLoads().int2LongEntrySet()) {
                int shard = surplus.getIntKey();
                double fraction = (double) surplus.getLongValue()
                        / (double) Math.max(surplus.getLongValue(), loads.getOwnedLoad(shard));
                remainingBytes += (long) (fraction * (double) context.reports().getByteCount(shard));
                remainingMoveCount += Math.round(fraction * context.state().getChunkCount(shard));
            }
        }
        status.setBalancerForecast(meter.createForecast(remainingBytes, remainingMoveCount));
        explainWait(copies).ifPresent(status::setBalancerWaitingFor);
        return hasUsefulMove;
    }

    private Optional<String> explainWait(List<TrackedCopy> copies) {
        if (context.state().holds.isHeld()) {
            return Optional.of(WaitReasons.HOLDS);
        }
        if (context.state().restores.isUnfinished()) {
            return Optional.of("the end of the restore");
        } else if (context.state().loads.barsMoves()) {
            return Optional.of("the end of the import");
        }
        if (opener.getSlotCount("") > 0) {
            return WaitReasons.explainMoves(copies)
                    .or(() -> TransferLimits.explainLimit(
                            context, copies, context.state().getSettings().getLatencyBudgetUs()))
                    .or(() -> WaitReasons.explainCompaction(context, copies));
        }
        if (!balancer.isWindowOpen()) {
            return Optional.of("the next daily window");
        }
        if (opener.getFreeSlotCount() <= 0) {
            return Optional.of(WaitReasons.FREE_SLOT);
        }
        return WaitReasons.explainShards(context, context.state().membership.getActiveShards())
                .or(opener.getRecipientHealth()::explainWait)
                .or(() -> Optional.of("the shards' sizes to stop changing fast")
                        .filter(reason -> copies.isEmpty() && loads.getRecentGrowthBytes() > 0));
    }
}
