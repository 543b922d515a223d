package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MarkerVerdict;
import io.shardfence.protocol.wire.VolumeMarker;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Cold starts in which some nodes are on marked volumes, and others in the history that a restore of them began. Nodes 1 to 3 are the coordinators. */
class MissedVolumeRestoreTest extends OutageScenario {
    private final Map<SimulatedNode, FakeDisk> snapshots = new LinkedHashMap<>();

    static Stream<Arguments> streamPowerCuts() {
        return Stream.of(3, 6)
                .flatMap(serverCount -> Stream.of(List.of(1), List.of(4), List.of(3, 6))
                        .flatMap(lateIds ->
                                Stream.of(100, 1_000).map(uptimeMs -> Arguments.of(serverCount, lateIds, uptimeMs))));
    }

    @ParameterizedTest(name = "{0} servers, late nodes {1}, power cut after {2} ms")
    @MethodSource("streamPowerCuts")
    void powerCutAfterTheRestoreNeedsNoCommand(int serverCount, List<Integer> lateIds, int uptimeMs) {
        takeSnapshots(1, serverCount);
        restoreWithout(lateIds);
        cluster.getScheduler().runFor(uptimeMs);

        script.restartNodes(cluster.getAllNodes());

        requireService();
    }

    static Stream<Arguments> streamSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("shardfence.restore.seeds", 4))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, 1), Arguments.of(seed, 2)));
    }

    /** A coordinator may not have saved the commit of the restore by then. */
    @ParameterizedTest(name = "seed {0}, {1} deleted markers")
    @MethodSource("streamSeeds")
    void powerCutAsTheCoordinatorsDeleteTheirMarkersNeedsNoCommand(long seed, int deletedCount) {
        takeSnapshots(seed, 3 + (int) (seed % 4));
        restoreWithout(seed % 3 == 0 ? List.of(1, 4) : List.of(1));
        script.simulation.waitUntil(
                "the markers are deleted",
                () -> getNodes(2, 3).stream()
                                .filter(node -> node.getDisk().getMarker() == null)
                                .count()
                        >= deletedCount);

        script.restartNodes(cluster.getAllNodes());

        requireService();
    }

    /** The operator restores the snapshots a second time, and has so far left out two nodes. */
    @ParameterizedTest
    @CsvSource({"1, 2", "4, 5", "1, 4"})
    void nodesOfAnEarlierRestoreSpoilNoVolumeWithoutBothMajorities(int firstId, int secondId) {
        takeSnapshots(1, 3);
        restoreWithout(List.of());
        cluster.getScheduler().runFor(3_000);
        List<SimulatedNode> omitted = getNodes(firstId, secondId);
        List<SimulatedNode> restored = cluster.getAllNodes().stream()
                .filter(node -> !omitted.contains(node))
                .toList();
        replaceDisks(restored);

        cluster.getAllNodes().forEach(SimulatedNode::start);
        cluster.getScheduler().runFor(TIMEOUT_MS);

        long childId = omitted.get(0).getHistory().getId();
        assertThat(restored)
                .allMatch(node -> node.isParked() && node.getHistory().getId() != childId);
    }

    /** Only server 5 still has the writes. If server 4 had kept its marker for the late one, those two would form a majority. */
    @Test
    void volumeThatComesBackAgainFormsNoMajorityWithTheLateNode() {
        takeSnapshots(1, 3);
        restoreWithout(List.of(6));
        script.writeAllKeys();
        cluster.getScheduler().runFor(1_000);
        NodeFaults.powerOff(getNodes(4, 5));
        cluster.getNode(4).replaceDisk(snapshots.get(cluster.getNode(4)).copy());

        getNodes(4, 6).forEach(SimulatedNode::start);

        assertThat(countReadableRows()).isZero();
        cluster.getNode(5).start();
        requireService();
    }

    /** Servers 4 and 5 cannot reach the coordinators after their verdicts, so they acknowledge writes before the deletion of their markers is logged. */
    @Test
    void volumeThatComesBackAgainBeforeItsMarkersDeletionIsLoggedLosesNoWrite() {
        takeSnapshots(1, 3);
        restoreWithout(List.of(6));
        script.simulation.waitUntil(
                "servers 4 and 5 have their verdicts",
                () -> getNodes(4, 5).stream().noneMatch(SimulatedNode::isParked));
        for (int coordinator = 1; coordinator <= 3; coordinator++) {
            cluster.getNetwork().blockLink(4, coordinator);
            cluster.getNetwork().blockLink(5, coordinator);
        }
        script.writeAllKeys();
        NodeFaults.powerOff(getNodes(4, 5));
        cluster.getScheduler().runFor(1_000);
        cluster.getNetwork().unblockAllLinks();
        cluster.getNode(4).replaceDisk(snapshots.get(cluster.getNode(4)).copy());

        getNodes(4, 6).forEach(SimulatedNode::start);
        cluster.getScheduler().runFor(TIMEOUT_MS);
        cluster.getNode(5).start();
        script.waitUntilHealthy();

        assertThat(script.countLostWrites()).isZero();
    }

    /** Server 6 is late, so the shards need both disks to count as restored, whether or not the log has their claims. */
    @ParameterizedTest(name = "server {0}, power cut {1} ms after its claim")
    @CsvSource({"4, 0", "5, 0", "4, 2", "5, 5", "4, 20"})
    void powerCutAfterAClaimLeavesTheDiskRestored(int serverId, int uptimeMs) {
        takeSnapshots(1, 3);
        restoreWithout(List.of(6));
        script.simulation.waitUntil("the marker is claimed", () -> {
            VolumeMarker marker = cluster.getNode(serverId).getDisk().getMarker();
            return marker != null && marker.getClaimed();
        });
        cluster.getScheduler().runFor(uptimeMs);

        script.restartNodes(getNodes(1, 2, 3, 4, 5));

        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(LostNodesScript.KEY_COUNT);
        cluster.getNode(6).start();
        requireService();
    }

    /** A report from before the claim reaches the leader after it, and its verdict is the first that server 4 receives. */
    @Test
    void delayedReportDoesNotMakeAClaimedDiskOutdated() {
        takeSnapshots(1, 3);
        List<Envelope> unclaimedReports = new ArrayList<>();
        List<MarkerVerdict> droppedVerdicts = new ArrayList<>();
        FakeNetwork.MessageFilter filter = (sender, receiver, lane, message) -> {
            MarkerVerdict verdict = message.getVolume().getVerdict();
            if (sender == 4
                    && message.getVolume().getReport().getVerdictId() != 0
                    && !message.getVolume().getReport().getMarker().getClaimed()) {
                unclaimedReports.add(message);
            }
            boolean isDropped = receiver == 4
                    && message.getVolume().hasVerdict()
                    && !verdict.getRequiresClaim()
                    && !verdict.getOutdated();
            if (isDropped) {
                droppedVerdicts.add(verdict);
            }
            return !isDropped;
        };
        cluster.getNetwork().addFilter(filter);
        restoreWithout(List.of(6));
        script.simulation.waitUntil("the claim of server 4 is logged", () -> !droppedVerdicts.isEmpty());

        int leaderId = cluster.findCoordinatorLeader().orElseThrow().getId();
        cluster.getNetwork().injectMessage(4, leaderId, unclaimedReports.get(unclaimedReports.size() - 1), 0);
        cluster.getScheduler().runFor(100);
        cluster.getNetwork().removeFilter(filter);

        long readableCount = countReadableRows();
        assertThat(readableCount).isEqualTo(LostNodesScript.KEY_COUNT);
        cluster.getNode(6).start();
        requireService();
    }

    /** Coordinator 2 has the only copy of the log since the restore, and fails after it has released the other two. */
    @Test
    void coordinatorVolumeThatComesBackAgainFormsNoMajorityWithTheLateOne() {
        takeSnapshots(1, 3);
        restoreWithout(List.of(3));
        requireOk(Commands.createStartByStopId("release", "night"));
        requireOk(Commands.createStop("later", "default", false));
        assertThat(cluster.getNode(1).getDisk().getMarker()).isNotNull();
        NodeFaults.powerOff(getNodes(1));
        cluster.getNode(1).replaceDisk(snapshots.get(cluster.getNode(1)).copy());
        cluster.getScheduler().runFor(100);

        getNodes(1, 3).forEach(SimulatedNode::start);
        script.simulation.waitUntil(
                "coordinators 1 and 3 have their verdicts",
                () -> getNodes(1, 3).stream().noneMatch(SimulatedNode::isParked));
        NodeFaults.powerOff(getNodes(2));
        cluster.getScheduler().runFor(10_000);
        cluster.getNode(2).start();
        cluster.getScheduler().runFor(TIMEOUT_MS);

        assertThat(script.countLostWrites()).isZero();
        AdminRequest.Builder query =
                AdminRequest.newBuilder().setClusterHealth(ClusterHealthQuery.getDefaultInstance());
        boolean isHealthy = script.runRequest(query).getClusterHealth().getOk();
        KnownBugs.expectFailure("claim-2", () -> assertThat(isHealthy).isTrue());
        recoverCoordinators(false);
        requireService();
    }

    private void takeSnapshots(long seed, int serverCount) {
        script = new LostNodesScript(seed, ClusterShape.createStopped(serverCount, 4, 8, 4, 4));
        cluster = script.cluster;
        requireOk(Commands.createVolumeStop("night"));
        cluster.getAllNodes().forEach(node -> snapshots.put(node, node.getDisk().copy()));
        requireOk(Commands.createStartByStopId("start", "night"));
    }

    private void restoreWithout(List<Integer> lateIds) {
        replaceDisks(cluster.getAllNodes());
        cluster.getAllNodes().stream()
                .filter(node -> !lateIds.contains(node.getId()))
                .forEach(SimulatedNode::start);
        cluster.getScheduler().runFor(1_000);
        requireOk(Commands.createVolumeRestore("restore", false));
    }

    private void replaceDisks(List<SimulatedNode> restored) {
        NodeFaults.powerOff(cluster.getAllNodes());
        restored.forEach(node -> node.replaceDisk(snapshots.get(node).copy()));
        // In the simulator a message outlives its sender's connection.
        cluster.getScheduler().runFor(1_000);
    }

    private void requireService() {
        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(LostNodesScript.KEY_COUNT);
        assertThat(script.countLostWrites()).isZero();
        script.waitUntilHealthy();
    }
}
