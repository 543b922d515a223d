package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CanRestartDomainQuery;
import io.shardfence.protocol.wire.CheckReply;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The health and restart checks follow a server's present disk and address. */
class NodeConditionChecksTest {
    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(5, 5, 10, 5, 8), RuleSet.PRODUCTION, 50);
    private final SimulatedCluster cluster = simulation.getCluster();
    private List<SimulatedNode> replicas;

    @BeforeEach
    void startCluster() {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.getScheduler().runFor(10_000);
        replicas = cluster.getTopology().getShards(0).getReplicasList().stream()
                .map(cluster::getNode)
                .toList();
    }

    @Test
    void restartCheckOfAHostIncludesAServerThatHasMovedThere() {
        String host = replicas.get(0).getInfo().getHost();
        assertThat(checkRestart(host).getOk()).isTrue();
        ClusterSpec.Builder file = cluster.getClusterFile().toBuilder();
        for (NodeInfo.Builder node : file.getTopologyBuilder().getNodesBuilderList()) {
            if (node.getId() == replicas.get(1).getId()) {
                node.setHost(host).setPeerPort(7100).setHttpPort(7101).setRespPort(7102);
            }
        }
        cluster.getAllNodes().forEach(node -> node.getProcess().crash());
        cluster.setClusterFile(file.build());
        simulation.startCluster();
        simulation.getScheduler().runFor(10_000);
        assertThat(simulation.readStatus().getProblemsList()).isEmpty();

        CheckReply check = checkRestart(host);

        assertThat(check.getOk()).as(check.getSummary()).isFalse();
    }

    @Test
    void serverWithAHungDiskFailsTheStrictHealthCheckAfterItsRepair() {
        SimulatedNode server = replicas.get(0);
        simulation.requireOutcome(
                Commands.createSettingsUpdate("timeout", Settings.newBuilder().setRepairTimeoutMs(10_000)),
                OUTCOME_STATUS_OK);
        assertThat(checkStrictHealth().getOk()).isTrue();
        NodeFaults.stallDisk(server, 100 * Simulation.PROGRESS_TIMEOUT_MS);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.waitUntil(
                "the server has no replica",
                () -> cluster.getTopology().getShardsList().stream()
                        .noneMatch(shard -> shard.getReplicasList().contains(server.getId())));
        simulation.getScheduler().runFor(30_000);

        CheckReply check = checkStrictHealth();

        String name = server.getInfo().getName();
        assertThat(check.getOk()).as(check.getSummary()).isFalse();
        assertThat(check.getSummary()).contains(name);
        assertThat(check.getWarningsList())
                .anyMatch(warning -> warning.contains("hung disk") && warning.contains(name));
        assertThat(simulation.readStatus().getDownNodesList()).containsExactly(name);
    }

    private CheckReply checkRestart(String host) {
        return sendRequest(AdminRequest.newBuilder()
                        .setCanRestartDomain(CanRestartDomainQuery.newBuilder().setHost(host)))
                .getCanRestartDomain();
    }

    private CheckReply checkStrictHealth() {
        return sendRequest(AdminRequest.newBuilder()
                        .setClusterHealth(ClusterHealthQuery.newBuilder().setStrict(true)))
                .getClusterHealth();
    }

    private AdminReply sendRequest(AdminRequest.Builder request) {
        return simulation.requireReply(done -> simulation
                .getOperator()
                .getClient()
                .client()
                .sendAdminRequest(request.build(), OperatorClient.MAX_TIMEOUT_MS, done));
    }
}
