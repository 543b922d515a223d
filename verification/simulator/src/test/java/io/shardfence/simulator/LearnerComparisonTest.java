package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ShardsQuery;
import io.shardfence.protocol.wire.StartScrubCommand;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers of shard 0 are removed or lost, while the source of every new replica lacks a row. */
class LearnerComparisonTest extends WrongRowScenario {
    private SimulatedNode source;
    private List<SimulatedNode> goodReplicas;
    private List<String> expected;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void removalOfBothGoodReplicasKeepsTheRow(long seed) {
        startWithMissingRow(seed);

        goodReplicas.forEach(this::removeServer);
        simulation.waitUntil(
                "the row is repaired on the source", () -> readRows(source, 0).equals(expected));
        waitUntilReplaced(goodReplicas);

        assertThat(getReplicas())
                .hasSize(3)
                .allSatisfy(node -> assertThat(readRows(node, 0)).isEqualTo(expected));
        // The source and at least one learner that had copied its gap.
        assertThat(simulation.readStatus().getScrub().getOutvotedReplicaCount()).isGreaterThan(1);
    }

    @Test
    void lastGoodReplicaStaysAfterARepairFromTheSource() {
        startWithMissingRow(1);
        // Without the pass that follows a rebuild, only the learner's comparison can find the difference.
        cluster.getNetwork()
                .addFilter(
                        (sender, receiver, lane, message) -> !message.getScrub().hasRequestsPass());
        goodReplicas.get(0).getProcess().crash();
        removeServer(goodReplicas.get(0));
        waitUntilReplaced(goodReplicas.subList(0, 1));

        removeServer(goodReplicas.get(1));
        waitUntilUndecided();
        simulation.getScheduler().runFor(60_000);

        assertThat(getReplicas()).contains(goodReplicas.get(1));
        assertThat(readRows(goodReplicas.get(1), 0)).isEqualTo(expected);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        waitUntilReplaced(goodReplicas);
    }

    @Test
    void leavingReplicaIsComparedWhileAnotherVoterIsDown() {
        startWithMissingRow(1);
        simulation.requireOutcome(
                Commands.createMaintenance(
                        "reboot", goodReplicas.get(0).getInfo().getName(), 3_600_000),
                OUTCOME_STATUS_OK);
        goodReplicas.get(0).getProcess().crash();

        removeServer(goodReplicas.get(1));
        simulation.getScheduler().runFor(60_000);

        assertThat(readRows(goodReplicas.get(1), 0)).isEqualTo(expected);
        goodReplicas.get(0).start();
        waitUntilReplaced(goodReplicas.subList(1, 2));
        assertThat(getReplicas())
                .allSatisfy(node -> assertThat(readRows(node, 0)).isEqualTo(expected));
    }

    @Test
    void equalReplicaMovesWhileAnotherVoterIsDown() {
        startWithEqualReplicasAndACrashedVoter();

        removeServer(goodReplicas.get(1));
        waitUntilReplaced(goodReplicas.subList(1, 2));

        assertThat(readSpareCount()).isZero();
        goodReplicas.get(0).start();
        waitForSpare();
        assertThat(getReplicas())
                .hasSize(3)
                .allSatisfy(node -> assertThat(readRows(node, 0)).isEqualTo(readRows(source, 0)));
    }

    @Test
    void equalReplicaMovesWhileAnotherVoterIsDownAndAWholePassFollows() {
        startWithEqualReplicasAndACrashedVoter();
        // A requested pass takes the place of the comparison of two replicas.
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("scrub")
                        .setStartScrub(StartScrubCommand.getDefaultInstance())
                        .build(),
                OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "the pass is requested",
                () -> getLeader().findShardState(0).getFence().getScrubRequestCount() > 0);

        removeServer(goodReplicas.get(1));
        waitUntilReplaced(goodReplicas.subList(1, 2));

        assertThat(simulation.readStatus().getScrub().getPendingShardCount()).isEqualTo(1);
        goodReplicas.get(0).start();
        simulation.waitWhile(() -> Optional.of(simulation.readStatus().getScrub())
                .filter(scrub -> scrub.getPendingShardCount() > 0)
                .map(String::valueOf));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void repairFromTheSourceLeavesNoSpareUntilTheRowIsRight(long seed) {
        startWithMissingRow(seed);
        goodReplicas.get(0).getProcess().crash();
        removeServer(goodReplicas.get(0));
        waitUntilReplaced(goodReplicas.subList(0, 1));

        for (int count = 0; count < 100; count++) {
            assertThat(readSpareCount()).isZero();
            simulation.getScheduler().runFor(50);
        }
        waitUntilUndecided();

        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        waitForSpare();
    }

