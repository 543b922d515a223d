package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.StepDownRequest;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** quorum-2. Coordinators 1 to 3 have rolled back. */
class RecoveryUnderElectionsTest {
    private final RecoveryScript script =
            new RecoveryScript(1, ClusterShape.createStopped(4, 3, 16, 1, 4), RuleSet.PRODUCTION);
    private final SimulatedCluster cluster = script.getCluster();

    @BeforeEach
    void rollBackCoordinators() {
        cluster.getScheduler().runFor(1_000);
        Map<SimulatedNode, FakeDisk> oldDisks = script.copyCoordinatorDisks();
        script.requireOk(Commands.createStop("lost"));
        script.restartCoordinators(oldDisks);
        cluster.getScheduler().runFor(10_000);
        assertThat(script.runCommand(Commands.createStop("refused"))).isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000, 3_000})
    void recoveryEndsUnderLeaderChanges(long intervalMs) {
        cluster.getScheduler().repeat(intervalMs, this::requestStepDown);
        cluster.getScheduler().runFor(2 * intervalMs + 500);

        AdminReply reply = script.recoverCoordinators();

        assertThat(reply.hasRecoverCoordinators()).as("%s", reply).isTrue();
        script.checkOwnersAndRows();
    }

    @Test
    void leaderOfAnotherGroupPreventsTheRecoveryUnderLeaderChanges() {
        SimulatedNode follower = findFollower();
        follower.getProcess().crash();
        sendLeaderHeartbeats(follower);
        cluster.getScheduler().repeat(3_000, this::requestStepDown);
        cluster.getScheduler().runFor(1_000);

        assertRecoveryIsPreventedBy(follower);
    }

    @Test
    void formerLeaderThatLeadsAnotherGroupPreventsTheRecovery() {
        SimulatedNode formerLeader = cluster.findCoordinatorLeader().orElseThrow();
        formerLeader.getProcess().crash();
        sendLeaderHeartbeats(formerLeader);
        cluster.getScheduler().runFor(6_000);

        assertRecoveryIsPreventedBy(formerLeader);
    }

    private void assertRecoveryIsPreventedBy(SimulatedNode otherLeader) {
        assertThat(script.recoverCoordinators().getError().getReason())
                .contains("the servers hear a coordinator leader, "
                        + otherLeader.getInfo().getName() + ".");
        assertThat(script.readStatus().getRolledBack()).isTrue();
    }

    private SimulatedNode findFollower() {
        return cluster.getNode(
                cluster.findCoordinatorLeader().orElseThrow().getInfo().getId() % 3 + 1);
    }

    /** Stands in for another group, whose leader has the id of {@code node}. */
    private void sendLeaderHeartbeats(SimulatedNode node) {
        Envelope heartbeat = Envelope.newBuilder()
                .setCoordinatorHeartbeat(CoordinatorHeartbeat.newBuilder().setFromLeader(true))
                .build();
        cluster.getScheduler()
                .repeat(
                        200,
                        () -> script.listServers()
                                .forEach(server -> server.getServer()
                                        .onMessage(node.getInfo().getId(), heartbeat)));
    }

    private void requestStepDown() {
        SimulatedClient client = cluster.startClient();
        client.client()
                .sendAdminRequest(
                        AdminRequest.newBuilder()
                                .setStepDown(StepDownRequest.getDefaultInstance())
                                .build(),
                        1_000,
                        reply -> cluster.getScheduler().schedule(0, client.process()::crash));
    }
}
