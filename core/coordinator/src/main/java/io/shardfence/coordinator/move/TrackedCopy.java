package io.shardfence.coordinator.move;

import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.CommitMove;
import io.shardfence.protocol.wire.CopyWaitReason;
import io.shardfence.protocol.wire.Receipt;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the leader has heard of a copy. No safety rule depends on it, and a new leader rebuilds it from reports. */
public final class TrackedCopy {
    public final Copy copy;
    public final @Nullable JobDriver job;
    public final Side donor = new Side();
    final Side recipient = new Side();
    public long moveId;
    /** The last move for which MarkCaughtUp was proposed. */
    long scannedMoveId;

    public MoveStage stage = MoveStage.NO_MOVE;
    /** Stays set while the decision is proposed, so that the lists of one term never show an earlier phase. */
    boolean freezeDirected;
    /** An estimate, until the donor reports it. */
    public long totalByteCount;

    public long copiedByteCount;
    /** The donor's estimate of what the recipient lacks, or 0 if it has given none. */
    public long reportedRemainingBytes;

    public CopyWaitReason waitReason = CopyWaitReason.COPY_WAIT_REASON_NONE;
    /** A reshard's copy sends no changes until its driver admits it. */
    public boolean catchUpDeferred;
    /** A scanned copy of a reshard has many changes to send, and holds a slot for that in this leader's memory. */
    public boolean catchingUp;

    /** The transferred bytes when the job's rate was last shared out. */
    long sharedByteCount;

    public long batchCount;
    public long lastProgressMs;

    /** What one of the two shards has reported. */
    public static final class Side {
        public boolean knowsRanges;

        @Nullable
        Receipt receipt;

        public boolean applied;
        /** The sequence number of this term's first list that has told the shard of the commit, or 0. */
        long commitSequence;

        /** The side's last reported byte counter, and the sum of its increases in this term. */
        public long byteCounter;

        public long transferredByteCount;
    }

    public TrackedCopy(Copy copy, @Nullable JobDriver job, long totalByteCount) {
        this.copy = copy;
        this.job = job;
        this.totalByteCount = totalByteCount;
        catchUpDeferred = copy.isReshard();
    }

    public boolean holdsSlot() {
        return copy.holdsSlot() || catchingUp;
    }

    /** Returns whether the copy uses its slot. A catch-up may have the slot of a move whose commit is only proposed. */
    public boolean usesSlot() {
        return copy.holdsSlot() || (catchingUp && !catchUpDeferred);
    }

    /** The recipient does not count overwritten rows, and the donor's count restarts when it elects a leader. */
    public long getTransferredByteCount() {
        return Math.max(donor.transferredByteCount, recipient.transferredByteCount);
    }

    public boolean hasBothReports() {
        return donor.knowsRanges && recipient.knowsRanges;
    }

    public long getDoneByteCount() {
        return Math.max(0, totalByteCount - getRemainingByteCount());
    }

    public long getRemainingByteCount() {
        if (!stage.isBefore(MoveStage.CAUGHT_UP)) {
            return 0;
        }
        return reportedRemainingBytes > 0 || copy.isScanned()
                ? reportedRemainingBytes
                : Math.max(0, totalByteCount - copiedByteCount);
    }

    public Side getSide(int shard) {
        return shard == copy.getDonor() ? donor : recipient;
    }

    boolean hasUndecidedReceipt(int shard) {
        return getSide(shard).receipt != null && !copy.isCommitted();
    }

    public void setStage(MoveStage next) {
        MoveStage previous = stage;
        stage = next;
        if (job != null) {
            job.onStageChanged(this, previous);
        }
    }

    /** Follows the copy to its present move, or to none. Receipts belong to one move id. */
    public void resetMove() {
        moveId = copy.getMoveId();
        freezeDirected = false;
        catchUpDeferred = copy.isReshard();
        waitReason = CopyWaitReason.COPY_WAIT_REASON_NONE;
        donor.receipt = null;
        recipient.receipt = null;
        setStage(moveId == 0 ? MoveStage.NO_MOVE : MoveStage.COPYING);
    }

    public CommitMove createCommit() {
        return CommitMove.newBuilder()
                .setMoveId(moveId)
                .setDonorReceipt(Objects.requireNonNull(donor.receipt))
                .setRecipientReceipt(Objects.requireNonNull(recipient.receipt))
                .setByteCount(copiedByteCount)
                .build();
    }
}
