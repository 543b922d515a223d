package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The scenario of {@code guarantees/volume_restore.py} in simulated time, where no read needs a second attempt. */
class ReadsAfterVolumeRestoreTest {
    private static final long TIMEOUT_MS = Simulation.PROGRESS_TIMEOUT_MS;
    /** That of a RESP request. */
    private static final long READ_TIMEOUT_MS = 1_800;

    private static final List<ByteString> KEYS = IntStream.range(0, 32)
            .mapToObj(index -> ByteString.copyFromUtf8("key-" + index))
            .toList();

    private Simulation simulation;

    static LongStream streamSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("shardfence.restore.seeds", 8));
    }

    /** {@code restore --volumes} exits at the first status without an unavailable shard. With an even seed, one server starts only then. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void everyReadSucceedsOnceNoShardIsReportedUnavailable(long seed) {
        simulation = new Simulation(seed, ClusterShape.createStopped(4, 6, 12, 6, 4), RuleSet.PRODUCTION, 1);
        SimulatedCluster cluster = simulation.getCluster();
        simulation.startCluster();
        cluster.allowRollback();
        assertThat(runOnAllKeys(cluster.startClient(), OperationKind.OPERATION_KIND_SET, TIMEOUT_MS))
                .noneMatch(DataResult::isFailure);
        SimulatedNode absentServer = cluster.getNode(7);
        boolean isDead = seed % 2 == 1;
        if (isDead) {
            runCommand(Commands.createMaintenance("dead", absentServer.getInfo().getName(), 3_600_000));
            absentServer.getProcess().crash();
            simulation.getScheduler().runFor(3_000);
        }
        restoreVolumes(absentServer);

        simulation.waitWhile(() -> Optional.of(readStatus())
                .filter(status -> status.getShardCount() == 0 || status.getUnavailableShardCount() > 0)
                .map(Object::toString));
        absentServer.start();

        SimulatedClient reader = cluster.startClient();
        for (int round = 0; round < 50; round++) {
            assertThat(runOnAllKeys(reader, OperationKind.OPERATION_KIND_GET, READ_TIMEOUT_MS))
                    .as("round %d", round)
                    .noneMatch(DataResult::isFailure)
                    .extracting(DataResult::value)
                    .containsExactlyInAnyOrderElementsOf(KEYS);
            simulation.getScheduler().runFor(200);
        }
    }

    private void restoreVolumes(SimulatedNode absentServer) {
        List<SimulatedNode> nodes = simulation.getCluster().getAllNodes();
        runCommand(Commands.createVolumeStop("snapshots"));
        Map<SimulatedNode, FakeDisk> snapshots = new LinkedHashMap<>();
        nodes.stream()
                .filter(SimulatedNode::isRunning)
                .forEach(node -> snapshots.put(node, node.getDisk().copy()));
        runCommand(Commands.createStartByStopId("start", "snapshots"));
        nodes.forEach(node -> node.getProcess().crash());
        snapshots.forEach(SimulatedNode::replaceDisk);
        simulation.getScheduler().runFor(10_000);
        nodes.stream().filter(node -> !node.equals(absentServer)).forEach(SimulatedNode::start);
        simulation.getScheduler().runFor(1_000);
        runCommand(Commands.createVolumeRestore("restore", false));
    }

    /** The value of a SET is its key. */
    private List<DataResult> runOnAllKeys(SimulatedClient client, OperationKind kind, long timeoutMs) {
        List<DataResult> results = new ArrayList<>();
        for (ByteString key : KEYS) {
            ByteString value = kind == OperationKind.OPERATION_KIND_SET ? key : ByteString.EMPTY;
            client.client().execute(kind, key, value, timeoutMs, results::add);
        }
        simulation.waitUntil("every operation ends", () -> results.size() == KEYS.size());
        return results;
    }

    private StatusReply readStatus() {
        AdminRequest request = AdminRequest.newBuilder()
                .setStatus(StatusQuery.getDefaultInstance())
                .build();
        return Operators.sendRequest(simulation, request, TIMEOUT_MS).getStatus();
    }

    private void runCommand(Command command) {
        assertThat(Operators.runCommand(simulation, command, TIMEOUT_MS))
                .matches(outcome -> outcome.getStatus() == OUTCOME_STATUS_OK);
    }
}
