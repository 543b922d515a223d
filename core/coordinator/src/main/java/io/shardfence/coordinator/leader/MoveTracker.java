package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.ShardReport;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Objects;

/** Keeps a {@link TrackedCopy} for each copy of the applied state, and passes reports on to the cutover. */
final class MoveTracker {
    private final LeaderContext context;
    private final DirectiveSender directives;
    private final ShardLoads loads;
    private final Cutover cutover;
    private final JobDrivers jobs;
    private final Long2ObjectLinkedOpenHashMap<TrackedCopy> copies = new Long2ObjectLinkedOpenHashMap<>();

    MoveTracker(LeaderContext context, DirectiveSender directives, ShardLoads loads, Cutover cutover, JobDrivers jobs) {
        this.context = context;
        this.directives = directives;
        this.loads = loads;
        this.cutover = cutover;
        this.jobs = jobs;
    }

    Collection<TrackedCopy> getAll() {
        return copies.values();
    }

    TrackedCopy getTracked(Copy copy) {
        return Objects.requireNonNull(copies.get(copy.getId()));
    }

    /** Takes over the copies of earlier terms. */
    void inheritCopies() {
        context.state().copies.getAll().forEach(this::onCopyAdded);
        for (int shard = 0; shard < context.state().getTopology().getShardsCount(); shard++) {
            onReport(context.reports().getReport(shard));
        }
    }

    void onCopyAdded(Copy copy) {
        boolean isSized = !copy.isReshard() || copy.isCaughtUp() || copy.isCommitted();
        long byteCount =
                isSized ? copy.getByteCount() : context.estimateByteCount(copy.getDonor(), copy.getChunkCount());
        TrackedCopy tracked = new TrackedCopy(
                copy, copy.getJob().isEmpty() ? null : jobs.getDriver(copy.getJob(), copy.isReshard()), byteCount);
        copies.put(copy.getId(), tracked);
        loads.projectCopy(tracked, 1);
        if (tracked.job != null) {
            tracked.job.addCopy(tracked);
        }
        if (copy.isStarted()) {
            followMove(tracked);
        }
    }

    void onCopyChanged(Copy copy) {
        TrackedCopy tracked = getTracked(copy);
        boolean isThrottled = tracked.job != null && tracked.job.throttle.getCopyBytesPerSecond() != 0;
        if (tracked.moveId != copy.getMoveId() || copy.isCommitted()) {
            followMove(tracked);
        } else if (isThrottled) {
            directives.markChanged(copy.getDonor());
        }
    }

    void onCopyRemoved(Copy copy) {
        TrackedCopy tracked = Objects.requireNonNull(copies.remove(copy.getId()));
        loads.projectCopy(tracked, -1);
        directives.withdrawCopy(tracked);
        if (tracked.job != null) {
            tracked.job.removeCopy(tracked);
        }
    }

    void onReport(ShardReport report) {
        for (CopyReport line : report.getCopiesList()) {
            TrackedCopy tracked = copies.get(line.getCopyId());
            if (tracked != null) {
                recordProgress(tracked, report, line);
                cutover.onCopyReport(tracked, report, line);
            }
        }
    }

    private void followMove(TrackedCopy tracked) {
        if (tracked.moveId != tracked.copy.getMoveId()) {
            tracked.resetMove();
            tracked.lastProgressMs = context.getNowMs();
        }
        if (tracked.copy.isCommitted()) {
            tracked.setStage(MoveStage.COMMITTED);
        }
        directives.publishCopy(tracked);
    }

    private void recordProgress(TrackedCopy tracked, ShardReport report, CopyReport line) {
        tracked.getSide(report.getShard()).knowsRanges = true;
        boolean progressed = line.getAwaitingCredit();
        if (report.getShard() == tracked.copy.getRecipient()) {
            progressed = line.getBatchCount() > tracked.batchCount;
            tracked.batchCount = line.getBatchCount();
            // What an earlier term copied is not charged to this leader's throttle.
            if (tracked.job != null && report.getTerm() == context.term()) {
                tracked.job.throttle.chargeBytes(Math.max(0, line.getByteCount() - tracked.copiedByteCount));
            }
            tracked.copiedByteCount = line.getByteCount();
        } else if (line.getByteCount() != tracked.totalByteCount) {
            loads.projectCopy(tracked, -1);
            tracked.totalByteCount = line.getByteCount();
            loads.projectCopy(tracked, 1);
        }
        if (progressed && tracked.stage == MoveStage.COPYING) {
            tracked.lastProgressMs = context.getNowMs();
        }
    }
}
