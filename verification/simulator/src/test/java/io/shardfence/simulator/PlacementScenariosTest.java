package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChunkSummary;
import io.shardfence.protocol.wire.TopChunksQuery;
import io.shardfence.protocol.wire.TopChunksReply;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Six servers have one replica each of two shards. Shard 1 has more rows. */
class PlacementScenariosTest {
    private static final int KEY_COUNT = 8_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(6, 2, 64, 2, 2), RuleSet.PRODUCTION, KEY_COUNT);

    PlacementScenariosTest() {
        simulation.startCluster();
        for (int start = 0; start < KEY_COUNT; start += 1_000) {
            simulation.runOperations(OperationType.SET, simulation.getAllKeys().subList(start, start + 1_000));
        }
    }

    @Test
    void fullServerShedsChunksOnlyAfterTheHoldAndLosesNoRow() {
        SimulatedNode server = simulation
                .getCluster()
                .getNode(simulation.getCluster().getTopology().getShards(1).getReplicas(1));
        // The balancer's own moves are outside this window.
        simulation.requireOutcome(Commands.createScheduleUpdate("windows", "01:00-02:00"), OUTCOME_STATUS_OK);
        simulation.getCluster().getMembers().forEach(node -> node.getRaftHost().requestFlush());
        simulation.getScheduler().runFor(2_000);
        // With far larger disks elsewhere, the whole replica would move instead.
        long rowBytes = getStoredBytes(server);
        simulation.getCluster().getMembers().stream()
                .filter(node -> !node.isCoordinator())
                .forEach(node -> node.getDisk().setCapacity(5 * rowBytes / 2));
        simulation.getScheduler().runFor(5_000);
        fillDisk(server);
        simulation.getScheduler().runFor(5_000);
        assertThat(simulation.getCommittedState().getMapVersion()).isZero();
        assertThat(simulation.readStatus().getPendingChunkWorkList())
                .singleElement()
                .asString()
                .contains("sheds no chunk");

        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(10_000);

        assertThat(getStoredBytes(server)).isBetween(rowBytes * 70 / 100, rowBytes * 96 / 100);
        assertThat(simulation.readStatus().getPendingChunkWorkList()).isEmpty();
        simulation.checkHistory();
    }

    @Test
    void hotChunkIsListedFirst() {
        int hotChunk = simulation.getRecorder().getKeys().getChunk(7);
        for (int round = 0; round < 30; round++) {
            simulation.runOperations(OperationType.GET, Collections.nCopies(50, 7));
            simulation.runOperations(OperationType.GET, simulation.getAllKeys().subList(50 * round, 50 * round + 50));
            simulation.getScheduler().runFor(100);
        }

        TopChunksReply top = simulation
                .requireReply(callback -> simulation
                        .getOperator()
                        .sendRequest(
                                AdminRequest.newBuilder()
                                        .setTopChunks(
                                                TopChunksQuery.newBuilder().setLimit(3)),
                                5_000,
                                callback))
                .getTopChunks();

        assertThat(top.getHottest(0).getStart()).isEqualTo(new ChunkSpace(64).getFirstPosition(hotChunk));
        assertThat(top.getHottest(0).getOperationsPerSecond()).isBetween(350L, 650L);
        assertThat(top.getLargestList())
                .hasSize(3)
                .extracting(ChunkSummary::getByteCount)
                .isSortedAccordingTo(Collections.reverseOrder());
    }

    /** Shrinks the disk until the rows fill 97% of its usable space. The log gives way each time. */
    private void fillDisk(SimulatedNode server) {
        for (int step = 0; step < 8; step++) {
            DiskUsage usage = server.getStateStore().getDiskUsage();
            server.getDisk()
                    .setCapacity(usage.capacityBytes()
                            - usage.freeBytes()
                            + usage.reserveBytes()
                            + usage.liveTableBytes() * 3 / 97);
            simulation.getScheduler().runFor(1_000);
        }
    }

    private static long getStoredBytes(SimulatedNode server) {
        return server.getStateStore().getDiskUsage().liveTableBytes();
    }
}
