package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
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
public abstract class JobDriver {
    public final String id;
    public final LeaderContext context;
    public final MoveOpener opener;
    public final JobThrottle throttle = new JobThrottle();
    public final Set<TrackedCopy> copies = new LinkedHashSet<>();
    public final ProgressMeter meter;
    /** The job's own latency budget, as its directives carry it. */
    public OptionalLong latencyBudgetUs = OptionalLong.empty();

    /** The job takes no further slot in this turn. */
    public boolean yieldsSlots;

    private final Proposer proposer;
    private boolean commitProposed;

    public JobDriver(String id, LeaderContext context, Proposer proposer, MoveOpener opener) {
        this.id = id;
        this.context = context;
        this.proposer = proposer;
        this.opener = opener;
        meter = new ProgressMeter(context);
    }

    /** Opens moves, freezes or commits as far as is possible now. The job is neither held nor paused. */
    public abstract void advanceJob(ActiveJob job);

    /** Lets open moves send their changes. That opens, freezes and commits nothing, so it needs no witnessed leadership. */
    public void admitCatchUps(ActiveJob job) {}

    public abstract JobProgress getProgress(ActiveJob job);

    /** Returns the number of copies that have yet to be made. */
    public abstract int getRemainingCopyCount(ActiveJob job);

    /** Returns the shards without which the job cannot finish. */
    public abstract Collection<Integer> getRequiredShards(ActiveJob job);

    public void addCopy(TrackedCopy tracked) {
        copies.add(tracked);
    }

    public void removeCopy(TrackedCopy tracked) {
        copies.remove(tracked);
    }

    public void onStageChanged(TrackedCopy tracked, MoveStage previous) {}

    /** The log has recorded the end of the copy's scan. */
    public void onScanned(TrackedCopy tracked) {}

    /** The donor has reported on the copy's present move. */
    public void onDonorReport(TrackedCopy tracked) {}

    protected final boolean canOpenMove(ActiveJob job) {
        return !throttle.isLimitExceeded() && hasFreeSlot(job);
    }

    protected final boolean hasFreeSlot(ActiveJob job) {
        int jobLimit = job.getDescription().getMaxConcurrentMoves();
        int limit = Math.min(
                throttle.getBytesPerSecond() == 0 ? Integer.MAX_VALUE : JobThrottle.MAX_THROTTLED_MOVE_COUNT,
                jobLimit == 0 ? Integer.MAX_VALUE : jobLimit);
        return !yieldsSlots && opener.getFreeSlotCount() > 0 && opener.getSlotCount(id) < limit;
    }

    protected final void proposeCommit(List<CommitMove> moves) {
        if (!commitProposed) {
            commitProposed = true;
            proposer.submitAction(
                    CoordinatorAction.newBuilder()
                            .setCommitJob(CommitJob.newBuilder().setJob(id).addAllMoves(moves)),
                    result -> commitProposed = false);
        }
    }
}
