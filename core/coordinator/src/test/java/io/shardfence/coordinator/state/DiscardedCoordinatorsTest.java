package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorIdentity;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.MarkRollback;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import org.junit.jupiter.api.Test;

class DiscardedCoordinatorsTest {
    private static final int NODE = 50;

    private final StateScript script = new StateScript(4, 4);

    @Test
    void additionThatPrecedesTheReportIsNotDiscarded() {
        assertThat(script.state.discardedCoordinators.isUnmatched(createIdentity(7)))
                .isTrue();
        script.state.membership.publishTopology(createTopologyWithNode().putJoinIds(NODE, 7));

        assertThat(reportJoinId(7)).isFalse();
        assertThat(reportJoinId(8)).isTrue();
    }

    @Test
    void missingJoinIdOnEitherSideDiscardsNothing() {
        assertThat(reportJoinId(0)).isFalse();
        script.state.membership.publishTopology(createTopologyWithNode());

        assertThat(reportJoinId(7)).isFalse();
    }

    @Test
    void recordSurvivesACheckpointAndEndsWithARollback() {
        reportJoinId(7);
        script.restoreFromCheckpoint();
        assertThat(script.state.discardedCoordinators.contains(createIdentity(7)))
                .isTrue();

        Decision lost =
                Decision.newBuilder().setLeadershipId(9L << 32).setIndex(99).build();
        script.applyAction(CoordinatorAction.newBuilder()
                .setMarkRollback(MarkRollback.newBuilder().setDecision(lost)));

        assertThat(script.state.discardedCoordinators.contains(createIdentity(7)))
                .isFalse();
    }

    /** Returns whether the coordinator is discarded afterwards. */
    private boolean reportJoinId(long joinId) {
        script.applyAction(
                CoordinatorAction.newBuilder().setRecordTime(true).addUnmatchedCoordinators(createIdentity(joinId)));
        return script.state.discardedCoordinators.contains(createIdentity(joinId));
    }

    private Topology.Builder createTopologyWithNode() {
        return script.state.getTopology().toBuilder()
                .addNodes(NodeInfo.newBuilder().setId(NODE).setRole(NodeRole.NODE_ROLE_COORDINATOR));
    }

    private static CoordinatorIdentity createIdentity(long joinId) {
        return CoordinatorIdentity.newBuilder().setNode(NODE).setJoinId(joinId).build();
    }
}
