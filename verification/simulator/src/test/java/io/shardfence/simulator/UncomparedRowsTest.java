package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.Command;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.WrongRows;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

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

    @Test
    void stagedRowThatTheSourceOfARebuildLacksSurvivesTheScrub() {
        startCluster();
        beginMove();
        simulation.waitUntil(
                "every recipient has staged rows",
                () -> getServers().stream()
                        .noneMatch(node -> listRecipientKeys(node).isEmpty()));
        simulation.requireOutcome(Commands.createStop("hold"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(10_000);
        assertThat(simulation.getCommittedState().getMapVersion()).isZero();
        SimulatedNode source = cluster.findShardLeader(RECIPIENT).orElseThrow();
        getServers().forEach(SimulatedNode::markWrongRows);
        source.getStateStore().delete(listRecipientKeys(source).get(0));

        rebuildRecipient(
                getServers().stream().filter(node -> node != source).findFirst().orElseThrow(), source);
        simulation.requireOutcome(Commands.createStartByHold("release", "default"), OUTCOME_STATUS_OK);
        waitForCommit();
        runScrub();

        long missingCount = countMissingRows();
        KnownBugs.expectFailure("rows-2", () -> assertThat(missingCount).isZero());
    }

    private void startCluster() {
        startCluster(
                1, new ClusterShape(3, 3, 2, 3, 8, 1, 4, true, 256, 4_096, RaftOptions.DEFAULT), RuleSet.PRODUCTION);
    }

    /** Lets {@code node} meet a damaged block, and waits for its rebuild from {@code source} and for their comparison. */
    private void rebuildRecipient(SimulatedNode node, SimulatedNode source) {
        var filter = createOfferFilter(source);
        cluster.getNetwork().addFilter(filter);
        byte[] key = listRecipientKeys(node).get(0);
        var damagedState = node.findShardState(RECIPIENT);
        node.getDisk().corruptRange(KeyRange.createClosed(key, key));
        node.getStateStore().read(List.of(key), 0, values -> {});
        simulation.waitUntil(
                "the replica is rebuilt and compared",
                () -> node.findShardState(RECIPIENT) != null
                        && node.findShardState(RECIPIENT) != damagedState
                        && !node.getDisk().hasDiscardedStores());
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