    @Test
    void repairIsComparedWithOneReplicaThatIsNotItsSource() {
        startWithMissingRow(1);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        Set<Integer> origins = new TreeSet<>();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (message.getScrub().hasDigest()
                    && getLeader().findShardState(0).getScrub().getComparison().hasCursor()) {
                origins.add(message.getScrub().getOriginNode());
            }
            return true;
        });
        goodReplicas.get(0).getProcess().crash();
        removeServer(goodReplicas.get(0));
        waitUntilReplaced(goodReplicas.subList(0, 1));

        waitForSpare();

        ScrubProgress progress = getLeader().findShardState(0).getScrub();
        assertThat(progress.getComparison().hasCursor()).isFalse();
        assertThat(progress.getComparison().getNodesList())
                .hasSize(2)
                .contains(goodReplicas.get(1).getId())
                .doesNotContain(source.getId());
        assertThat(origins)
                .containsExactlyInAnyOrder(source.getId(), goodReplicas.get(1).getId());
    }

    @Test
    void voterThatWasDownAtThePromotionKeepsItsRowsUntilAComparison() {
        startWithMissingRow(1);
        dropComparisonRequests();
        SimulatedNode leavingVoter = replaceCrashedVoter(0);
        goodReplicas.get(1).getProcess().crash();
        assertThat(getReplicas().stream().filter(SimulatedNode::isRunning))
                .hasSize(2)
                .allSatisfy(node -> assertThat(readRows(node, 0)).hasSize(KEY_COUNT - 1));

        leavingVoter.start();
        assertThat(readRows(leavingVoter, 0)).isEqualTo(expected);
        simulation.getScheduler().runFor(60_000);

        assertThat(leavingVoter.getDisk().hasDiscardedStores()).isTrue();
        leavingVoter.getProcess().crash();
        leavingVoter.start();
        simulation.getScheduler().runFor(10_000);
        assertThat(leavingVoter.getDisk().hasDiscardedStores()).isTrue();
    }

    @Test
    void formerVoterArchivesItsRowsIfAllVotersWereCopiedFromOneMeanwhile() {
        startWithMissingRow(1);
        FakeNetwork.MessageFilter filter = dropDigests();
        SimulatedNode leavingVoter = replaceCrashedVoter(0);
        replaceCrashedVoter(1);
        cluster.getNetwork().removeFilter(filter);
        waitForSpare();

        leavingVoter.start();

        simulation.waitUntil(
                "the rows are archived", () -> leavingVoter.getDisk().hasArchivedDiscardedStores());
    }

    @Test
    void formerVoterDeletesItsRowsAfterTheComparisonOfItsSuccessor() {
        startWithMissingRow(1);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        FakeNetwork.MessageFilter filter = dropDigests();
        SimulatedNode leavingVoter = replaceCrashedVoter(0);
        leavingVoter.start();
        simulation.getScheduler().runFor(30_000);
        assertThat(leavingVoter.getDisk().hasDiscardedStores()).isTrue();

        cluster.getNetwork().removeFilter(filter);

        simulation.waitUntil(
                "the rows are deleted", () -> !leavingVoter.getDisk().hasDiscardedStores());
        assertThat(leavingVoter.getDisk().hasArchivedDiscardedStores()).isFalse();
    }

    @Test
    void voterThatWasComparedWithItsSuccessorKeepsNoRows() {
        startWithMissingRow(1);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        cluster.getNetwork()
                .addFilter(
                        (sender, receiver, lane, message) -> !message.getScrub().hasRequestsVerdict());
        SimulatedNode leavingVoter = goodReplicas.get(0);

        removeServer(leavingVoter);

        simulation.waitUntil("the replica is deleted", () -> leavingVoter.findShardState(0) == null);
        assertThat(leavingVoter.getDisk().hasDiscardedStores()).isFalse();
    }

    private SimulatedNode replaceCrashedVoter(int goodReplicaIndex) {
        SimulatedNode voter = goodReplicas.get(goodReplicaIndex);
        voter.getProcess().crash();
        removeServer(voter);
        waitUntilReplaced(List.of(voter));
        return voter;
    }

    private int readSpareCount() {
        return simulation
                .requireReply(callback -> simulation
                        .getOperator()
                        .sendRequest(
                                AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()),
                                OperatorClient.MAX_TIMEOUT_MS,
                                callback))
                .getShards()
                .getShards(0)
                .getSpareReplicaCount();
    }

    private void waitForSpare() {
        simulation.waitWhile(() -> Optional.of("shard 0 has no spare replica").filter(problem -> readSpareCount() < 1));
    }

    private void startWithEqualReplicasAndACrashedVoter() {
        startWithMissingRow(1);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.requireOutcome(
                Commands.createMaintenance(
                        "reboot", goodReplicas.get(0).getInfo().getName(), 3_600_000),
                OUTCOME_STATUS_OK);
        goodReplicas.get(0).getProcess().crash();
    }

    private void startWithMissingRow(long seed) {
        startCluster(
                seed,
                new ClusterShape(3, 5, 1, 3, 8, 1, 4, false, 256, 4_096, RaftOptions.DEFAULT),
                RuleSet.PRODUCTION);
        // The log must not be enough for a learner.
        simulation.getScheduler().runFor(60_000);
        source = getLeader();
        goodReplicas =
                getReplicas().stream().filter(node -> !node.equals(source)).toList();
        expected = readRows(source, 0);
        injectFault(source, Fault.MISSING, 17);
        cluster.getNetwork()
                .addFilter(
                        (sender, receiver, lane, message) -> readRows(source, 0).equals(expected)
                                || source.getRaftHost().describeRebuilds().size() > 0
                                || createOfferFilter(source).accept(sender, receiver, lane, message));
    }

    private void removeServer(SimulatedNode node) {
        String name = node.getInfo().getName();
        simulation.requireOutcome(
                Commands.createNodeChange(
                        "remove-" + name, ChangeNodeCommand.newBuilder().setRemove(name)),
                OUTCOME_STATUS_OK);
    }

    private void waitUntilReplaced(List<SimulatedNode> nodes) {
        simulation.waitUntil(
                nodes + " have no replica", () -> getReplicas().stream().noneMatch(nodes::contains));
    }
}
