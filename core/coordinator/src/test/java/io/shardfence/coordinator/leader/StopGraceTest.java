package io.shardfence.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Settings;
import org.junit.jupiter.api.Test;

class StopGraceTest {
    private static final long GRACE_MS = 1_000;

    private final CoordinatorCluster cluster = new CoordinatorCluster(2, 0);

    @Test
    void stopAbortsFrozenMoveByDefault() {
        CommandReply reply = stopBeforePrepare(0, 100);

        assertThat(reply.getOutcome().getMovesAborted()).isEqualTo(1);
        assertThat(cluster.getView().getMapVersion()).isZero();
    }

    @Test
    void moveThatPreparesWithinTheGracePeriodCommitsBeforeTheStop() {
        CommandReply reply = stopBeforePrepare(GRACE_MS, 100);

        assertThat(reply.getOutcome().getMovesAborted()).isZero();
        assertThat(reply.getOutcome().getMapVersion()).isEqualTo(1);
    }

    @Test
    void moveThatOutlastsTheGracePeriodIsAborted() {
        CommandReply reply = stopBeforePrepare(GRACE_MS, GRACE_MS + 200);

        assertThat(reply.getOutcome().getMovesAborted()).isEqualTo(1);
        assertThat(cluster.getView().getMapVersion()).isZero();
    }

    @Test
    void graceAboveTheLimitIsInvalid() {
        CommandReply reply = cluster.runCommand(
                Commands.createSettingsUpdate("grace", Settings.newBuilder().setStopGraceMs(GRACE_MS + 1)));

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_INVALID);
    }

    /** Sends a stop while a move is frozen, and lets the recipient prepare {@code prepareDelayMs} later. */
    private CommandReply stopBeforePrepare(long graceMs, long prepareDelayMs) {
        cluster.runSuccessfully(
                Commands.createSettingsUpdate("grace", Settings.newBuilder().setStopGraceMs(graceMs)));
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());
        long requestId = cluster.sendRequest(
                cluster.findLeader(), AdminRequest.newBuilder().setCommand(Commands.createStop("stop")));
        cluster.scheduler.runFor(prepareDelayMs);
        cluster.shards.prepares = true;
        CommandReply reply = cluster.waitForReply(requestId).getCommand();
        assertThat(reply.getSafeToSnapshot()).isTrue();
        return reply;
    }
}
