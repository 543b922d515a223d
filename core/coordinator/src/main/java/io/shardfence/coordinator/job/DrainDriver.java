package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.move.JobDriver;
import io.shardfence.coordinator.move.KeptCopies;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.move.TrackedCopy;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.PlacementRules;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.ShardStatus;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;

/** Empties a shard by giving runs of adjacent chunks, several at a time, to the lightest shards that the rules allow. */
public final class DrainDriver extends JobDriver {
    private static final int MAX_MOVES_PER_RUN = 16;
    /** The donor sends its oldest copies first, so these must alternate between recipients to keep several busy. */
    private static final int MAX_RUN_COUNT = 4;

    /** A large cluster computes the target load less often. */
    private static final int SUMMED_SHARDS_PER_MS = 64;

    private final ShardLoads loads;
    private final KeptCopies keptCopies;
    private final DrainRecipients recipients;
    private final ArrayDeque<Run> runs = new ArrayDeque<>();
    /** Where the next run begins. It wraps, so chunks whose moves were aborted get another turn. */
    private int cursor;

    private long targetLoad;
    private long targetLoadExpiryMs = Long.MIN_VALUE;

    /** The chunks of the drained shard from {@code start} to {@code end} (exclusive) are to go to {@code recipient}. */
    private record Run(int recipient, int start, int end) {}

    DrainDriver(
            String id,
            LeaderContext context,
            Proposer proposer,
            MoveOpener opener,
            ShardLoads loads,
            KeptCopies keptCopies) {
        super(id, context, proposer, opener);
        this.loads = loads;
        this.keptCopies = keptCopies;
        recipients = new DrainRecipients(context, opener, loads);
    }

    /** Returns the active shards that may receive {@code chunk}. A rule that allows none of them does not block a drain. */
    public static List<Integer> getAllowedRecipients(ClusterState state, int chunk, int drainedShard) {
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
    public void advanceJob(ActiveJob job) {
        int shard = job.getShard();
        ChunkMap map = context.state().map;
        if (map.getChunkCount(shard) == 0) {
            proposeCommit(List.of());
            return;
        }
        keptCopies.resumeCopies(id, () -> canOpenMove(job));
        // A stop waits for this turn, so it ends before a second ranking of all shards is used.
        long maxRankingCount = recipients.getRankingCount() + 1;
        while (canOpenMove(job) && opener.canAddCopy(shard)) {
            if (runs.isEmpty() && recipients.getRankingCount() <= maxRankingCount) {
                planRuns(shard);
            }
            if (runs.isEmpty()) {
                return;
            }
            continueRun(runs.removeFirst(), shard);
        }
    }

    @Override
    public JobProgress getProgress(ActiveJob job) {
        JobProgress logged = job.getDescription().getProgress();
        long ownedBytes = context.reports().getReport(job.getShard()).getByteCount();
        long copiedBytes = 0;
        for (TrackedCopy tracked : copies) {
            if (!tracked.copy.isCommitted()) {
                copiedBytes += tracked.getDoneByteCount();
            } else if (!tracked.donor.applied) {
                // The donor's report still counts these rows.
                ownedBytes = Math.max(0, ownedBytes - tracked.copy.getByteCount());
            }
        }
        return logged.toBuilder()
                .setBytesDone(logged.getBytesDone() + Math.min(copiedBytes, ownedBytes))
                .setBytesTotal(logged.getBytesDone() + ownedBytes)
                .build();
    }

    @Override
    public int getRemainingCopyCount(ActiveJob job) {
        return context.state().map.getChunkCount(job.getShard());
    }

    @Override
    public Collection<Integer> getRequiredShards(ActiveJob job) {
        return List.of(job.getShard());
    }

    /** Returns the mean load of the active shards once the drain has finished. */
    private long getTargetLoad(int drainedShard) {
        IntList active = context.state().membership.getActiveShards();
        if (context.getNowMs() >= targetLoadExpiryMs) {
            targetLoadExpiryMs = context.getNowMs() + active.size() / SUMMED_SHARDS_PER_MS;
            targetLoad = (loads.getOwnedLoad(drainedShard)
                            + active.intStream().mapToLong(loads::getLoad).sum())
                    / active.size();
        }
        return targetLoad;
    }

    /** Plans consecutive runs for different recipients. A run ends early where its recipient reaches the target load. */
    private void planRuns(int shard) {
        ChunkMap map = context.state().map;
        long chunkLoad = loads.getOwnedLoad(shard) / map.getChunkCount(shard);
        int start = findFreeChunk(shard, cursor);
        start = start >= 0 ? start : findFreeChunk(shard, 0);
        while (start >= 0 && runs.size() < MAX_RUN_COUNT) {
            long byteCount = context.reports().getSizeBound(shard, start);
            int recipient = recipients.chooseRecipient(
                    start, shard, candidate -> runs.stream().anyMatch(run -> run.recipient() == candidate));
            long length = recipient < 0 ? 0 : (getTargetLoad(shard) - loads.getMaxLoad(recipient)) / chunkLoad;
            if (length <= 0 && !runs.isEmpty()) {
                return;
            }
            int maxLength = MAX_MOVES_PER_RUN * opener.getMaxChunksPerMove(byteCount);
            cursor = Math.min(
                    context.state().placementRules.findNextBoundary(start),
                    start + (int) Math.max(1, Math.min(maxLength, length)));
            if (recipient < 0) {
                return;
            }
            runs.add(new Run(recipient, start, cursor));
            start = findFreeChunk(shard, cursor);
        }
    }

    private void continueRun(Run run, int shard) {
        int chunk = findFreeChunk(shard, run.start());
        if (chunk >= 0
                && chunk < run.end()
                && recipients.canReceive(run.recipient(), context.reports().getSizeBound(shard, chunk))
                && isAllowedRecipient(chunk, shard, run.recipient())) {
            int maxEnd = Math.min(run.end(), context.state().placementRules.findNextBoundary(chunk));
            int end = opener.findMoveEnd(
                    chunk,
                    loads.getDiskSpace().getShardFreeBytes(run.recipient(), DiskSpace.HARD_LIMIT),
                    next -> next < maxEnd);
            opener.openMove(chunk, end, run.recipient(), id);
            runs.add(new Run(run.recipient(), end, run.end()));
        }
    }

    /** Returns whether no shard has room for an average chunk of the drained shard. */
    public boolean lacksDiskSpace(int shard) {
        long byteCount = context.estimateByteCount(shard, 1);
        int chunk = Math.max(0, context.state().map.findNextChunk(shard, 0));
        return getAllowedRecipients(context.state(), chunk, shard).stream()
                .noneMatch(recipient -> recipients.hasFreeSpace(recipient, byteCount, DiskSpace.HARD_LIMIT));
    }

    private boolean isAllowedRecipient(int chunk, int drainedShard, int recipient) {
        PlacementRules.Rule rule = context.state().placementRules.findRule(chunk);
        return context.state().membership.getStatus(recipient) == ShardStatus.SHARD_STATUS_ACTIVE
                && (rule == null
                        || rule.shards().contains(recipient)
                        || getAllowedRecipients(context.state(), chunk, drainedShard)
                                .contains(recipient));
    }

    private int findFreeChunk(int shard, int start) {
        int chunk = context.state().map.findNextChunk(shard, start);
        while (chunk >= 0 && opener.isChunkHeld(chunk, shard)) {
            chunk = context.state().map.findNextChunk(shard, chunk + 1);
        }
        return chunk;
    }
}
