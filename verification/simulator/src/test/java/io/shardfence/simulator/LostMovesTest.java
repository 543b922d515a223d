package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 moves half of its chunks to shard 1, and then both go on from replicas that lack those moves. */
class LostMovesTest {
    private static final int CHUNK_COUNT = 8;

    private final LostNodesScript script = new LostNodesScript(1, ClusterShape.createStopped(3, 2, CHUNK_COUNT, 1, 4));
    private final List<SimulatedNode> servers = script.listServers();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trustedOldDisksFollowTheMapAndSaveTheLastCopy(boolean restartsCoordinators) {
        script.simulation.getScheduler().runFor(3_000);
        List<FakeDisk> oldDisks =
                servers.stream().map(node -> node.getDisk().copy()).toList();
        moveChunks();
        NodeFaults.powerOff(servers);
        IntStream.range(0, 2).forEach(index -> servers.get(index).replaceDisk(oldDisks.get(index)));
        script.restartNodes(script.cluster.getMembers().stream()
                .filter(node -> node.isCoordinator() ? restartsCoordinators : !node.equals(servers.get(2)))
                .toList());

        trustDisks();

        assertLostRowsAreReportedAndSaved(servers.get(0));
    }

    @Test
    void trustedCurrentDisksLoseAndReportNothing() {
        moveChunks();
        NodeFaults.powerOff(servers);
        script.restartNodes(servers.subList(0, 2));

        trustDisks();

        assertThat(script.countLostWrites()).isZero();
        assertThat(listLossWarnings()).isEmpty();
        assertThat(servers.get(0).getDisk().getSavedRows()).isEmpty();
    }

    @Test
    void laggingSurvivorSavesTheLastCopy() {
        script.recoverNodes(loseMovesWithTwoServers());

        assertLostRowsAreReportedAndSaved(servers.get(2));
    }

    /** An interrupted request leaves the repair running, and the repeated one finds no lost member in any shard. */
    @Test
    void requestAfterTheRepairStillListsTheIncompleteRanges() {
        List<SimulatedNode> lostNodes = loseMovesWithTwoServers();
        List<String> expectedRanges = script.recoverNodes(lostNodes).getIncompleteRangesList();
        script.addServer();
        script.addServer();
        script.simulation.waitUntil(
                "no shard has a replica on a lost node",
                () -> script.cluster.getTopology().getShardsList().stream()
                        .flatMap(shard -> shard.getReplicasList().stream())
                        .map(script.cluster::getNode)
                        .noneMatch(lostNodes::contains));

        assertThat(script.recoverNodes(lostNodes).getIncompleteRangesList())
                .isNotEmpty()
                .isEqualTo(expectedRanges);
    }

    @Test
    void fullDiskKeepsTheLastCopyUntilItCanBeSaved() {
        // These writes enlarge the log, and with it the reserve.
        IntStream.range(0, 200).forEach(round -> script.writeAllKeys());
        List<SimulatedNode> lostNodes = loseMovesWithTwoServers();
        SimulatedNode survivor = servers.get(2);
        // The free space is within the reserve, so the log still grows.
        AtomicBoolean isNearlyFull = new AtomicBoolean(true);
        FakeDisk disk = survivor.getDisk();
        script.simulation
                .getScheduler()
                .repeat(1, () -> disk.setCapacity(isNearlyFull.get() ? disk.getUsedByteCount() * 26 / 25 : 1L << 40));
        script.sendRequest(lostNodes, false, result -> {});
        script.simulation.getScheduler().runFor(30_000);
        assertThat(survivor.findShardState(0).doubtsOwnership()).isTrue();
        assertThat(countOwnedChunks(survivor, 0)).isEqualTo(CHUNK_COUNT);

        isNearlyFull.set(false);
        script.recoverNodes(lostNodes);

        assertLostRowsAreReportedAndSaved(survivor);
    }

    private List<SimulatedNode> loseMovesWithTwoServers() {
        script.cluster.getNetwork().isolateNodes(List.of(servers.get(2).getId()));
        moveChunks();
        NodeFaults.powerOff(servers.subList(0, 2));
        script.cluster.getNetwork().unblockAllLinks();
        script.simulation.getScheduler().runFor(3_000);
        return servers.subList(0, 2);
    }

    private void moveChunks() {
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));
        script.simulation.waitUntil(
                "shard 1 has half of the chunks", () -> countOwnedChunks(servers.get(0), 1) == CHUNK_COUNT / 2);
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStop("stop")));
        script.simulation.getScheduler().runFor(3_000);
    }

    private void trustDisks() {
        servers.subList(0, 2).forEach(node -> node.getRaftHost().trustDisks());
        script.simulation.getScheduler().runFor(10_000);
    }

    private void assertLostRowsAreReportedAndSaved(SimulatedNode donorServer) {
        assertThat(List.of(countOwnedChunks(donorServer, 0), countOwnedChunks(donorServer, 1)))
                .containsOnly(CHUNK_COUNT / 2);
        assertThat(donorServer.getDisk().getSavedRows().values().stream()
                        .flatMap(List::stream)
                        .map(row -> Positions.hashKey(row.getKey())))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(script.listMissingPositions());
        assertThat(listLossWarnings()).hasSize(1);
        script.writeAllKeys();
        assertThat(script.countLostWrites()).isZero();
    }

    private List<String> listLossWarnings() {
        return script.simulation.readStatus().getWarningsList().stream()
                .filter(warning -> warning.contains("has lost rows"))
                .toList();
    }

    private static int countOwnedChunks(SimulatedNode server, int shard) {
        return server.findShardState(shard).getOwnership().getOwnedRanges().stream()
                .mapToInt(range -> range.getEnd() - range.getStart())
                .sum();
    }
}
