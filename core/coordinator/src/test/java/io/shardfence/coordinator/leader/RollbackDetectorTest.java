package io.shardfence.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.JobQuery;
import io.shardfence.protocol.wire.LegacyPlacement;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OutcomeQuery;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PageQuery;
import io.shardfence.protocol.wire.RecordBackupCommand;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.StatusReply;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackDetectorTest {
    private final CoordinatorCluster cluster = new CoordinatorCluster(8, 0);

    /** The term after the rollback is above, equal to and below the shards' fences. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void coordinatorsOnOldDisksStopMovingAndAcknowledgeNoStop(int lostTermCount) {
        cluster.releaseInitialHold();
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.waitUntilBalanced();
        changeLeaders(lostTermCount);
        Directive fence = cluster.shards.getList(0);

        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(10_000);
        changeLeaders(100);
        cluster.restartCoordinators(cluster.copyDisks());
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.shards.getList(0)).isEqualTo(fence);
        assertThat(cluster.getView().getMapVersion()).isZero();
        assertThat(cluster.getStatus().getIdleReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
        Command addition = Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(99, NodeRole.NODE_ROLE_SERVER)));
        assertThat(cluster.runCommand(addition).getOutcome().getReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
        assertThat(cluster.runCommand(Commands.createStop("backup"))
                        .getOutcome()
                        .getReason())
                .isEqualTo(ClusterState.ROLLBACK_REASON);
    }

    @Test
    void lostAbortIsNeitherUnknownNorIsItsJobRunning() {
        cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", List.of(1)));
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.runSuccessfully(Commands.createAbort("abort", "job"));

        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(10_000);

        assertThat(List.of(
                        AdminRequest.newBuilder().setJob(JobQuery.newBuilder().setJob("job")),
                        AdminRequest.newBuilder().setJobs(PageQuery.getDefaultInstance()),
                        AdminRequest.newBuilder()
                                .setOutcome(OutcomeQuery.newBuilder().setId("abort"))))
                .map(request -> cluster.runRequest(request).getError().getReason())
                .containsOnly(ClusterState.ROLLBACK_REASON);
    }

    @Test
    void jobQueryOfANewLeaderAwaitsTheShardsThatShowALostAbort() {
        cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", List.of(1)));
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.runSuccessfully(Commands.createAbort("abort", "job"));
        cluster.getStatus().getWitnessShardsList().forEach(cluster.shards.silentShards::add);
        cluster.restartCoordinators(oldDisks);
        cluster.waitUntil(() -> cluster.findLeader() != 0);
        cluster.scheduler.schedule(200, cluster.shards.silentShards::clear);

        assertThat(cluster.runRequest(AdminRequest.newBuilder()
                                .setJob(JobQuery.newBuilder().setJob("job")))
                        .getError()
                        .getReason())
                .isEqualTo(ClusterState.ROLLBACK_REASON);
    }

    /** Volume snapshots under a hold, with the coordinators' first. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 6})
    void lostElectionsAndSettingsUnderAHoldDoNotStopMoves(int lostTermCount) {
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        changeLeaders(lostTermCount);
        cluster.runSuccessfully(
                Commands.createSettingsUpdate("set", Settings.newBuilder().setMaxConcurrentMoves(7)));
        cluster.scheduler.runFor(1_000);

        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(10_000);
        cluster.releaseInitialHold();

        cluster.waitUntilBalanced();
        assertThat(cluster.getChunkCounts()).containsExactly(4, 4);
    }

    @Test
    void lostTopologyVersionsArePassed() {
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.runSuccessfully(Commands.createMaintenance("begin", "node-4", 60_000));
        cluster.scheduler.runFor(1_000);
        long lostVersion = cluster.getView().getTopology().getVersion();

        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getView().getTopology().getVersion()).isEqualTo(lostVersion + 1);
        assertThat(cluster.getStatus().getIdleReason()).isNotEqualTo(ClusterState.ROLLBACK_REASON);
    }

    @Test
    void lostPlacementIsARollback() {
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.runSuccessfully(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(99, NodeRole.NODE_ROLE_SERVER))));
        cluster.scheduler.runFor(1_000);

        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getStatus().getIdleReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
    }

    /** Such a topology names no decision, and the coordinators have already reached its version. */
    @Test
    void lostPlacementOfDataDirectory5IsARollback() {
        cluster.runSuccessfully(Commands.createMaintenance("begin", "node-4", 60_000));
        cluster.shards.heartbeatEditor = (topology, heartbeat) -> heartbeat
                .clearPlacementDecision()
                .setLegacyPlacement(Topologies.getLegacyPlacement(
                        topology.toBuilder().clearLeadershipId().build()));

        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getStatus().getIdleReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
    }

    /** The servers report a later version of data directory 5 than the last one that the coordinators have. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostVersionOfDataDirectory5IsARollbackOnlyIfItsPlacementDiffers(boolean placementDiffers) {
        LegacyPlacement kept =
                LegacyPlacement.newBuilder().setVersion(1).setHash(7).build();
        ClusterSpec.Builder spec = Specs.createSpec(3, 8, 0);
        spec.getTopologyBuilder().setLegacyPlacement(kept);
        CoordinatorCluster upgraded = new CoordinatorCluster(spec);
        Map<Integer, FakeDisk> oldDisks = upgraded.copyDisks();
        upgraded.runSuccessfully(Commands.createMaintenance("begin", "node-4", 60_000));
        upgraded.scheduler.runFor(1_000);
        long lostVersion = upgraded.getView().getTopology().getVersion();

        upgraded.restartCoordinators(oldDisks);
        upgraded.shards.heartbeatEditor = (topology, heartbeat) -> heartbeat
                .clearPlacementDecision()
                .setLegacyPlacement(kept.toBuilder().setVersion(lostVersion).setHash(placementDiffers ? 8 : 7));
        upgraded.scheduler.runFor(10_000);

        assertThat(upgraded.getStatus().getIdleReason().equals(ClusterState.ROLLBACK_REASON))
                .isEqualTo(placementDiffers);
        assertThat(upgraded.getView().getTopology().getVersion() > lostVersion).isEqualTo(!placementDiffers);
    }

    @Test
    void lostStopThatShardsHaveSeenIsARollback() {
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.runSuccessfully(Commands.createStop("audit"));
        changeLeaders(1);

        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getStatus().getIdleReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
    }

    @Test
    void acknowledgedStopThatIsLostAtOnceIsARollback() {
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.runSuccessfully(Commands.createStop("audit"));

        cluster.restartCoordinators(oldDisks);
        cluster.scheduler.runFor(10_000);

        StatusReply status = cluster.getStatus();
        assertThat(status.getHoldsList()).isEmpty();
        assertThat(status.getIdleReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
    }

    @Test
    void electionsAndDecisionsBeforeTheFirstReportDoNotHideARollback() {
        Map<Integer, FakeDisk> oldDisks = cluster.copyDisks();
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        Directive fence = cluster.shards.getList(0);
        cluster.shards.silentShards.addAll(List.of(0, 1));

        cluster.restartCoordinators(oldDisks);
        toggleHoldInNewTerms(30);
        cluster.shards.silentShards.clear();
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.shards.getList(0)).isEqualTo(fence);
        assertThat(cluster.getStatus().getIdleReason()).isEqualTo(ClusterState.ROLLBACK_REASON);
        Command backup = Command.newBuilder()
                .setId("begin")
                .setRecordBackup(
                        RecordBackupCommand.newBuilder().setBackup("backup").setEvent(BackupEvent.BACKUP_EVENT_BEGIN))
                .build();
        assertThat(cluster.runCommand(backup).getOutcome().getStatus()).isNotEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    @Test
    void shardThatMissedManyLeadershipsTakesListsAgain() {
        cluster.shards.silentShards.add(0);
        toggleHoldInNewTerms(6);
        cluster.restartCoordinators(cluster.copyDisks());
        cluster.scheduler.runFor(5_000);

        cluster.shards.silentShards.clear();
        cluster.runSuccessfully(
                Commands.createStart("release", StartCommand.newBuilder().setAll(true)));

        cluster.waitUntilBalanced();
        assertThat(cluster.getChunkCounts()).containsExactly(4, 4);
    }

    /** Makes a decision in each of {@code termCount} terms, and leaves the cluster held. */
    private void toggleHoldInNewTerms(int termCount) {
        cluster.waitUntil(() -> cluster.findLeader() != 0);
        for (int term = 0; term < termCount; term++) {
            logWithoutWitnesses(Commands.createStart(
                    "start-" + term, StartCommand.newBuilder().setAll(true)));
            logWithoutWitnesses(Commands.createStop("stop-" + term));
            changeLeaders(1);
        }
    }

    private void logWithoutWitnesses(Command command) {
        cluster.runRequest(AdminRequest.newBuilder().setCommand(command).setTimeoutMs(200));
        assertThat(cluster.getView().findCommand(command.getId()).getOutcome().getStatus())
                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    private void changeLeaders(int termCount) {
        for (int term = 0; term < termCount; term++) {
            cluster.stepDown();
            cluster.scheduler.runFor(1_000);
        }
    }
}
