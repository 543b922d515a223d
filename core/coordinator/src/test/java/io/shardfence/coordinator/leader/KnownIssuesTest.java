package io.shardfence.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.RulesQuery;
import io.shardfence.protocol.wire.ShardSummary;
import io.shardfence.protocol.wire.ShardsQuery;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
    @Test
    void restartedCoordinatorsDoNotCallAServingShardUnavailable() {
        CoordinatorCluster cluster = new CoordinatorCluster(4);
        // The servers take 1.5 s to reconnect, which is below the silence at which a server counts as down.
        cluster.shards.deadServers.addAll(List.of(4, 5, 6));
        cluster.scheduler.schedule(1_500, cluster.shards.deadServers::clear);
        Map<Integer, FakeDisk> disks = cluster.copyDisks();
        disks.remove(cluster.findLeader());
        cluster.restartCoordinators(disks);
        cluster.stepDown();

        List<ShardSummary> shards = cluster.runRequest(
                        AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()))
                .getShards()
                .getShardsList();

        assertThat(shards).hasSize(1);
        KnownBugs.expectFailure("page-3", () -> assertThat(shards).allMatch(ShardSummary::getAvailable));
    }

    @Test
    void concurrentReshardsStayWithinTheRuleLimit() {
        CoordinatorCluster cluster = new CoordinatorCluster(10_000);
        cluster.releaseInitialHold();
        for (int index = 0; index < 1030; index++) {
            if (index == 1020) {
                cluster.runSuccessfully(Commands.createStop("stop"));
            }
            String range = String.format(Locale.ROOT, "%.2f%%..%.2f%%", index * 0.05, (index + 1) * 0.05);
            cluster.runCommand(Commands.createReshard("job-" + index, range, 0));
        }
        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.scheduler.runFor(5_000);

        int ruleCount = cluster.runRequest(AdminRequest.newBuilder().setRules(RulesQuery.getDefaultInstance()))
                .getRules()
                .getRulesCount();

        assertThat(ruleCount).isGreaterThan(1020);
        KnownBugs.expectFailure("misc-6", () -> assertThat(ruleCount).isLessThanOrEqualTo(1024));
    }

    @Test
    void timedHoldLastsItsDurationAfterALeaderWithASlowClock() {
        CoordinatorCluster cluster = new CoordinatorCluster(4);
        cluster.releaseInitialHold();
        cluster.setWallClockOffset(cluster.findLeader(), Duration.ofSeconds(-9));
        cluster.scheduler.runFor(100_000);
        Command.Builder stop = Commands.createStop("stop").toBuilder();
        stop.getStopBuilder().setReleaseAfterMs(10_000);
        cluster.runSuccessfully(stop.build());

        cluster.stepDown();
        cluster.scheduler.runFor(3_000);

        KnownBugs.expectFailure(
                "core-1", () -> assertThat(cluster.getView().getHolds()).hasSize(1));
    }
}
