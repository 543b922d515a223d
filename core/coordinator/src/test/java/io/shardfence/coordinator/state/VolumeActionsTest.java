package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class VolumeActionsTest {
    private static final int NODE = 1;

    private final StateScript script = new StateScript(4, 4, 4);

    @Test
    void onlyTheMarkerOfAWindowThatTheNodeHasNotClearedCanBeCurrent() {
        long windowId = openWindow();

        assertThat(script.state.volumes.isOutdated(NODE, windowId)).isFalse();
        assertThat(script.state.volumes.isOutdated(NODE, windowId - 1)).isTrue();
        assertThat(script.state.volumes.isOutdated(NODE, windowId + 1))
                .as("a window that only a discarded history has opened")
                .isTrue();
    }

    /** The shards' volumes can be from later than the coordinators', and may have dropped these copies. */
    @Test
    void restoreDropsKeptCopiesAndGivesTheCopiesOfAReshardNewIds() {
        script.runCommand(Commands.createReshard("job", "0%..25%", 2));
        script.openJobMoves("job");
        script.openMove(11, 0, "");
        long windowId = openWindow();
        List<Long> earlierIds = listCopyIds();
        assertThat(script.state.copies.getKeptCopies()).hasSize(1);

        Command.Builder restore = Commands.createVolumeRestore("restore", false).toBuilder();
        restore.getVolumeRestoreBuilder().getHistoryBuilder().setId(7).setWindowId(windowId);
        assertThat(script.runForStatus(restore.build())).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);

        assertThat(listCopyIds()).hasSize(earlierIds.size() - 1).doesNotContainAnyElementsOf(earlierIds);
    }

    @Test
    void restoreFailsAnImportInsteadOfCallingItPaused() {
        CoordinatorAction.Builder upgrade =
                CommandActions.createAction(Commands.createUpgradeFinalization("upgrade")).toBuilder();
        upgrade.getUpgradeCheckBuilder().setTargetVersion(VersionRange.VERSION_9);
        script.applyAction(upgrade);
        Command.Builder begin = Command.newBuilder().setId("import");
        begin.getBeginRepositoryJobBuilder().getImportBuilder().setLoadId(1);
        assertThat(script.runForStatus(begin.build())).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        Command.Builder restore = Commands.createVolumeRestore("restore", false).toBuilder();
        restore.getVolumeRestoreBuilder().getHistoryBuilder().setId(7).setWindowId(openWindow());

        Outcome outcome = script.runCommand(restore.build()).getOutcome();

        assertThat(outcome.getPausedJobsList()).isEmpty();
        assertThat(script.state.findJob("import").getState()).isEqualTo(JobState.JOB_STATE_FAILED);
        assertThat(script.state.loads.barsMoves()).isFalse();
    }

    private long openWindow() {
        script.runCommand(Commands.createVolumeStop("stop"));
        CoordinatorAction.Builder action = CoordinatorAction.newBuilder();
        action.getWindowBuilder().setOpenForStop("stop").setCoordinatorsSettled(true);
        assertThat(script.applyAction(action).accepted()).isTrue();
        return script.state.volumes.getWindowId();
    }

    private List<Long> listCopyIds() {
        return script.state.copies.getAll().stream().map(Copy::getId).toList();
    }
}
