package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.wire.AbortMove;
import io.shardfence.protocol.wire.CloseMove;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.MarkCaughtUp;
import io.shardfence.protocol.wire.Receipt;
import io.shardfence.protocol.wire.ShardReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances moves from the shards' reports: freeze when caught up, commit on both receipts, close when both applied. */
public final class Cutover {
    private static final Logger LOG = LoggerFactory.getLogger(Cutover.class);

    private final LeaderContext context;
    private final Proposer proposer;
    private final MoveOpener opener;
    private final DirectiveSender directives;

    public Cutover(LeaderContext context, Proposer proposer, DirectiveSender directives, MoveOpener opener) {
        this.opener = opener;
        this.context = context;
        this.proposer = proposer;
        this.directives = directives;
    }

    /** Handles {@code line}, which is the part of {@code report} about the tracked copy. */
    public void onCopyReport(TrackedCopy tracked, ShardReport report, CopyReport line) {
        if (line.getState() == CopyState.COPY_STATE_MISMATCH) {
            restartCopy(tracked);
            return;
        }
        if (tracked.moveId == 0 || line.getMoveId() != tracked.moveId) {
            return;
        }
        TrackedCopy.Side side = tracked.getSide(report.getShard());
        switch (line.getState()) {
            case COPY_STATE_COPYING -> {
                if (report.getShard() == tracked.copy.getDonor()) {
                    onDonorBehind(tracked, line.getScanned());
                }
            }
            case COPY_STATE_CAUGHT_UP -> onCaughtUp(tracked);
            case COPY_STATE_FROZEN, COPY_STATE_PREPARED -> onReceipt(tracked, side, report.getTerm(), line);
            case COPY_STATE_APPLIED -> onApplied(tracked, side);
            default -> {}
        }
    }

    public void freezeMove(TrackedCopy tracked) {
        directives.markChanged(tracked.copy.getDonor());
        enterFreeze(tracked);
    }

    public void abortMove(TrackedCopy tracked, boolean dropsCopy) {
        if (tracked.stage != MoveStage.NO_MOVE && tracked.stage.isBefore(MoveStage.DECIDING)) {
            tracked.setStage(MoveStage.DECIDING);
            proposer.submitAction(CoordinatorAction.newBuilder()
                    .setAbortMove(
                            AbortMove.newBuilder().setMoveId(tracked.moveId).setDropsCopy(dropsCopy)));
        }
    }

    private void onCaughtUp(TrackedCopy tracked) {
        if (tracked.stage != MoveStage.COPYING) {
            return;
        }
        if (!tracked.copy.isReshard()) {
            // A leader that cannot commit would only keep the chunks unavailable.
            if (context.isLeadershipWitnessed()) {
                freezeMove(tracked);
            }
            return;
        }
        tracked.setStage(MoveStage.CAUGHT_UP);
        markScanned(tracked);
    }

    private void onDonorBehind(TrackedCopy tracked, boolean isScanned) {
        if (tracked.stage == MoveStage.CAUGHT_UP) {
            tracked.setStage(MoveStage.COPYING);
        }
        if (isScanned && tracked.stage == MoveStage.COPYING && tracked.copy.isReshard()) {
            markScanned(tracked);
        }
    }

    private void markScanned(TrackedCopy tracked) {
        if (!tracked.copy.isScanned() && tracked.scannedMoveId != tracked.moveId) {
            tracked.scannedMoveId = tracked.moveId;
            proposer.submitAction(CoordinatorAction.newBuilder()
                    .setMarkCaughtUp(
                            MarkCaughtUp.newBuilder().setMoveId(tracked.moveId).setByteCount(tracked.totalByteCount)));
        }
    }

    private void onReceipt(TrackedCopy tracked, TrackedCopy.Side side, long receiptTerm, CopyReport line) {
        if (tracked.stage.isBefore(MoveStage.FREEZING)) {
            context.hitProbe(CoordinatorProbe.INHERITED_FREEZE_FOUND);
            enterFreeze(tracked);
        }
        if (tracked.stage != MoveStage.FREEZING
                || line.getAwaitsHashConfirmation()
                || !context.isLeadershipWitnessed()
                || !context.rules().isCurrentReceipt(receiptTerm, context.term())) {
            return;
        }
        side.receipt = Receipt.newBuilder()
                .setTerm(receiptTerm)
                .setFreezePosition(line.getFreezePosition())
                .setLastChange(line.getLastChange())
                .setChangeHash(line.getChangeHash())
                .build();
        Receipt donor = tracked.donor.receipt;
        Receipt recipient = tracked.recipient.receipt;
        if (donor == null || recipient == null) {
            return;
        }
        if (!context.rules().isSameFreeze(donor, recipient)) {
            restartCopy(tracked);
        } else if (tracked.copy.isReshard()) {
            tracked.setStage(MoveStage.RECEIPTED);
        } else {
            tracked.setStage(MoveStage.DECIDING);
            opener.commitMove(tracked);
        }
    }

    /** ApplyCommit is durable and final, so its receipt counts under any term. */
    private void onApplied(TrackedCopy tracked, TrackedCopy.Side side) {
        side.applied = true;
        if (tracked.stage == MoveStage.COMMITTED
                && context.rules().canCloseMove(tracked.donor.applied, tracked.recipient.applied)) {
            tracked.setStage(MoveStage.CLOSING);
            proposer.submitAction(CoordinatorAction.newBuilder()
                    .setCloseMove(CloseMove.newBuilder()
                            .setMoveId(tracked.moveId)
                            .setDonorApplied(tracked.donor.applied)
                            .setRecipientApplied(tracked.recipient.applied)));
        }
    }

    private void enterFreeze(TrackedCopy tracked) {
        tracked.setStage(MoveStage.FREEZING);
        tracked.freezeDirected = true;
        if (tracked.copy.isReshard()) {
            // After a failover the recipient also needs a list, because a receipt counts only in its own term.
            directives.prioritizeList(tracked.copy.getDonor());
            directives.prioritizeList(tracked.copy.getRecipient());
        }
        tracked.lastProgressMs = context.getNowMs();
    }

    private void restartCopy(TrackedCopy tracked) {
        if (tracked.stage != MoveStage.NO_MOVE && tracked.stage.isBefore(MoveStage.DECIDING)) {
            LOG.warn(
                    "a batch was damaged, a replica missed a file, the donor has lost entries, its replicas differ or the receipts differ, so the copy is dropped: term={} move={} donor={} recipient={}",
                    context.term(),
                    tracked.moveId,
                    tracked.copy.getDonor(),
                    tracked.copy.getRecipient());
            abortMove(tracked, true);
        }
    }
}
