package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.move.Cutover;
import io.shardfence.coordinator.move.DirectiveSender;
import io.shardfence.coordinator.move.JobBackoffs;
import io.shardfence.coordinator.move.JobDriver;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.MoveStage;
import io.shardfence.coordinator.move.TrackedCopy;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.ReportIntervals;
import io.shardfence.protocol.wire.JobProgress;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Scans a reshard's copies as slots allow, then lets them catch up, freezes them together once all are caught up at the
 * same time, and commits them at once.
 */
final class ReshardDriver extends JobDriver {
    /** Bounds the work and the size of the log entry of one turn. */
    private static final int MAX_COPIES_PER_TURN = 4096;

    /** A report may be this much older than two intervals. An older CAUGHT_UP may have been revoked, or its sender may be down. */
    private static final long MAX_REPORT_DELAY_MS = 300;

    /** While all waiting catch-ups are of saturated or unreachable shards, a search among them is repeated this rarely. */
    private static final long CATCH_UP_SEARCH_INTERVAL_MS = 50;

    private final Cutover cutover;
    private final DirectiveSender directives;
    private final CutoverTimes cutoverTimes;
    private final Set<TrackedCopy> unscanned = new LinkedHashSet<>();
    /** The deferred copies on whose move the donor has reported, by whether they have changes to send, which needs a slot. */
    private final Set<TrackedCopy> emptyCatchUps = new LinkedHashSet<>();

    private final Set<TrackedCopy> pendingCatchUps = new LinkedHashSet<>();
    private final CatchUpLoads catchUpLoads = new CatchUpLoads();
    private final IntRBTreeSet donors = new IntRBTreeSet();
    private final ScanOrder scanOrder = new ScanOrder();
    private final Set<TrackedCopy> awaitingSlot = new TreeSet<>(scanOrder);
    private final Set<TrackedCopy> resumable = new LinkedHashSet<>();
    private final IntRBTreeSet shards = new IntRBTreeSet();
    private final EnumMap<MoveStage, Integer> stageCounts = new EnumMap<>(MoveStage.class);
    private long nextCatchUpSearchMs = Long.MIN_VALUE;

    ReshardDriver(
            String id,
            LeaderContext context,
            Proposer proposer,
            MoveOpener opener,
            Cutover cutover,
            DirectiveSender directives) {
        super(id, context, proposer, opener);
        this.cutover = cutover;
        this.directives = directives;
        cutoverTimes = new CutoverTimes(context);
    }

    @Override
    public void addCopy(TrackedCopy tracked) {
        super.addCopy(tracked);
        scanOrder.addCopy(tracked);
        if (!tracked.copy.isScanned()) {
            unscanned.add(tracked);
        }
        donors.add(tracked.copy.getDonor());
        shards.add(tracked.copy.getDonor());
        shards.add(tracked.copy.getRecipient());
        stageCounts.merge(tracked.stage, 1, Integer::sum);
        enqueueIfIdle(tracked);
    }

    @Override
    public void removeCopy(TrackedCopy tracked) {
        super.removeCopy(tracked);
        stageCounts.merge(tracked.stage, -1, Integer::sum);
        awaitingSlot.remove(tracked);
        scanOrder.removeCopy(tracked);
        resumable.remove(tracked);
        unscanned.remove(tracked);
        endCatchUp(tracked);
        if (copies.isEmpty() && tracked.copy.isCommitted()) {
            cutoverTimes.logDurations(id, shards.size());
        }
    }

    @Override
    public void onStageChanged(TrackedCopy tracked, MoveStage previous) {
        stageCounts.merge(previous, -1, Integer::sum);
        stageCounts.merge(tracked.stage, 1, Integer::sum);
        cutoverTimes.recordStage(tracked.stage);
        if (tracked.stage != MoveStage.COPYING) {
            endCatchUp(tracked);
        }
        enqueueIfIdle(tracked);
    }

    @Override
    public void onScanned(TrackedCopy tracked) {
        if (unscanned.remove(tracked)) {
            meter.recordProgress(0, 1);
        }
    }

    @Override
    public void onDonorReport(TrackedCopy tracked) {
        if (tracked.catchUpDeferred && !tracked.catchingUp && tracked.stage.isBefore(MoveStage.FREEZING)) {
            boolean hasBacklog = tracked.getRemainingByteCount() > 0;
            (hasBacklog ? emptyCatchUps : pendingCatchUps).remove(tracked);
            (hasBacklog ? pendingCatchUps : emptyCatchUps).add(tracked);
        }
    }

