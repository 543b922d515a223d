package io.shardfence.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rules pin more chunks to shard 0 than one tick tries to shed, each under its own rule. No two shards share a server. */
class PinnedChunksTest {
    private static final int CHUNKS_PER_SHARD = 40;
    private static final ChunkSpace SPACE = new ChunkSpace(3 * CHUNKS_PER_SHARD);
    private static final long CHUNK_BYTES = 16 << 20;

    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpec(9, CHUNKS_PER_SHARD, CHUNKS_PER_SHARD, CHUNKS_PER_SHARD));

    @BeforeEach
    void startCluster() {
        IntStream.range(0, 3 * CHUNKS_PER_SHARD).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, CHUNK_BYTES));
        // Every run begins at 08:00, so the balancer opens no other move.
        cluster.runSuccessfully(Commands.createScheduleUpdate("window", "20:00-20:01"));
        cluster.releaseInitialHold();
    }

    @Test
    void serverShedsTheChunksAfterItsPinnedOnes() {
        pinChunks(CHUNKS_PER_SHARD / 2);

        fillDisks(0);
        cluster.scheduler.runFor(30_000);

        assertThat(cluster.getChunkCounts().get(0)).isLessThan(CHUNKS_PER_SHARD);
    }

    @Test
    void serversWithOnlyPinnedChunksDoNotKeepOthersFromShedding() {
        pinChunks(CHUNKS_PER_SHARD);

        fillDisks(0);
        fillDisks(1);
        cluster.scheduler.runFor(30_000);

        assertThat(cluster.getChunkCounts().get(0)).isEqualTo(CHUNKS_PER_SHARD);
        assertThat(cluster.getChunkCounts().get(1)).isLessThan(CHUNKS_PER_SHARD);
    }

    private void pinChunks(int chunkCount) {
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            String range = Positions.formatHex(SPACE.getFirstPosition(chunk)) + ".."
                    + Positions.formatHex(SPACE.getFirstPosition(chunk + 1));
            cluster.runSuccessfully(Commands.createReshard("rule-" + chunk, range, 0));
            cluster.waitUntilCommitted("rule-" + chunk);
        }
    }

    /** Makes the servers of {@code shard} 94% full. */
    private void fillDisks(int shard) {
        for (int server : cluster.getView().getTopology().getShards(shard).getReplicasList()) {
            cluster.shards.diskBytesByServer.put(server, CHUNKS_PER_SHARD * CHUNK_BYTES * 100 / 94);
        }
    }
}
