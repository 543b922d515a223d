package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.KeySpace;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Six servers have six shards, which begin with 12 chunks. */
class SplitScenariosTest {
    private static final int CHUNK_COUNT = 12;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(6, 6, CHUNK_COUNT, 6, 8), RuleSet.PRODUCTION, 600);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final KeySpace keys = simulation.getRecorder().getKeys();
    private final List<Integer> hotKeys = keys.findKeys(RoaringBitmap.bitmapOf(0));

    SplitScenariosTest() {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
    }

    @Test
    void hotChunkSplitsOnlyAfterTheHoldAndItsLoadSpreads() {
        readKeys(hotKeys, 50_000);
        assertThat(cluster.getTopology().getChunkCount()).isEqualTo(CHUNK_COUNT);

        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        readUntilHotKeysAreSpread();
        readKeys(hotKeys, 10_000);

        assertThat(countOwners(hotKeys)).isGreaterThan(1);
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        simulation.checkHistory();
    }

    @Test
    void hotChunkSplitsWhileTheLeaderChangesEveryThreeSeconds() {
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.getScheduler().repeat(3_000, () -> simulation.getOperator().requestStepDown(3_000));

        readUntilHotKeysAreSpread();

        assertThat(cluster.getTopology().getChunkCount()).isGreaterThan(CHUNK_COUNT);
    }

    @Test
    void singleHotKeyCausesNoSplit() {
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);

        readKeys(Collections.nCopies(hotKeys.size(), hotKeys.get(0)), 60_000);

        assertThat(cluster.getTopology().getChunkCount()).isEqualTo(CHUNK_COUNT);
    }

    @Test
    void unlimitedSplitSizeAlsoBarsASplitForLoad() {
        simulation.requireOutcome(
                Commands.createSettingsUpdate("settings", Settings.newBuilder().setSplitChunkBytes(0)),
                OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);

        readKeys(hotKeys, 60_000);

        assertThat(cluster.getTopology().getChunkCount()).isEqualTo(CHUNK_COUNT);
    }

    @Test
    void clientWithTheInitialChunkCountLearnsBothHalvesWithoutACoordinator() {
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        readUntilHotKeysAreSpread();
        simulation.requireOutcome(Commands.createStop("stop", "default", true), OUTCOME_STATUS_OK);
        cluster.getMembers().stream()
                .filter(SimulatedNode::isCoordinator)
                .forEach(node -> node.getProcess().crash());
        SimulatedClient client = cluster.startClient();
        writeKeys(client);

        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            assertThat(message.getDataReply().getResultsList())
                    .noneMatch(result -> result.getCode() == ResultCode.RESULT_CODE_NOT_OWNER);
            return true;
        });
        writeKeys(client);
    }

    private void writeKeys(SimulatedClient client) {
        for (int key : hotKeys) {
            DataResult result = simulation.awaitResult(callback ->
                    simulation.getRecorder().executeOperation(client, OperationType.SET, key, 5_000, callback));
            assertThat(result.isFailure()).isFalse();
        }
    }

    private void readUntilHotKeysAreSpread() {
        simulation.waitWhile(() -> {
            readKeys(hotKeys, 1_000);
            return countOwners(hotKeys) > 1 ? Optional.empty() : Optional.of("one shard owns all hot keys");
        });
    }

    private void readKeys(List<Integer> batch, long durationMs) {
        long endMs = simulation.getScheduler().getNowMs() + durationMs;
        while (simulation.getScheduler().getNowMs() < endMs) {
            simulation.runOperations(OperationType.GET, batch);
            simulation.getScheduler().runFor(12);
        }
    }

    private long countOwners(List<Integer> batch) {
        return IntStream.range(0, cluster.getShape().shardCount())
                .filter(shard -> batch.stream()
                        .anyMatch(key ->
                                simulation.getCommittedState().getChunks(shard).contains(keys.getChunk(key))))
                .count();
    }
}
