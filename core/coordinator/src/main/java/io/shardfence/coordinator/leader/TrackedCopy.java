package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.CommitMove;
import io.shardfence.protocol.wire.Receipt;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the leader has heard of a copy. No safety rule depends on it, and a new leader rebuilds it from reports. */
final class TrackedCopy {
    final Copy copy;
    final @Nullable JobDriver job;
    final Side donor = new Side();
    final Side recipient = new Side();
    long moveId;
    MoveStage stage = MoveStage.NO_MOVE;
    /** Stays set while the decision is proposed, so that the lists of one term never show an earlier phase. */
    boolean freezeDirected;
    /** An estimate, until the donor reports it. */
    long totalByteCount;

    long copiedByteCount;
    long batchCount;
    long lastProgressMs;

    /** What one of the two shards has reported. */
    static final class Side {
        boolean knowsRanges;

        @Nullable
        Receipt receipt;

        boolean applied;
    }

    TrackedCopy(Copy copy, @Nullable JobDriver job, long totalByteCount) {
        this.copy = copy;
        this.job = job;
        this.totalByteCount = totalByteCount;
    }

    Side getSide(int shard) {
        return shard == copy.getDonor() ? donor : recipient;
    }

    void setStage(MoveStage next) {
        MoveStage previous = stage;
        stage = next;
        if (job != null) {
            job.onStageChanged(this, previous);
        }
    }

    /** Follows the copy to its present move, or to none. Receipts belong to one move id. */
    void resetMove() {
        moveId = copy.getMoveId();
        freezeDirected = false;
        donor.receipt = null;
        recipient.receipt = null;
        setStage(moveId == 0 ? MoveStage.NO_MOVE : MoveStage.COPYING);
    }

    CommitMove createCommit() {
        return CommitMove.newBuilder()
                .setMoveId(moveId)
                .setDonorReceipt(Objects.requireNonNull(donor.receipt))
                .setRecipientReceipt(Objects.requireNonNull(recipient.receipt))
                .setByteCount(copiedByteCount)
                .build();
    }
}
