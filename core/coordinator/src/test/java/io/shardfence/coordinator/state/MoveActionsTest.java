package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AbortMove;
import io.shardfence.protocol.wire.CloseMove;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Receipt;
import io.shardfence.protocol.wire.RecordStall;
import io.shardfence.protocol.wire.Settings;
import org.junit.jupiter.api.Test;

class MoveActionsTest {
    private final StateScript script = new StateScript(4, 4, 0);

    @Test
    void commitChangesOwnerAndVersionOnce() {
        long move = script.openMove(1, 2, "");
        assertThat(script.commitMove(move)).isTrue();
        assertThat(script.commitMove(move)).isFalse();
        assertThat(script.getOwners()).containsExactly(0, 2, 0, 0, 1, 1, 1, 1);
        assertThat(script.state.getMapVersion()).isEqualTo(1);
        assertThat(script.state.getChunkCount(0)).isEqualTo(3);
        assertThat(script.state.getBytesMoved()).isEqualTo(100);
    }

    @Test
    void openIsRefusedUnlessDonorOwnsChunk() {
        assertThat(script.tryOpenMove(1, 1, 2, "")).isFalse();
        assertThat(script.tryOpenMove(1, 0, 0, "")).isFalse();
    }

    @Test
    void moveHoldsItsChunkUntilClosed() {
        long move = script.openMove(1, 2, "");
        assertThat(script.tryOpenMove(1, 0, 1, "")).isFalse();
        script.commitMove(move);
        assertThat(script.tryOpenMove(1, 2, 1, "")).isFalse();
        script.closeMove(move);
        assertThat(script.tryOpenMove(1, 2, 1, "")).isTrue();
    }

    @Test
    void abortedMoveFreesItsChunkAndNeverCommits() {
        long move = script.openMove(1, 2, "");
        script.applyAction(CoordinatorAction.newBuilder()
                .setAbortMove(AbortMove.newBuilder().setMoveId(move)));
        assertThat(script.openMove(1, 2, "")).isGreaterThan(move);
        assertThat(script.commitMove(move)).isFalse();
    }

    @Test
    void commitNeedsBothReceiptsOfItsOwnTerm() {
        long move = script.openMove(1, 2, "");
        Receipt stale = script.createCommit(move).getDonorReceipt();
        script.beginTerm();
        assertThat(script.commitMove(script.createCommit(move).setDonorReceipt(stale)))
                .isFalse();
        assertThat(script.commitMove(script.createCommit(move).setRecipientReceipt(stale)))
                .isFalse();
        assertThat(script.commitMove(move)).isTrue();
    }

    @Test
    void commitNeedsEqualFreezePositions() {
        long move = script.openMove(1, 2, "");
        Receipt receipt = script.createCommit(move).getDonorReceipt();
        assertThat(script.commitMove(script.createCommit(move)
                        .setRecipientReceipt(receipt.toBuilder().setFreezePosition(4))))
                .isFalse();
    }

    @Test
    void commitNeedsReceiptsOfOneHistory() {
        long move = script.openMove(1, 2, "");
        Receipt.Builder receipt = script.createCommit(move).getDonorReceipt().toBuilder();
        receipt.getLastChangeBuilder().setLeadershipId(1);
        assertThat(script.commitMove(script.createCommit(move).setRecipientReceipt(receipt)))
                .isFalse();
    }

    @Test
    void closeNeedsCommitAndBothShards() {
        long move = script.openMove(1, 2, "");
        assertThat(script.closeMove(move)).isFalse();
        script.commitMove(move);
        assertThat(script.applyAction(CoordinatorAction.newBuilder()
                                .setCloseMove(
                                        CloseMove.newBuilder().setMoveId(move).setDonorApplied(true)))
                        .accepted())
                .isFalse();
        assertThat(script.closeMove(move)).isTrue();
    }

    @Test
    void slotLimitCountsInheritedMoves() {
        script.runCommand(
                Commands.createSettingsUpdate("limit", Settings.newBuilder().setMaxConcurrentMoves(1)));
        long move = script.openMove(1, 2, "");
        script.beginTerm();
        assertThat(script.tryOpenMove(2, 0, 2, "")).isFalse();
        script.commitMove(move);
        assertThat(script.tryOpenMove(2, 0, 2, "")).isTrue();
    }

    @Test
    void stallAgeAccumulatesUntilBatchCountGrows() {
        RecordStall.Builder stall = RecordStall.newBuilder()
                .setMoveId(script.openMove(1, 2, ""))
                .setElapsedMs(500)
                .setBatchCount(3);
        script.applyAction(CoordinatorAction.newBuilder().setRecordStall(stall));
        script.beginTerm();
        script.applyAction(CoordinatorAction.newBuilder().setRecordStall(stall));
        assertThat(script.state.getCopies().get(0).getStalledMs()).isEqualTo(1000);
        script.applyAction(CoordinatorAction.newBuilder().setRecordStall(stall.setBatchCount(4)));
        assertThat(script.state.getCopies().get(0).getStalledMs()).isEqualTo(500);
    }
}
