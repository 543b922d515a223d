package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyWaitReason;
import io.shardfence.protocol.wire.ShardReport;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;

/** Keeps a {@link TrackedCopy} for each copy of the applied state, and passes reports on to the cutover. */
public final class MoveTracker {
    private final LeaderContext context;
    private final DirectiveSender directives;
    private final ShardLoads loads;
    private final Cutover cutover;
    private final RecipientHealth recipientHealth;
    private final BiFunction<String, Boolean, JobDriver> getJobDriver;
    private final ProgressMeter balancerMeter;
    private final CopyRateRecorder rateRecorder;
    private final Long2ObjectLinkedOpenHashMap<TrackedCopy> copies = new Long2ObjectLinkedOpenHashMap<>();

    public MoveTracker(
            LeaderContext context,
            DirectiveSender directives,
            ShardLoads loads,
            Cutover cutover,
            BiFunction<String, Boolean, JobDriver> getJobDriver,
            ProgressMeter balancerMeter,
            CopyRateRecorder rateRecorder,
            RecipientHealth recipientHealth) {
        this.recipientHealth = recipientHealth;
        this.context = context;
        this.directives = directives;
        this.loads = loads;
        this.cutover = cutover;
        this.getJobDriver = getJobDriver;
        this.balancerMeter = balancerMeter;
        this.rateRecorder = rateRecorder;
    }

    public Collection<TrackedCopy> getAll() {
        return copies.values();
    }

    public TrackedCopy getTracked(Copy copy) {
        return Objects.requireNonNull(copies.get(copy.getId()));
    }

    /** Takes over the copies of earlier terms. */
    public void inheritCopies() {
        context.state().copies.getAll().forEach(this::onCopyAdded);
        replayReports();
    }

    /** Acts again on the latest report of every shard that has a copy. */
    public void replayReports() {
        BitSet shards = new BitSet();
        for (TrackedCopy tracked : copies.values()) {
            shards.set(tracked.copy.getDonor());
            shards.set(tracked.copy.getRecipient());
        }
        shards.stream().forEach(shard -> onReport(context.reports().getReport(shard)));
    }

    public void onCopyAdded(Copy copy) {
        boolean isSized = !copy.isReshard() || copy.isScanned() || copy.isCommitted();
        long byteCount =
                isSized ? copy.getByteCount() : context.estimateByteCount(copy.getDonor(), copy.getChunkCount());
        TrackedCopy tracked = new TrackedCopy(
                copy, copy.getJob().isEmpty() ? null : getJobDriver.apply(copy.getJob(), copy.isReshard()), byteCount);
        copies.put(copy.getId(), tracked);
        loads.projectCopy(tracked, 1);
        if (tracked.job != null) {
            tracked.job.addCopy(tracked);
        }
        if (copy.isStarted()) {
            followMove(tracked);
        }
    }

    public void onCopyChanged(Copy copy) {
        TrackedCopy tracked = getTracked(copy);
        if (copy.isCommitted() && !copy.isReshard()) {
            getMeter(tracked).recordProgress(0, copy.getChunkCount());
        }
        if (copy.isCommitted()) {
            rateRecorder.recordCommit(copy);
        }
        if (tracked.moveId != copy.getMoveId() || copy.isCommitted()) {
            followMove(tracked);
        } else if (tracked.job != null && copy.isScanned()) {
            tracked.job.onScanned(tracked);
        }
    }

    public void onCopyRemoved(Copy copy) {
        TrackedCopy tracked = Objects.requireNonNull(copies.remove(copy.getId()));
        loads.projectCopy(tracked, -1);
        directives.withdrawCopy(tracked);
        if (tracked.job != null) {
            tracked.job.removeCopy(tracked);
        }
    }

    public void onReport(ShardReport report) {
        if (report.getOwnershipDoubtId() != 0) {
            List.copyOf(directives.getCopies(report.getShard())).stream()
                    .filter(tracked -> tracked.hasUndecidedReceipt(report.getShard()))
                    .forEach(tracked -> cutover.abortMove(tracked, true));
        }
        for (CopyReport line : report.getCopiesList()) {
            TrackedCopy tracked = copies.get(line.getCopyId());
            if (tracked != null) {
                recordProgress(tracked, report, line);
                cutover.onCopyReport(tracked, report, line);
                if (tracked.job != null && isDonorReportOfMove(tracked, report, line)) {
                    tracked.job.onDonorReport(tracked);
                }
            }
        }
    }

