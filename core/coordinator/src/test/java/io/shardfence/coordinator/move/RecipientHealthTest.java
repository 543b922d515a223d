package io.shardfence.coordinator.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.protocol.Limits;
import org.junit.jupiter.api.Test;

/** Shard 0 has all chunks. Both shards are on the same three servers, so a dead one cannot be replaced. */
class RecipientHealthTest {
    private static final int CHUNK_COUNT = 8;

    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpec(3, CHUNK_COUNT, 0).setStopped(true));

    @Test
    void balancerWaitsForASilentServerUntilTheRepairTimeout() {
        setChunkBytes(Limits.MIN_TABLE_COPY_BYTES);
        killServer();
        cluster.scheduler.runFor(5_000);
        cluster.releaseInitialHold();

        cluster.scheduler.runFor(30_000);
        assertThat(cluster.getChunkCounts()).containsExactly(CHUNK_COUNT, 0);

        cluster.scheduler.runFor(60_000);
        assertThat(cluster.getChunkCounts()).containsOnly(CHUNK_COUNT / 2);
    }

    @Test
    void chunksThatTravelInTheLogDoNotWait() {
        setChunkBytes(1_000);
        killServer();
        cluster.scheduler.runFor(5_000);
        cluster.releaseInitialHold();

        cluster.scheduler.runFor(30_000);

        assertThat(cluster.getChunkCounts()).containsOnly(CHUNK_COUNT / 2);
    }

    @Test
    void queuedMovesEndWithinTheGracePeriodOfASilentServer() {
        setChunkBytes(Limits.MIN_TABLE_COPY_BYTES);
        cluster.shards.catchesUp = false;
        cluster.shards.awaitsCredit = true;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.getMoveIds().isEmpty());

        killServer();
        cluster.scheduler.runFor(14_000);

        assertThat(cluster.getMoveIds()).isEmpty();
    }

    @Test
    void recipientThatLetAFreezeTimeOutIsChosenAgainOnlyAfterABackoff() {
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());

        cluster.scheduler.runFor(7_000);
        assertThat(cluster.shards.getFrozenMoves(0)).isEmpty();
        assertThat(cluster.getStatus().getBalancerWaitingFor()).contains("shard 1, whose last cutover timed out");

        cluster.shards.prepares = true;
        cluster.scheduler.runFor(15_000);
        assertThat(cluster.getChunkCounts()).containsOnly(CHUNK_COUNT / 2);
    }

    private void setChunkBytes(long byteCount) {
        for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
            cluster.shards.bytesByChunk.put(chunk, byteCount);
        }
        cluster.scheduler.runFor(30_000);
    }

    private void killServer() {
        cluster.shards.deadServers.add(
                cluster.getView().getTopology().getShards(1).getReplicas(2));
    }
}
