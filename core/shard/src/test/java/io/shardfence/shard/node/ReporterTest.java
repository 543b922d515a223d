package io.shardfence.shard.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.ScriptedShard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReporterTest {
    private static final int CHUNK_COUNT = 4;
    private static final int FORMER_COORDINATOR = ScriptedServer.UNOBSERVED_NODE;
    private static final long DURATION_MS = 10_000;

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedReplica replica = new ScriptedReplica();
    private final ShardReplica shard = new ShardReplica(server.context, 0, server.store, replica, () -> {});

    @ParameterizedTest
    @CsvSource({"2, false, 95, 115", "2, true, 95, 115", "4000, false, 36, 50", "4000, true, 9, 15"})
    void donorOfALargeClusterRepeatsItsReportLessOftenAndLeastOnceItsCopyWaits(
            int shardCount, boolean acceptsBatches, int minReportCount, int maxReportCount) {
        setShardCount(shardCount);
        shard.onDirective(createDirective(1, 1, ScriptedServer.PEER)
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newCoordinatorLeaderLearnsOfACommitBeforeItsOwnDirectiveIsApplied(boolean isCommitApplied) {
        shard.onDirective(createDirective(1, 1, FORMER_COORDINATOR)
                .addCopies(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_FREEZE))
                .build());
        replica.commitProposals(shard);
        server.scheduler.runFor(10);
        CopyDirective commit = ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COMMITTED);
        shard.onDirective(
                createDirective(1, 2, FORMER_COORDINATOR).addCopies(commit).build());
        if (isCommitApplied) {
            replica.commitProposals(shard);
        }
        server.scheduler.runFor(10);
        server.drainMessages(Envelope::hasShardReport);

        shard.onDirective(
                createDirective(2, 1, ScriptedServer.PEER).addCopies(commit).build());
        replica.proposals.removeLast();
        replica.commitProposals(shard);

        ShardReport report = server.takeMessage(Envelope::hasShardReport).getShardReport();
        assertThat(report.getTerm()).isEqualTo(1);
        assertThat(report.getCopies(0).getState()).isEqualTo(CopyState.COPY_STATE_APPLIED);
    }

    private static Directive.Builder createDirective(long term, long sequence, int coordinator) {
        return Directive.newBuilder()
                .setTerm(term)
                .setSequence(sequence)
                .setCoordinatorNode(coordinator)
                .setChunkCount(CHUNK_COUNT)
                .setInitialChunks(ChunkSpace.createRange(0, CHUNK_COUNT));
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
