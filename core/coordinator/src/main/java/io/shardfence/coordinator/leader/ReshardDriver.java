package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.JobProgress;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Starts a reshard's copies as slots allow, freezes them together once all have caught up, and commits them at once. */
final class ReshardDriver extends JobDriver {
    /** Bounds the work and the size of the log entry of one turn. */
    private static final int MAX_COPIES_PER_TURN = 4096;

    private final Cutover cutover;
    private final Set<TrackedCopy> awaitingSlot = new LinkedHashSet<>();
    private final Set<TrackedCopy> resumable = new LinkedHashSet<>();
    private final IntRBTreeSet shards = new IntRBTreeSet();
    private final EnumMap<MoveStage, Integer> stageCounts = new EnumMap<>(MoveStage.class);

    ReshardDriver(String id, LeaderContext context, Proposer proposer, MoveOpener opener, Cutover cutover) {
        super(id, context, proposer, opener);
        this.cutover = cutover;
    }

    @Override
    void addCopy(TrackedCopy tracked) {
        super.addCopy(tracked);
        shards.add(tracked.copy.getDonor());
        shards.add(tracked.copy.getRecipient());
        stageCounts.merge(tracked.stage, 1, Integer::sum);
        enqueueIfIdle(tracked);
    }

    @Override
    void removeCopy(TrackedCopy tracked) {
        super.removeCopy(tracked);
        stageCounts.merge(tracked.stage, -1, Integer::sum);
        awaitingSlot.remove(tracked);
        resumable.remove(tracked);
    }

    @Override
    void onStageChanged(TrackedCopy tracked, MoveStage previous) {
        stageCounts.merge(previous, -1, Integer::sum);
        stageCounts.merge(tracked.stage, 1, Integer::sum);
        enqueueIfIdle(tracked);
    }

    @Override
    void advanceJob(ActiveJob job) {
        openMoves(resumable, () -> true);
        openMoves(awaitingSlot, () -> hasFreeSlot(job));
        int frozenCount = getCount(MoveStage.FREEZING) + getCount(MoveStage.RECEIPTED);
        if (getCount(MoveStage.NO_MOVE) + getCount(MoveStage.DECIDING) > 0) {
            if (frozenCount > 0) {
                abortCutover();
            }
        } else if (getCount(MoveStage.RECEIPTED) == copies.size()) {
            proposeCommit(copies.stream().map(TrackedCopy::createCommit).toList());
            copies.forEach(tracked -> tracked.setStage(MoveStage.DECIDING));
        } else if (frozenCount > 0 ? frozenCount < copies.size() : isReadyToFreeze()) {
            copies.stream().filter(tracked -> !tracked.stage.isFrozen()).forEach(cutover::freezeMove);
        }
    }

    @Override
    JobProgress getProgress(ActiveJob job) {
        int chunksDone = 0;
        long bytesDone = 0;
        long bytesTotal = 0;
        for (TrackedCopy tracked : copies) {
            chunksDone += tracked.copy.isCaughtUp() ? tracked.copy.getChunkCount() : 0;
            bytesDone += tracked.copy.isCaughtUp()
                    ? tracked.totalByteCount
                    : Math.min(tracked.copiedByteCount, tracked.totalByteCount);
            bytesTotal += tracked.totalByteCount;
        }
        return job.getDescription().getProgress().toBuilder()
                .setChunksDone(chunksDone)
                .setBytesDone(bytesDone)
                .setBytesTotal(bytesTotal)
                .build();
    }

    @Override
    Collection<Integer> getRequiredShards(ActiveJob job) {
        return shards;
    }

    private boolean isReadyToFreeze() {
        return getCount(MoveStage.COPYING) == 0 && shards.intStream().allMatch(context::isResponsive);
    }

    /** One move of the job has ended, so the cutover cannot commit. Only the end of a move unfreezes its chunks. */
    private void abortCutover() {
        context.hitProbe(CoordinatorProbe.CUTOVER_ABORTED);
        copies.stream()
                .filter(tracked -> tracked.stage.isFrozen())
                .forEach(tracked -> cutover.abortMove(tracked, false));
    }

    private void openMoves(Set<TrackedCopy> queue, BooleanSupplier hasSlot) {
        Iterator<TrackedCopy> iterator = queue.iterator();
        for (int count = 0; count < MAX_COPIES_PER_TURN && iterator.hasNext() && hasSlot.getAsBoolean(); count++) {
            TrackedCopy tracked = iterator.next();
            if (canOpenMove(tracked.copy)) {
                iterator.remove();
                opener.openReshardMove(tracked.copy, result -> enqueueIfIdle(tracked));
            }
        }
    }

    private boolean canOpenMove(Copy copy) {
        return context.isResponsive(copy.getDonor())
                && context.isResponsive(copy.getRecipient())
                && (copy.isStarted()
                        || !context.state()
                                .copies
                                .isArriving(copy.getDonor(), copy.getStartChunk(), copy.getEndChunk()));
    }

    private void enqueueIfIdle(TrackedCopy tracked) {
        if (tracked.copy.getMoveId() == 0 && copies.contains(tracked)) {
            (tracked.copy.isCaughtUp() ? resumable : awaitingSlot).add(tracked);
        }
    }

    private int getCount(MoveStage stage) {
        return stageCounts.getOrDefault(stage, 0);
    }
}
