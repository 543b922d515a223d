package io.shardfence.coordinator.request;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditQuery;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.AuditReply;
import io.shardfence.protocol.wire.Blocker;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.MapQuery;
import io.shardfence.protocol.wire.MapReply;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.OwnedChunk;
import io.shardfence.protocol.wire.RulesQuery;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StepDownReply;
import io.shardfence.protocol.wire.StepDownRequest;
import io.shardfence.protocol.wire.StopCommand;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestRouterTest {
    private static final Command STOP = Commands.createStop("stop");

    private final CoordinatorCluster cluster = new CoordinatorCluster(Specs.createSpecWithLastWitness(2, 0, 0));

    @Test
    void stopNamesBlockingMoveAndShardAndRetrySucceeds() {
        blockDrain();
        CommandReply reply = cluster.runRequest(
                        AdminRequest.newBuilder().setCommand(STOP).setTimeoutMs(2_000))
                .getCommand();
        assertThat(reply.getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(reply.getOutcome().getBlockersList())
                .containsExactly(Blocker.newBuilder().setMove(1).addShards(1).build());
        assertThat(cluster.getStatus().getHoldsList())
                .extracting(Hold::getAcknowledged)
                .containsExactly(false);
        cluster.shards.shardsIgnoringCommits.clear();
        assertThat(cluster.runCommand(STOP).getSafeToSnapshot()).isTrue();
        assertThat(cluster.shards.getChunkCount(1)).isEqualTo(1);
    }

    @Test
    void drainingStopFollowsLeadershipThroughStepDownAndCrash() {
        blockDrain();
        int entryNode = cluster.findLeader();
        long requestId =
                cluster.sendRequest(entryNode, AdminRequest.newBuilder().setCommand(STOP));
        cluster.waitUntil(() -> !cluster.getView().getHolds().isEmpty());
        cluster.stepDown();
        cluster.crashCoordinator(cluster.findLeader());
        cluster.shards.shardsIgnoringCommits.clear();
        assertThat(cluster.waitForReply(requestId).getCommand().getSafeToSnapshot())
                .isTrue();
    }

    @Test
    void startEndsWaitingStopAsRejected() {
        blockDrain();
        long requestId = cluster.sendRequest(
                cluster.findLeader(), AdminRequest.newBuilder().setCommand(STOP));
        cluster.waitUntil(() -> !cluster.getView().getHolds().isEmpty());
        cluster.runSuccessfully(Commands.createStart("start"));
        assertThat(cluster.waitForReply(requestId).getCommand().getOutcome().getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
    }

    @Test
    void onlyWaitCleanupAwaitsShardsOfAbortedMoves() {
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());
        cluster.shards.silentShards.add(0);
        assertThat(cluster.runCommand(STOP).getSafeToSnapshot()).isTrue();
        Command waiting = Command.newBuilder()
                .setId("waiting")
                .setStop(StopCommand.newBuilder().setWaitCleanup(true))
                .build();
        assertThat(cluster.runCommand(waiting).getOutcome().getBlockersList())
                .containsExactly(Blocker.newBuilder().addShards(0).build());
        cluster.shards.silentShards.clear();
        assertThat(cluster.runCommand(waiting).getSafeToSnapshot()).isTrue();
        assertThat(cluster.shards.getFrozenMoves(0)).isEmpty();
    }

    @Test
    void isolatedLeaderAnswersNothingFromMemoryAndKeepsDeadline() {
        cluster.runSuccessfully(STOP);
        int leader = cluster.findLeader();
        cluster.network.isolateNodes(List.of(leader, -1));
        long sentMs = cluster.scheduler.getNowMs();
        long replayId = cluster.sendRequest(
                leader, AdminRequest.newBuilder().setCommand(STOP).setTimeoutMs(600_000));
        long statusId =
                cluster.sendRequest(leader, AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()));
        assertThat(cluster.waitForReply(replayId).getCommand().getOutcome().getStatus())
                .isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(cluster.waitForReply(statusId).getError().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(cluster.scheduler.getNowMs() - sentMs).isLessThanOrEqualTo(30_000);
    }

    @Test
    void timeoutNamesCoordinatorReplicaThatWaitsForRecovery() {
        cluster.crashCoordinator(1);
        cluster.crashCoordinator(2);
        cluster.startCoordinator(2, false);
        AdminReply reply = cluster.waitForReply(
                cluster.sendRequest(3, AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance())));
        assertThat(reply.getError().getReason())
                .contains("coordinator replica on node-2", "start node-1", "--trust-disks");
    }

    @Test
    void stepDownChangesLeaderExactlyOnce() {
        long term = cluster.getStatus().getTerm();
        StepDownReply reply = cluster.stepDown();
        cluster.scheduler.runFor(5_000);
        assertThat(reply.getLeader()).isNotEqualTo(reply.getPreviousLeader());
        assertThat(cluster.getStatus())
                .extracting(StatusReply::getLeader, StatusReply::getTerm)
                .containsExactly(reply.getLeader(), term + 1);
    }

    @Test
    void stepDownWithoutASuccessorIsNotAudited() {
        int leader = cluster.findLeader();
        for (int node : Stream.of(1, 2, 3).filter(node -> node != leader).toList()) {
            cluster.runSuccessfully(Commands.createNodeChange(
                    "remove-" + node, ChangeNodeCommand.newBuilder().setRemove("node-" + node)));
        }
        cluster.waitUntil(() -> cluster.getView().getTopology().getNodesCount() == 4);
        Command add = Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(7, NodeRole.NODE_ROLE_COORDINATOR)));
        cluster.waitForReply(
                cluster.sendRequest(leader, AdminRequest.newBuilder().setCommand(add)));

        AdminReply reply = cluster.waitForReply(cluster.sendRequest(leader, createStepDown()));

        assertThat(reply.getError().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(listAuditedStepDowns()).isEmpty();
    }

    @Test
    void attemptsOfOneStepDownShareAnAuditRecord() {
        // All attempts arrive before the handover begins.
        cluster.network.setDefaultProfile(LinkProfile.LAN.withDelayUs(1_000, 1_000));
        long term = cluster.getStatus().getTerm();
        List<Long> attemptIds = Stream.of(1, 2, 3)
                .map(node -> cluster.sendRequest(node, createStepDown()))
                .toList();

        assertThat(attemptIds).allMatch(id -> cluster.waitForReply(id).hasStepDown());
        assertThat(listAuditedStepDowns())
                .singleElement()
                .matches(command -> command.getCaller().equals("henrik")
                        && command.getStepDown().getTerm() == term);
    }

    @Test
    void fullQueueRefusesQueriesButKeepsRoomForStop() {
        int follower = cluster.findFollower();
        cluster.network.isolateNodes(List.of(follower, -1));
        long lastId = 0;
        for (int count = 0; count < 3_000; count++) {
            lastId = cluster.sendRequest(follower, AdminRequest.newBuilder().setRules(RulesQuery.getDefaultInstance()));
        }
        long stopId = cluster.sendRequest(follower, AdminRequest.newBuilder().setCommand(STOP));
        assertThat(cluster.waitForReply(lastId).getError().getReason()).contains("overloaded");
        cluster.network.unblockAllLinks();
        assertThat(cluster.waitForReply(stopId).getCommand().getSafeToSnapshot())
                .isTrue();
    }

    @Test
    void stopsThatWaitForCleanupKeepOutNoOtherRequest() {
        cluster.shards.silentShards.add(0);
        cluster.stepDown();
        Command waiting = Command.newBuilder()
                .setId("waiting")
                .setStop(StopCommand.newBuilder().setWaitCleanup(true))
                .build();
        long lastId = 0;
        for (int count = 0; count < 5_000; count++) {
            lastId = cluster.sendRequest(
                    cluster.findLeader(), AdminRequest.newBuilder().setCommand(waiting));
        }
        assertThat(cluster.waitForReply(lastId).getCommand().getOutcome().getReason())
                .contains("overloaded");

        assertThat(cluster.runCommand(STOP).getSafeToSnapshot()).isTrue();
        cluster.runSuccessfully(Commands.createStartByStopId("start", "stop"));
        assertThat(cluster.getStatus().getLeader()).isNotEmpty();
    }

    @Test
    void auditAndMapArePaged() {
        cluster.runSuccessfully(STOP);
        AuditReply first = cluster.runRequest(AdminRequest.newBuilder()
                        .setAudit(AuditQuery.newBuilder().setLimit(1)))
                .getAudit();
        AuditReply second = cluster.runRequest(AdminRequest.newBuilder()
                        .setAudit(AuditQuery.newBuilder().setCursor(first.getNext())))
                .getAudit();
        assertThat(second.getCommandsList())
                .extracting(record -> record.getCommand().getId())
                .containsExactly("stop");
        assertThat(second.hasNext()).isFalse();
        MapReply map = cluster.runRequest(AdminRequest.newBuilder()
                        .setMap(MapQuery.newBuilder().setFrom(5).setLimit(1)))
                .getMap();
        assertThat(map.getChunksList())
                .containsExactly(OwnedChunk.newBuilder().setEnd(Long.MAX_VALUE).build());
        assertThat(map.getNext()).isEqualTo(Long.MIN_VALUE);
    }

    @Test
    void waitCleanupIgnoresReportsOfThePreviousList() {
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());
        cluster.network.addFilter((sender, receiver, lane, message) -> !message.hasDirective());

        Command waiting = STOP.toBuilder()
                .setStop(StopCommand.newBuilder().setWaitCleanup(true))
                .build();

        assertThat(cluster.runCommand(waiting).getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
    }

    private void blockDrain() {
        cluster.shards.shardsIgnoringCommits.add(1);
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> cluster.getView().getMapVersion() == 1);
    }

    private static AdminRequest.Builder createStepDown() {
        return AdminRequest.newBuilder()
                .setStepDown(StepDownRequest.newBuilder().setCaller("henrik"));
    }

    private List<Command> listAuditedStepDowns() {
        cluster.waitUntil(() -> cluster.findLeader() != 0);
        long requestId = cluster.sendRequest(
                cluster.findLeader(), AdminRequest.newBuilder().setAudit(AuditQuery.getDefaultInstance()));
        return cluster.waitForReply(requestId).getAudit().getCommandsList().stream()
                .map(AuditRecord::getCommand)
                .filter(Command::hasStepDown)
                .toList();
    }
}
