package io.shardfence.coordinator.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditQuery;
import io.shardfence.protocol.wire.AuditReply;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryLoadTest {
    private static final int COMMAND_COUNT = 1_000;

    private final CoordinatorCluster cluster = new CoordinatorCluster(2, 0);

    QueryLoadTest() {
        long lastId = 0;
        for (int index = 0; index < COMMAND_COUNT; index++) {
            lastId = sendToLeader(
                    AdminRequest.newBuilder().setCommand(Commands.createAbort("abort-" + index, "job-" + index)));
        }
        cluster.waitForReply(lastId);
    }

    @Test
    void stopAndStatusOvertakePagesThatWereRequestedEarlier() {
        // With unequal delays, a page can be confirmed and built before the status has arrived.
        cluster.network.setDefaultProfile(LinkProfile.LAN.withDelayUs(300, 300));
        List<AdminReply.KindCase> replyKinds = new ArrayList<>();
        cluster.network.addFilter((sender, receiver, lane, message) -> !message.hasAdminReply()
                || replyKinds.add(message.getAdminReply().getKindCase()));
        long lastPageId = 0;
        for (int count = 0; count < 16; count++) {
            lastPageId = sendToLeader(createAuditRequest("", 10_000));
        }
        sendToLeader(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()));
        sendToLeader(AdminRequest.newBuilder().setCommand(Commands.createStop("stop")));

        assertThat(cluster.waitForReply(lastPageId).getAudit().getCommandsCount())
                .isGreaterThan(COMMAND_COUNT);
        assertThat(replyKinds).hasSize(18).endsWith(AdminReply.KindCase.AUDIT);
        assertThat(replyKinds.get(0)).isEqualTo(AdminReply.KindCase.STATUS);
    }

    @Test
    void floodOfQueriesLeavesRoomForEveryCommand() {
        long lastPageId = 0;
        for (int count = 0; count < 3_000; count++) {
            lastPageId = sendToLeader(createAuditRequest("", 10_000));
        }
        long startId = sendToLeader(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));

        assertThat(cluster.waitForReply(lastPageId).getError().getReason()).contains("overloaded");
        assertThat(cluster.waitForReply(startId).getCommand().getOutcome().getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    @Test
    void pagesThatAreBuiltInStepsHaveEveryRecordOnce() {
        AuditReply first = cluster.runRequest(createAuditRequest("", 700)).getAudit();
        AuditReply second =
                cluster.runRequest(createAuditRequest(first.getNext(), 700)).getAudit();

        assertThat(first.getCommandsCount()).isEqualTo(700);
        assertThat(second.hasNext()).isFalse();
        assertThat(Stream.concat(first.getCommandsList().stream(), second.getCommandsList().stream())
                        .map(record -> record.getCommand().getId())
                        .filter(id -> id.startsWith("abort-")))
                .containsExactlyElementsOf(IntStream.range(0, COMMAND_COUNT)
                        .mapToObj(index -> "abort-" + index)
                        .toList());
    }

    @Test
    void pageOfLargeRecordsEndsNearItsByteLimitAndAvoidsTheControlLane() {
        int recordCount = 64;
        for (int index = 0; index < recordCount; index++) {
            Command.Builder start = Command.newBuilder().setId("large-" + index);
            start.getStartBuilder()
                    .setHold("unknown")
                    .getObservedHoldsBuilder()
                    .addAllStopIds(Collections.nCopies(1_024, "s".repeat(128)));
            cluster.runSuccessfully(start.build());
        }
        List<Lane> replyLanes = new ArrayList<>();
        cluster.network.addFilter(
                (sender, receiver, lane, message) -> !message.hasAdminReply() || replyLanes.add(lane));

        AuditReply page = cluster.runRequest(createAuditRequest(String.valueOf(COMMAND_COUNT), recordCount))
                .getAudit();

        assertThat(page.getSerializedSize()).isBetween(2 << 20, 5 << 19);
        assertThat(page.getNext()).isEqualTo(String.valueOf(COMMAND_COUNT + page.getCommandsCount()));
        assertThat(replyLanes).containsOnly(Lane.BULK);
    }

    @Test
    void statusAndStartListEveryHoldButNotEveryLongReason() {
        int holdCount = 200;
        for (int index = 0; index < holdCount; index++) {
            Command.Builder stop = Commands.createStop("stop-" + index).toBuilder();
            stop.getStopBuilder().setReason("\u591c".repeat(1_024));
            cluster.runSuccessfully(stop.build());
        }
        Command.Builder start = Command.newBuilder().setId("start");
        start.getStartBuilder().setStopId("stop-0");

        Outcome outcome = cluster.runCommand(start.build()).getOutcome();

        assertThat(outcome.getSerializedSize()).isLessThan(80 << 10);
        assertThat(outcome.getRemainingHoldsList())
                .hasSize(holdCount)
                .isEqualTo(cluster.getStatus().getHoldsList().stream()
                        .map(hold -> hold.toBuilder().clearAgeUs().build())
                        .toList());
        assertThat(outcome.getRemainingHolds(1).getReason()).hasSize(1_024);
    }

    private long sendToLeader(AdminRequest.Builder request) {
        return cluster.sendRequest(cluster.findLeader(), request);
    }

    private static AdminRequest.Builder createAuditRequest(String cursor, int limit) {
        return AdminRequest.newBuilder()
                .setAudit(AuditQuery.newBuilder().setCursor(cursor).setLimit(limit));
    }
}
