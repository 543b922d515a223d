package io.shardfence.shard.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.ScriptedShard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReporterTest {
    private static final int CHUNK_COUNT = 4;
    private static final long DURATION_MS = 10_000;

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedReplica replica = new ScriptedReplica();
    private final ShardReplica shard = new ShardReplica(server.context, 0, server.store, replica, () -> {});

    @ParameterizedTest
    @CsvSource({"2, false, 95, 115", "2, true, 95, 115", "4000, false, 36, 50", "4000, true, 9, 15"})
    void donorOfALargeClusterRepeatsItsReportLessOftenAndLeastOnceItsCopyWaits(
            int shardCount, boolean acceptsBatches, int minReportCount, int maxReportCount) {
        setShardCount(shardCount);
        shard.onDirective(Directive.newBuilder()
                .setTerm(1)
                .setSequence(1)
                .setCoordinatorNode(ScriptedServer.PEER)
                .setChunkCount(CHUNK_COUNT)
                .setInitialChunks(ChunkSpace.createRange(0, CHUNK_COUNT))
                .addCopies(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COPY).toBuilder()
                        .setCatchUpDeferred(true))
                .build());
        replica.commitProposals(shard);

        for (long timeMs = 0; timeMs < DURATION_MS; timeMs += ServerContext.TICK_INTERVAL_MS) {
            shard.onTick(server.context.getNowMs());
            server.scheduler.runFor(ServerContext.TICK_INTERVAL_MS);
            if (acceptsBatches) {
                server.drainMessages(Envelope::hasCopyRequest)
                        .forEach(message -> acceptRequest(message.getCopyRequest()));
            }
        }

        assertThat(server.drainMessages(Envelope::hasShardReport)).hasSizeBetween(minReportCount, maxReportCount);
    }

    private void setShardCount(int shardCount) {
        Topology.Builder topology = server.context.directory().getTopology().toBuilder();
        while (topology.getShardsCount() < shardCount) {
            topology.addShards(topology.getShards(0).toBuilder().setId(topology.getShardsCount()));
        }
        server.context.directory().setTopology(topology.build());
    }

    private void acceptRequest(CopyRequest request) {
        shard.onCopyReply(CopyReply.newBuilder()
                .setCopyId(request.getCopyId())
                .setRequestId(request.getRequestId())
                .setAccepted(true)
                .setCursor(request.getBatch().getTo())
                .build());
    }
}
