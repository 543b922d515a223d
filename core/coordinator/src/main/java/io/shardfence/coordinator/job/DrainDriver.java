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
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Empties a shard by giving runs of adjacent chunks, several at a time, to the lightest shards that the rules allow. */
public final class DrainDriver extends JobDriver {
    private static final int MAX_MOVES_PER_RUN = 16;
    /** The donor sends its oldest copies first, so these must alternate between recipients to keep several busy. */
    private static final int MAX_RUN_COUNT = 4;

    /**
     * A run may put this share of the target load on a recipient that needs less. Otherwise a drain among many even shards would give
     * each a single chunk, which costs a move and a run of the map for every chunk. The balancer begins only above 5%.
     */
    private static final int MIN_RUN_PERCENT = 4;

    private final ShardLoads loads;
    private final KeptCopies keptCopies;
    private final DrainRecipients recipients;
    private final ArrayDeque<Run> runs = new ArrayDeque<>();
    /** Where the next run begins. It wraps, so chunks whose moves were aborted get another turn. */
    private int cursor;

    /** The job takes no further slot while it has this many. */
    int maxSlotCount = Integer.MAX_VALUE;

    /**
     * The chunks of the drained shard from {@code start} to {@code end} (exclusive) are to go to {@code recipient}. The run ends early
     * once that has {@code maxLoad}, because other drains may fill it meanwhile.
     */
    private record Run(int recipient, int start, int end, long maxLoad) {}

    DrainDriver(
            String id,
            LeaderContext context,
            Proposer proposer,
            MoveOpener opener,
            ShardLoads loads,
            KeptCopies keptCopies,
            DrainRecipients.Shared shared) {
        super(id, context, proposer, opener);
        this.loads = loads;
        this.keptCopies = keptCopies;
        recipients = new DrainRecipients(context, opener, loads, shared);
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
        BooleanSupplier hasSlot = () -> opener.getSlotCount(id) < maxSlotCount && canOpenMove(job);
        keptCopies.resumeCopies(id, hasSlot);
        while (hasSlot.getAsBoolean() && opener.canAddCopy(shard)) {
            if (runs.size() < MAX_RUN_COUNT && recipients.canChooseInThisTurn()) {
                planRun(shard);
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

    /**
     * Plans the next run, for a recipient that has none. Its first move opens next, so that other drains see the recipient's load. A
     * run ends early where its recipient reaches the target load.
     */
    private void planRun(int shard) {
        int start = findFreeChunk(shard, cursor);
        // Planned runs have free chunks too.
        start = start < 0 && runs.isEmpty() ? findFreeChunk(shard, 0) : start;
        if (start < 0) {
            return;
        }
        int recipient = recipients.chooseRecipient(
                start, shard, candidate -> runs.stream().anyMatch(run -> run.recipient() == candidate));
        long chunkLoad = loads.getOwnedLoad(shard) / context.state().map.getChunkCount(shard);
        long targetLoad = recipients.getTargetLoad(shard);
        long minRunLoad = targetLoad * MIN_RUN_PERCENT / 100;
        long load = recipient < 0 ? targetLoad : loads.getMaxLoad(recipient);
        if (targetLoad - load < chunkLoad && !runs.isEmpty()) {
            return;
        }
        int moveLength = opener.getMaxChunksPerMove(context.reports().getSizeBound(shard, start));
        long minLength = minRunLoad / chunkLoad;
        minLength = minLength > moveLength ? minLength - minLength % moveLength : Math.max(1, minLength);
        long length =
                Math.min((long) MAX_MOVES_PER_RUN * moveLength, Math.max(minLength, (targetLoad - load) / chunkLoad));
        cursor = Math.min(context.state().placementRules.findNextBoundary(start), start + (int) length);
        if (recipient >= 0) {
            runs.addFirst(new Run(recipient, start, cursor, Math.max(load, targetLoad) + minRunLoad + chunkLoad));
        }
    }

    private void continueRun(Run run, int shard) {
        int chunk = findFreeChunk(shard, run.start());
        if (chunk >= 0
                && chunk < run.end()
                && loads.getMaxLoad(run.recipient()) < run.maxLoad()
                && recipients.canReceive(run.recipient(), context.reports().getSizeBound(shard, chunk))
                && isAllowedRecipient(chunk, shard, run.recipient())) {
            int maxEnd = Math.min(run.end(), context.state().placementRules.findNextBoundary(chunk));
            int end = opener.findMoveEnd(
                    chunk,
                    loads.getDiskSpace().getShardFreeBytes(run.recipient(), DiskSpace.HARD_LIMIT),
                    next -> next < maxEnd);
            opener.openMove(chunk, end, run.recipient(), id);
            if (end < run.end()) {
                runs.add(new Run(run.recipient(), end, run.end(), run.maxLoad()));
            }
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