    @Override
    public void advanceJob(ActiveJob job) {
        openMoves(resumable, () -> true);
        openMoves(awaitingSlot, () -> canOpenMove(job));
        admitCatchUps(job);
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
    public void admitCatchUps(ActiveJob job) {
        if (unscanned.isEmpty()) {
            emptyCatchUps.forEach(this::startCatchUp);
            emptyCatchUps.clear();
            if (context.getNowMs() >= nextCatchUpSearchMs) {
                admitPendingCatchUps(job);
            }
        }
    }

    @Override
    public JobProgress getProgress(ActiveJob job) {
        int chunksDone = 0;
        long bytesDone = 0;
        long bytesTotal = 0;
        for (TrackedCopy tracked : copies) {
            chunksDone += tracked.copy.isScanned() ? tracked.copy.getChunkCount() : 0;
            bytesDone += tracked.getDoneByteCount();
            // Writes can make the remainder exceed the size with which the copy began.
            bytesTotal += Math.max(tracked.totalByteCount, tracked.getRemainingByteCount());
        }
        return job.getDescription().getProgress().toBuilder()
                .setChunksDone(chunksDone)
                .setBytesDone(bytesDone)
                .setBytesTotal(bytesTotal)
                .build();
    }

    @Override
    public int getRemainingCopyCount(ActiveJob job) {
        return unscanned.size();
    }

    @Override
    public Collection<Integer> getRequiredShards(ActiveJob job) {
        return shards;
    }

    private boolean isReadyToFreeze() {
        long maxReportAgeMs = MAX_REPORT_DELAY_MS
                + 2
                        * ReportIntervals.getWaitingIntervalMs(
                                context.state().getTopology().getShardsCount());
        return getCount(MoveStage.COPYING) == 0
                && !new JobBackoffs(context).delaysCutover(id)
                && donors.intStream().allMatch(donor -> context.reports().getReportAgeMs(donor) <= maxReportAgeMs)
                && shards.intStream().allMatch(context::isResponsive);
    }

    private void admitPendingCatchUps(ActiveJob job) {
        Iterator<TrackedCopy> iterator = pendingCatchUps.iterator();
        while (iterator.hasNext() && hasFreeSlot(job)) {
            TrackedCopy tracked = iterator.next();
            int server = context.reports().getLeaderNode(tracked.copy.getDonor());
            if (!catchUpLoads.isSaturated(server)
                    && isReachable(tracked.copy.getDonor())
                    && isReachable(tracked.copy.getRecipient())) {
                iterator.remove();
                catchUpLoads.addCatchUp(tracked, server);
                takeSlot(tracked);
            }
        }
        if (!pendingCatchUps.isEmpty() && hasFreeSlot(job)) {
            nextCatchUpSearchMs = context.getNowMs() + CATCH_UP_SEARCH_INTERVAL_MS;
        }
    }

    /** The log orders an OpenMove after the commit whose slot it takes. A catch-up is not logged, so it waits for that commit. */
    private void takeSlot(TrackedCopy tracked) {
        long moveId = tracked.moveId;
        opener.setCatchingUp(tracked, true);
        opener.runAfterProposedCommits(() -> {
            if (tracked.catchingUp && tracked.moveId == moveId) {
                startCatchUp(tracked);
            }
        });
    }

    private void startCatchUp(TrackedCopy tracked) {
        tracked.catchUpDeferred = false;
        directives.markChanged(tracked.copy.getDonor());
    }

    /** Unlike {@link LeaderContext#isResponsive}, this holds before the shard has answered the first list of this term. */
    private boolean isReachable(int shard) {
        return context.reports().getLeaderNode(shard) != 0
                && !context.laggingShards().contains(shard);
    }

    private void endCatchUp(TrackedCopy tracked) {
        emptyCatchUps.remove(tracked);
        pendingCatchUps.remove(tracked);
        if (catchUpLoads.removeCatchUp(tracked)) {
            nextCatchUpSearchMs = Long.MIN_VALUE;
        }
        opener.setCatchingUp(tracked, false);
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
            if (areShardsReady(tracked.copy)) {
                iterator.remove();
                opener.openExistingCopy(tracked.copy, result -> enqueueIfIdle(tracked));
            }
        }
    }

    private boolean areShardsReady(Copy copy) {
        return context.isResponsive(copy.getDonor())
                && context.isResponsive(copy.getRecipient())
                && (copy.isStarted()
                        || !context.state()
                                .copies
                                .isArriving(copy.getDonor(), copy.getStartChunk(), copy.getEndChunk()));
    }

    private void enqueueIfIdle(TrackedCopy tracked) {
        if (tracked.copy.getMoveId() == 0 && copies.contains(tracked)) {
            (tracked.copy.isScanned() ? resumable : awaitingSlot).add(tracked);
        }
    }

    private int getCount(MoveStage stage) {
        return stageCounts.getOrDefault(stage, 0);
    }
}
