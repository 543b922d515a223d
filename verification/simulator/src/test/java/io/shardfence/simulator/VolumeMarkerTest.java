package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import io.shardfence.simulator.workload.MemoryRepository;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What can go wrong around a snapshot window. There are three coordinators, and two shards on the same three servers. */
class VolumeMarkerTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");
    private static final long TIMEOUT_MS = 30_000;

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(3, 3, 2, 3, 16, 1, 8, true, 256, 4096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<SimulatedNode> nodes = cluster.getAllNodes();
    private final List<SimulatedNode> coordinators = nodes.subList(0, 3);
    private final List<SimulatedNode> servers = nodes.subList(3, 6);
    private final Map<SimulatedNode, FakeDisk> snapshots = new LinkedHashMap<>();
    private int lastCommandNumber;

    @BeforeEach
    void startCluster() {
        simulation.startCluster();
        cluster.allowRollback();
        writeValue("before");
    }

    @Test
    void nothingServesOnRestoredVolumesUntilTheCommand() {
        takeSnapshots();
        assertThat(nodes).allMatch(node -> node.getDisk().getMarker() == null);
        long oldHistoryId = servers.get(0).getHistory().getId();
        restoreSnapshots(nodes);
        startNodes(nodes);

        assertThat(readValue()).isEmpty();
        assertThat(sendRequest(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()))
                        .getError()
                        .getReason())
                .contains("restore --volumes", "recover --resume-history");

        Outcome outcome = restoreVolumes(OUTCOME_STATUS_OK);
        assertThat(readValue()).contains("before");
        assertThat(restoreVolumes(OUTCOME_STATUS_OK).getHistoryId()).isEqualTo(outcome.getHistoryId());
        simulation.waitUntil(
                "the markers are deleted",
                () -> nodes.stream().allMatch(node -> node.getDisk().getMarker() == null));
        assertThat(nodes).allMatch(node -> node.getHistory().getHistory().getParentId() == oldHistoryId);
    }

    @Test
    void commandIsRefusedInARunningCluster() {
        assertThat(restoreVolumes(OUTCOME_STATUS_REJECTED).getReason()).contains("not on volume snapshots");
    }

    @Test
    void eachRestoreOfOneSetBeginsAnotherHistory() {
        takeSnapshots();
        String firstId = restoreCluster().getHistoryId();
        writeValue("first restore");

        assertThat(restoreCluster().getHistoryId()).isNotEqualTo(firstId);
        assertThat(readValue()).contains("before");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterNodesThatStartFirstServeNothingAndSpoilNoVolume(boolean replacesCoordinators) {
        takeSnapshots();
        ClusterSpec clusterFile = cluster.getClusterFile();
        List<SimulatedNode> laterNodes = replaceNodes(replacesCoordinators ? coordinators : servers);
        writeValue("discarded");
        restoreSnapshots(nodes);

        startNodes(laterNodes);
        startNodes(nodes);
        assertThat(readValue()).isEmpty();
        assertThat(nodes).allMatch(SimulatedNode::isParked);

        cluster.setClusterFile(clusterFile);
        restoreVolumes(OUTCOME_STATUS_OK);
        assertThat(readValue()).contains("before");
        assertThat(laterNodes).noneMatch(node -> node.getHistory().isVerified());
    }

    @Test
    void laterServersThatRunCutOffDuringTheRestoreServeOnlyBesideTheirOwnCoordinators() {
        takeSnapshots();
        ClusterSpec clusterFile = cluster.getClusterFile();
        List<SimulatedNode> laterNodes = replaceNodes(servers.subList(0, 2));
        ClusterSpec laterClusterFile = cluster.getClusterFile();
        Map<SimulatedNode, FakeDisk> laterDisks = new LinkedHashMap<>();
        cluster.getNetwork()
                .isolateNodes(laterNodes.stream().map(SimulatedNode::getId).toList());
        for (SimulatedNode node : nodes) {
            node.getProcess().crash();
            laterDisks.put(node, node.getDisk());
            node.replaceDisk(snapshots.get(node).copy());
        }
        cluster.setClusterFile(clusterFile);
        startNodes(nodes);
        restoreVolumes(OUTCOME_STATUS_OK);
        assertThat(laterNodes).allMatch(node -> node.getHistory().isVerified());

        cluster.getNetwork().unblockAllLinks();
        simulation.getScheduler().runFor(10_000);
        assertThat(laterNodes).noneMatch(node -> node.getHistory().isVerified());

        nodes.forEach(node -> node.replaceDisk(laterDisks.get(node)));
        cluster.setClusterFile(laterClusterFile);
        startNodes(coordinators);
        startNodes(servers.subList(2, 3));
        assertThat(laterNodes).allMatch(node -> node.getHistory().isVerified());
        assertThat(readValue()).contains("after");
    }

    /** After 1 s the markers are deleted, but the late node is not revoked yet, so its peers need its answers. */
    @ParameterizedTest
    @CsvSource({"0, 0, false", "0, 1000, true", "0, 3000, false", "3, 0, false", "3, 1000, true", "3, 3000, false"})
    void nodeThatMissedTheRestoreJoinsAtAColdStart(int lateIndex, long uptimeMs, boolean repeatsCommand) {
        cutPowerAfterRestore(lateIndex, uptimeMs);
        if (repeatsCommand) {
            restoreVolumes(OUTCOME_STATUS_OK);
            simulation.getScheduler().runFor(10_000);
        }

        assertThat(readValue()).contains("before");
        assertThat(nodes).allMatch(node -> node.getHistory().isVerified());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void powerCutBeforeTheLateNodeIsRevokedNeedsNoCommand(int lateIndex) {
        cutPowerAfterRestore(lateIndex, 1_000);

        assertThat(readValue()).contains("before");
    }

    @Test
    void serversThatAloneAreRestoredWait() {
        takeSnapshots();
        servers.forEach(node -> node.replaceDisk(snapshots.get(node).copy()));
        startNodes(servers);

        assertThat(readValue()).isEmpty();
        assertThat(servers.get(0).getRaftHost().getWaitingReplicas())
                .hasSize(2)
                .allMatch(WaitingReplica::getOutdatedDisk);
        servers.forEach(node -> NodeFaults.crashNode(node).run());
        assertThat(readValue()).isEmpty();
    }

    @Test
    void serversThatAloneAreRestoredASecondTimeWait() {
        takeSnapshots();
        restoreCluster();
        writeValue("restored");
        simulation.getScheduler().runFor(2_000);

        servers.forEach(node -> node.replaceDisk(snapshots.get(node).copy()));
        startNodes(servers);

        assertThat(readValue()).isEmpty();
    }

    @Test
    void oneRestoredServerCatchesUpAndIsNoSnapshotAfterwards() {
        takeSnapshots();
        SimulatedNode restored = servers.get(0);
        restored.replaceDisk(snapshots.get(restored).copy());
        startNodes(List.of(restored));

        assertThat(restored.isRecovered(cluster.getTopology())).isTrue();
        assertThat(restored.getDisk().getMarker()).isNull();
        assertThat(readValue()).contains("after");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void commandIsRefusedWhileANodeOfTheOldHistoryRuns(int runningIndex) {
        takeSnapshots();
        SimulatedNode running = nodes.get(runningIndex);
        List<SimulatedNode> others =
                nodes.stream().filter(node -> !node.equals(running)).toList();
        others.forEach(node -> node.replaceDisk(snapshots.get(node).copy()));
        startNodes(others);

        assertThat(runCommand(Commands.createVolumeRestore("refused", false)).getStatus())
                .isEqualTo(running.isCoordinator() ? OUTCOME_STATUS_RETRYABLE : OUTCOME_STATUS_REJECTED);
        assertThat(readValue()).isEmpty();

        restoreCluster();
        assertThat(readValue()).contains("before");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void windowAndRestoreWorkBesideADeadNode(int deadIndex) {
        SimulatedNode dead = nodes.get(deadIndex);
        dead.getProcess().crash();
        simulation.getScheduler().runFor(3_000);
        writeValue("before");
        takeSnapshots();

        assertThat(restoreCluster().getExcludedNodesList())
                .containsExactly(dead.getInfo().getName());
        assertThat(readValue()).contains("before");
        assertThat(dead.getHistory().isVerified()).isFalse();

        dead.replaceDisk(new FakeDisk(simulation.getScheduler()));
        dead.start();
        simulation.waitWhile(simulation::findUnrecoveredPart);
    }

    @Test
    void stopWaitsWhileAShardLacksAMajorityThatHasCaughtUp() {
        servers.get(0).getProcess().crash();
        simulation.getScheduler().runFor(3_000);
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        sender != servers.get(1).getId() || !message.hasVolume());

        Outcome stop = runCommand(Commands.createVolumeStop("snapshots"));
        Outcome start = runCommand(Commands.createStartByStopId("start", "snapshots"));

        assertThat(stop.getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(start).matches(outcome -> outcome.hasVolumesConsistent() && !outcome.getVolumesConsistent());
    }

    @Test
    void markedNodesJoinDaysLaterAfterTheOthersHaveRestarted() {
        takeSnapshots();
        restoreSnapshots(nodes);
        List<SimulatedNode> early = List.of(nodes.get(1), nodes.get(2), nodes.get(3), nodes.get(4));
        startNodes(early);
        restoreVolumes(OUTCOME_STATUS_OK);
        writeValue("restored");
        early.forEach(node -> {
            simulation.getScheduler().runFor(10_000);
            NodeFaults.crashNode(node).run();
        });

        startNodes(nodes);

        simulation.waitWhile(simulation::findUnrecoveredPart);
        assertThat(readValue()).contains("restored");
    }

    @Test
    void commandIsRefusedWhileAShardLacksAMajorityOfVolumes() {
        takeSnapshots();
        restoreSnapshots(nodes);
        startNodes(nodes.subList(0, 4));

        assertThat(restoreVolumes(OUTCOME_STATUS_REJECTED).getReason())
                .contains("shard 0", servers.get(2).getInfo().getName());
        startNodes(nodes);
        restoreVolumes(OUTCOME_STATUS_OK);
    }

    @Test
    void commandIsRefusedIfTheMarkersDiffer() {
        takeSnapshots();
        FakeDisk earlier = snapshots.get(servers.get(0));
        takeSnapshots();
        snapshots.put(servers.get(0), earlier);
        restoreSnapshots(nodes);
        startNodes(nodes);

        assertThat(restoreVolumes(OUTCOME_STATUS_REJECTED).getReason()).contains("markers differ");
    }

    @Test
    void volumesAroundAChangeOfMembersAreReportedAndRefused() {
        requireOk(Commands.createVolumeStop("snapshots"));
        copyDisks(coordinators);
        addNode(ChangeNodeCommand.newBuilder(), servers.get(0));
        simulation.getScheduler().runFor(2_000);
        copyDisks(servers);

        Outcome start = requireOk(Commands.createStartByStopId("start", "snapshots"));
        restoreSnapshots(nodes);
        startNodes(nodes);

        assertThat(start.getMembersUnchanged() || start.getVolumesConsistent()).isFalse();
        assertThat(restoreVolumes(OUTCOME_STATUS_REJECTED).getReason()).contains("nodes or replicas changed");
    }

    @Test
    void startReportsARebuildThatLeavesNoMajorityOfVolumes() {
        requireOk(Commands.createVolumeStop("snapshots"));
        for (SimulatedNode server : servers.subList(0, 2)) {
            server.replaceDisk(server.getDisk().moveStoresAside());
            startNodes(List.of(server));
        }

        assertThat(requireOk(Commands.createStartByStopId("start", "snapshots")).getReason())
                .contains("replicas were rebuilt");
    }

    @Test
    void overlappingHoldsShareTheWindowUntilTheLastEnds() {
        requireOk(Commands.createVolumeStop("first"));
        copyDisks(coordinators);
        requireOk(Commands.createVolumeStop("second"));
        assertThat(requireOk(Commands.createStartByStopId("end-second", "second"))
                        .getVolumesConsistent())
                .isTrue();
        copyDisks(servers);
        assertThat(requireOk(Commands.createStartByStopId("end-first", "first")).getVolumesConsistent())
                .isTrue();

        restoreCluster();
        assertThat(readValue()).contains("before");
    }

    @Test
    void restoreFailsAPendingBackupJobAndSuspendsTheSchedule() {
        MemoryRepository repository = new MemoryRepository(simulation.getCluster(), simulation.getRecorder());
        // The scheduled backup waits for its probes.
        simulation
                .getCluster()
                .getNetwork()
                .addFilter(
                        (sender, receiver, lane, message) -> !message.getJob().hasCalls());
        requireOk(repository.createScheduleRequest("schedule", 1_000).getCommand());
        simulation.getScheduler().runFor(300);
        String job = readScheduleState().getBackupJob();
        Command.Builder pause = Command.newBuilder().setId("pause");
        pause.getUpdateJobBuilder().setJob(job).setPaused(true);
        requireOk(pause.build());
        requireOk(Commands.createVolumeStop("snapshots"));
        copyDisks(coordinators);
        copyDisks(servers);

        assertThat(restoreCluster().getPausedJobsList()).isEmpty();

        simulation.getScheduler().runFor(5_000);
        assertThat(readScheduleState().getBackupJob()).isEqualTo(job);
        assertThat(readScheduleState().getProblemsList())
                .anyMatch(problem -> problem.contains("suspended"))
                .anyMatch(problem -> problem.contains("restored from volume snapshots"));
    }

    /** The shards' volumes have seen the abort, and the coordinators' have not. */
    @Test
    void jobThatWasAbortedBetweenTwoSnapshotsComesBackPausedAndCanFinish() {
        requireOk(Commands.createStart("release"));
        requireOk(Commands.createReshard("job", "0%..100%", 1));
        simulation.waitUntil(
                "a copy has begun",
                () -> coordinators.stream()
                        .anyMatch(node -> node.getCoordinator().getView().getCopies().stream()
                                .anyMatch(copy -> copy.getMoveId() != 0)));
        requireOk(Commands.createVolumeStop("snapshots"));
        copyDisks(coordinators);
        requireOk(Commands.createAbort("abort", "job", true));
        copyDisks(servers);

        assertThat(restoreCluster().getPausedJobsList()).containsExactly("job");
        requireOk(Commands.createStartByStopId("start", "snapshots"));
        simulation.getScheduler().runFor(5_000);
        assertThat(readJobState()).isEqualTo(JobState.JOB_STATE_PAUSED);
        requireOk(Commands.createResume("resume", "job"));
        simulation.waitWhile(() -> Optional.of(readJobState())
                .filter(state -> state != JobState.JOB_STATE_COMMITTED)
                .map(Enum::name));
        assertThat(readValue()).contains("before");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "01", "3", "345", "0345"})
    void nodesThatCrashInTheWindowReturnByThemselves(String nodeIndexes) {
        requireOk(Commands.createVolumeStop("snapshots"));
        writeValue("in window");
        List<SimulatedNode> crashed =
                nodeIndexes.chars().mapToObj(digit -> nodes.get(digit - '0')).toList();

        NodeFaults.powerOff(crashed).run();

        assertThat(readValue()).contains("in window");
        simulation.waitWhile(simulation::findUnrecoveredPart);
        assertThat(requireOk(Commands.createStartByStopId("start", "snapshots")).getVolumesConsistent())
                .isTrue();
    }

    /** The first server's replica of shard 0 was being rebuilt, so only the third may have what the second lacks. */
    @Test
    void replicaThatItsMarkerOmitsDoesNotCountTowardsTheRestoredMajority() {
        takeSnapshots();
        FakeDisk volume = snapshots.get(servers.get(0));
        volume.setMarker(volume.getMarker().toBuilder()
                .clearIntactGroups()
                .addIntactGroups(1)
                .build());
        int silentNode = servers.get(2).getId();
        FakeNetwork.MessageFilter dropRaftMessages = (sender, receiver, lane, message) ->
                !message.hasRaft() || (sender != silentNode && receiver != silentNode);
        cluster.getNetwork().addFilter(dropRaftMessages);

        restoreSnapshots(nodes);
        startNodes(nodes);
        runCommand(Commands.createVolumeRestore("restore", false));
        simulation.getScheduler().runFor(20_000);

        assertThat(cluster.findShardLeader(1)).isPresent();
        assertThat(cluster.findShardLeader(0)).isEmpty();
        cluster.getNetwork().removeFilter(dropRaftMessages);
        assertThat(readValue()).contains("before");
    }

    @Test
    void verdictForAnEarlierProcessReleasesNoRestoredNode() {
        SimulatedNode server = servers.get(0);
        List<Envelope> verdicts = new ArrayList<>();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (receiver == server.getId() && message.getVolume().hasVerdict()) {
                verdicts.add(message);
            }
            return true;
        });
        requireOk(Commands.createVolumeStop("snapshots"));
        copyDisks(nodes);
        server.getProcess().crash();
        startNodes(List.of(server));
        Envelope verdict = verdicts.get(0);
        restoreSnapshots(nodes);
        startNodes(nodes);

        cluster.getNetwork().injectMessage(coordinators.get(0).getId(), server.getId(), verdict, 0);
        simulation.getScheduler().runFor(1_000);

        assertThat(server.getShardViews()).isEmpty();
    }

    @Test
    void nodeThatCannotWriteItsMarkerDoesNotCountAsMarked() {
        SimulatedNode server = servers.get(0);
        List<Envelope> markerReports = new ArrayList<>();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (receiver == server.getId() && message.getVolume().getNotice().getOpen()) {
                server.getDisk().setCapacity(1);
            } else if (message.getVolume().getReport().hasMarker()) {
                assertThat(cluster.getNode(sender).getDisk().getMarker())
                        .as("the marker of node %d", sender)
                        .isNotNull();
                markerReports.add(message);
            }
            return true;
        });

        runCommand(Commands.createVolumeStop("snapshots"));

        assertThat(markerReports).isNotEmpty();
        assertThat(server.getDisk().getMarker()).isNull();
    }

    @Test
    void coordinatorThatHasMissedTheWindowTakesNoPeerForAnOldDisk() {
        cluster.getNetwork().isolateNodes(List.of(coordinators.get(2).getId()));
        simulation.getScheduler().runFor(3_000);
        requireOk(Commands.createVolumeStop("snapshots"));
        Runnable restart = NodeFaults.powerOff(coordinators.subList(0, 2));
        cluster.getNetwork().unblockAllLinks();

        restart.run();

        assertThat(requireOk(Commands.createStartByStopId("start", "snapshots")).getVolumesConsistent())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void serverThatDiedInTheWindowReturnsAfterCoordinatorsWereReplaced(int replacedCount) {
        requireOk(Commands.createVolumeStop("snapshots"));
        SimulatedNode dead = servers.get(0);
        dead.getProcess().crash();
        requireOk(Commands.createStartByStopId("start", "snapshots"));
        ClusterSpec oldFile = cluster.getClusterFile();
        SimulatedNode added =
                replaceNodes(coordinators.subList(0, replacedCount)).get(0);
        coordinators.subList(0, replacedCount).forEach(SimulatedNode::retire);
        cluster.findCoordinatorLeader()
                .orElseThrow()
                .getRaftHost()
                .transferLeadership(Groups.COORDINATOR, added.getId());
        simulation.waitUntil(
                "the added coordinator leads", () -> added.getCoordinator().isLeader());
        if (replacedCount < coordinators.size()) {
            cluster.setClusterFile(oldFile);
        }

        dead.start();

        simulation.waitWhile(simulation::findUnrecoveredPart);
    }

    @Test
    void serversThatMissTheEndOfTheWindowAreNotTakenForOldDisks() {
        requireOk(Commands.createVolumeStop("snapshots"));
        writeValue("in window");
        Runnable restart = NodeFaults.powerOff(servers);
        // The start has no witness, but it closes the window.
        runCommand(Commands.createStartByStopId("start", "snapshots"));
        assertThat(coordinators).allMatch(node -> node.getDisk().getMarker() == null);

        restart.run();

        assertThat(readValue()).contains("in window");
    }

    /** One server returns with its snapshot, so only the ordinary recovery finds the write. */
    @Test
    void powerCutInTheWindowNeedsOneCommandAndLosesNothing() {
        requireOk(Commands.createVolumeStop("snapshots"));
        copyDisks(servers);
        writeValue("in window");
        long historyId = servers.get(0).getHistory().getId();
        NodeFaults.powerOff(nodes);
        servers.get(0).replaceDisk(snapshots.get(servers.get(0)));
        startNodes(nodes);
        assertThat(readValue()).isEmpty();

        requireOk(Commands.createHistoryResume("resume"));

        assertThat(readValue()).contains("in window");
        assertThat(servers.get(0).getHistory().getId()).isEqualTo(historyId);
        assertThat(requireOk(Commands.createStartByStopId("start", "snapshots")).getVolumesConsistent())
                .isFalse();
        NodeFaults.powerOff(nodes).run();
        assertThat(readValue()).contains("in window");
    }

    @Test
    void unmarkedVolumesOfAMajorityResumeWithTheOption() {
        copyDisks(nodes);
        List<SimulatedNode> laterNodes = replaceNodes(servers.subList(0, 1));
        writeValue("discarded");
        restoreSnapshots(nodes);
        startNodes(nodes.subList(1, 5));
        startNodes(laterNodes);

        Outcome outcome = requireOk(Commands.createVolumeRestore("restore", true));

        assertThat(outcome.getExcludedNodesList()).hasSize(2);
        assertThat(readValue()).contains("before");
        assertThat(laterNodes).noneMatch(node -> node.getHistory().isVerified());
    }

    @Test
    void unmarkedRestoreIsRefusedUntilAMajorityOfEachShardAnswers() {
        restoreUnmarkedVolumes();
        List<SimulatedNode> slowServers = servers.subList(0, 2);
        slowServers.forEach(node -> node.getProcess().pause());

        Outcome refusal = runCommand(Commands.createVolumeRestore("early", true));

        assertThat(refusal.getStatus()).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(refusal.getReason()).contains("shard 0", "--accept-data-loss");
        slowServers.forEach(node -> node.getProcess().resume());
        checkAllNodesJoin(requireOk(Commands.createVolumeRestore("restore", true)));
    }

    @Test
    void unmarkedRestoreWaitsUntilAMajorityOfEachShardHasStoredIt() {
        restoreUnmarkedVolumes();
        FakeNetwork.MessageFilter filter =
                (sender, receiver, lane, message) -> receiver <= servers.get(0).getId()
                        || !message.getVolume().getRestoreRequest().hasRestore();
        cluster.getNetwork().addFilter(filter);
        simulation.getScheduler().schedule(12_000, () -> cluster.getNetwork().removeFilter(filter));

        checkAllNodesJoin(requireOk(Commands.createVolumeRestore("restore", true)));
    }

    /** The restart ends while the coordinators, which wait for the last server, are still verified in the parent history. */
    @Test
    void serverThatRestartsAfterStoringAnUnmarkedRestoreJoinsIt() {
        restoreUnmarkedVolumes();
        SimulatedNode restarted = servers.get(0);
        FakeNetwork.MessageFilter filter =
                (sender, receiver, lane, message) -> receiver != servers.get(2).getId()
                        || !message.getVolume().getRestoreRequest().hasRestore();
        cluster.getNetwork().addFilter(filter);
        simulation.getScheduler().schedule(1_500, () -> {
            assertThat(restarted.getDisk().getMarker()).isNotNull();
            NodeFaults.crashNode(restarted).run();
        });
        simulation.getScheduler().schedule(4_000, () -> cluster.getNetwork().removeFilter(filter));

        checkAllNodesJoin(requireOk(Commands.createVolumeRestore("restore", true)));
    }

    @Test
    void unmarkedRestoreGoesOnWithoutAMajorityOfAShardIfDataLossIsAccepted() {
        restoreUnmarkedVolumes();
        servers.subList(0, 2).forEach(node -> node.getProcess().crash());
        Command.Builder restore = Commands.createVolumeRestore("restore", true).toBuilder();
        restore.getRestoreVolumesBuilder().setAcceptDataLoss(true);

        assertThat(requireOk(restore.build()).getExcludedNodesList()).hasSize(2);
    }

    @Test
    void credentialFileThatWasRetiredAfterTheSnapshotsIsListedAsValidAgain() {
        takeSnapshots();
        Command.Builder retire = Command.newBuilder().setId("retire");
        retire.getRemoveUserBuilder().setName(Users.RESP_PASSWORD);
        requireOk(retire.build());
        assertThat(Users.listNames(cluster.getTopology().getUserTable())).doesNotContain(Users.RESP_PASSWORD);

        restoreSnapshots(nodes);
        startNodes(nodes);
        Outcome outcome = requireOk(Commands.createVolumeRestore("restore", false).toBuilder()
                .setCaller(Users.formatCaller(Users.OPERATOR_TOKEN, "http", "host"))
                .build());

        assertThat(readValue()).contains("before");
        List<String> validUsers = Users.listNames(cluster.getTopology().getUserTable());
        assertThat(outcome.getUsersList()).isEqualTo(validUsers).contains(Users.RESP_PASSWORD);
    }

    /** The node at {@code lateIndex} misses the restore. All nodes start after the power cut. */
    private void cutPowerAfterRestore(int lateIndex, long uptimeMs) {
        takeSnapshots();
        restoreSnapshots(nodes);
        List<SimulatedNode> others = new ArrayList<>(nodes);
        others.remove(lateIndex);
        startNodes(others);
        restoreVolumes(OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(uptimeMs);
        others.forEach(node -> node.getProcess().powerOff());

        startNodes(nodes);
    }

    private void restoreUnmarkedVolumes() {
        copyDisks(nodes);
        writeValue("discarded");
        restoreSnapshots(nodes);
        startNodes(nodes);
    }

    private void checkAllNodesJoin(Outcome restore) {
        assertThat(restore.getExcludedNodesList()).isEmpty();
        simulation.getScheduler().runFor(10_000);
        assertThat(nodes)
                .extracting(node -> Histories.formatId(node.getHistory().getId()))
                .containsOnly(restore.getHistoryId());
        assertThat(readValue()).contains("before");
    }

    private JobState readJobState() {
        AdminRequest.Builder request = AdminRequest.newBuilder();
        request.getJobBuilder().setJob("job");
        return sendRequest(request).getJob().getState();
    }

    private void takeSnapshots() {
        String stopId = "snapshots-" + ++lastCommandNumber;
        requireOk(Commands.createVolumeStop(stopId));
        copyDisks(nodes);
        assertThat(requireOk(Commands.createStartByStopId("end-" + stopId, stopId))
                        .getVolumesConsistent())
                .isTrue();
        writeValue("after");
    }

    private void copyDisks(List<SimulatedNode> copied) {
        copied.forEach(node -> snapshots.put(node, node.getDisk().copy()));
    }

    private Outcome restoreCluster() {
        restoreSnapshots(nodes);
        startNodes(nodes);
        return restoreVolumes(OUTCOME_STATUS_OK);
    }

    private void restoreSnapshots(Collection<SimulatedNode> restored) {
        cluster.getAllNodes().forEach(node -> node.getProcess().crash());
        restored.forEach(node -> node.replaceDisk(snapshots.get(node).copy()));
        // In the simulator a message outlives its sender's connection.
        simulation.getScheduler().runFor(1_000);
    }

    private Outcome restoreVolumes(OutcomeStatus expectedStatus) {
        Outcome outcome = runCommand(Commands.createVolumeRestore("restore-" + ++lastCommandNumber, false));
        assertThat(outcome.getStatus()).as(outcome.getReason()).isEqualTo(expectedStatus);
        return outcome;
    }

    private List<SimulatedNode> replaceNodes(List<SimulatedNode> replaced) {
        requireOk(Commands.createStartByHold("release", "default"));
        List<SimulatedNode> laterNodes = new ArrayList<>();
        for (SimulatedNode node : replaced) {
            laterNodes.add(addNode(
                    ChangeNodeCommand.newBuilder().setRemove(node.getInfo().getName()), node));
            simulation.waitUntil(
                    "the node has left", () -> !cluster.getMembers().contains(node));
            simulation.getScheduler().runFor(5_000);
        }
        return laterNodes;
    }

    /** The new node has the role of {@code model}. */
    private SimulatedNode addNode(ChangeNodeCommand.Builder change, SimulatedNode model) {
        NodeInfo info = ClusterShape.createNode(
                cluster.getAllNodes().size() + 1, model.getInfo().getRole());
        requireOk(Commands.createNodeChange(
                "add-" + info.getId(), change.setNode(info.toBuilder().clearId())));
        SimulatedNode added = cluster.addNode(info);
        added.start();
        return added;
    }

    private void startNodes(Collection<SimulatedNode> started) {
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

    private AdminReply sendRequest(AdminRequest.Builder request) {
        return Operators.sendRequest(simulation, request.build(), TIMEOUT_MS);
    }

    private void writeValue(String value) {
        assertThat(executeOperation(OperationKind.OPERATION_KIND_SET, value).status())
                .isEqualTo(DataResult.Status.OK);
    }

    /** Returns nothing if no node answers. */
    private Optional<String> readValue() {
        DataResult result = executeOperation(OperationKind.OPERATION_KIND_GET, "");
        assertThat(result.status()).isNotEqualTo(DataResult.Status.NO_MATCH);
        return Optional.of(result)
                .filter(answer -> answer.status() == DataResult.Status.OK)
                .map(answer -> answer.value().toStringUtf8());
    }

    private DataResult executeOperation(OperationKind kind, String value) {
        SimulatedClient client = cluster.startClient();
        DataResult result = simulation.awaitResult(
                callback -> client.client().execute(kind, KEY, ByteString.copyFromUtf8(value), TIMEOUT_MS, callback));
        client.process().crash();
        return result;
    }

    private BackupScheduleState readScheduleState() {
        return sendRequest(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()))
                .getStatus()
                .getBackupSchedule();
    }
}
