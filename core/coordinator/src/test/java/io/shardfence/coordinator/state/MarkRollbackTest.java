package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.protocol.wire.CoordinatorAction;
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

    private void markRollback(Decision decision) {
        script.applyAction(CoordinatorAction.newBuilder()
                .setMarkRollback(MarkRollback.newBuilder().setDecision(decision)));
    }
}
