package io.shardfence.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OutcomeStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovalDuringImportTest {
    private static final int SHARD_COUNT = 12;

    /** Six servers are 70% full. The removal alone fills the others to 84%, the import alone to 87.5%, and both to 105%. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondJobIsRejectedIfOnlyOneFits(boolean importsFirst) {
        CoordinatorCluster cluster = FullClusters.createCluster(6, SHARD_COUNT, 1, 0.7);
        cluster.runSuccessfully(Commands.createStop("stop"));
        Command removal = Commands.createNodeChange(
                "remove", ChangeNodeCommand.newBuilder().setRemove("node-4"));
        Command.Builder load = Command.newBuilder().setId("import");
        load.getBeginRepositoryJobBuilder().getSubmissionBuilder().setTimeoutMs(60_000);
        load.getBeginRepositoryJobBuilder()
                .getImportBuilder()
                .setLoadId(1)
                .setBackup("backup")
                .setTableByteCount(SHARD_COUNT * FullClusters.SHARD_BYTES / 4);

        cluster.runSuccessfully(importsFirst ? load.build() : removal);
        OutcomeStatus status = cluster.runCommand(importsFirst ? removal : load.build())
                .getOutcome()
                .getStatus();

        assertThat(status).isIn(OutcomeStatus.OUTCOME_STATUS_OK, OutcomeStatus.OUTCOME_STATUS_REJECTED);
        KnownBugs.expectFailure(
                "capacity-1", () -> assertThat(status).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED));
    }
}
