package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.DropCopy;
import io.shardfence.protocol.wire.OpenMove;
import io.shardfence.protocol.wire.UpdateJobCommand;
import org.junit.jupiter.api.Test;

class KeptCopyActionsTest {
    private final StateScript script = new StateScript(4, 4, 4);

    @Test
    void stopAbortsTheMoveAndKeepsItsCopyAcrossARestart() {
        long moveId = script.openMove(0, 1, "");
        assertThat(script.runCommand(Commands.createStop("stop")).getOutcome().getMovesAborted())
                .isEqualTo(1);
        script.restoreFromCheckpoint();
        Copy kept = script.state.copies.getKeptCopies().iterator().next();
        assertThat(script.tryOpenMove(kept)).as("OpenMove under the hold").isFalse();

        script.runCommand(Commands.createStart("start"));

        assertThat(script.commitMove(moveId))
                .as("the commit of the aborted move")
                .isFalse();
        assertThat(script.tryOpenMove(0, 0, 2, ""))
                .as("a second copy of the chunk")
                .isFalse();
        assertThat(script.tryOpenMove(kept)).isTrue();
        assertThat(dropCopy(kept)).as("DropCopy with an open move").isFalse();
        assertThat(script.commitMove(kept.getMoveId())).isTrue();
    }

    @Test
    void stopDropsTheCopyOfAMoveThatTheReleasedVersionLogged() {
        script.keepsCopies = false;
        keepCopy(0, 1, "");

        assertThat(script.state.getCopies()).isEmpty();
    }

    @Test
    void droppedCopyReleasesItsChunk() {
        keepCopy(0, 1, "");

        assertThat(dropCopy(script.state.copies.getKeptCopies().iterator().next()))
                .isTrue();
        assertThat(script.tryOpenMove(0, 0, 2, "")).isTrue();
    }

    @Test
    void reshardDropsOnlyTheKeptCopiesInItsRange() {
        script.openMove(11, 0, "");
        keepCopy(0, 1, "");

        script.runCommand(Commands.createReshard("job", "0%..25%", 2));

        assertThat(script.state.copies.getKeptCopies())
                .extracting(Copy::getStartChunk)
                .containsExactly(11);
    }

    @Test
    void drainDropsTheKeptCopiesToItsShard() {
        keepCopy(0, 1, "");

        script.runCommand(Commands.createDrain("job", 1));

        assertThat(script.state.getCopies()).isEmpty();
    }

    @Test
    void restoreDropsKeptCopies() {
        keepCopy(0, 1, "");

        script.runCommand(Commands.createRestoreBegin("restore", "backup", 0));

        assertThat(script.state.getCopies()).isEmpty();
    }

    @Test
    void pauseKeepsTheCopiesOfADrainAndAbortDropsThem() {
        script.runCommand(Commands.createDrain("job", 0));
        script.openMove(0, 1, "job");
        script.runCommand(Commands.createJobUpdate(
                "pause", UpdateJobCommand.newBuilder().setJob("job").setPaused(true)));
        assertThat(script.state.copies.getKeptCopies()).hasSize(1);

        script.runCommand(Commands.createAbort("abort", "job"));

        assertThat(script.state.getCopies()).isEmpty();
    }

    private void keepCopy(int chunk, int recipient, String job) {
        script.openMove(chunk, recipient, job);
        script.runCommand(Commands.createStop("stop"));
        script.runCommand(Commands.createStart("start"));
    }

    private boolean dropCopy(Copy copy) {
        return script.applyAction(CoordinatorAction.newBuilder()
                        .setDropCopy(DropCopy.newBuilder().setCopyId(copy.getId())))
                .accepted();
    }

    @Test
    void moveOfARunNeedsAndHoldsEachOfItsChunks() {
        StateScript large = new StateScript(8, 8, 0);
        large.openMove(2, 2, "");
        large.runCommand(Commands.createStop("stop"));
        large.runCommand(Commands.createStartByStopId("start", "stop"));

        assertThat(tryOpenRun(large, 0, 3)).as("chunk 2 has a kept copy").isFalse();
        assertThat(tryOpenRun(large, 6, 9)).as("shard 1 owns chunk 8").isFalse();
        assertThat(tryOpenRun(large, 3, 6)).isTrue();
        assertThat(large.state.copies.getSlotCount()).isOne();
        large.restoreFromCheckpoint();
        assertThat(large.tryOpenMove(5, 0, 1, "")).isFalse();
        assertThat(large.commitMove(2)).isTrue();
        assertThat(large.getOwners()).startsWith(0, 0, 0, 2, 2, 2, 0, 0);
        large.closeMove(2);
        assertThat(large.tryOpenMove(5, 2, 1, "")).isTrue();
    }

    /** Chunks 4 to 7 are already on the reshard's target, so they have no copy, and only its reservation holds them. */
    @Test
    void runMayNotEndInTheRangeOfAReshard() {
        StateScript large = new StateScript(8, 8, 0);
        large.runCommand(Commands.createReshard("job", "25%..100%", 0));

        assertThat(tryOpenRun(large, 2, 5)).isFalse();
        assertThat(tryOpenRun(large, 2, 4)).isTrue();
    }

    private static boolean tryOpenRun(StateScript script, int start, int end) {
        return script.applyAction(CoordinatorAction.newBuilder()
                        .setOpenMove(OpenMove.newBuilder()
                                .setChunk(start)
                                .setExtraChunkCount(end - start - 1)
                                .setRecipient(2)))
                .accepted();
    }
}
