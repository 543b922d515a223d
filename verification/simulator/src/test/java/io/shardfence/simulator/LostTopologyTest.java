package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes start with disks that hold the topology of a lost history. There are five coordinators, four servers and one shard. */
class LostTopologyTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(5, 4, 1, 3, 16, 1, 8, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<SimulatedNode> coordinators = cluster.getAllNodes().subList(0, 5);
    private final List<SimulatedNode> servers = cluster.getAllNodes().subList(5, 9);
    private int lastCommandNumber;

    @BeforeEach
    void startCluster() {
        simulation.startCluster();
        simulation.requireOutcome(Commands.createStart("release"), OUTCOME_STATUS_OK);
        execute(OperationKind.OPERATION_KIND_SET, "old");
        simulation.getScheduler().runFor(20_000);
        cluster.allowRollback();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateCoordinatorRelaysNoLostTopology(boolean isLostPlacement) {
        SimulatedNode late = coordinators.get(4);
        Map<SimulatedNode, FakeDisk> disks = copyDisks(cluster.getAllNodes());
        if (isLostPlacement) {
            removeFirstReplica();
        }
        raiseTopologyVersion(20);
        simulation.getScheduler().runFor(20_000);
        disks.put(late, late.getDisk().copy());
        disks.forEach(SimulatedNode::replaceDisk);
        disks.keySet().stream().filter(node -> node != late).forEach(SimulatedNode::start);
        if (!isLostPlacement) {
            removeFirstReplica();
        }
        simulation.getScheduler().runFor(10_000);
        List<Topology> expected = listServerTopologies();

        coordinators.forEach(node -> {
            cluster.getNetwork().blockLink(late.getId(), node.getId());
            cluster.getNetwork().blockLink(node.getId(), late.getId());
        });
        late.start();
        simulation.getScheduler().runFor(10_000);

        assertThat(late.getTopology().getVersion())
                .isGreaterThan(expected.get(0).getVersion());
        assertThat(listServerTopologies()).isEqualTo(expected);
    }

    @Test
    void rolledBackCoordinatorsUndoNoPlacement() {
        Map<SimulatedNode, FakeDisk> disks = copyDisks(coordinators);
        removeFirstReplica();
        List<Topology> expected = listServerTopologies();

        servers.forEach(node -> node.getProcess().crash());
        restartNodes(disks);
        raiseTopologyVersion(20);
        servers.forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(10_000);

        assertThat(listServerTopologies()).isEqualTo(expected);
    }

    @Test
    void serversGiveUpALostTopologyWhoseVersionWasUsedAgain() {
        Map<SimulatedNode, FakeDisk> disks = copyDisks(coordinators);
        startMaintenance(servers.get(3));
        simulation.getScheduler().runFor(2_000);

        servers.forEach(node -> node.getProcess().crash());
        restartNodes(disks);
        startMaintenance(servers.get(3));
        Topology lost = servers.get(0).getTopology();
        assertThat(cluster.findCoordinatorLeader().orElseThrow().getTopology())
                .isNotEqualTo(lost)
                .matches(topology -> topology.getVersion() == lost.getVersion());
        servers.forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(10_000);

        assertThat(listServerTopologies())
                .containsOnly(cluster.findCoordinatorLeader().orElseThrow().getTopology());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskFromBeforeTheRecreationChangesNothing(boolean isCoordinator) {
        removeFirstReplica();
        for (int count = 0; count < 4; count++) {
            restartNodes(copyDisks(cluster.getAllNodes()));
            execute(OperationKind.OPERATION_KIND_SET, "old");
        }
        simulation.getScheduler().runFor(20_000);
        List<SimulatedNode> group = isCoordinator
                ? coordinators
                : cluster.getClusterFile().getTopology().getShards(0).getReplicasList().stream()
                        .map(cluster::getNode)
                        .toList();
        Map<SimulatedNode, FakeDisk> oldDisk = copyDisks(group.subList(2, 3));
        createAgain(cluster.getAllNodes());
        simulation.waitUntil(
                "the shard has formed",
                () -> coordinators.stream()
                        .allMatch(node ->
                                node.getTopology().getShards(0).getStatus() == ShardStatus.SHARD_STATUS_ACTIVE));
        execute(OperationKind.OPERATION_KIND_SET, "new");
        simulation.getScheduler().runFor(2_000);

        group.forEach(node -> node.getProcess().crash());
        restartNodes(oldDisk);
        group.forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(10_000);
        // Three replicas resume only with the answers of all, so the operator empties the refused node.
        createAgain(group.subList(2, 3));

        assertThat(execute(OperationKind.OPERATION_KIND_GET, "").value().toStringUtf8())
                .isEqualTo("new");
        assertThat(readStatus().getHoldsList()).hasSize(1);
        assertThat(readStatus().getIdleReason()).isNotEqualTo(ClusterState.ROLLBACK_REASON);
    }

    @Test
    void emptyCoordinatorRelaysNoHeartbeatOfAnEarlierCreation() {
        removeFirstReplica();
        Map<SimulatedNode, FakeDisk> oldDisk = copyDisks(servers.subList(3, 4));
        createAgain(cluster.getAllNodes());
        simulation.getScheduler().runFor(10_000);
        restartNodes(oldDisk);
        SimulatedNode empty = coordinators.stream()
                .filter(node -> !node.getCoordinator().isLeader())
                .findFirst()
                .orElseThrow();
        coordinators.forEach(node -> cluster.getNetwork().blockLink(node.getId(), empty.getId()));

        empty.replaceDisk(new FakeDisk(simulation.getScheduler()));
        empty.start();
        simulation.getScheduler().runFor(10_000);
        cluster.getNetwork().unblockAllLinks();

        assertThat(readStatus().getIdleReason()).isNotEqualTo(ClusterState.ROLLBACK_REASON);
    }

    @Test
    void coordinatorOfACreationWithoutShardsIsRefused() {
        FakeNetwork.MessageFilter filter =
                (sender, receiver, lane, message) -> !message.hasShardReport() && !message.hasShardReportBatch();
        cluster.getNetwork().addFilter(filter);
        createAgain(cluster.getAllNodes());
        simulation.getScheduler().runFor(20_000);
        SimulatedNode outdated = coordinators.get(4);
        Map<SimulatedNode, FakeDisk> oldDisk = copyDisks(List.of(outdated));
        assertThat(Topologies.hasFormedShard(outdated.getTopology())).isFalse();
        cluster.getNetwork().removeFilter(filter);
        createAgain(cluster.getAllNodes());
        simulation.getScheduler().runFor(10_000);

        restartNodes(oldDisk);
        simulation.getScheduler().runFor(10_000);

        SimulatedNode leader = cluster.findCoordinatorLeader().orElseThrow();
        assertThat(outdated.getRaftHost().getWaitingReplicas()).hasSize(1);
        assertThat(outdated.getTopology().getHistoryId())
                .isNotEqualTo(leader.getTopology().getHistoryId());
        assertThat(Topologies.hasFormedShard(leader.getTopology())).isTrue();
    }

    private void createAgain(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.replaceDisk(new FakeDisk(simulation.getScheduler())));
        // In the simulator a message outlives its sender's connection.
        simulation.getScheduler().runFor(1_000);
        nodes.forEach(SimulatedNode::startWithBootstrap);
    }

    private void removeFirstReplica() {
        SimulatedNode server = cluster.getNode(
                cluster.getClusterFile().getTopology().getShards(0).getReplicas(0));
        simulation.requireOutcome(
                Commands.createNodeChange(
                        "remove",
                        ChangeNodeCommand.newBuilder()
                                .setRemove(server.getInfo().getName())),
                OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of(simulation.readJob("remove"))
                .filter(job -> job.getState() != JobState.JOB_STATE_COMMITTED)
                .map(Object::toString));
        simulation.getScheduler().runFor(5_000);
    }

    private void raiseTopologyVersion(int count) {
        for (int index = 0; index < count; index++) {
            startMaintenance(servers.get(2));
        }
    }

    private void startMaintenance(SimulatedNode node) {
        simulation.requireOutcome(
                Commands.createMaintenance(
                        "command-" + ++lastCommandNumber, node.getInfo().getName(), 600_000),
                OUTCOME_STATUS_OK);
    }

    private List<Topology> listServerTopologies() {
        return servers.stream().map(SimulatedNode::getTopology).toList();
    }

    /** The simulation's own call assumes that no release of a hold is lost. */
    private StatusReply readStatus() {
        SimulatedClient client = cluster.startClient();
        AdminRequest request = AdminRequest.newBuilder()
                .setStatus(StatusQuery.getDefaultInstance())
                .build();
        return simulation
                .requireReply(callback -> client.client().sendAdminRequest(request, 60_000, callback))
                .getStatus();
    }

    private DataResult execute(OperationKind kind, String value) {
        SimulatedClient client = cluster.startClient();
        DataResult result = simulation.awaitResult(
                callback -> client.client().execute(kind, KEY, ByteString.copyFromUtf8(value), 60_000, callback));
        assertThat(result.status()).as(result.reason()).isEqualTo(DataResult.Status.OK);
        return result;
    }

    private static Map<SimulatedNode, FakeDisk> copyDisks(List<SimulatedNode> nodes) {
        Map<SimulatedNode, FakeDisk> disks = new LinkedHashMap<>();
        nodes.forEach(node -> disks.put(node, node.getDisk().copy()));
        return disks;
    }

    private static void restartNodes(Map<SimulatedNode, FakeDisk> disks) {
        disks.forEach(SimulatedNode::replaceDisk);
        disks.keySet().forEach(SimulatedNode::start);
    }
}
