package io.shardfence.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.CopyRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A full server sheds tiny chunks, of which up to 8 share a move. Only the first chunk of such a run chooses the recipient. */
class ChunkRepairRunsTest {
    private static final int CHUNKS_PER_SHARD = 100_000;
    private static final ChunkSpace SPACE = new ChunkSpace(2 * CHUNKS_PER_SHARD);
    private static final long MIB = 1 << 20;

    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpec(6, CHUNKS_PER_SHARD, CHUNKS_PER_SHARD));

    @BeforeEach
    void startCluster() {
        // Every run begins at 08:00, so the balancer opens no other move.
        cluster.runSuccessfully(Commands.createScheduleUpdate("window", "20:00-20:01"));
        cluster.releaseInitialHold();
    }

    @Test
    void movesCoverAdjacentRuns() {
        assertThat(shedFirstShard()).startsWith(List.of(0, 8), List.of(8, 16));
    }

    @Test
    void runEndsBeforeARuleThatForbidsItsRecipient() {
        String range =
                Positions.formatHex(SPACE.getFirstPosition(3)) + ".." + Positions.formatHex(SPACE.getFirstPosition(13));
        cluster.runSuccessfully(Commands.createReshard("rule", range, 0));
        cluster.waitUntilCommitted("rule");

        assertThat(shedFirstShard()).startsWith(List.of(0, 3), List.of(13, 21));
    }

    /** Returns the bounds of the moves, which stay open. */
    private List<List<Integer>> shedFirstShard() {
        cluster.shards.catchesUp = false;
        cluster.shards.bytesByChunk.put(CHUNKS_PER_SHARD - 1, 1_600 * MIB);
        for (int server : cluster.getView().getTopology().getShards(0).getReplicasList()) {
            cluster.shards.diskBytesByServer.put(server, 1_700 * MIB);
        }
        cluster.waitUntil(() -> cluster.getView().getCopies().size() >= 2);
        return cluster.getView().getCopies().stream()
                .map(CopyRecord::getBoundsList)
                .toList();
    }
}