    private void followMove(TrackedCopy tracked) {
        if (tracked.moveId != tracked.copy.getMoveId()) {
            if (tracked.freezeDirected) {
                directives.markUnfrozen(tracked.copy.getDonor());
            }
            loads.projectCopy(tracked, -1);
            tracked.resetMove();
            loads.projectCopy(tracked, 1);
            tracked.lastProgressMs = context.getNowMs();
        }
        if (tracked.copy.isCommitted()) {
            tracked.setStage(MoveStage.COMMITTED);
        }
        directives.publishCopy(tracked);
    }

    private void recordProgress(TrackedCopy tracked, ShardReport report, CopyReport line) {
        TrackedCopy.Side side = tracked.getSide(report.getShard());
        boolean isDonor = report.getShard() == tracked.copy.getDonor();
        long byteCounter = isDonor ? line.getSentByteCount() : line.getByteCount();
        long addedBytes = Math.max(0, byteCounter - side.byteCounter);
        // What an earlier term copied is no part of this leader's meters, and its throttle inherits the excess.
        if (addedBytes > 0 && report.getTerm() == context.term()) {
            recordTransfer(tracked, side, addedBytes);
        }
        side.byteCounter = byteCounter;
        side.knowsRanges = true;
        boolean progressed;
        if (isDonor) {
            // A queued move must also stall, or its turn would come after the recipient has ceased to wait for its
            // member.
            boolean isAvoided = tracked.job == null && recipientHealth.isAvoided(tracked.copy.getRecipient());
            progressed = addedBytes > 0 || (!isAvoided && (line.getAwaitingCredit() || isPaced(line.getWaitReason())));
            recordDonorState(tracked, report, line);
        } else {
            progressed = line.getBatchCount() > tracked.batchCount;
            tracked.batchCount = line.getBatchCount();
            tracked.copiedByteCount = line.getByteCount();
        }
        if (progressed && tracked.stage == MoveStage.COPYING) {
            tracked.lastProgressMs = context.getNowMs();
        }
    }

    private void recordDonorState(TrackedCopy tracked, ShardReport report, CopyReport line) {
        if (line.getByteCount() != tracked.totalByteCount) {
            loads.projectCopy(tracked, -1);
            tracked.totalByteCount = line.getByteCount();
            loads.projectCopy(tracked, 1);
        }
        tracked.reportedRemainingBytes = line.getRemainingByteCount();
        if (isDonorReportOfMove(tracked, report, line)) {
            tracked.waitReason = line.getWaitReason();
        }
    }

    private void recordTransfer(TrackedCopy tracked, TrackedCopy.Side side, long reportedBytes) {
        long previousByteCount = tracked.getTransferredByteCount();
        side.transferredByteCount += reportedBytes;
        long addedBytes = tracked.getTransferredByteCount() - previousByteCount;
        if (addedBytes > 0) {
            getMeter(tracked).recordProgress(addedBytes, 0);
            rateRecorder.recordLoad(tracked.copy, addedBytes);
            if (tracked.job != null) {
                tracked.job.throttle.chargeBytes(addedBytes);
            }
        }
    }

    private ProgressMeter getMeter(TrackedCopy tracked) {
        return tracked.job == null ? balancerMeter : tracked.job.meter;
    }

    private static boolean isDonorReportOfMove(TrackedCopy tracked, ShardReport report, CopyReport line) {
        return report.getShard() == tracked.copy.getDonor()
                && tracked.moveId != 0
                && line.getMoveId() == tracked.moveId;
    }

    private static boolean isPaced(CopyWaitReason reason) {
        return reason == CopyWaitReason.COPY_WAIT_REASON_QUEUED
                || reason == CopyWaitReason.COPY_WAIT_REASON_THROTTLED
                || reason == CopyWaitReason.COPY_WAIT_REASON_HOT_ROWS;
    }
}
