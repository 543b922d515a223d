package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.RecordStall;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Aborts moves that stall. Their stall age is logged in increments, so it survives short terms and clock steps. */
public final class StallMonitor {
    private static final int INTERVAL_MS = 500;
    private static final int MAX_STALLED_MS = 10_000;
    private static final int MAX_UNSTARTED_MS = 2_000;
    private static final int MAX_FROZEN_MS = 5_000;
    private static final Logger LOG = LoggerFactory.getLogger(StallMonitor.class);

    private final LeaderContext context;
    private final Proposer proposer;
    private final MoveTracker moves;
    private final Cutover cutover;
    private final RecipientHealth recipientHealth;
    private long lastTickMs;
    /** The time for which this process has run since the last increments were proposed. */
    private long unloggedMs;

    private int pendingCount;

    public StallMonitor(
            LeaderContext context,
            Proposer proposer,
            MoveTracker moves,
            Cutover cutover,
            RecipientHealth recipientHealth) {
        this.recipientHealth = recipientHealth;
        this.context = context;
        this.proposer = proposer;
        this.moves = moves;
        this.cutover = cutover;
        lastTickMs = context.getNowMs();
    }

    public void onTick() {
        long nowMs = context.getNowMs();
        // A pause of this process is no evidence against a move. A wait for the log counts, or a slow disk would extend
        // freezes.
        unloggedMs += Math.min(nowMs - lastTickMs, 2 * INTERVAL_MS);
        lastTickMs = nowMs;
        if (unloggedMs < INTERVAL_MS || pendingCount > 0) {
            return;
        }
        for (TrackedCopy tracked : moves.getAll()) {
            if (nowMs - tracked.lastProgressMs >= INTERVAL_MS && isTimed(tracked)) {
                recordStall(
                        tracked, (int) Math.min(MAX_STALLED_MS, Math.min(unloggedMs, nowMs - tracked.lastProgressMs)));
            }
        }
        unloggedMs = 0;
    }

    /** A reshard's moves freeze together, so its first copy stands for all, and its abort ends the whole cutover. */
    private boolean isTimed(TrackedCopy tracked) {
        Copy copy = tracked.copy;
        if (!tracked.stage.isFrozen()) {
            return tracked.stage == MoveStage.COPYING && tracked.holdsSlot();
        }
        return !copy.isReshard()
                || context.state().copies.getJobCopies(copy.getJob()).iterator().next() == copy;
    }

    /** Returns whether the move holds its chunks for a recipient that can store nothing, and has no progress to lose. */
    private boolean shouldChooseOtherRecipient(TrackedCopy tracked) {
        return !tracked.copy.isReshard()
                && tracked.copy.getStalledMs() >= MAX_UNSTARTED_MS
                && tracked.batchCount == 0
                && tracked.getTransferredByteCount() == 0
                && recipientHealth.isStalled(tracked.copy.getRecipient());
    }

    private void recordStall(TrackedCopy tracked, int elapsedMs) {
        boolean frozen = tracked.stage.isFrozen();
        RecordStall.Builder stall = RecordStall.newBuilder()
                .setMoveId(tracked.moveId)
                .setElapsedMs(elapsedMs)
                .setBatchCount(tracked.batchCount)
                .setFrozen(frozen);
        pendingCount++;
        proposer.submitAction(CoordinatorAction.newBuilder().setRecordStall(stall), result -> {
            pendingCount--;
            Copy copy = tracked.copy;
            if (result.accepted()
                    && (frozen
                            ? copy.getFrozenMs() >= MAX_FROZEN_MS
                            : copy.getStalledMs() >= MAX_STALLED_MS || shouldChooseOtherRecipient(tracked))) {
                LOG.info(
                        "aborting a stalled move: term={} move={} donor={} recipient={} frozen={} donor_receipt={} recipient_receipt={}",
                        context.term(),
                        copy.getMoveId(),
                        copy.getDonor(),
                        copy.getRecipient(),
                        frozen,
                        tracked.donor.receipt != null,
                        tracked.recipient.receipt != null);
                if (frozen && tracked.donor.receipt != null && tracked.recipient.receipt == null) {
                    recipientHealth.recordStalledFreeze(copy.getRecipient());
                }
                if (frozen && copy.isReshard()) {
                    new JobBackoffs(context).recordCutoverTimeout(copy.getJob());
                    // A change of leader voids the receipts, so it explains the timeout.
                    if (tracked.job != null
                            && tracked.stage.isBefore(MoveStage.DECIDING)
                            && context.getNowMs() - tracked.lastProgressMs >= MAX_FROZEN_MS) {
                        new CutoverLimit(context, proposer).onTimeout(tracked.job, MAX_FROZEN_MS);
                    }
                } else if (tracked.job != null && tracked.job.opener.getFreeSlotCount() <= 0) {
                    new JobBackoffs(context).recordStall(copy.getJob());
                }
                context.hitProbe(CoordinatorProbe.STALLED_MOVE_ABORTED);
                cutover.abortMove(tracked, false);
            }
        });
    }
}
