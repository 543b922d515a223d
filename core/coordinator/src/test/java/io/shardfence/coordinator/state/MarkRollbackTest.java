package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.Decisions;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.MarkRollback;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.UpdateTopology;
import java.util.List;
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

    @Test
    void topologyOfDataDirectory5IsLostOnlyIfItIsNotOlderAndItsPlacementDiffers() {
        Topology older = script.state.getTopology().toBuilder().removeNodes(0).build();
        Topology legacy = publishTopology();
        Topology later = legacy.toBuilder().setVersion(legacy.getVersion() + 1).build();
        Topology lost = later.toBuilder().removeNodes(0).build();
        Topology upgradedLost = lost.toBuilder()
                .setVersion(lost.getVersion() + 1)
                .setLeadershipId(3L << 32)
                .setLegacyPlacement(Topologies.getLegacyPlacement(lost))
                .build();
        assertThat(Topologies.isLostPlacement(Topologies.getLegacyPlacement(lost), legacy))
                .isTrue();
        assertThat(Topologies.isLostPlacement(Topologies.getLegacyPlacement(later), legacy))
                .isFalse();

        script.state.decisions.beginEntry(10, 2, 2L << 32);
        publishTopology();
        CoordinatorHeartbeat offer =
                CoordinatorHeartbeat.newBuilder().setTopology(publishTopology()).build();

        assertThat(List.of(older, legacy, later)).allMatch(known -> Topologies.canReplace(offer, known));
        assertThat(List.of(lost, upgradedLost)).noneMatch(known -> Topologies.canReplace(offer, known));
    }

    /** Skips ten versions. */
    private Topology publishTopology() {
        long version = script.state.getTopology().getVersion();
        script.applyAction(CoordinatorAction.newBuilder()
                .setUpdateTopology(
                        UpdateTopology.newBuilder().setExpectedVersion(version).setLostVersion(version + 10)));
        return script.state.getTopology();
    }

    private void markRollback(Decision decision) {
        script.applyAction(CoordinatorAction.newBuilder()
                .setMarkRollback(MarkRollback.newBuilder().setDecision(decision)));
    }
}
