package io.shardfence.coordinator.placement;

import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.UpdateJobCommand;
import org.junit.jupiter.api.Test;

/** A removal changes when its server counts as lost only if the server was silent already. */
class LeavingServerTest {
    private static final long REPAIR_TIMEOUT_MS = 60_000;

    @Test
    void restartUnderAHoldMovesNoReplica() {
        CoordinatorCluster cluster = createHeldCluster(4, 1);
        cluster.runSuccessfully(createRemoval(FIRST_SERVER));

        restartServer(cluster, REPAIR_TIMEOUT_MS / 4);

        assertThat(cluster.shards.getRebuiltBytes()).isZero();
        cluster.runSuccessfully(Commands.createAbort("abort", "remove-4"));
    }

    @Test
    void maintenanceDefersTheRepairOfALeavingServer() {
        CoordinatorCluster cluster = createHeldCluster(4, 1);
        cluster.runSuccessfully(createRemoval(FIRST_SERVER));
        cluster.runSuccessfully(Commands.createMaintenance("maintenance", "node-4", 10 * REPAIR_TIMEOUT_MS));

        cluster.waitUntil(() -> cluster.countLeaders(FIRST_SERVER) == 0);
        restartServer(cluster, 2 * REPAIR_TIMEOUT_MS);

        assertThat(cluster.shards.getRebuiltBytes()).isZero();
        cluster.runSuccessfully(Commands.createAbort("abort", "remove-4"));
    }

    @Test
    void restartDoesNotWaiveTheSpreadOverZones() {
        CoordinatorCluster cluster = createHeldCluster(5, 3);
        cluster.runSuccessfully(createRemoval(FIRST_SERVER));
        cluster.runSuccessfully(Commands.createMaintenance("maintenance", "node-7", 10 * REPAIR_TIMEOUT_MS));
        cluster.runSuccessfully(Commands.createStart("start"));

        restartServer(cluster, REPAIR_TIMEOUT_MS / 4);

        assertThat(cluster.shards.getRebuiltBytes()).isZero();
    }

    @Test
    void serverThatWasSilentAtItsRemovalIsRepairedBeforeTheTimeout() {
        CoordinatorCluster cluster = createHeldCluster(4, 1);
        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.scheduler.runFor(100);
        cluster.runSuccessfully(createRemoval(FIRST_SERVER));
        cluster.stepDown();

        cluster.scheduler.runFor(REPAIR_TIMEOUT_MS / 4);

        assertThat(cluster.getJob("remove-4").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
    }

    @Test
    void pausedRemovalOfALostServerCommitsOnlyOnceResumed() {
        CoordinatorCluster cluster = createHeldCluster(4, 1);
        cluster.runSuccessfully(createRemoval(FIRST_SERVER));
        cluster.runSuccessfully(Commands.createJobUpdate(
                "pause", UpdateJobCommand.newBuilder().setJob("remove-4").setPaused(true)));

        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.waitUntil(() -> cluster.countReplicas(FIRST_SERVER) == 0);
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getJob("remove-4").getState()).isEqualTo(JobState.JOB_STATE_PAUSED);
        cluster.runSuccessfully(Commands.createResume("resume", "remove-4"));
        cluster.waitUntilCommitted("remove-4");
    }

    @Test
    void abortSaysThatTheRemovalOfACoordinatorGoesOn() {
        CoordinatorCluster cluster = createHeldCluster(4, 1);
        cluster.runSuccessfully(Commands.createStart("start"));
        int coordinator = 6 - cluster.findLeader() - cluster.findFollower();
        cluster.runSuccessfully(createRemoval(coordinator));

        Outcome outcome = cluster.runCommand(Commands.createAbort("abort", "remove-" + coordinator))
                .getOutcome();

        assertThat(outcome.getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
        assertThat(outcome.getReason()).contains("node-" + coordinator, "cannot be aborted");
    }

    private static CoordinatorCluster createHeldCluster(int serverCount, int zoneCount) {
        CoordinatorCluster cluster = FullClusters.createCluster(serverCount, 4, zoneCount, 0.3);
        cluster.runSuccessfully(Commands.createSettingsUpdate(
                "long-timeout", Settings.newBuilder().setRepairTimeoutMs(REPAIR_TIMEOUT_MS)));
        cluster.runSuccessfully(Commands.createStop("stop"));
        return cluster;
    }

    private static Command createRemoval(int node) {
        return Commands.createNodeChange(
                "remove-" + node, ChangeNodeCommand.newBuilder().setRemove("node-" + node));
    }

    private static void restartServer(CoordinatorCluster cluster, long downtimeMs) {
        cluster.scheduler.runFor(1_000);
        cluster.shards.deadServers.add(FIRST_SERVER);
        cluster.scheduler.runFor(downtimeMs);
        cluster.shards.deadServers.clear();
        cluster.scheduler.runFor(10_000);
    }
}
