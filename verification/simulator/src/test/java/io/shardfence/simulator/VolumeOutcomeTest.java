package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeQuery;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start or a restore of volumes succeeds only if its job is done. There are three coordinators, and two shards on three servers. */
class VolumeOutcomeTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");
    private static final long TIMEOUT_MS = 30_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 2, 16, 1, 8), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<SimulatedNode> nodes = cluster.getAllNodes();
    private final List<SimulatedNode> servers = nodes.subList(3, 6);
    private final Map<SimulatedNode, FakeDisk> snapshots = new LinkedHashMap<>();

    @BeforeEach
    void startCluster() {
        simulation.startCluster();
        cluster.allowRollback();
        writeValue("before");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startReportsThatAReplacedDiskLeavesNoMajorityOfMarkers(boolean startsOnNewDisk) {
        openWindowWithoutLastServer();
        SimulatedNode replaced = servers.get(1);
        replaced.replaceDisk(new FakeDisk(simulation.getScheduler()));
        if (startsOnNewDisk) {
            startNodes(List.of(replaced));
        }

        Outcome start = requireOk(Commands.createStartByStopId("start", "night"));

        assertThat(start.getVolumesConsistent()).isFalse();
        assertThat(start.getReason()).contains("shard 0", replaced.getInfo().getName());
    }

    @Test
    void startAwaitsAMarkedServerThatRestarts() {
        openWindowWithoutLastServer();
        simulation.getScheduler().schedule(2_000, NodeFaults.crashNode(servers.get(1)));

        assertThat(requireOk(Commands.createStartByStopId("start", "night")).getVolumesConsistent())
                .isTrue();
    }

    @Test
    void startBesideAWorkingServerThatNeverConfirmsEndsUnderLeaderChanges() {
        openWindowWithoutLastServer();
        int silentServer = servers.get(1).getId();
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> receiver != silentServer || !message.hasVolume());
        simulation.getScheduler().repeat(3_000, () -> simulation.getOperator().requestStepDown(3_000));

        assertThat(requireOk(Commands.createStartByStopId("start", "night")).getVolumesConsistent())
                .isFalse();
    }

    @Test
    void secondStartOfAWindowHasItsOwnTimeout() {
        openWindowWithoutLastServer();
        requireOk(Commands.createVolumeStop("second"));
        requireOk(Commands.createStartByStopId("first-start", "night"));
        simulation.getScheduler().runFor(6_000);
        int slowServer = servers.get(1).getId();
        long answerTimeMs = simulation.getScheduler().getNowMs() + 2_500;
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> receiver != slowServer
                        || !message.hasVolume()
                        || simulation.getScheduler().getNowMs() >= answerTimeMs);

        assertThat(requireOk(Commands.createStartByStopId("second-start", "second"))
                        .getVolumesConsistent())
                .isTrue();
    }

    @Test
    void laterStopDoesNotJoinAWindowThatHasLostItsMajority() {
        openWindowWithoutLastServer();
        servers.get(1).replaceDisk(new FakeDisk(simulation.getScheduler()));
        startNodes(servers.subList(1, 2));

        takeSnapshots("next-night", true);
        restoreSnapshots(nodes);

        requireOk(Commands.createVolumeRestore("restore", false));
    }

    @Test
    void markedRestoreWithTheIdOfAnEarlierOneBeginsAnotherHistory() {
        Command restore = Commands.createVolumeRestore("restore-1", false);
        String firstHistoryId = runFirstRestore(restore);
        takeSnapshots("night-2", true);
        restoreSnapshots(nodes);

        String secondHistoryId = requireOk(restore).getHistoryId();

        assertThat(secondHistoryId).isNotEqualTo(firstHistoryId);
        assertThat(readValue()).isEqualTo("before");
        assertThat(requireOk(restore).getHistoryId()).isEqualTo(secondHistoryId);
    }

    @Test
    void unmarkedRestoreWithTheIdOfAnEarlierOneIsAConflict() {
        Command restore = Commands.createVolumeRestore("restore-1", true);
        String firstHistoryId = runFirstRestore(restore);
        takeSnapshots("night-2", false);
        assertThat(requireOk(restore).getHistoryId()).as("a late retry").isEqualTo(firstHistoryId);
        restoreSnapshots(nodes);

        assertThat(runCommand(restore).getStatus()).isEqualTo(OUTCOME_STATUS_ID_CONFLICT);
        assertThat(requireOk(Commands.createVolumeRestore("restore-2", true)).getHistoryId())
                .isNotEqualTo(firstHistoryId);
    }

    @Test
    void resumeWithTheIdOfAnEarlierOneEndsTheSecondPowerCutToo() {
        Command resume = Commands.createHistoryResume("resume");
        for (String stopId : List.of("night-1", "night-2")) {
            requireOk(Commands.createVolumeStop(stopId));
            NodeFaults.powerOff(nodes);
            startNodes(nodes);

            requireOk(resume);

            assertThat(readValue()).isEqualTo("before");
            requireOk(Commands.createStartByStopId("end-" + stopId, stopId));
        }
        requireOk(Commands.createVolumeStop("night-3"));
        requireOk(resume);
        assertThat(requireOk(Commands.createStartByStopId("start", "night-3")).getVolumesConsistent())
                .as("after a late retry")
                .isTrue();
    }

    @Test
    void unmarkedRestoreBesideAnUnrestoredServerIsRefusedAndBeginsNoHistory() {
        takeSnapshots("night", false);
        long historyId = nodes.get(0).getHistory().getId();
        restoreSnapshots(nodes.subList(0, 5));

        Outcome outcome = runCommand(Commands.createVolumeRestore("restore", true));

        assertThat(outcome.getStatus()).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(outcome.getReason()).contains("do not fit together");
        assertThat(nodes).allMatch(node -> node.getHistory().getId() == historyId);
    }

    @Test
    void unmarkedRestoreIsRefusedIfTheShardsShowTheRollbackOnlyAfterIt() {
        takeSnapshots("night", false);
        long historyId = nodes.get(0).getHistory().getId();
        FakeNetwork.MessageFilter filter = (sender, receiver, lane, message) ->
                sender < servers.get(0).getId() || receiver >= servers.get(0).getId() || message.hasVolume();
        cluster.getNetwork().addFilter(filter);
        restoreSnapshots(nodes.subList(0, 5));
        simulation.getScheduler().schedule(5_000, () -> {
            assertThat(nodes.get(0).getHistory().getId()).isNotEqualTo(historyId);
            cluster.getNetwork().removeFilter(filter);
        });

        assertThat(runCommand(Commands.createVolumeRestore("restore", true)).getStatus())
                .isEqualTo(OUTCOME_STATUS_REJECTED);
        AdminRequest query = AdminRequest.newBuilder()
                .setOutcome(OutcomeQuery.newBuilder().setId("restore"))
                .build();
        assertThat(Operators.sendRequest(simulation, query, TIMEOUT_MS)
                        .getCommand()
                        .getOutcome()
                        .getStatus())
                .isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    /** {@link UnmarkedVolumeAmbiguityTest} shows why no fix covers every such restore. */
    @Test
    void unrestoredServerServesNoDiscardedRowBesideUnmarkedVolumes() {
        takeSnapshots("night", false);
        writeValue("discarded");
        simulation.getScheduler().runFor(1_000);
        restoreSnapshots(nodes.subList(0, 5));

        String value = readValue();

        KnownBugs.expectFailure("known-3", () -> assertThat(value).isNotEqualTo("discarded"));
    }

    private void openWindowWithoutLastServer() {
        servers.get(2).getProcess().crash();
        simulation.getScheduler().runFor(3_000);
        requireOk(Commands.createVolumeStop("night"));
        startNodes(servers.subList(2, 3));
    }

    /** Returns the id of the new history. */
    private String runFirstRestore(Command restore) {
        takeSnapshots("night-1", !restore.getRestoreVolumes().getUnmarked());
        restoreSnapshots(nodes);
        String historyId = requireOk(restore).getHistoryId();
        requireOk(Commands.createStartByStopId("release", "night-1"));
        simulation.getScheduler().runFor(10_000);
        return historyId;
    }

    private void takeSnapshots(String stopId, boolean isMarked) {
        requireOk(isMarked ? Commands.createVolumeStop(stopId) : Commands.createStop(stopId));
        nodes.forEach(node -> snapshots.put(node, node.getDisk().copy()));
        assertThat(requireOk(Commands.createStartByStopId("end-" + stopId, stopId))
                        .getVolumesConsistent())
                .isEqualTo(isMarked);
    }

    private void restoreSnapshots(List<SimulatedNode> restored) {
        nodes.forEach(node -> node.getProcess().crash());
        restored.forEach(node -> node.replaceDisk(snapshots.get(node).copy()));
        // In the simulator a message outlives its sender's connection.
        simulation.getScheduler().runFor(1_000);
        startNodes(nodes);
    }

    private void startNodes(List<SimulatedNode> started) {
        started.forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(10_000);
    }

    private Outcome requireOk(Command command) {
        Outcome outcome = runCommand(command);
        assertThat(outcome.getStatus()).as(outcome.getReason()).isEqualTo(OUTCOME_STATUS_OK);
        return outcome;
    }

    private Outcome runCommand(Command command) {
        return Operators.runCommand(simulation, command, TIMEOUT_MS);
    }

    private void writeValue(String value) {
        assertThat(executeOperation(OperationKind.OPERATION_KIND_SET, value).status())
                .isEqualTo(DataResult.Status.OK);
    }

    /** Returns the status if the read fails. */
    private String readValue() {
        DataResult result = executeOperation(OperationKind.OPERATION_KIND_GET, "");
        return result.status() == DataResult.Status.OK
                ? result.value().toStringUtf8()
                : result.status().name();
    }

    private DataResult executeOperation(OperationKind kind, String value) {
        SimulatedClient client = cluster.startClient();
        DataResult result = simulation.awaitResult(
                callback -> client.client().execute(kind, KEY, ByteString.copyFromUtf8(value), TIMEOUT_MS, callback));
        client.process().crash();
        return result;
    }
}
