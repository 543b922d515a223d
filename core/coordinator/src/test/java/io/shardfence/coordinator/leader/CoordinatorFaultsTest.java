package io.shardfence.coordinator.leader;

import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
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
