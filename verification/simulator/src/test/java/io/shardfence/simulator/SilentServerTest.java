package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SilentServerTest {
    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 16, 1, 8), RuleSet.PRODUCTION, 8);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final SimulatedClient router = cluster.startClient();
    private final LongSummaryStatistics latenciesMs = new LongSummaryStatistics();
    private int writeCount;

    @ParameterizedTest
    @CsvSource({"0, 10", "0, 5000", "550, 10", "550, 5000", "1400, 10", "1400, 5000", "2000, 10", "2000, 5000"})
    void leaderThatHangsAfterAStallDelaysNoWriteByASecond(long stallMs, long writeIntervalMs) {
        simulation.startCluster();
        // After this time the preferred leader leads, and gets the shard back after a stall.
        cluster.getScheduler().runFor(40_000);
        sendWrites(1_000, writeIntervalMs);
        SimulatedNode leader = cluster.findShardLeader(0).orElseThrow();
        leader.getProcess().pause();
        sendWrites(stallMs, writeIntervalMs);
        leader.getProcess().resume();
        cluster.getScheduler().runFor(5_000);
        assertThat(cluster.findShardLeader(0)).contains(leader);

        leader.getProcess().pause();
        sendWrites(5_000, writeIntervalMs);

        simulation.waitUntil("every write returned", () -> latenciesMs.getCount() == writeCount);
        assertThat(latenciesMs.getMax()).isLessThan(1_000);
    }

    private void sendWrites(long durationMs, long intervalMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += intervalMs) {
            long startMs = cluster.getScheduler().getNowMs();
            ByteString key = ByteString.copyFromUtf8("key-" + writeCount++);
            router.client().execute(OPERATION_KIND_SET, key, key, 10_000, result -> {
                assertThat(result.isFailure()).as(result.reason()).isFalse();
                latenciesMs.accept(cluster.getScheduler().getNowMs() - startMs);
            });
            cluster.getScheduler().runFor(Math.min(intervalMs, durationMs - elapsedMs));
        }
    }
}
