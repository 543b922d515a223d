package io.shardfence.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Blocker;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.routing.ScriptedCluster.Sent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminRequestsTest {
    private static final AdminRequest STOP = AdminRequest.newBuilder()
            .setCommand(Command.newBuilder().setId("stop-1").setStop(StopCommand.getDefaultInstance()))
            .build();

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<AdminReply> replies = new ArrayList<>();

    @Test
    void silentCoordinatorIsHedgedAndTheFirstDefiniteReplyWins() {
        cluster.client.sendAdminRequest(STOP, 5_000, replies::add);
        Sent<AdminRequest> first = cluster.takeNext(cluster.adminRequests);
        Sent<AdminRequest> hedge = cluster.takeNext(cluster.adminRequests);
        assertThat(hedge.node()).isNotEqualTo(first.node());
        assertThat(hedge.message().getCommand()).isEqualTo(first.message().getCommand());
        assertThat(hedge.message().getCommand().getInvocation()).isNotZero();
        assertThat(hedge.message().getCommand().toBuilder().clearInvocation().build())
                .isEqualTo(STOP.getCommand());

        cluster.sendAdminReply(first, createReply(Outcome.newBuilder().setStatus(OutcomeStatus.OUTCOME_STATUS_OK)));
        cluster.sendAdminReply(hedge, createReply(Outcome.newBuilder().setStatus(OutcomeStatus.OUTCOME_STATUS_OK)));
        cluster.scheduler.runFor(10_000);
        assertThat(replies).hasSize(1);
        assertThat(cluster.adminRequests).isEmpty();
    }

    @Test
    void largeRequestsAreLimitedByTheirBytesAndKeepOutNoStop() {
        AdminRequest large = AdminRequest.newBuilder()
                .setCommand(STOP.getCommand().toBuilder().setId("a".repeat(256 << 10)))
                .build();
        for (int index = 0; index < 40; index++) {
            cluster.client.sendAdminRequest(large, 5_000, replies::add);
        }

        cluster.client.sendAdminRequest(STOP, 5_000, replies::add);
        cluster.scheduler.runFor(1);

        assertThat(replies).hasSize(8);
        assertThat(cluster.adminRequests).hasSize(33);
    }

    @Test
    void waitingCommandHasOneRequestIdAtEachCoordinator() {
        cluster.client.sendAdminRequest(STOP, 30_000, replies::add);
        cluster.scheduler.runFor(29_000);

        assertThat(cluster.adminRequests).hasSizeGreaterThan(20);
        assertThat(cluster.adminRequests.stream()
                        .map(sent -> sent.message().getRequestId())
                        .distinct())
                .hasSameSizeAs(cluster.adminRequests.stream()
                        .map(Sent::node)
                        .distinct()
                        .toList());
    }

    @Test
    void deadlineReportsTheBlockersOfAnEarlierAttempt() {
        cluster.client.sendAdminRequest(STOP, 1_000, replies::add);
        Outcome.Builder retryable = Outcome.newBuilder().setStatus(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
        Outcome.Builder blocked =
                retryable.clone().addBlockers(Blocker.newBuilder().addShards(3));
        cluster.sendAdminReply(cluster.takeNext(cluster.adminRequests), createReply(blocked));
        cluster.sendAdminReply(cluster.takeNext(cluster.adminRequests), createReply(retryable));
        cluster.scheduler.runFor(2_000);

        assertThat(replies).extracting(reply -> reply.getCommand().getOutcome()).containsExactly(blocked.build());
    }

    @Test
    void unansweredCommandEndsRetryableUnderItsId() {
        cluster.client.sendAdminRequest(STOP, 1_000, replies::add);
        cluster.scheduler.runFor(2_000);

        assertThat(replies).hasSize(1);
        assertThat(replies.get(0).getCommand().getId()).isEqualTo("stop-1");
        assertThat(replies.get(0).getCommand().getOutcome().getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
    }

    @Test
    void disconnectRetriesAtOnce() {
        cluster.client.sendAdminRequest(STOP, 1_000, replies::add);
        int firstNode = cluster.takeNext(cluster.adminRequests).node();
        cluster.client.onDisconnect(firstNode);

        assertThat(cluster.takeNext(cluster.adminRequests).node()).isNotEqualTo(firstNode);
        assertThat(cluster.scheduler.getNowMs()).isZero();
    }

    private static AdminReply.Builder createReply(Outcome.Builder outcome) {
        return AdminReply.newBuilder().setCommand(CommandReply.newBuilder().setOutcome(outcome));
    }
}
