package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.CoordinatorView;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakePort;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes join after the volume snapshots, and keep their disks in the restore. There are three coordinators, three servers and one shard. */
class LaterNodeTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(3, 3, 1, 3, 16, 1, 8, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<SimulatedNode> coordinators = cluster.getAllNodes().subList(0, 3);
    private final List<SimulatedNode> servers = cluster.getAllNodes().subList(3, 6);
    private final List<SimulatedNode> laterNodes = new ArrayList<>();
    private final Map<SimulatedNode, FakeDisk> snapshots = new LinkedHashMap<>();
    private int lastProbeAddress = -1_000;

    @BeforeEach
    void takeSnapshots() {
        simulation.startCluster();
        simulation.requireOutcome(Commands.createStart("release"), OUTCOME_STATUS_OK);
        writeValue("snapshot");
        simulation.getScheduler().runFor(20_000);
        cluster.allowRollback();
        cluster.getAllNodes().forEach(node -> snapshots.put(node, node.getDisk().copy()));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void laterServersChangeNothingInTheRestoredCluster(int replacedCount) {
        replaceNodes(servers.subList(0, replacedCount));
        restoreSnapshots(snapshots.keySet());

        startNodes(laterNodes);
        startNodes(servers);
        startNodes(coordinators);

        assertThat(isRolledBack()).isFalse();
        assertThat(readValue()).isEqualTo("snapshot");
        assertThat(laterNodes).noneMatch(this::servesReads);
        assertThat(servers).anyMatch(this::servesReads);
    }

    @Test
    void laterServersStaySilentAfterARestartAndTheReuseOfAnId() {
        replaceNodes(servers);
        restoreSnapshots(snapshots.keySet());
        startNodes(cluster.getAllNodes());
        laterNodes.forEach(node -> node.getProcess().crash());

        replaceFirstServerWithoutStart();
        coordinators.forEach(node -> node.getProcess().crash());
        startNodes(laterNodes);

        assertThat(laterNodes).noneMatch(this::servesReads);
        startNodes(coordinators);
        assertThat(isRolledBack()).isFalse();
        assertThat(readValue()).isEqualTo("snapshot");
    }

    @Test
    void laterServerThatFirstStartsAfterTheReuseOfItsIdIsRefused() {
        replaceNodes(servers);
        restoreSnapshots(snapshots.keySet());
        startNodes(snapshots.keySet());

        replaceFirstServerWithoutStart();
        for (SimulatedNode node : laterNodes.subList(1, 3)) {
            ChangeNodeCommand.Builder change = ChangeNodeCommand.newBuilder()
                    .setNode(node.getInfo().toBuilder().clearId());
            simulation.requireOutcome(Commands.createNodeChange("add-" + node.getId(), change), OUTCOME_STATUS_OK);
        }
        startNodes(laterNodes);

        assertThat(isRolledBack()).isFalse();
        assertThat(readValue()).isEqualTo("snapshot");
        assertThat(laterNodes).noneMatch(this::servesReads);

        SimulatedNode added = laterNodes.get(0);
        added.replaceDisk(new FakeDisk(simulation.getScheduler()));
        added.start();
        simulation.waitUntil(
                "the emptied node has replaced the first",
                () -> !cluster.getMembers().contains(servers.get(0)));
    }

    @Test
    void laterServersServeWhenTheRestoreIsUndone() {
        replaceNodes(servers);
        Map<SimulatedNode, FakeDisk> replacedDisks = new LinkedHashMap<>();
        snapshots.keySet().forEach(node -> replacedDisks.put(node, node.getDisk()));
        restoreSnapshots(snapshots.keySet());
        startNodes(cluster.getAllNodes());

        replacedDisks.forEach(SimulatedNode::replaceDisk);
        startNodes(coordinators);

        assertThat(readValue()).isEqualTo("discarded");
    }

    @Test
    void memberShowsThatOnlyTheCoordinatorsLostTheAddition() {
        replaceNodes(servers.subList(0, 2));
        restoreSnapshots(
                List.of(coordinators.get(0), coordinators.get(1), coordinators.get(2), servers.get(0), servers.get(1)));
        startNodes(laterNodes);
        startNodes(coordinators);
        startNodes(servers.subList(0, 2));

        startNodes(servers);

        assertThat(isRolledBack()).isTrue();
        assertThat(List.of(servers.get(2), laterNodes.get(0), laterNodes.get(1)))
                .anyMatch(this::servesReads);
    }

    @Test
    void serverThatMissedAnAdditionRecoversWithoutCoordinators() {
        SimulatedNode outdated = servers.get(2);
        outdated.getProcess().crash();
        replaceNodes(servers.subList(0, 1));
        coordinators.forEach(node -> node.getProcess().crash());

        startNodes(List.of(outdated));

        assertThat(outdated.getTopology().getNodesCount()).isEqualTo(6);
        assertThat(outdated.getRaftHost().getWaitingReplicas()).isEmpty();
    }

    @Test
    void serverThatMissedAnAdditionFormsAQuorumWithTheNewServerAlone() {
        SimulatedNode outdated = servers.get(2);
        List<SimulatedNode> others = new ArrayList<>(cluster.getAllNodes());
        others.remove(outdated);
        for (int peer = 1; peer <= cluster.getAllNodes().size() + 1; peer++) {
            cluster.getNetwork().blockLink(outdated.getId(), peer);
            cluster.getNetwork().blockLink(peer, outdated.getId());
        }
        replaceNodes(servers.subList(0, 1));
        others.forEach(node -> node.getProcess().crash());

        cluster.getNetwork().unblockAllLinks();
        simulation.getScheduler().runFor(20_000);

        assertThat(outdated.getTopology().getNodesCount()).isEqualTo(6);
        assertThat(List.of(outdated, laterNodes.get(0))).anyMatch(this::servesReads);
    }

    /** The later coordinator does not know the one that it replaced, which leads in one of the runs. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void discardedCoordinatorIsRefusedWhileTheRestoredOnesHaveNoLeader(int leaderIndex) {
        restoreAfterCoordinatorReplacement();
        if (!coordinators.get(leaderIndex).getCoordinator().isLeader()) {
            restartCoordinatorLeader();
        }
        assertThat(cluster.findCoordinatorLeader()).contains(coordinators.get(leaderIndex));
        startNodes(laterNodes);
        simulation.requireOutcome(Commands.createStop("after-restore", "nightly"), OUTCOME_STATUS_OK);

        coordinators.subList(0, 2).forEach(node -> node.getProcess().crash());
        startNodes(List.of(coordinators.get(1)));
        simulation.getScheduler().runFor(10_000);
        startNodes(coordinators);

        assertThat(coordinators).allMatch(LaterNodeTest::hasHoldAfterRestore);
    }

    @Test
    void discardedCoordinatorIsRefusedAfterAPowerFailure() {
        restoreAfterCoordinatorReplacement();
        simulation.requireOutcome(Commands.createStop("after-restore", "nightly"), OUTCOME_STATUS_OK);
        laterNodes.get(0).start();
        simulation.getScheduler().runFor(2_000);

        coordinators.forEach(node -> node.getProcess().powerOff());
        startNodes(coordinators.subList(1, 3));
        simulation.getScheduler().runFor(10_000);
        startNodes(coordinators);

        assertThat(coordinators).allMatch(LaterNodeTest::hasHoldAfterRestore);
    }

    @Test
    void discardedCoordinatorIsRefusedAfterTheReuseOfItsId() {
        restoreAfterCoordinatorReplacement();
        startNodes(laterNodes);
        simulation.requireOutcome(Commands.createStop("after-restore", "nightly"), OUTCOME_STATUS_OK);

        submitReplacement(
                "replace-again", coordinators.get(0), laterNodes.get(0).getInfo());
        simulation.getScheduler().runFor(20_000);

        assertThat(coordinators).allMatch(LaterNodeTest::hasHoldAfterRestore);
    }

    @Test
    void coordinatorThatMissedTheReuseOfADiscardedIdFormsAQuorumWithItsNewHolder() {
        restoreAfterCoordinatorReplacement();
        startNodes(laterNodes);
        SimulatedNode outdated = coordinators.get(2);
        SimulatedNode added = laterNodes.get(0);
        cluster.getNetwork().isolateNodes(List.of(outdated.getId()));
        added.replaceDisk(new FakeDisk(simulation.getScheduler()));
        submitReplacement("replace-again", coordinators.get(0), added.getInfo());
        added.start();
        simulation.waitUntil("the node has left", () -> !cluster.getMembers().contains(coordinators.get(0)));
        simulation.requireOutcome(Commands.createStop("after-restore", "nightly"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(1_000);
        assertThat(Topologies.listCoordinators(outdated.getTopology())).doesNotContain(added.getId());

        coordinators.subList(0, 2).forEach(node -> node.getProcess().crash());
        cluster.getNetwork().unblockAllLinks();

        simulation.waitUntil("the outdated coordinator has caught up", () -> hasHoldAfterRestore(outdated));
    }

    @Test
    void discardedCoordinatorIsAMemberWhenTheRestoreIsUndone() {
        replaceNodes(coordinators.subList(0, 1));
        Map<SimulatedNode, FakeDisk> replacedDisks = new LinkedHashMap<>();
        snapshots.keySet().forEach(node -> replacedDisks.put(node, node.getDisk()));
        restoreSnapshots(snapshots.keySet());
        startNodes(snapshots.keySet());
        startNodes(laterNodes);

        replacedDisks.forEach(SimulatedNode::replaceDisk);
        startNodes(cluster.getAllNodes().subList(1, 7));

        simulation.requireOutcome(Commands.createStop("after-restore", "nightly"), OUTCOME_STATUS_OK);
        simulation.waitUntil("the later coordinator has the hold", () -> hasHoldAfterRestore(laterNodes.get(0)));
    }

    @Test
    void laterCoordinatorThatFirstStartsWhileTheRestoredOnesHaveNoLeaderIsRefused() {
        restoreAfterCoordinatorReplacement();
        simulation.requireOutcome(Commands.createStop("after-restore", "nightly"), OUTCOME_STATUS_OK);

        coordinators.subList(0, 2).forEach(node -> node.getProcess().crash());
        startNodes(List.of(coordinators.get(1), laterNodes.get(0)));
        simulation.getScheduler().runFor(10_000);

        assertThat(coordinators.get(2)).matches(LaterNodeTest::hasHoldAfterRestore);
    }

    @Test
    void laterCoordinatorsDeposeNoRestoredLeader() {
        replaceNodes(coordinators.subList(0, 2));
        restoreSnapshots(snapshots.keySet());
        startNodes(snapshots.keySet());
        Topology restored = servers.get(0).getTopology();

        startNodes(laterNodes);

        assertThat(laterNodes).noneMatch(node -> node.getCoordinator().isLeader());
        assertThat(snapshots.keySet()).allMatch(node -> node.getTopology().equals(restored));
    }

    @Test
    void laterServersThatHearNoCoordinatorServeNothing() {
        replaceNodes(servers);
        restoreSnapshots(snapshots.keySet());

        startNodes(laterNodes);

        assertThat(laterNodes).noneMatch(this::servesReads);
    }

    @Test
    void laterCoordinatorsThatStartFirstElectNoLeader() {
        replaceNodes(coordinators.subList(0, 2));
        restoreSnapshots(snapshots.keySet());

        startNodes(List.of(laterNodes.get(0), laterNodes.get(1), coordinators.get(2)));

        assertThat(laterNodes).noneMatch(node -> node.getCoordinator().isLeader());
    }

    /** The later nodes are at most a quorum of each group, and start and restart at random among the restored ones. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void noOrderOfStartsServesTheDiscardedHistory(long seed) {
        Random random = new Random(seed);
        replaceNodes(coordinators.subList(0, random.nextInt(4)));
        replaceNodes(servers.subList(0, random.nextInt(3)));
        restoreSnapshots(snapshots.keySet());
        List<SimulatedNode> nodes = new ArrayList<>(cluster.getAllNodes());
        Collections.shuffle(nodes, random);

        for (SimulatedNode node : nodes) {
            node.start();
            simulation.getScheduler().runFor(random.nextInt(8_000));
            SimulatedNode restarted = nodes.get(random.nextInt(nodes.size()));
            if (restarted.isRunning()) {
                restarted.getProcess().crash();
                restarted.start();
            }
            assertThat(laterNodes)
                    .noneMatch(later -> later.isRunning() && later.getHistory().isVerified());
        }

        assertThat(readValue()).isEqualTo("snapshot");
        assertThat(isRolledBack()).isFalse();
        assertThat(laterNodes)
                .noneMatch(later -> later.isRunning() && later.getHistory().isVerified());
    }

    /** Nothing is verified after the power failure, so only a member's topology can show that the addition is real. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coldStartEndsAlthoughANodeMissedAnAddition(boolean isCoordinator) {
        SimulatedNode outdated = (isCoordinator ? coordinators : servers).get(2);
        FakeDisk outdatedDisk = outdated.getDisk().copy();
        replaceNodes(isCoordinator ? coordinators.subList(0, 2) : coordinators);
        cluster.getAllNodes().forEach(node -> node.getProcess().powerOff());
        outdated.replaceDisk(outdatedDisk);

        startNodes(cluster.getMembers());

        assertThat(readValue()).isEqualTo("discarded");
        assertThat(cluster.getMembers()).allMatch(node -> node.getHistory().isVerified());
    }

    @Test
    void serversServeNothingAfterAColdStartUntilTheCoordinatorsRun() {
        cluster.getAllNodes().forEach(node -> node.getProcess().powerOff());

        startNodes(servers);
        assertThat(cluster.findShardLeader(0)).isPresent();
        assertThat(servers).noneMatch(this::servesReads);
        DataResult result = simulation.awaitResult(callback -> cluster.startClient()
                .client()
                .execute(OperationKind.OPERATION_KIND_GET, KEY, ByteString.EMPTY, 1_800, callback));
        assertThat(result.reason()).contains("unverified servers");

        startNodes(coordinators);
        assertThat(servers).anyMatch(this::servesReads);
    }

    @Test
    void serversThatRestartInTurnServeWithoutCoordinators() {
        coordinators.forEach(node -> node.getProcess().crash());

        for (SimulatedNode server : servers) {
            server.getProcess().crash();
            startNodes(List.of(server));
        }

        assertThat(servers).anyMatch(this::servesReads);
    }

    private void replaceNodes(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            NodeInfo added = ClusterShape.createNode(
                    cluster.getAllNodes().size() + 1, node.getInfo().getRole());
            String job = "replace-" + node.getId();
            submitReplacement(job, node, added);
            laterNodes.add(cluster.addNode(added));
            startNodes(laterNodes);
            simulation.waitUntil(
                    "the node has left", () -> !cluster.getMembers().contains(node));
            simulation.getScheduler().runFor(5_000);
        }
        writeValue("discarded");
        simulation.getScheduler().runFor(20_000);
    }

    /** Leaves the later coordinator off. */
    private void restoreAfterCoordinatorReplacement() {
        replaceNodes(coordinators.subList(0, 1));
        // The discarded history gets the higher term.
        for (int count = 0; count < 6; count++) {
            restartCoordinatorLeader();
        }
        restoreSnapshots(snapshots.keySet());
        startNodes(snapshots.keySet());
    }

    private void restartCoordinatorLeader() {
        SimulatedNode leader = cluster.findCoordinatorLeader().orElseThrow();
        leader.getProcess().crash();
        startNodes(List.of(leader));
    }

    static boolean hasHoldAfterRestore(SimulatedNode coordinator) {
        CoordinatorView view = coordinator.getCoordinator().getView();
        return view != null
                && view.getHolds().stream().anyMatch(hold -> hold.getStopId().equals("after-restore"));
    }

    private void replaceFirstServerWithoutStart() {
        assertThat(submitReplacement(
                        "replace-again", servers.get(0), laterNodes.get(0).getInfo()))
                .isEqualTo(laterNodes.get(0).getId());
    }

    private int submitReplacement(String job, SimulatedNode removed, NodeInfo added) {
        ChangeNodeCommand.Builder change = ChangeNodeCommand.newBuilder()
                .setRemove(removed.getInfo().getName())
                .setNode(added.toBuilder().clearId());
        return simulation
                .requireOutcome(Commands.createNodeChange(job, change), OUTCOME_STATUS_OK)
                .getOutcome()
                .getNodeId();
    }

    private void restoreSnapshots(Collection<SimulatedNode> nodes) {
        cluster.getAllNodes().forEach(node -> node.getProcess().crash());
        nodes.forEach(node -> node.replaceDisk(snapshots.get(node)));
        // In the simulator a message outlives its sender's connection.
        simulation.getScheduler().runFor(1_000);
    }

    private void startNodes(Collection<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(10_000);
    }

    /** Asks {@code server} itself, as its own router would. */
    private boolean servesReads(SimulatedNode server) {
        List<Result> results = new ArrayList<>();
        FakePort port = cluster.getNetwork()
                .connect(--lastProbeAddress, simulation.getScheduler().createProcess());
        port.addEndpoint(
                (peer, message) -> results.addAll(message.getDataReply().getResultsList()));
        Operation.Builder read =
                Operation.newBuilder().setKind(OperationKind.OPERATION_KIND_GET).setKey(KEY);
        port.send(
                server.getId(),
                Lane.DATA,
                Envelope.newBuilder()
                        .setDataRequest(DataRequest.newBuilder().addOperations(read))
                        .build());
        simulation.getScheduler().runFor(1_000);
        return results.stream().anyMatch(result -> result.getCode() == ResultCode.RESULT_CODE_OK);
    }

    private boolean isRolledBack() {
        SimulatedClient client = cluster.startClient();
        AdminRequest request = AdminRequest.newBuilder()
                .setStatus(StatusQuery.getDefaultInstance())
                .build();
        return simulation
                .requireReply(callback -> client.client().sendAdminRequest(request, 60_000, callback))
                .getStatus()
                .getIdleReason()
                .equals(ClusterState.ROLLBACK_REASON);
    }

    private void writeValue(String value) {
        executeOperation(OperationKind.OPERATION_KIND_SET, value);
    }

    private String readValue() {
        return executeOperation(OperationKind.OPERATION_KIND_GET, "").value().toStringUtf8();
    }

    private DataResult executeOperation(OperationKind kind, String value) {
        SimulatedClient client = cluster.startClient();
        DataResult result = simulation.awaitResult(
                callback -> client.client().execute(kind, KEY, ByteString.copyFromUtf8(value), 60_000, callback));
        assertThat(result.status()).as(result.reason()).isEqualTo(DataResult.Status.OK);
        return result;
    }
}
