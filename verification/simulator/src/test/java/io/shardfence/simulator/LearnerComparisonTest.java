package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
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
    void equalReplicaMovesWhileAnotherVoterIsDownAndAWholePassFollows() {
        startWithMissingRow(1);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.requireOutcome(
                Commands.createMaintenance(
                        "reboot", goodReplicas.get(0).getInfo().getName(), 3_600_000),
                OUTCOME_STATUS_OK);
        goodReplicas.get(0).getProcess().crash();

        removeServer(goodReplicas.get(1));
        waitUntilReplaced(goodReplicas.subList(1, 2));

        assertThat(simulation.readStatus().getScrub().getPendingShardCount()).isEqualTo(1);
        goodReplicas.get(0).start();
        simulation.waitWhile(() -> Optional.of(simulation.readStatus().getScrub())
                .filter(scrub -> scrub.getPendingShardCount() > 0)
                .map(String::valueOf));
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
