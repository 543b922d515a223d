package io.shardfence.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.RemoveRuleCommand;
import io.shardfence.protocol.wire.Settings;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancerTest {
    @Test
    void evensOutLoadWithoutSurplusMovesAndInLongRuns() {
        CoordinatorCluster cluster = new CoordinatorCluster(2000, 2000, 0, 0, 0, 0, 0, 0);
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> cluster.getView().getMovesCommitted() > 1000);
        cluster.stepDown();
        cluster.waitUntilBalanced();
        assertThat(Collections.max(cluster.getChunkCounts()) - Collections.min(cluster.getChunkCounts()))
                .isLessThanOrEqualTo(5);
        long movesCommitted = cluster.getView().getMovesCommitted();
        assertThat(movesCommitted).isLessThanOrEqualTo(3000);
        assertThat(IntStream.range(1, 4000)
                        .filter(chunk -> cluster.getView().getOwner(chunk)
                                != cluster.getView().getOwner(chunk - 1))
                        .count())
                .isLessThan(100);
        cluster.stepDown();
        cluster.scheduler.runFor(10_000);
        assertThat(cluster.getView().getMovesCommitted()).isEqualTo(movesCommitted);
    }

    @Test
    void tinyChunksOfALargeMapShareMovesWithoutSurplus() {
        CoordinatorCluster cluster = new CoordinatorCluster(55_000, 55_000, 50_000, 40_000);
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        assertThat(cluster.getStatus().getChunksMoved()).isBetween(9_000L, 10_000L);
        assertThat(cluster.getStatus().getMovesCommitted()).isLessThan(1_300);
    }

    @Test
    void oneDonorFillsEverySlot() {
        CoordinatorCluster cluster = new CoordinatorCluster(2000, 0);
        cluster.shards.catchesUp = false;
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(1_000);
        assertThat(cluster.getStatus().getMovesInFlight()).isEqualTo(250);
    }

    @Test
    void chunkHeavierThanHalfTheDifferenceStaysWhileOtherShardsEvenOut() {
        CoordinatorCluster cluster = new CoordinatorCluster(1, 40, 0);
        cluster.shards.bytesByChunk.put(0, 64L << 20);
        cluster.scheduler.runFor(1_000);
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        assertThat(cluster.getChunkCounts()).containsExactly(1, 20, 20);
        assertThat(cluster.getView().getOwner(0)).isZero();
    }

    @Test
    void loadCountsBytes() {
        CoordinatorCluster cluster = new CoordinatorCluster(4, 4);
        IntStream.range(0, 4).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, 8L << 20));
        cluster.scheduler.runFor(1_000);
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        assertThat(cluster.getChunkCounts()).containsExactly(3, 5);
    }

    @Test
    void silentShardGetsNoMoves() {
        CoordinatorCluster cluster = new CoordinatorCluster(90, 0, 0);
        cluster.shards.silentShards.add(2);
        cluster.scheduler.runFor(3_000);
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(3_000);
        assertThat(cluster.getChunkCounts()).containsExactly(60, 30, 0);
        assertThat(cluster.getStatus().getIdleReason()).isEqualTo("1 of 3 shards are unavailable");
    }

    @Test
    void shardThatReportsButAppliesNothingGetsNoFurtherMoves() {
        CoordinatorCluster cluster = new CoordinatorCluster(90, 0, 0);
        cluster.network.addFilter(
                (sender, receiver, lane, message) -> message.getDirective().getShard() != 2);
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(15_000);
        assertThat(cluster.getMoveIds()).isEmpty();
        assertThat(cluster.getStatus().getIdleReason()).isEqualTo("shard 2 reports, but does not apply its directives");
    }

    @Test
    void ruleKeepsItsChunksOnItsShardsUntilRemoved() {
        CoordinatorCluster cluster = new CoordinatorCluster(30, 30, 30, 30);
        cluster.runSuccessfully(Commands.createReshard("job", "0%..75%", 0));
        cluster.releaseInitialHold();
        cluster.waitUntilBalanced();
        assertThat(cluster.getChunkCounts()).containsExactly(90, 10, 10, 10);
        cluster.runSuccessfully(Command.newBuilder()
                .setId("remove")
                .setRemoveRule(RemoveRuleCommand.newBuilder().setRule("job"))
                .build());
        cluster.waitUntilBalanced();
        assertThat(cluster.getChunkCounts()).containsOnly(30);
    }

    @Test
    void movesOnlyWithinDailyWindows() {
        CoordinatorCluster cluster = new CoordinatorCluster(10, 0);
        // The fake clock begins at 08:00 UTC, which is 17:00 in Tokyo.
        DailyWindows.Builder schedule =
                DailyWindows.newBuilder().addWindows("17:01-03:00").setTimeZone("Asia/Tokyo");
        cluster.runSuccessfully(
                Commands.createSettingsUpdate("windows", Settings.newBuilder().setSchedule(schedule)));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(30_000);
        assertThat(cluster.getStatus().getIdleReason()).isEqualTo("outside the daily windows");
        assertThat(cluster.getView().getMapVersion()).isZero();
        cluster.waitUntilBalanced();
    }
}
