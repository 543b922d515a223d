package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.Decisions;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.MarkRollback;
import org.junit.jupiter.api.Test;

class MarkRollbackTest {
    private final StateScript script = new StateScript(4, 4);

    @Test
    void decisionThatWasAppliedAfterItsReportIsNotLost() {
        script.state.decisions.beginEntry(10, 1, 1L << 32);
        Decision decision = script.state.decisions.recordDecision();

        markRollback(decision);
        assertThat(script.state.isRolledBack()).isFalse();

        markRollback(decision.toBuilder().setIndex(11).build());
        assertThat(script.state.isRolledBack()).isTrue();
    }

    @Test
    void actionsOfDataDirectory5AreCountedFromItsCheckpointAndItsLog() {
        DecisionHistory history = new DecisionHistory(
                FakeStateStore.createEmpty(new FakeScheduler(1)),
                CoordinatorCheckpoint.newBuilder().setActionCount(40).build());
        history.beginEntry(30, 1, 1);
        history.countLegacyAction();
        for (long term = 2; term < 8; term++) {
            history.beginEntry(30 + term, term, term << 32);
            history.countLegacyAction();
            history.recordDecision();

            assertThat(history.contains(Decisions.createLegacy(41))).isTrue();
            assertThat(history.contains(Decisions.createLegacy(42))).isFalse();
        }
    }

    private void markRollback(Decision decision) {
        script.applyAction(CoordinatorAction.newBuilder()
                .setMarkRollback(MarkRollback.newBuilder().setDecision(decision)));
    }
}
