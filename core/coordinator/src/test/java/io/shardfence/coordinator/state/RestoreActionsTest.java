package io.shardfence.coordinator.state;

import static io.shardfence.fakes.Commands.createRestoreAbandon;
import static io.shardfence.fakes.Commands.createRestoreBegin;
import static io.shardfence.fakes.Commands.createRestoreFinish;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.AbandonMode;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OutcomeStatus;
import org.junit.jupiter.api.Test;

class RestoreActionsTest {
    private final StateScript script = new StateScript(4, 4, 0);

    @Test
    void onlyTheSameBackupResumesAndItsPredecessorCannotEndTheRestore() {
        script.runCommand(createRestoreBegin("first", "backup", 0));
        script.restoreFromCheckpoint();

        assertThat(script.runForStatus(createRestoreBegin("other", "other-backup", 1)))
                .isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(createRestoreBegin("second", "backup", 1)))
                .isEqualTo(OUTCOME_STATUS_OK);
        assertThat(script.runForStatus(createRestoreFinish("late-finish", 1))).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(createRestoreAbandon("late-abandon", 1))).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(getToken()).isEqualTo(2);
    }

    @Test
    void delayedBeginDoesNotFenceAClusterThatServesAgain() {
        script.runCommand(createRestoreBegin("first", "backup", 0));
        script.runCommand(createRestoreFinish("finish", 1));

        assertThat(script.runForStatus(createRestoreBegin("delayed", "backup", 1)))
                .isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(createRestoreAbandon("abandon", 2))).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(getToken()).isZero();
    }

    @Test
    void balancerWaitsUntilTheRestoreEnds() {
        long move = script.openMove(0, 2, "");
        script.runCommand(createRestoreBegin("begin", "backup", 0));

        assertThat(script.commitMove(move)).isFalse();
        assertThat(script.tryOpenMove(1, 0, 2, "")).isFalse();
        script.runCommand(createRestoreAbandon("abandon", 1));
        assertThat(script.tryOpenMove(1, 0, 2, "")).isTrue();
    }

    @Test
    void finishOfAnOvertakenRunLeavesTheSharedIdToItsSuccessor() {
        script.runCommand(createRestoreBegin("first", "backup", 0));
        script.runCommand(createRestoreBegin("second", "backup", 1));

        assertThat(runFinish("backup", 1)).isEqualTo(OutcomeStatus.OUTCOME_STATUS_INVALID);
        assertThat(getToken()).isEqualTo(2);
        assertThat(runFinish("backup", 2)).isEqualTo(OUTCOME_STATUS_OK);

        script.runCommand(createRestoreBegin("later", "backup", 3));
        assertThat(runFinish("backup", 4)).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(getToken()).as("a replay does not end the later restore").isEqualTo(4);
        assertThat(runFinish("other-backup", 4)).isEqualTo(OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT);
    }

    @Test
    void abandonKeepsTheFenceUnlessItsEntryIsOfAnEarlierRelease() {
        script.runCommand(createRestoreBegin("begin", "backup", 0));

        runAbandon(1, AbandonMode.ABANDON_MODE_SERVE_LOADED_ROWS);
        script.restoreFromCheckpoint();
        assertThat(getToken()).isEqualTo(2);
        assertThat(script.state.restores.getRecord().getServesLoadedRows()).isTrue();

        runAbandon(2, AbandonMode.ABANDON_MODE_UNSPECIFIED);
        assertThat(getToken()).isZero();
        assertThat(script.state.restores.getRecord().getServesLoadedRows()).isFalse();
    }

    private void runAbandon(long version, AbandonMode mode) {
        Command.Builder abandon = createRestoreAbandon("abandon-" + version, version).toBuilder();
        abandon.getAbandonRestoreBuilder().setMode(mode);
        assertThat(script.runForStatus(abandon.build())).isEqualTo(OUTCOME_STATUS_OK);
    }

    private OutcomeStatus runFinish(String backup, long version) {
        Command.Builder finish = createRestoreFinish("shared-id", version).toBuilder();
        finish.getFinishRestoreBuilder().setBackup(backup);
        return script.runForStatus(finish.build());
    }

    private long getToken() {
        return Restores.getToken(script.state.restores.getRecord());
    }
}
