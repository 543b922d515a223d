package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.Set;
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

    /** arrivals-1. */
    @Test
    void donorWaitsForARecipientWhoseServersAreDown() {
        trustDisksWithoutRecipient(List.of(1, 2));

        assertThat(isRollbackReported()).isFalse();
        assertThat(readMovedValues()).isEmpty();
        assertThat(isDonorInDoubt()).isTrue();
        assertThat(readWarnings()).contains("shard 0 cannot serve without a report from shard 1");

        script.restartNodes(listReplicas(RECIPIENT));
        script.simulation.waitUntil(
                "the recipient has a leader",
                () -> cluster.findShardLeader(RECIPIENT).isPresent());
        cluster.getScheduler().runFor(15_000);
        assertThat(isRollbackReported()).isTrue();
        assertRecoveryServesCurrentRows(false);
    }

    @Test
    void donorServesOnceTheSilentShardsServersAreDeclaredLost() {
        trustDisksWithoutRecipient(List.of());
        assertThat(isDonorInDoubt()).isTrue();

        script.simulation.<Message>awaitResult(
                callback -> script.sendRequest(listReplicas(RECIPIENT), false, callback));

        script.simulation.waitUntil("the donor is corrected", () -> !isDonorInDoubt());
        assertThat(countReadableRows()).isPositive();
        assertThat(readMovedValues()).isEmpty();
    }

    /** The donor has no doubt, because all its replicas and its commit witnesses start on old disks. */
    @Test
    void donorServesNoStaleRowOnceTheCoordinatorsReportTheirRollback() {
        startCluster(ClusterShape.createStopped(9, 3, 16, 3, 4));
        List<SimulatedNode> oldNodes = cluster.getAllNodes().stream()
                .filter(node -> !listReplicas(RECIPIENT).contains(node))
                .toList();
        cutPowerAfterMove(oldNodes);
        script.restartNodes(oldNodes);
        cluster.getScheduler().runFor(15_000);
        assertThat(readMovedValues()).isNotEmpty().allMatch(value -> value <= lastValueBeforeMove);

        script.restartNodes(listReplicas(RECIPIENT));
        script.simulation.waitUntil(
                "the recipient has a leader",
                () -> cluster.findShardLeader(RECIPIENT).isPresent());
        cluster.getScheduler().runFor(5_000);

        assertThat(isRollbackReported()).isTrue();
        assertThat(readMovedValues()).allMatch(value -> value > lastValueBeforeMove);
        assertRecoveryServesCurrentRows(true);
    }

    /** arrivals-1. */
    @Test
    void donorServesNoStaleRowWhileTheRecipientsServersRunWithoutALeader() {
        trustDisksWithoutRecipient(List.of(1, 2));
        blockRecipientLinks();
        script.restartNodes(listReplicas(RECIPIENT));
        cluster.getScheduler().runFor(30_000);

        assertThat(readMovedValues()).isEmpty();
        assertThat(readWarnings()).contains("stop one of its servers at a time");

        List<SimulatedNode> lostNodes = listReplicas(RECIPIENT).subList(0, 2);
        NodeFaults.powerOff(lostNodes);
        AdvisedOperator operator = new AdvisedOperator(script, lostNodes);
        operator.followAdvice();

        assertThat(operator.hasAcceptedContradictions).isFalse();
        assertThat(readMovedValues()).hasSameSizeAs(MOVED_KEYS).allMatch(value -> value > lastValueBeforeMove);
        assertThat(countReadableRows()).isEqualTo(KEY_COUNT);
    }

    @Test
    void donorServesOnceASilentShardWithRunningServersIsGivenUp() {
        trustDisksWithoutRecipient(List.of());
        List<SimulatedNode> recipients = listReplicas(RECIPIENT);
        recipients.forEach(node -> node.replaceDisk(new FakeDisk(cluster.getScheduler())));
        script.restartNodes(recipients);
        cluster.getScheduler().runFor(30_000);
        assertThat(isDonorInDoubt()).isTrue();
        assertThat(readWarnings()).contains("stop one of its servers at a time");

        NodeFaults.powerOff(recipients.subList(0, 1));
        cluster.getScheduler().runFor(5_000);
        script.planRecovery(recipients.subList(0, 1));
        cluster.getScheduler().runFor(5_000);
        assertThat(isDonorInDoubt()).isTrue();
        LostNodesReply reply = script.recoverNodes(recipients.subList(0, 1));

        assertThat(reply.getProblem()).contains("no replica of shard 1 survives");
        assertThat(isDonorInDoubt()).isFalse();
        assertThat(countReadableRows()).isPositive();
        assertThat(readMovedValues()).isEmpty();
    }

    /** The filter stands for a node of 0.7.0 that runs the request, and so does not name the shards without a survivor. */
    @Test
    void donorServesOnceAnEarlierReleaseHasGivenUpASilentShard() {
        trustDisksWithoutRecipient(List.of());
        List<SimulatedNode> recipients = listReplicas(RECIPIENT);
        recipients.forEach(node -> node.replaceDisk(new FakeDisk(cluster.getScheduler())));
        script.restartNodes(recipients.subList(1, 3));
        cluster.getScheduler().runFor(5_000);
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        !message.getLostNodes().hasAbandonedShards());

        script.sendRequest(recipients.get(1), recipients.subList(0, 1), false, reply -> {});
        cluster.getScheduler().runFor(TIMEOUT_MS);

        assertThat(cluster.getTopology().getLostNodesList())
                .containsExactly(recipients.get(0).getId());
        boolean isInDoubt = isDonorInDoubt();
        KnownBugs.expectFailure("resume-3", () -> assertThat(isInDoubt).isFalse());
    }

    /** Coordinator 1 never restarts, and has the recipient's report from before the move. */
    @Test
    void reportFromBeforeTheElectionDoesNotEndTheWait() {
        startCluster(ClusterShape.createStopped(9, 3, 16, 3, 4));
        List<SimulatedNode> oldNodes = Stream.concat(
                        listReplicas(DONOR).subList(0, 2).stream(), listReplicas(2).stream())
                .toList();
        // Coordinator 2 gets the shorter log, so that coordinator 1 is elected.
        FakeDisk coordinatorDisk = cluster.getNode(2).getDisk().copy();
        var unused = runCommand(Commands.createAbort("abort", "unknown-job"));
        cluster.getScheduler().runFor(3_000);
        cluster.getNetwork().isolateNodes(Set.of(1));
        cluster.getScheduler().runFor(5_000);
        List<FakeDisk> oldDisks = copyDisksAndMoveRange(oldNodes);
        NodeFaults.powerOff(
                cluster.getAllNodes().stream().filter(node -> node.getId() != 1).toList());
        replaceDisks(oldNodes, oldDisks);
        cluster.getNode(2).replaceDisk(coordinatorDisk);
        cluster.getNetwork().unblockAllLinks();
        script.restartNodes(getNodes(2));
        script.restartNodes(oldNodes);

        trustCoordinatorsAndDonor();

        assertThat(readMovedValues()).isEmpty();
        assertThat(readWarnings()).contains("shard 0 cannot serve without a report from shard 1");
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

    /** One replica of each group stays down. */
    private void restartAfterPowerCut(List<Integer> oldCoordinatorIds) {
        cutPowerAfterMove(2, oldCoordinatorIds);
        script.restartNodes(Stream.of(
                        getNodes(1, 2),
                        listReplicas(DONOR).subList(0, 2),
                        listReplicas(RECIPIENT).subList(0, 2))
                .flatMap(List::stream)
                .toList());
    }

    /** Two of the donor's servers and {@code oldCoordinatorIds} get old disks. */
    private void cutPowerAfterMove(int shardCount, List<Integer> oldCoordinatorIds) {
        startCluster(ClusterShape.createStopped(3 * shardCount, shardCount, 16, shardCount, 4));
        List<SimulatedNode> donors = listReplicas(DONOR).subList(0, 2);
        assertThat(listReplicas(RECIPIENT)).doesNotContainAnyElementsOf(listReplicas(DONOR));
        // A third shard's current disks would show the rollback, because it logs the stop after the move.
        List<SimulatedNode> bystanders = shardCount > 2 && !oldCoordinatorIds.isEmpty() ? listReplicas(2) : List.of();
        List<SimulatedNode> oldNodes = Stream.concat(
                        Stream.concat(donors.stream(), bystanders.stream()),
                        oldCoordinatorIds.stream().map(cluster::getNode))
                .toList();
        cutPowerAfterMove(oldNodes);
    }

    private void cutPowerAfterMove(List<SimulatedNode> oldNodes) {
        List<FakeDisk> oldDisks = copyDisksAndMoveRange(oldNodes);
        NodeFaults.powerOff(cluster.getAllNodes());
        replaceDisks(oldNodes, oldDisks);
    }

    private List<FakeDisk> copyDisksAndMoveRange(List<SimulatedNode> nodes) {
        List<FakeDisk> disks = nodes.stream().map(node -> node.getDisk().copy()).toList();
        lastValueBeforeMove = script.getLastValue();
        moveRangeAndWriteKeys();
        return disks;
    }

    private static void replaceDisks(List<SimulatedNode> nodes, List<FakeDisk> disks) {
        IntStream.range(0, nodes.size()).forEach(index -> nodes.get(index).replaceDisk(disks.get(index)));
    }

    /** The coordinators come first. {@code firstShard} reports to them before {@code secondShard} has a leader. */
    private void trustDisksInOrder(int firstShard, int secondShard) {
        trustDisks(getNodes(1, 2));
        trustDisks(listReplicas(firstShard).subList(0, 2));
        trustDisks(listReplicas(secondShard).subList(0, 2));
    }

    /** A third shard runs, because servers serve only beside most witness shards. */
    private void trustDisksWithoutRecipient(List<Integer> oldCoordinatorIds) {
        cutPowerAfterMove(3, oldCoordinatorIds);
        script.restartNodes(Stream.of(getNodes(1, 2), listReplicas(DONOR).subList(0, 2), listReplicas(2))
                .flatMap(List::stream)
                .toList());
        trustCoordinatorsAndDonor();
    }

    private void trustCoordinatorsAndDonor() {
        trustDisks(getNodes(1, 2));
        // The manual says to repeat the command while a shard waits.
        for (int count = 0; count < 3; count++) {
            trustDisks(listReplicas(DONOR).subList(0, 2));
        }
        cluster.getScheduler().runFor(60_000);
    }

    /** The recipient's servers then cannot elect a leader. */
    private void blockRecipientLinks() {
        List<Integer> recipientIds = cluster.getTopology().getShards(RECIPIENT).getReplicasList();
        recipientIds.forEach(
                sender -> recipientIds.forEach(receiver -> cluster.getNetwork().blockLink(sender, receiver)));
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

    private String readWarnings() {
        return String.join("\n", script.simulation.readStatus().getWarningsList());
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
