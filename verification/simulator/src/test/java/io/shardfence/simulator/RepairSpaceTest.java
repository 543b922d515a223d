package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another program fills one server's disk before or during a repair. There are five servers and one shard. */
class RepairSpaceTest extends OutageScenario {
    private static final int SHARD_BYTES = 1 << 20;
    private static final int LOG_MARGIN_BYTES = 1 << 10;
    private static final ByteString VALUE = ByteString.copyFrom(new byte[8 << 10]);

    /** Five times the repair timeout. */
    private static final long OBSERVATION_MS = 300_000;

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

    @Test
    void repairLeavesASuccessorThatRunsShortOfSpace() {
        List<SimulatedNode> spares = listServersWithoutReplica(0);
        SimulatedNode dead = listReplicas(0).get(2);
        dead.getProcess().powerOff();
        script.simulation.waitUntil(
                "the repair has a successor", () -> listReplicas(0).size() == 4);
        SimulatedNode successor =
                spares.stream().filter(listReplicas(0)::contains).findFirst().orElseThrow();

        successor.getDisk().setCapacity(successor.getDisk().getUsedByteCount() + SHARD_BYTES / 2);
        cluster.getScheduler().runFor(OBSERVATION_MS);

        assertThat(successor.isRunning()).isTrue();
        String problems = script.simulation.readStatus().getProblemsList().toString();
        KnownBugs.expectFailure(
                "replicas-5",
                () -> assertThat(listReplicas(0)).as(problems).hasSize(3).doesNotContain(dead, successor));
        successor.getDisk().resetCapacity();
        script.simulation.waitUntil(
                "the repair has ended", () -> !listReplicas(0).contains(dead));
    }

    @Test
    void completelyFullServerDeletesTheReplicaThatWasRebuiltElsewhere() {
        cluster.getScheduler().runFor(20_000);
        SimulatedNode full = listReplicas(0).get(2);
        FakeDisk disk = full.getDisk();
        long usedBytes = disk.getUsedByteCount();

        // A sync of the log without a free byte would end the simulated process, so only the flushes lack the space.
        disk.setCapacity(usedBytes + LOG_MARGIN_BYTES);
        AtomicLong usedByteLimit = new AtomicLong(usedBytes - LOG_MARGIN_BYTES);
        cluster.getScheduler().repeat(100, () -> disk.setFlushHung(disk.getUsedByteCount() > usedByteLimit.get()));
        script.simulation.waitUntil(
                "the replica is rebuilt elsewhere", () -> !listReplicas(0).contains(full));
        cluster.getScheduler().runFor(90_000);

        assertThat(full.isRunning()).isTrue();
        KnownBugs.expectFailure(
                "aging-2",
                () -> assertThat(disk.getUsedByteCount())
                        .as(full::describeState)
                        .isLessThan(usedBytes - SHARD_BYTES / 2));
        disk.resetCapacity();
        usedByteLimit.set(Long.MAX_VALUE);
        script.simulation.waitUntil(
                "the replica is deleted", () -> disk.getUsedByteCount() < usedBytes - SHARD_BYTES / 2);
    }
}
