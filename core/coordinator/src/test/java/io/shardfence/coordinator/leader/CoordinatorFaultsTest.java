package io.shardfence.coordinator.leader;

import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.StatusReply;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The leader's timing does not depend on the uptime or the clock of one coordinator. */
class CoordinatorFaultsTest {
    private final CoordinatorCluster cluster = new CoordinatorCluster(Specs.createSpec(4, 40, 0));

    @Test
    void deadServerIsRepairedOnTimeWhileTheLeaderKeepsCrashing() {
        cluster.shards.deadServers.add(FIRST_SERVER);

        crashLeadersFor(50_000);
        assertThat(cluster.countReplicas(FIRST_SERVER)).isPositive();

        crashLeadersFor(25_000);
        assertThat(cluster.countReplicas(FIRST_SERVER)).isZero();
    }

    @Test
    void wrongClockOfTheLeaderOpensNoDailyWindow() {
        LocalTime hour = LocalTime.ofInstant(
                        Instant.EPOCH.plus(cluster.getStatus().getTimeUs(), ChronoUnit.MICROS), ZoneOffset.UTC)
                .truncatedTo(ChronoUnit.HOURS);
        cluster.runSuccessfully(Commands.createScheduleUpdate("later", hour.plusHours(7) + "-" + hour.plusHours(10)));
        cluster.releaseInitialHold();

        cluster.setWallClockOffset(cluster.findLeader(), Duration.ofHours(8));
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.getChunkCounts()).containsExactly(40, 0);

        cluster.runSuccessfully(Commands.createScheduleUpdate("now", hour + "-" + hour.plusHours(2)));
        cluster.waitUntilBalanced();
    }

    @Test
    void restartedCoordinatorsDoNotCallAServingShardUnavailable() {
        // The servers take 1.5 s to reconnect, which is below the silence at which a server counts as down.
        cluster.shards.deadServers.addAll(List.of(4, 5, 6, 7));
        cluster.scheduler.schedule(1_500, cluster.shards.deadServers::clear);
        Map<Integer, FakeDisk> disks = cluster.copyDisks();
        disks.remove(cluster.findLeader());
        cluster.restartCoordinators(disks);
        cluster.stepDown();

        StatusReply status = cluster.getStatus();

        assertThat(status.getDownNodesList()).isEmpty();
        assertThat(status.getUnavailableShardCount()).isZero();
    }

    @Test
    void reportThatOutlastsTheHealthOfItsTermProvesNoQuorum() {
        cluster.shards.describedShards.add(0);
        cluster.scheduler.runFor(1_000);
        assertThat(cluster.getStatus().getUnavailableShardCount()).isZero();

        cluster.shards.describedShards.clear();
        cluster.scheduler.runFor(2_500);

        assertThat(cluster.getStatus().getUnavailableShardCount()).isOne();
    }

    @Test
    void timedHoldLastsItsDurationAfterALeaderWithASlowClock() {
        cluster.releaseInitialHold();
        cluster.setWallClockOffset(cluster.findLeader(), Duration.ofSeconds(-9));
        cluster.scheduler.runFor(100_000);
        long startMs = placeTimedHold(10_000);

        cluster.stepDown();
        cluster.waitUntil(() -> cluster.getView().getHolds().isEmpty());

        assertThat(cluster.scheduler.getNowMs() - startMs).isBetween(10_000L, 11_000L);
    }

    @Test
    void timedHoldLastsItsDurationAfterAllClocksAreStepped() {
        cluster.releaseInitialHold();
        long startMs = placeTimedHold(10_000);

        List.of(1, 2, 3).forEach(node -> cluster.setWallClockOffset(node, Duration.ofHours(1)));
        cluster.scheduler.runFor(2_000);
        cluster.stepDown();
        cluster.waitUntil(() -> cluster.getView().getHolds().isEmpty());

        assertThat(cluster.scheduler.getNowMs() - startMs).isBetween(10_000L, 11_000L);
    }

    @Test
    void timedHoldEndsWhileTheLeaderKeepsCrashing() {
        cluster.releaseInitialHold();
        placeTimedHold(30_000);

        crashLeadersFor(26_000);
        assertThat(cluster.getView().getHolds()).hasSize(1);

        crashLeadersFor(20_000);
        assertThat(cluster.getView().getHolds()).isEmpty();
    }

    @Test
    void restartingServerPostponesOptionalMovesOnlyBrieflyAcrossTerms() {
        CoordinatorCluster large = FullClusters.createCluster(6, 12, 1, 0.3);
        large.runSuccessfully(Commands.createNodeChange(
                "add", ChangeNodeCommand.newBuilder().setNode(Specs.createNode(10, NodeRole.NODE_ROLE_SERVER))));

        for (int restartCount = 0; restartCount < 36; restartCount++) {
            large.shards.deadServers.add(FIRST_SERVER);
            large.scheduler.runFor(2_600);
            large.shards.deadServers.clear();
            large.stepDown();
            large.scheduler.runFor(600);
        }

        assertThat(large.countReplicas(10)).isPositive();
    }

    /** Returns the time before the stop. */
    private long placeTimedHold(long durationMs) {
        long startMs = cluster.scheduler.getNowMs();
        Command.Builder stop = Commands.createStop("stop").toBuilder();
        stop.getStopBuilder().setReleaseAfterMs(durationMs);
        cluster.runSuccessfully(stop.build());
        return startMs;
    }

    private void crashLeadersFor(long durationMs) {
        long endMs = cluster.scheduler.getNowMs() + durationMs;
        while (cluster.scheduler.getNowMs() < endMs) {
            cluster.waitUntil(() -> cluster.findLeader() != 0);
            int leader = cluster.findLeader();
            cluster.restartCoordinators(Map.of(leader, cluster.copyDisks().get(leader)));
            cluster.scheduler.runFor(3_000);
        }
    }
}
