package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ReplicaOrigin;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.WrongRows;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica lacks a row without a checksum error, and no comparison has covered that row yet. */
class UncomparedRowsTest extends WrongRowScenario {
    private static final int RECIPIENT = 1;

    @Test
    void rowThatTheLeaderLacksIsNotReadAsMissing() {
        startCluster();
        dropDigests();

        injectFault(getLeader(), Fault.MISSING, 17);

        long missingCount = countMissingRows();
        KnownBugs.expectFailure("rows-1", () -> assertThat(missingCount).isZero());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stagedRowThatTheSourceOfARebuildLacksSurvivesTheScrub(boolean restartsRebuiltNode) {
        SimulatedNode source = stageRowsUnderHold();
        List<SimulatedNode> followers = listOtherServers(source);
        byte[] key = listRecipientKeys(source).get(0);
        getServers().forEach(SimulatedNode::markWrongRows);
        source.getStateStore().delete(key);

        rebuildRecipient(followers.get(0), source);
        if (restartsRebuiltNode) {
            followers.get(0).getProcess().crash();
            followers.get(0).start();
        }
        commitMove();
        runScrub();

        assertThat(followers.get(1).getStateStore().get(key)).isNotNull();
        assertThat(simulation.readStatus().getScrub().getConflictingShardCount())
                .isOne();
        assertThat(countMissingRows()).isZero();
    }

    @Test
    void commitOfInheritedRowsRepeatsTheComparison() {
        SimulatedNode source = stageRowsUnderHold();
        getServers().forEach(SimulatedNode::markWrongRows);
        source.getStateStore().delete(listRecipientKeys(source).get(0));
        rebuildRecipient(listOtherServers(source).get(0), source);

        commitMove();

        waitUntilUndecided();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rebuildsWithRightStagedRowsCauseNoOutage(int rebuildCount) {
        SimulatedNode source = stageRowsUnderHold();
        listOtherServers(source).subList(0, rebuildCount).forEach(node -> rebuildRecipient(node, source));

        commitMove();
        simulation.getScheduler().runFor(30_000);

        assertThat(simulation.readStatus().getScrub().getPendingShardCount()).isZero();
        assertThat(getServers())
                .allMatch(node -> new ReplicaOrigin(node.findShardState(RECIPIENT)).getCopiedFromNode() == 0);
        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .allMatch(result -> result.status() == DataResult.Status.OK);
    }

    @Test
    void stagedRowThatAnUncomparedSourceLacksSurvivesTheScrub() {
        startCluster();
        simulation.requireOutcome(Commands.createReshard("first", "0%..50%", RECIPIENT), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "the first job has committed",
                () -> simulation.getCommittedState().getMapVersion() > 0);
        simulation.getScheduler().runFor(30_000);
        SimulatedNode leader = cluster.findShardLeader(RECIPIENT).orElseThrow();
        SimulatedNode source = listOtherServers(leader).get(0);
        int ownedRowCount = listRecipientKeys(leader).size();
        var digestFilter = dropDigests();
        replaceRecipientState(source, leader);
        simulation.requireOutcome(Commands.createReshard("job", "50%..100%", RECIPIENT), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "every recipient has staged rows",
                () -> getServers().stream()
                        .allMatch(node -> listRecipientKeys(node).size() > ownedRowCount));
        simulation.requireOutcome(Commands.createStop("hold"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(10_000);
        getServers().forEach(SimulatedNode::markWrongRows);
        source.getStateStore().delete(listRecipientKeys(source).get(ownedRowCount));

        replaceRecipientState(listOtherServers(leader).get(1), source);
        cluster.getNetwork().removeFilter(digestFilter);
        simulation.getScheduler().runFor(60_000);
        commitMove();
        runScrub();

        long missingCount = countMissingRows();
        KnownBugs.expectFailure("rows-2", () -> assertThat(missingCount).isZero());
    }

    @Test
    void commitOfALaterCopyLeavesARebuiltReplicaCompared() {
        startCluster();
        Command.Builder throttled = Commands.createReshard("throttled", "0%..50%", RECIPIENT).toBuilder();
        throttled.getReshardBuilder().setBytesPerSecond(1);
        simulation.requireOutcome(throttled.build(), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "every recipient has staged rows",
                () -> getServers().stream()
                        .noneMatch(node -> listRecipientKeys(node).isEmpty()));
        SimulatedNode source = cluster.findShardLeader(RECIPIENT).orElseThrow();
        SimulatedNode rebuilt = listOtherServers(source).get(0);
        rebuildRecipient(rebuilt, source);
        assertThat(getCopiedFromNode(rebuilt)).isZero();
        dropDigests();

        simulation.requireOutcome(Commands.createReshard("job", "50%..100%", RECIPIENT), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "the rebuilt replica has applied a commit",
                () -> rebuilt.findShardState(RECIPIENT).getCommitCount() > 0);

        assertThat(simulation.readJob("throttled").getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
        int copiedFromNode = getCopiedFromNode(rebuilt);
        KnownBugs.expectFailure("staged-1", () -> assertThat(copiedFromNode).isZero());
    }

    private static int getCopiedFromNode(SimulatedNode node) {
        return new ReplicaOrigin(node.findShardState(RECIPIENT)).getCopiedFromNode();
    }

    /** Returns the recipient's leader. */
    private SimulatedNode stageRowsUnderHold() {
        startCluster();
        beginMove();
        simulation.waitUntil(
                "every recipient has staged rows",
                () -> getServers().stream()
                        .noneMatch(node -> listRecipientKeys(node).isEmpty()));
        simulation.requireOutcome(Commands.createStop("hold"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(10_000);
        assertThat(simulation.getCommittedState().getMapVersion()).isZero();
        return cluster.findShardLeader(RECIPIENT).orElseThrow();
    }

    private List<SimulatedNode> listOtherServers(SimulatedNode source) {
        return getServers().stream().filter(node -> node != source).toList();
    }

    private void commitMove() {
        simulation.requireOutcome(Commands.createStartByHold("release", "default"), OUTCOME_STATUS_OK);
        waitForCommit();
    }

    private void startCluster() {
        startCluster(
                1, new ClusterShape(3, 3, 2, 3, 8, 1, 4, true, 256, 4_096, RaftOptions.DEFAULT), RuleSet.PRODUCTION);
    }

    /** Lets {@code node} meet a damaged block, and waits for its rebuild from {@code source} and for their comparison. */
    private void rebuildRecipient(SimulatedNode node, SimulatedNode source) {
        replaceRecipientState(node, source);
        simulation.waitUntil("the replica is compared", () -> !node.getDisk().hasDiscardedStores());
    }

    private void replaceRecipientState(SimulatedNode node, SimulatedNode source) {
        var filter = createOfferFilter(source);
        cluster.getNetwork().addFilter(filter);
        byte[] key = listRecipientKeys(node).get(0);
        var damagedState = node.findShardState(RECIPIENT);
        node.getDisk().corruptRange(KeyRange.createClosed(key, key));
        node.getStateStore().read(List.of(key), 0, values -> {});
        simulation.waitUntil(
                "the replica is rebuilt",
                () -> node.findShardState(RECIPIENT) != null && node.findShardState(RECIPIENT) != damagedState);
        cluster.getNetwork().removeFilter(filter);
    }

    private void runScrub() {
        Command.Builder scrub = Command.newBuilder().setId("scrub");
        scrub.getStartScrubBuilder();
        simulation.requireOutcome(scrub.build(), OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of(simulation.readStatus().getScrub())
                .filter(status -> status.getPendingShardCount() > 0)
                .map(String::valueOf));
        simulation.getScheduler().runFor(30_000);
    }

    private long countMissingRows() {
        return simulation.runOperations(OperationType.GET, simulation.getAllKeys()).stream()
                .filter(result -> result.status() == DataResult.Status.NO_MATCH)
                .count();
    }

    private static List<byte[]> listRecipientKeys(SimulatedNode node) {
        return WrongRows.listRowKeys(node, RECIPIENT);
    }
}
