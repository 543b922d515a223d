package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** After a power cut, {@code recover --trust-disks} continues a move's donor on disks from before the move. */
class TrustedDonorTest extends OutageScenario {
    private static final int DONOR = 0;
    private static final int RECIPIENT = 1;
    private static final List<Integer> MOVED_KEYS = IntStream.range(0, KEY_COUNT)
            .filter(key -> Positions.hashKey(LostNodesScript.createKey(key)) >>> 62 == 0)
            .boxed()
            .toList();

    /** Every value up to this one was written before the move. */
    private long lastValueBeforeMove;

    @Test
    void donorIsNotConfirmedBeforeTheRecipientHasReported() {
        restartAfterPowerCut(List.of(1, 2));
        trustDisks(getNodes(1, 2));
        trustDisks(listReplicas(DONOR).subList(0, 2));
        assertThat(isDonorInDoubt()).isTrue();

        trustDisks(listReplicas(RECIPIENT).subList(0, 2));

        assertThat(isRollbackReported()).isTrue();
        assertThat(readMovedValues()).allMatch(value -> value > lastValueBeforeMove);
        // Only a shard that has served nothing since it was continued yields without a confirmation.
        assertRecoveryServesCurrentRows(false);
    }

    @Test
    void donorServesNoStaleRowOnceTheCoordinatorsReportTheirRollback() {
        restartAfterPowerCut(List.of(1, 2));
        trustDisks(getNodes(1, 2));
        trustDisks(listReplicas(DONOR).subList(0, 2));
        script.simulation.waitUntil("the donor is confirmed without the recipient", () -> !isDonorInDoubt());

        trustDisks(listReplicas(RECIPIENT).subList(0, 2));

        assertThat(isRollbackReported()).isTrue();
        assertThat(readMovedValues()).allMatch(value -> value > lastValueBeforeMove);
        assertRecoveryServesCurrentRows(true);
    }

    @Test
    void currentCoordinatorsCorrectTheDonor() {
        restartAfterPowerCut(List.of());
        trustDisksInOrder(DONOR, RECIPIENT);
        assertThat(isRollbackReported()).isFalse();
        cluster.getScheduler().runFor(15_000);

        assertThat(readMovedValues()).hasSameSizeAs(MOVED_KEYS).allMatch(value -> value > lastValueBeforeMove);
    }

    @Test
    void donorServesNoStaleRowIfTheRecipientReportsFirst() {
        restartAfterPowerCut(List.of(1, 2));
        trustDisksInOrder(RECIPIENT, DONOR);
        assertThat(isRollbackReported()).isTrue();
        cluster.getScheduler().runFor(15_000);

        assertThat(readMovedValues()).allMatch(value -> value > lastValueBeforeMove);
    }

    /** Two of the donor's servers and {@code oldCoordinatorIds} start on old disks. One replica of each group stays down. */
    private void restartAfterPowerCut(List<Integer> oldCoordinatorIds) {
        startCluster(ClusterShape.createStopped(6, 2, 16, 2, 4));
        List<SimulatedNode> coordinators = getNodes(1, 2);
        List<SimulatedNode> donors = listReplicas(DONOR).subList(0, 2);
        List<SimulatedNode> recipients = listReplicas(RECIPIENT).subList(0, 2);
        assertThat(listReplicas(RECIPIENT)).doesNotContainAnyElementsOf(listReplicas(DONOR));
        List<SimulatedNode> oldNodes = Stream.concat(
                        donors.stream(), oldCoordinatorIds.stream().map(cluster::getNode))
                .toList();
        List<FakeDisk> oldDisks =
                oldNodes.stream().map(node -> node.getDisk().copy()).toList();
        lastValueBeforeMove = script.getLastValue();
        moveRangeAndWriteKeys();

        NodeFaults.powerOff(cluster.getAllNodes());
        IntStream.range(0, oldNodes.size()).forEach(index -> oldNodes.get(index).replaceDisk(oldDisks.get(index)));
        script.restartNodes(Stream.of(coordinators, donors, recipients)
                .flatMap(List::stream)
                .toList());
    }

    /** The coordinators come first. {@code firstShard} reports to them before {@code secondShard} has a leader. */
    private void trustDisksInOrder(int firstShard, int secondShard) {
        trustDisks(getNodes(1, 2));
        trustDisks(listReplicas(firstShard).subList(0, 2));
        trustDisks(listReplicas(secondShard).subList(0, 2));
    }

    private void moveRangeAndWriteKeys() {
        moveRange("job", "0%..25%", RECIPIENT);
        MOVED_KEYS.forEach(key -> script.writeKey(key, TIMEOUT_MS));
        cluster.getScheduler().runFor(3_000);
        assertThat(readMovedValues())
                .isNotEmpty()
                .hasSameSizeAs(MOVED_KEYS)
                .allMatch(value -> value > lastValueBeforeMove);
    }

    private void trustDisks(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.getProcess().defer(node.getRaftHost()::trustDisks));
        cluster.getScheduler().runFor(5_000);
    }

    private boolean isDonorInDoubt() {
        return cluster.findShardLeader(DONOR)
                .orElseThrow()
                .findShardState(DONOR)
                .doubtsOwnership();
    }

    private void assertRecoveryServesCurrentRows(boolean acceptsDataLoss) {
        recoverCoordinators(acceptsDataLoss);
        assertThat(readMovedValues()).hasSameSizeAs(MOVED_KEYS).allMatch(value -> value > lastValueBeforeMove);
    }

    private boolean isRollbackReported() {
        return script.runRequest(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()))
                .getStatus()
                .getRolledBack();
    }

    /** Returns the values of those {@link #MOVED_KEYS} that a new client can read. A refused read is no wrong answer. */
    private List<Long> readMovedValues() {
        SimulatedClient reader = cluster.startClient();
        List<Long> values = MOVED_KEYS.stream()
                .map(key -> script.simulation.<DataResult>awaitResult(callback -> reader.client()
                        .execute(
                                OPERATION_KIND_GET,
                                LostNodesScript.createKey(key),
                                ByteString.EMPTY,
                                TIMEOUT_MS,
                                callback)))
                .filter(result -> result.status() == DataResult.Status.OK)
                .map(result -> Long.parseLong(result.value().toStringUtf8()))
                .toList();
        reader.process().crash();
        return values;
    }
}
