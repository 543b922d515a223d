package io.shardfence.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.shardfence.protocol.wire.Topology;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Time is simulated. */
class CatchUpDelayTest {
    private static final long SLOW_TURN_MS = 2 * CatchUpDelay.MAX_LAG_MS;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final CompletableFuture<Void> end;

    CatchUpDelayTest() {
        channel.freezeTime();
        end = CatchUpDelay.startDelay(channel.eventLoop());
    }

    @Test
    void delayEndsOneSecondAfterTheLastSlowTurn() {
        runTurns(1, CatchUpDelay.RESPONSIVE_MS / 2);
        runTurns(SLOW_TURN_MS, 3_000);

        runTurns(1, CatchUpDelay.RESPONSIVE_MS - 100);
        assertThat(end).isNotDone();
        runTurns(1, 200);
        assertThat(end).isCompleted();
    }

    @Test
    void delayEndsAlthoughTheTurnsStaySlow() {
        runTurns(SLOW_TURN_MS, CatchUpDelay.MAX_DELAY_MS + SLOW_TURN_MS);

        assertThat(end).isCompleted();
    }

    @Test
    void onlyARestartWithManyReplicasIsDelayed() {
        Topology.Builder topology = Topology.newBuilder();
        for (int shard = 0; shard < CatchUpDelay.MIN_REPLICA_COUNT; shard++) {
            topology.addShardsBuilder().addReplicas(1).addReplicas(shard == 0 ? 3 : 2);
        }

        assertThat(CatchUpDelay.isNeeded(topology.build(), 1)).isFalse();
        assertThat(CatchUpDelay.isNeeded(topology.setVersion(1).build(), 1)).isTrue();
        assertThat(CatchUpDelay.isNeeded(topology.build(), 2)).isFalse();
    }

    private void runTurns(long turnMs, long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += turnMs) {
            channel.advanceTimeBy(turnMs, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
