package io.shardfence.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.node.ScriptedReplica;
import io.shardfence.shard.node.ScriptedServer;
import io.shardfence.shard.state.ScriptedShard;
import org.junit.jupiter.api.Test;

/** A scanned copy of 1,000 rows is paused, as by a hold. */
class ReportedBacklogTest {
    private static final int ROW_COUNT = 1_000;
    private static final String VALUE = "v".repeat(100);

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedShard donor = new ScriptedShard(0, server.scheduler);
    private final CopySender sender;
    private long sequence = ROW_COUNT;

    ReportedBacklogTest() {
        donor.writeRows(ROW_COUNT, VALUE);
        donor.applyDirective(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COPY));
        ScriptedReplica replica = new ScriptedReplica();
        ExportDelegator delegator =
                new ExportDelegator(server.context, replica, new Proposals(replica), () -> 1, range -> {});
        sender = new CopySender(
                server.context, donor.state, replica, donor.getCopy(1), delegator, new TableSizeLimit(), () -> {});
        while (!describeProgress().getScanned()) {
            sender.advanceCopy();
            CopyRequest request = server.takeMessage(Envelope::hasCopyRequest).getCopyRequest();
            sender.onReply(CopyReply.newBuilder()
                    .setRequestId(request.getRequestId())
                    .setAccepted(true)
                    .setCursor(request.getBatch().getTo())
                    .build());
        }
        donor.applyDirective(ScriptedShard.createCopy(1, 0, 1, 0, MovePhase.MOVE_PHASE_COPY));
    }

    @Test
    void hotKeysCountOnce() {
        rewriteRows(10, 100);

        assertThat(getRemainingShare()).isBetween(0.005, 0.02);
    }

    @Test
    void distinctKeysAllCount() {
        rewriteRows(ROW_COUNT / 2, 1);

        assertThat(getRemainingShare()).isBetween(0.3, 0.7);
    }

    private void rewriteRows(int keyCount, int roundCount) {
        for (int index = 0; index < keyCount * roundCount; index++) {
            donor.writeRow(ScriptedShard.createWrite(sequence++, "key" + index % keyCount, VALUE));
        }
    }

    private double getRemainingShare() {
        CopyReport.Builder line = describeProgress();
        return (double) line.getRemainingByteCount() / (double) line.getByteCount();
    }

    private CopyReport.Builder describeProgress() {
        CopyReport.Builder line = donor.state.createCopyReport(donor.getCopy(1));
        sender.describeProgress(line);
        return line;
    }
}
