package io.shardfence.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.shard.state.ScriptedShard;
import org.junit.jupiter.api.Test;

class CopySenderTest {
    private final ScriptedServer server = new ScriptedServer();

    /** A deposed leader's rows are older than the changes that the recipient's cursor already counts. */
    @Test
    void donorBehindTheRecipientSendsNoBatch() {
        CopySender sender = startSender(MovePhase.MOVE_PHASE_COPY);
        CopyCursor.Builder cursor = CopyCursor.newBuilder()
                .setScanCursor(RowCursor.newBuilder().setPosition(1))
                .setChangeCount(1);

        sender.onReply(createRefusal(takeRequest(), cursor));

        assertThat(takeRequest().hasBatch()).isFalse();
    }

    @Test
    void refusedPrepareIsSentAgain() {
        CopySender sender = startSender(MovePhase.MOVE_PHASE_FREEZE);
        CopyRequest first = takeRequest();
        assertThat(first.hasPrepare()).isTrue();

        sender.onReply(createRefusal(first, CopyCursor.newBuilder()));

        assertThat(takeRequest().getPrepare()).isEqualTo(first.getPrepare());
    }

    private CopySender startSender(MovePhase phase) {
        ScriptedShard donor = new ScriptedShard(0, server.scheduler);
        donor.applyDirective(ScriptedShard.createCopy(1, 0, 1, 1, phase));
        CopySender sender = new CopySender(server.context, donor.state, donor.getCopy(1), () -> {});
        server.scheduler.repeat(10, sender::advanceCopy);
        return sender;
    }

    private CopyRequest takeRequest() {
        return server.takeMessage(Envelope::hasCopyRequest).getCopyRequest();
    }

    private static CopyReply createRefusal(CopyRequest request, CopyCursor.Builder cursor) {
        return CopyReply.newBuilder()
                .setRequestId(request.getRequestId())
                .setCursor(cursor)
                .build();
    }
}
