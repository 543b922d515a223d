package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.PinnedRows;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.WrongRows;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shard 0 has deleted rows since a backup, and moves its chunks. An increment without their records would keep those rows. */
class DeleteRecordConfirmationTest extends WrongRowScenario {
    private static final int BASE_VERSION = 1;

    static Stream<Arguments> listMoves() {
        return Stream.of(256, ShardRules.DEFAULT.getMaxPageBytes())
                .flatMap(pageBytes -> Stream.of(1, 14).map(deleteCount -> Arguments.of(pageBytes, deleteCount)));
    }

    @ParameterizedTest
    @MethodSource("listMoves")
    void equalRecordsArriveAndAllowAnIncrement(int pageBytes, int deleteCount) {
        deleteRowsAfterBackup(pageBytes, deleteCount);

        moveAllChunks();

        assertThat(getServers()).allSatisfy(node -> {
            assertThat(WrongRows.listDeleteRecordKeys(node, 1)).hasSize(deleteCount);
            assertThat(allowsIncrement(node)).isTrue();
        });
    }

    @ParameterizedTest
    @MethodSource("listMoves")
    void recordThatTheLeaderLacksIsNeverSilentlyLost(int pageBytes, int deleteCount) {
        deleteRowsAfterBackup(pageBytes, deleteCount);
        getLeader().markWrongRows();
        getLeader()
                .getStateStore()
                .delete(WrongRows.listDeleteRecordKeys(getLeader(), 0).get(deleteCount - 1));

        moveAllChunks();

        assertThat(getServers()).noneMatch(this::allowsIncrement);
    }

    @Test
    void scrubFindsARecordThatOneReplicaLacks() {
        deleteRowsAfterBackup(256, 2);
        SimulatedNode leader = getLeader();
        leader.markWrongRows();
        leader.getStateStore().delete(WrongRows.listDeleteRecordKeys(leader, 0).get(0));

        Command.Builder scrub = Command.newBuilder().setId("scrub");
        scrub.getStartScrubBuilder();
        simulation.requireOutcome(scrub.build(), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of(simulation.readStatus().getScrub())
                .filter(status -> status.getPendingShardCount() > 0)
                .map(String::valueOf));
        simulation.getScheduler().runFor(30_000);

        assertThat(getServers())
                .filteredOn(node -> !node.equals(leader))
                .allSatisfy(node ->
                        assertThat(WrongRows.listDeleteRecordKeys(node, 0)).hasSize(2));
        KnownBugs.expectFailure(
                "known-14",
                () -> assertThat(WrongRows.listDeleteRecordKeys(leader, 0)).hasSize(2));
    }

    private void deleteRowsAfterBackup(int pageBytes, int deleteCount) {
        startCluster(
                1,
                new ClusterShape(3, 3, 2, 3, 8, 1, 4, true, pageBytes, 4_096, RaftOptions.DEFAULT),
                RuleSet.PRODUCTION);
        Command.Builder begin = Command.newBuilder().setId("backup");
        begin.getRecordBackupBuilder().setBackup("backup").setEvent(BackupEvent.BACKUP_EVENT_BEGIN);
        simulation.requireOutcome(begin.build(), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "shard 0 has the new row version",
                () -> getLeader().findShardState(0).getRowFormat().getVersion() == BASE_VERSION);
        simulation.runOperations(OperationType.DELETE, simulation.getAllKeys().subList(0, deleteCount));
    }

    private boolean allowsIncrement(SimulatedNode node) {
        try (PinnedRows rows = new PinnedRows(node.findShardState(1))) {
            return rows.hasChangesFrom(BASE_VERSION);
        }
    }

    private void moveAllChunks() {
        beginMove();
        waitForCommit();
        waitUntilRecipientsCommitted();
    }
}
