package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.protocol.wire.CommitJob;
import io.shardfence.protocol.wire.CommitMove;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.JobProgress;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Drives one job on the leader. It outlives the job until the job's last move has closed. */
abstract class JobDriver {
    final String id;
    final LeaderContext context;
    final MoveOpener opener;
    final JobThrottle throttle = new JobThrottle();
    final Set<TrackedCopy> copies = new LinkedHashSet<>();
    final ProgressMeter meter;
    /** The job's own latency budget, as its directives carry it. */
    OptionalLong latencyBudgetUs = OptionalLong.empty();

    private final Proposer proposer;
    private boolean commitProposed;

    JobDriver(String id, LeaderContext context, Proposer proposer, MoveOpener opener) {
        this.id = id;
        this.context = context;
        this.proposer = proposer;
        this.opener = opener;
        meter = new ProgressMeter(context);
    }

    /** Opens moves, freezes or commits as far as is possible now. The job is neither held nor paused. */
    abstract void advanceJob(ActiveJob job);

    abstract JobProgress getProgress(ActiveJob job);

    /** Returns the number of copies that have yet to be made. */
    abstract int getRemainingCopyCount(ActiveJob job);

    /** Returns the shards without which the job cannot finish. */
    abstract Collection<Integer> getRequiredShards(ActiveJob job);

    void addCopy(TrackedCopy tracked) {
        copies.add(tracked);
    }

    void removeCopy(TrackedCopy tracked) {
        copies.remove(tracked);
    }

    void onStageChanged(TrackedCopy tracked, MoveStage previous) {}

    /** The log has recorded the end of the copy's scan. */
    void onScanned(TrackedCopy tracked) {}

    /** The donor has reported on the copy's present move. */
    void onDonorReport(TrackedCopy tracked) {}

    final boolean canOpenMove(ActiveJob job) {
        return !throttle.isOverdrawn() && hasFreeSlot(job);
    }

    final boolean hasFreeSlot(ActiveJob job) {
        int jobLimit = job.getDescription().getMaxConcurrentMoves();
        int limit = Math.min(
                throttle.getBytesPerSecond() == 0 ? Integer.MAX_VALUE : JobThrottle.MAX_THROTTLED_MOVE_COUNT,
                jobLimit == 0 ? Integer.MAX_VALUE : jobLimit);
        return opener.getFreeSlotCount() > 0 && opener.getSlotCount(id) < limit;
    }

    final void proposeCommit(List<CommitMove> moves) {
        if (!commitProposed) {
            commitProposed = true;
            proposer.submitAction(
                    CoordinatorAction.newBuilder()
                            .setCommitJob(CommitJob.newBuilder().setJob(id).addAllMoves(moves)),
                    result -> commitProposed = false);
        }
    }
}
