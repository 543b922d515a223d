package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CommitMove;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OpenMove;
import io.shardfence.protocol.wire.OwnershipChange;
import io.shardfence.protocol.wire.PlacementRule;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitActionsTest {
    private final StateScript script = new StateScript(2, 2, 0);

    @Test
    void splitKeepsOwnersRulesAndHistoryAcrossARestart() {
        script.runCommand(Commands.createReshard("job", "25%..50%", 2));
        List<CommitMove> moves = script.openJobMoves("job");
        script.commitJob("job", moves);
        script.closeMove(moves.get(0).getMoveId());
        List<PlacementRule> rules = script.state.placementRules.describeRules();
        HistoryReply history = script.state.history.listChanges(0, "", 10);

        assertThat(script.splitChunks(4)).isTrue();
        assertThat(script.state.placementRules.describeRules()).isEqualTo(rules);
        script.restoreFromCheckpoint();

        assertThat(script.getOwners()).containsExactly(0, 0, 2, 2, 1, 1, 1, 1);
        assertThat(script.state.getMapVersion()).isOne();
        assertThat(script.state.placementRules.describeRules()).isEqualTo(rules);
        assertThat(script.state.history.listChanges(0, "", 10)).isEqualTo(history);
    }

    @Test
    void historyNamesTheHalfThatMoved() {
        script.splitChunks(4);
        script.commitMove(script.openMove(1, 2, ""));
        script.restoreFromCheckpoint();

        assertThat(script.state.history.listChanges(0, "", 10).getChanges(0))
                .extracting(OwnershipChange::getStart, OwnershipChange::getEnd)
                .containsExactly(1L << 61, (1L << 62) - 1);
    }

    @Test
    void repeatedProposalSplitsOnce() {
        assertThat(script.splitChunks(4)).isTrue();
        assertThat(script.splitChunks(4)).isFalse();
    }

    @Test
    void holdReshardRestoreAndUnclosedCommitEachBarASplit() {
        script.runCommand(Commands.createRestoreBegin("restore", "backup", 0));
        assertThat(script.splitChunks(4)).isFalse();
        script.runCommand(Commands.createRestoreFinish("finish", 1));

        script.runCommand(Commands.createStop("stop"));
        assertThat(script.splitChunks(4)).isFalse();
        script.runCommand(Commands.createStartByStopId("start", "stop"));

        script.runCommand(Commands.createReshard("job", "0%..25%", 2));
        assertThat(script.splitChunks(4)).isFalse();
        script.runCommand(Commands.createAbort("abort", "job"));

        long moveId = script.openMove(0, 2, "");
        script.commitMove(moveId);
        assertThat(script.splitChunks(4)).isFalse();
        script.closeMove(moveId);

        assertThat(script.splitChunks(4)).isTrue();
    }

    @Test
    void noMoveKeptCopyOrProposalOutlivesASplit() {
        script.openMove(0, 2, "");
        script.runCommand(Commands.createStop("stop"));
        script.runCommand(Commands.createStartByStopId("start", "stop"));
        long moveId = script.openMove(1, 2, "");
        assertThat(script.state.getCopies()).hasSize(2);

        script.splitChunks(4);

        assertThat(script.state.getCopies()).isEmpty();
        assertThat(script.commitMove(moveId)).isFalse();
        OpenMove.Builder open = OpenMove.newBuilder().setChunk(1).setRecipient(2);
        assertThat(script.applyAction(CoordinatorAction.newBuilder().setOpenMove(open.setChunkCount(4)))
                        .accepted())
                .isFalse();
        assertThat(script.applyAction(CoordinatorAction.newBuilder().setOpenMove(open.setChunkCount(8)))
                        .accepted())
                .isTrue();
    }

    @Test
    void drainContinuesWithTheHalves() {
        script.runCommand(Commands.createDrain("drain", 0));
        long moveId = script.openMove(0, 2, "drain");
        script.commitMove(moveId);
        script.closeMove(moveId);

        script.splitChunks(4);
        script.commitMove(script.openMove(2, 2, "drain"));
        script.commitMove(script.openMove(3, 1, "drain"));

        Job drain = script.state.findJob("drain");
        assertThat(drain.getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat(drain.getProgress().getChunksDone())
                .isEqualTo(drain.getProgress().getChunksTotal());
    }
}
