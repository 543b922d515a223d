package io.shardfence.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ShardsQuery;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StopPriorityTest {
    @ParameterizedTest
    @CsvSource({"300, true, 95, 115", "300, false, 0, 20", "30, true, 0, 20"})
    void queryOfManyShardsWaitsForAStopButOnlyBriefly(
            int shardCount, boolean isStopBlocked, long minDurationMs, long maxDurationMs) {
        CoordinatorCluster cluster = new CoordinatorCluster(Specs.createSpecWithLastWitness(
                IntStream.range(0, shardCount).map(shard -> 1).toArray()));
        cluster.scheduler.runFor(3_000);
        if (isStopBlocked) {
            cluster.shards.silentShards.add(shardCount - 1);
        }
        long startMs = cluster.scheduler.getNowMs();

        cluster.sendRequest(cluster.findLeader(), AdminRequest.newBuilder().setCommand(Commands.createStop("stop")));
        long requestId = cluster.sendRequest(
                cluster.findLeader(), AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()));

        assertThat(cluster.waitForReply(requestId).getShards().getShardsCount()).isEqualTo(shardCount);
        assertThat(cluster.scheduler.getNowMs() - startMs).isBetween(minDurationMs, maxDurationMs);
    }
}
