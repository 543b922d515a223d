package io.shardfence.coordinator.state;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.protocol.wire.UpdateJobCommand;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepositoryJobActionsTest {
    private final StateScript script = new StateScript(4, 4, 0);

    /** The driver may have proposed the step before the pause was applied. */
    @Test
    void pausedJobDoesNotCommit() {
        Command.Builder begin = Command.newBuilder().setId("prune");
        begin.getBeginRepositoryJobBuilder().getPruneBuilder().setKeep(1);
        assertThat(script.runForStatus(begin.build())).isEqualTo(OUTCOME_STATUS_OK);
        CoordinatorAction.Builder commit = CoordinatorAction.newBuilder()
                .setJobStep(JobStep.newBuilder().setJob("prune").setCommits(true));

        script.runCommand(Commands.createJobUpdate(
                "pause", UpdateJobCommand.newBuilder().setJob("prune").setPaused(true)));
        assertThat(script.applyAction(commit).accepted()).isFalse();

        script.runCommand(Commands.createResume("resume", "prune"));
        assertThat(script.applyAction(commit).accepted()).isTrue();
    }

    /** Loaded rows are not recorded as changes, so a copy that resumed would lack them. */
    @Test
    void restoreGivesTheStartedCopiesOfAReshardNewIds() {
        script.runCommand(Commands.createReshard("reshard", "0%..100%", 2));
        script.openJobMoves("reshard");
        List<Long> earlierIds = listCopyIds();
        Command.Builder restore = Commands.createRestoreBegin("restore", "backup", 0).toBuilder();
        restore.getBeginRestoreBuilder()
                .setStage(RestoreStage.RESTORE_STAGE_LOADING)
                .setRestoreId(7);
        assertThat(script.runForStatus(restore.build())).isEqualTo(OUTCOME_STATUS_OK);

        Command.Builder begin = Command.newBuilder().setId("load");
        begin.getBeginRepositoryJobBuilder()
                .getRestoreBuilder()
                .setRestoreVersion(1)
                .setLoadId(7);
        assertThat(script.runForStatus(begin.build())).isEqualTo(OUTCOME_STATUS_OK);

        assertThat(listCopyIds()).isNotEmpty().hasSameSizeAs(earlierIds).doesNotContainAnyElementsOf(earlierIds);
    }

    private List<Long> listCopyIds() {
        return script.state.copies.getAll().stream().map(Copy::getId).toList();
    }
}
