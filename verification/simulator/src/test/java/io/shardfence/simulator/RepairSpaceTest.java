package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.StepDownRequest;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program fills one server's disk before or during a repair. There are five servers and one shard. */
class RepairSpaceTest extends OutageScenario {
    private static final int SHARD_BYTES = 1 << 20;
    private static final int LOG_MARGIN_BYTES = 1 << 10;
    private static final ByteString VALUE = ByteString.copyFrom(new byte[8 << 10]);

    /** Five times the repair timeout. */
    private static final long OBSERVATION_MS = 300_000;

    private static final long LEADERSHIP_MS = 3_000;

    @BeforeEach
    void fillShard() {
        startCluster(new ClusterShape(3, 5, 1, 3, 4, 1, 4, true, 256 << 10, 4_096, RaftOptions.DEFAULT));
        SimulatedClient writer = cluster.startClient();
        for (int index = 0; index < SHARD_BYTES / VALUE.size(); index++) {
            ByteString key = ByteString.copyFromUtf8("large-" + index);
            DataResult result = script.simulation.awaitResult(
                    callback -> writer.client().execute(OPERATION_KIND_SET, key, VALUE, TIMEOUT_MS, callback));
            assertThat(result.isFailure()).as("%s", result).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairLeavesASuccessorThatRunsShortOfSpace(boolean changesLeader) {
        List<SimulatedNode> spares = listServersWithoutReplica(0);
        SimulatedNode dead = listReplicas(0).get(2);
        dead.getProcess().powerOff();
        script.simulation.waitUntil(
                "the repair has a successor", () -> listReplicas(0).size() == 4);
        SimulatedNode successor =
                spares.stream().filter(listReplicas(0)::contains).findFirst().orElseThrow();

        successor.getDisk().setCapacity(successor.getDisk().getUsedByteCount() + SHARD_BYTES / 2);
        for (long elapsedMs = 0; elapsedMs < OBSERVATION_MS; elapsedMs += LEADERSHIP_MS) {
            cluster.getScheduler().runFor(LEADERSHIP_MS);
            if (changesLeader) {
                script.runRequest(AdminRequest.newBuilder().setStepDown(StepDownRequest.getDefaultInstance()));
            }
        }

        assertThat(successor.isRunning()).isTrue();
        String problems = script.simulation.readStatus().getProblemsList().toString();
        assertThat(listReplicas(0)).as(problems).hasSize(3).doesNotContain(dead, successor);
    }

    @Test
    void repairEndsOnItsSuccessorIfOnlyThatGetsSpace() {
        List<SimulatedNode> spares = listServersWithoutReplica(0);
        SimulatedNode dead = listReplicas(0).get(2);
        dead.getProcess().powerOff();
        script.simulation.waitUntil(
                "the repair has a successor", () -> listReplicas(0).size() == 4);
        SimulatedNode successor =
                spares.stream().filter(listReplicas(0)::contains).findFirst().orElseThrow();
        spares.forEach(spare -> spare.getDisk().setCapacity(spare.getDisk().getUsedByteCount() + SHARD_BYTES / 2));
        cluster.getScheduler().runFor(OBSERVATION_MS);
        assertThat(listReplicas(0)).hasSize(4).contains(dead, successor);

        successor.getDisk().resetCapacity();

        script.simulation.waitUntil(
                "the repair has ended", () -> !listReplicas(0).contains(dead));
        assertThat(listReplicas(0)).hasSize(3).contains(successor);
    }

    @Test
    void completelyFullServerDeletesTheReplicaThatWasRebuiltElsewhere() {
        cluster.getScheduler().runFor(20_000);
        SimulatedNode full = listReplicas(0).get(2);
        FakeDisk disk = full.getDisk();
        long usedBytes = disk.getUsedByteCount();

        // A sync of the log without a free byte would end the simulated process, so only the flushes lack the space.
        disk.setCapacity(usedBytes + LOG_MARGIN_BYTES);
        cluster.getScheduler()
                .repeat(100, () -> disk.setFlushHung(disk.getUsedByteCount() > usedBytes - LOG_MARGIN_BYTES));
        script.simulation.waitUntil(
                "the replica is rebuilt elsewhere", () -> !listReplicas(0).contains(full));
        cluster.getScheduler().runFor(90_000);

        assertThat(full.isRunning()).isTrue();
        assertThat(full.getDisk().getUsedByteCount()).as(full::describeState).isLessThan(usedBytes - SHARD_BYTES / 2);
        assertThat(full.isRecovered(cluster.getTopology()))
                .as(full::describeState)
                .isTrue();
        assertThat(script.countLostWrites()).isZero();
    }

    @Test
    void completelyFullServerKeepsAReplicaThatNoOtherServerCanTake() {
        cluster.getScheduler().runFor(20_000);
        listServersWithoutReplica(0).forEach(spare -> spare.getProcess().powerOff());
        SimulatedNode full = listReplicas(0).get(2);
        FakeDisk disk = full.getDisk();

        disk.setCapacity(disk.getUsedByteCount() + LOG_MARGIN_BYTES);
        disk.setFlushHung(true);
        cluster.getScheduler().runFor(OBSERVATION_MS);

        assertThat(full.getDisk()).isSameAs(disk);
        assertThat(full.getRaftHost().hasGroup(0)).isTrue();
    }
}
