package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.FakeNetwork;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has deleted rows since a backup, and then moves its chunks or compares its replicas. An increment without their records would keep those rows. */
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
            assertThat(allowsIncrement(node, 1)).isTrue();
        });
    }

    @ParameterizedTest
    @MethodSource("listMoves")
    void recordThatTheLeaderLacksIsNeverSilentlyLost(int pageBytes, int deleteCount) {
        deleteRowsAfterBackup(pageBytes, deleteCount);
        deleteRecordOfLeader(deleteCount - 1);

        moveAllChunks();

        assertThat(getServers()).noneMatch(node -> allowsIncrement(node, 1));
    }

    @ParameterizedTest
    @MethodSource("listMoves")
    void scrubOfEqualRecordsAllowsAnIncrement(int pageBytes, int deleteCount) {
        deleteRowsAfterBackup(pageBytes, deleteCount);

        runScrub();

        assertThat(getServers()).allSatisfy(node -> {
            assertThat(WrongRows.listDeleteRecordKeys(node, 0)).hasSize(deleteCount);
            assertThat(allowsIncrement(node, 0)).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6, 13})
    void scrubFindsARecordThatOneReplicaLacks(int recordIndex) {
        deleteRowsAfterBackup(256, 14);
        deleteRecordOfLeader(recordIndex);

        runScrub();

        assertThat(getServers()).noneMatch(node -> allowsIncrement(node, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void recordThatTheSourceOfRebuildsLacksIsNeverSilentlyLost(int rebuildCount) {
        deleteRowsAfterBackup(256, 2);
        FakeNetwork.MessageFilter filter = dropDigests();
        SimulatedNode source = getLeader();
        deleteRecordOfLeader(0);
        cluster.getNetwork().addFilter(createOfferFilter(source));
        getFollowers().subList(0, rebuildCount).forEach(node -> rebuildInPlace(node, source));
        assertThat(allowsIncrement(source, 0)).isTrue();

        cluster.getNetwork().removeFilter(filter);

        simulation.waitUntil(
                "no replica allows an increment",
                () -> getServers().stream().noneMatch(node -> allowsIncrement(node, 0)));
    }

    private void deleteRecordOfLeader(int recordIndex) {
        getLeader().markWrongRows();
        getLeader()
                .getStateStore()
                .delete(WrongRows.listDeleteRecordKeys(getLeader(), 0).get(recordIndex));
    }

    private void runScrub() {
        Command.Builder scrub = Command.newBuilder().setId("scrub");
        scrub.getStartScrubBuilder();
        simulation.requireOutcome(scrub.build(), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of(simulation.readStatus().getScrub())
                .filter(status -> status.getPendingShardCount() > 0)
                .map(String::valueOf));
        simulation.getScheduler().runFor(1_000);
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

    private boolean allowsIncrement(SimulatedNode node, int shard) {
        try (PinnedRows rows = new PinnedRows(node.findShardState(shard))) {
            return rows.hasChangesFrom(BASE_VERSION);
        }
    }

    private void moveAllChunks() {
        beginMove();
        waitForCommit();
        waitUntilRecipientsCommitted();
    }
}
