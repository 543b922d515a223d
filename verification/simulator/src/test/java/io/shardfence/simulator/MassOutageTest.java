package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.wire.ApproveRepairCommand;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three of nine servers fail together. Like those of a zone, they share no shard. */
class MassOutageTest {
    private static final long REPAIR_TIMEOUT_MS = 60_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(9, 3, 12, 3, 4), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private List<SimulatedNode> zone;
    private List<ShardInfo> shardsBefore;
    private int snapshotRequestCount;

    @BeforeEach
    void startCluster() {
        simulation.startCluster();
        simulation.getScheduler().runFor(5_000);
        shardsBefore = cluster.getTopology().getShardsList();
        zone = shardsBefore.stream()
                .map(shard -> cluster.getNode(shard.getReplicas(0)))
                .toList();
        assertThat(shardsBefore.stream().flatMap(shard -> shard.getReplicasList().stream()))
                .doesNotHaveDuplicates();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            snapshotRequestCount += (int) message.getRaft().getMessagesList().stream()
                    .filter(RaftMessage::hasSnapshotRequest)
                    .count();
            return true;
        });
    }

    @Test
    void serversThatReturnOneAfterAnotherOnlyReplayTheLog() {
        failZone();
        runUnderLoad(REPAIR_TIMEOUT_MS + 30_000);
        assertThat(simulation.readStatus().getDeferredServersList()).hasSize(3);
        assertThat(simulation.readStatus().getPendingReplicaWorkList()).contains("the repair of 3 servers is deferred");
        assertThat(simulation.readStatus().getWarningsList()).anyMatch(warning -> warning.contains("repair approve"));

        for (SimulatedNode server : zone) {
            server.start();
            runUnderLoad(REPAIR_TIMEOUT_MS / 3);
        }

        assertThat(simulation.readStatus().getProblemCount()).isZero();
        assertThat(snapshotRequestCount).isZero();
        assertThat(countServersWithReplicas()).isEqualTo(3);
        simulation.checkHistory();
    }

    @Test
    void addedServersThatHaveNotStartedDeferNoRepair() {
        for (int index = 0; index < 3; index++) {
            NodeInfo.Builder node = NodeInfo.newBuilder()
                    .setName("added-" + index)
                    .setRole(NodeRole.NODE_ROLE_SERVER)
                    .setHost("added-" + index)
                    .setPeerPort(1)
                    .setHttpPort(2)
                    .setRespPort(3);
            simulation.requireOutcome(
                    Commands.createNodeChange(
                            node.getName(), ChangeNodeCommand.newBuilder().setNode(node)),
                    OUTCOME_STATUS_OK);
        }
        zone.get(0).getProcess().crash();

        simulation.getScheduler().runFor(REPAIR_TIMEOUT_MS / 2);
        assertThat(simulation.readStatus().getDeferredServersList()).isEmpty();
        simulation.waitUntil("the repair has ended", () -> countServersWithReplicas() == 2);
    }

    @Test
    void deferralOutlastsARestartOfEachCoordinator() {
        failZone();
        runUnderLoad(REPAIR_TIMEOUT_MS + 10_000);
        for (int coordinator = 1; coordinator <= 3; coordinator++) {
            restartCoordinator(cluster.getNode(coordinator));
            runUnderLoad(10_000);
        }
        assertThat(snapshotRequestCount).isZero();
        assertThat(simulation.readStatus().getDeferredServersList()).hasSize(3);
    }

    @Test
    void approvalBeginsTheRepairAlsoAfterAFailover() {
        simulation.requireOutcome(createApproval("early"), OUTCOME_STATUS_REJECTED);
        failZone();
        runUnderLoad(10_000);

        CommandReply reply = simulation.requireOutcome(createApproval("approve"), OUTCOME_STATUS_OK);
        restartCoordinator(cluster.findCoordinatorLeader().orElseThrow());

        assertThat(reply.getOutcome().getApprovedServersList()).hasSize(3);
        simulation.waitUntil("the repair has ended", () -> countServersWithReplicas() == 0);
    }

    @Test
    void repairBeginsByItselfAfterAnHour() {
        failZone();
        simulation.getScheduler().runFor(Defaults.MAX_REPAIR_DEFERRAL_MS - REPAIR_TIMEOUT_MS);
        assertThat(snapshotRequestCount).isZero();

        simulation.waitUntil("the repair has ended", () -> countServersWithReplicas() == 0);
    }

    @Test
    void lastServersAreRepairedOnceTheOutageHasEnded() {
        failZone();
        runUnderLoad(REPAIR_TIMEOUT_MS + 10_000);

        zone.get(0).start();

        simulation.waitUntil("two servers are repaired", () -> countServersWithReplicas() == 1);
    }

    @Test
    void higherLimitLetsTheRepairBegin() {
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("settings")
                        .setUpdateSettings(Settings.newBuilder().setRepairMaxLostPercent(34))
                        .build(),
                OUTCOME_STATUS_OK);
        failZone();

        simulation.waitUntil("the repair has ended", () -> countServersWithReplicas() == 0);
    }

    /** The gaps let the shards replace their commit witnesses, which these servers without zones may both be. */
    private void failZone() {
        for (SimulatedNode server : zone) {
            server.getProcess().powerOff();
            simulation.getScheduler().runFor(5_000);
        }
    }

    private void restartCoordinator(SimulatedNode coordinator) {
        coordinator.getProcess().powerOff();
        simulation.getScheduler().runFor(1_000);
        coordinator.start();
    }

    private void runUnderLoad(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 2_000) {
            assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                    .noneMatch(DataResult::isFailure);
            simulation.getScheduler().runFor(2_000);
        }
    }

    private long countServersWithReplicas() {
        return zone.stream()
                .filter(server -> cluster.getTopology().getShardsList().stream()
                        .anyMatch(shard -> shard.getReplicasList().contains(server.getId())))
                .count();
    }

    private static Command createApproval(String id) {
        return Command.newBuilder()
                .setId(id)
                .setApproveRepair(ApproveRepairCommand.getDefaultInstance())
                .build();
    }
}
