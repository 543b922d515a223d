package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_DELETE;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeTableFiles;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.raft.RaftLimits;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has all chunks. With three servers, no replica can leave a full disk. A simulated process crashes if its disk has no byte left. */
class FullDiskTest {
    private static final int CAPACITY_BYTES = 4 << 20;
    private static final ByteString VALUE = ByteString.copyFrom(new byte[8 << 10]);
    private static final int ROWS_PER_DISK = CAPACITY_BYTES / VALUE.size();
    private static final int OVERFILL_ROW_COUNT = ROWS_PER_DISK * 3 / 2;
    private static final long WRITE_INTERVAL_MS = 30;
    private static final long TIMEOUT_MS = 2_000;

    /** The window of entries in flight is small beside the disk's reserve, as it is in production. */
    private static final RaftOptions OPTIONS = RaftOptions.DEFAULT.withLimits(
            new RaftLimits(64 << 10, 15_000, 64 << 20, 128 << 20, 32 << 20, 16 << 10, 64 << 20));

    private Simulation simulation;
    private SimulatedCluster cluster;
    private List<SimulatedNode> replicas;

    @Test
    void fullFollowerKeepsItsReserveAndCatchesUpFromTheLog() {
        startCluster(3);
        SimulatedNode follower = overfillFollower("nearly full disk");

        follower.getDisk().resetCapacity();
        waitUntilRecovered(follower);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void diskThatFillsAfterItsLastWriteIsRepairedUnderAHold(int freeBytes) {
        startCluster(4);
        SimulatedNode follower = overfillFollower("nearly full disk");
        cluster.getScheduler().runFor(70_000);
        assertThat(getReplicas(0)).isEqualTo(replicas);

        follower.getDisk().setCapacity(follower.getDisk().getUsedByteCount() + freeBytes);
        cluster.getScheduler().runFor(55_000);
        assertThat(follower.isRunning()).isTrue();

        cluster.getScheduler().runFor(20_000);
        assertThat(getReplicas(0)).hasSize(3).doesNotContain(follower);
    }

    @Test
    void fullFollowerRecoversAfterDeletions() {
        startCluster(3);
        SimulatedNode follower = overfillFollower("nearly full disk");

        assertThat(writeRows(OPERATION_KIND_DELETE, ROWS_PER_DISK)).isEqualTo(ROWS_PER_DISK);
        waitUntilRecovered(follower);
    }

    @Test
    void fullFollowerRecoversAfterAMoveAway() {
        startClusterWithCapacity(2 * CAPACITY_BYTES);
        // The leader's disk is too small to retain the log for the follower.
        SimulatedNode follower = overfillFollower("waiting for disk space");
        for (int count = 0; count < 30; count++) {
            cluster.getScheduler().runFor(100);
            assertThat(simulation.readStatus().getProblems(0).getReason()).contains("waiting for disk space");
        }

        beginReshard();
        waitForCommit();
        waitUntilEmptied(follower);
        assertThat(getReplicas(0)).isEqualTo(replicas);
        assertThat(writeRows(OPERATION_KIND_SET, 10)).isEqualTo(10);
    }

    @Test
    void snapshotThatDoesNotFitIsNotFetchedAgain() {
        startClusterWithCapacity(2 * CAPACITY_BYTES);
        SimulatedNode follower = overfillFollower("waiting for disk space");
        cluster.getScheduler().runFor(15_000);
        long firstByteCount =
                follower.getRaftHost().getTransfers().getStatistics().receivedByteCount();

        assertThat(writeRows(OPERATION_KIND_SET, OVERFILL_ROW_COUNT)).isEqualTo(OVERFILL_ROW_COUNT);

        long repeatedByteCount =
                follower.getRaftHost().getTransfers().getStatistics().receivedByteCount() - firstByteCount;
        assertThat(repeatedByteCount).isLessThan(CAPACITY_BYTES / 2);

        follower.getDisk().setCapacity(100 * CAPACITY_BYTES);
        simulation.waitUntil(
                "the rebuild has ended",
                () -> follower.getRaftHost().describeRebuilds().isEmpty());
    }

    @Test
    void replicaLeavesASmallDiskIfOtherServersHaveLargeOnes() {
        startCluster(6);
        // The balancer's chunk moves are outside this window.
        simulation.requireOutcome(Commands.createScheduleUpdate("windows", "01:00-02:00"), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("initial-start"), OUTCOME_STATUS_OK);
        SimulatedNode follower = replicas.get(2);
        follower.getDisk().setCapacity(CAPACITY_BYTES);

        assertThat(writeRows(OPERATION_KIND_SET, OVERFILL_ROW_COUNT)).isEqualTo(OVERFILL_ROW_COUNT);
        assertThat(follower.isRunning()).isTrue();
        assertThat(getReplicas(0)).hasSize(3).doesNotContain(follower);
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        beginReshard();
        waitForCommit();
        assertThat(follower.getDisk().getUsedByteCount()).isLessThan(CAPACITY_BYTES / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobFreesADonorWhoseDisksAreAllNearlyFull(boolean isDrain) {
        startClusterWithCapacity(CAPACITY_BYTES * 3 / 2);
        replicas.forEach(node -> node.getDisk().setCapacity(CAPACITY_BYTES));

        int rowCount = writeRows(OPERATION_KIND_SET, 2 * ROWS_PER_DISK);
        assertThat(rowCount).isBetween(ROWS_PER_DISK * 8 / 10, ROWS_PER_DISK);
        // Discarding the last log entries must not bring the disks back above their reserve.
        replicas.forEach(node -> node.getDisk().setCapacity(CAPACITY_BYTES - 8L * VALUE.size()));
        cluster.getScheduler().runFor(TIMEOUT_MS);
        assertThat(writeRows(OPERATION_KIND_SET, 1)).isZero();

        beginJob(isDrain ? Commands.createDrain("job", 0) : createReshard());
        waitForCommit();
        replicas.forEach(this::waitUntilEmptied);
        assertThat(getReplicas(0)).isEqualTo(replicas);
        assertThat(getRowByteCount(cluster.findShardLeader(1).orElseThrow(), 1))
                .isGreaterThanOrEqualTo((long) rowCount * VALUE.size());
        assertThat(writeRows(OPERATION_KIND_SET, 10)).isEqualTo(10);
    }

    @Test
    void donorNeedsNoDiskSpaceForItsTableFiles() {
        startClusterWithCapacity(8 * CAPACITY_BYTES);
        writeRows(OPERATION_KIND_SET, ROWS_PER_DISK);
        List<FakeTableFiles> donorFiles = getReplicas(0).stream()
                .map(node -> node.getStateStore().getTableFiles())
                .toList();
        beginReshard();
        simulation.waitUntil(
                "the donor exported a file",
                () -> donorFiles.stream().anyMatch(files -> !files.listIds().isEmpty()));
        donorFiles.forEach(files -> files.setLacksSpace(true));

        waitForCommit();
    }

    @Test
    void growthIsRefusedWhileItsQuorumNeedsANearlyFullFollower() {
        startCluster(3);
        replicas.subList(1, 3).forEach(node -> node.getDisk().setCapacity(CAPACITY_BYTES));

        assertThat(writeRows(OPERATION_KIND_SET, 2 * ROWS_PER_DISK)).isBetween(ROWS_PER_DISK * 8 / 10, ROWS_PER_DISK);
        assertThat(writeRows(OPERATION_KIND_DELETE, ROWS_PER_DISK / 2)).isEqualTo(ROWS_PER_DISK / 2);
        replicas.forEach(this::waitUntilRecovered);
        assertThat(writeRows(OPERATION_KIND_SET, 10)).isEqualTo(10);
    }

    @Test
    void copyInTheLogWaitsForANearlyFullFollowerOfItsRecipient() {
        startCluster(6);
        writeRows(OPERATION_KIND_SET, 10);
        SimulatedNode follower = getReplicas(1).get(2);
        follower.getDisk().setCongested(true);
        cluster.getScheduler().runFor(TIMEOUT_MS);
        beginReshard();
        cluster.getScheduler().runFor(TIMEOUT_MS);

        assertThat(simulation.readJob("job").getWaitingFor()).contains("disk space on shard 1");
        assertThat(follower.getDisk().getUsedByteCount()).isLessThan(VALUE.size());
        follower.getDisk().setCongested(false);
        waitForCommit();
    }

    private void startCluster(int serverCount) {
        simulation = new Simulation(
                1,
                new ClusterShape(3, serverCount, 2, 3, 16, 1, 8, true, 256 << 10, 4_096, OPTIONS),
                RuleSet.PRODUCTION,
                1);
        cluster = simulation.getCluster();
        simulation.startCluster();
        replicas = getReplicas(0);
    }

    /** Starts six servers whose disks are of equal size, so that no replica moves to another. */
    private void startClusterWithCapacity(int capacityBytes) {
        startCluster(6);
        Stream.concat(replicas.stream(), getReplicas(1).stream())
                .forEach(node -> node.getDisk().setCapacity(capacityBytes));
    }

    private SimulatedNode overfillFollower(String expectedReason) {
        SimulatedNode follower = replicas.get(2);
        follower.getDisk().setCapacity(CAPACITY_BYTES);
        assertThat(writeRows(OPERATION_KIND_SET, OVERFILL_ROW_COUNT)).isEqualTo(OVERFILL_ROW_COUNT);
        assertThat(follower.isRunning()).isTrue();
        assertThat(follower.getDisk().getUsedByteCount()).isLessThan(CAPACITY_BYTES);
        assertThat(simulation.readStatus().getProblems(0).getReason()).contains(expectedReason);
        return follower;
    }

    /** Returns how many writes succeeded before the first that failed. */
    private int writeRows(OperationKind kind, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            ByteString key = ByteString.copyFromUtf8("row" + index);
            ByteString value = kind == OPERATION_KIND_SET ? VALUE : ByteString.EMPTY;
            DataResult result = simulation.awaitResult(callback ->
                    simulation.getOperator().getClient().client().execute(kind, key, value, TIMEOUT_MS, callback));
            if (result.isFailure()) {
                return index;
            }
            cluster.getScheduler().runFor(WRITE_INTERVAL_MS);
        }
        return rowCount;
    }

    private void beginReshard() {
        beginJob(createReshard());
    }

    private static Command createReshard() {
        return Commands.createReshard("job", "0%..100%", List.of(1));
    }

    private void beginJob(Command command) {
        simulation.requireOutcome(command, OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
    }

    private void waitForCommit() {
        simulation.waitWhile(() -> Optional.of(simulation.readJob("job"))
                .filter(job -> job.getState() != JobState.JOB_STATE_COMMITTED)
                .map(String::valueOf));
    }

    private void waitUntilRecovered(SimulatedNode node) {
        simulation.waitWhile(() ->
                simulation.readStatus().getProblemsList().stream().findFirst().map(String::valueOf));
        long expectedByteCount = getRowByteCount(cluster.findShardLeader(0).orElseThrow(), 0);
        simulation.waitUntil(
                "it applied the log",
                () -> node.findShardState(0) != null && getRowByteCount(node, 0) == expectedByteCount);
    }

    /** Stops the balancer, which would move chunks back. */
    private void waitUntilEmptied(SimulatedNode node) {
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        waitUntilRecovered(node);
        simulation.waitUntil("its space is free", () -> node.getDisk().getUsedByteCount() < CAPACITY_BYTES / 2);
    }

    private static long getRowByteCount(SimulatedNode node, int shard) {
        return Objects.requireNonNull(node.findShardState(shard)).getByteCount();
    }

    private List<SimulatedNode> getReplicas(int shard) {
        return cluster.getTopology().getShards(shard).getReplicasList().stream()
                .map(cluster::getNode)
                .toList();
    }
}
