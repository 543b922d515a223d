package io.shardfence.shard.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.ScriptedShard;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The messages of a shard whose copies are frozen together. Copy i has chunk i - 1. */
class CutoverTrafficTest {
    private static final int CHUNK_COUNT = 4;

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedReplica replica = new ScriptedReplica();
    private final ShardReplica shard = new ShardReplica(server.context, 0, server.store, replica, () -> {});

    @Test
    void recipientReportsOnceForEachGroup() {
        applyDirective(createDirective()
                .addCopies(createCopy(1, 1, MovePhase.MOVE_PHASE_COPY).setCutoverGroup(7))
                .addCopies(createCopy(2, 1, MovePhase.MOVE_PHASE_COPY).setCutoverGroup(7))
                .addCopies(createCopy(3, 1, MovePhase.MOVE_PHASE_COPY).setCutoverGroup(8))
                .addCopies(createCopy(4, 1, MovePhase.MOVE_PHASE_COPY)));
        server.drainMessages(Envelope::hasShardReport);

        assertThat(prepareCopy(1)).isEmpty();
        assertThat(prepareCopy(4)).hasSize(1);
        List<Envelope> reports = prepareCopy(2);

        assertThat(reports).hasSize(1);
        assertThat(reports.get(0).getShardReport().getCopiesList())
                .filteredOn(line -> line.getState() == CopyState.COPY_STATE_PREPARED)
                .extracting(CopyReport::getCopyId)
                .containsExactly(1L, 2L, 4L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void prepareIsRepeatedOnlyIfTheRecipientAcceptsNoOther(boolean acceptsOther) {
        applyDirective(createDirective().setInitialChunks(ChunkSpace.createRange(0, CHUNK_COUNT)));
        applyDirective(createDirective()
                .setSequence(2)
                .addCopies(createCopy(1, 0, MovePhase.MOVE_PHASE_FREEZE))
                .addCopies(createCopy(2, 0, MovePhase.MOVE_PHASE_FREEZE)));
        runTicks(900);
        List<Envelope> requests = server.drainMessages(Envelope::hasCopyRequest);
        assertThat(requests).hasSize(2).allMatch(sent -> sent.getCopyRequest().hasPrepare());
        CopyRequest first = requests.get(0).getCopyRequest();

        if (acceptsOther) {
            shard.onCopyReply(CopyReply.newBuilder()
                    .setCopyId(first.getCopyId())
                    .setRequestId(first.getRequestId())
                    .setAccepted(true)
                    .setCursor(first.getBatch().getTo())
                    .build());
        }
        runTicks(600);

        assertThat(server.drainMessages(Envelope::hasCopyRequest)).hasSize(acceptsOther ? 0 : 2);
        runTicks(600);
        assertThat(server.drainMessages(Envelope::hasCopyRequest)).hasSize(acceptsOther ? 1 : 0);
    }

    private static Directive.Builder createDirective() {
        return Directive.newBuilder()
                .setTerm(1)
                .setSequence(1)
                .setCoordinatorNode(ScriptedServer.PEER)
                .setChunkCount(CHUNK_COUNT);
    }

    private static CopyDirective.Builder createCopy(int id, int donor, MovePhase phase) {
        return ScriptedShard.createCopy(id, donor, 1 - donor, id, phase).toBuilder()
                .setRanges(0, ChunkSpace.createRange(id - 1, id));
    }

    private void applyDirective(Directive.Builder directive) {
        shard.onDirective(directive.build());
        replica.commitProposals(shard);
        server.scheduler.runFor(1);
    }

    /** Returns the reports that the copy's Prepare causes. */
    private List<Envelope> prepareCopy(int id) {
        shard.onCopyRequest(
                ScriptedServer.PEER,
                CopyRequest.newBuilder()
                        .setCopyId(id)
                        .setUrgent(true)
                        .setBatch(CopyBatch.newBuilder()
                                .setTo(CopyCursor.newBuilder().setScanComplete(true)))
                        .setPrepare(PrepareMove.newBuilder().setMoveId(id))
                        .build());
        replica.commitProposals(shard);
        server.scheduler.runFor(1);
        return server.drainMessages(Envelope::hasShardReport);
    }

    private void runTicks(long durationMs) {
        for (long timeMs = 0; timeMs < durationMs; timeMs += ServerContext.TICK_INTERVAL_MS) {
            server.scheduler.runFor(ServerContext.TICK_INTERVAL_MS);
            replica.commitProposals(shard);
            shard.onTick(server.context.getNowMs());
        }
    }
}
